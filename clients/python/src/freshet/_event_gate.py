"""Ties a graph to the `store_run` that takes its events.

A successor goes on behind the last step that the thread has stored, so readers must have all of that
step's events by then. `store_run` therefore puts a gate into the context in which it iterates its
events, and the checkpointer stores nothing until the gate lets it.

A successor also looks at the thread to decide how to go on, and the earlier worker's graph must store
nothing after that look. So a graph names its claim in the run's stream before it writes, and a successor
ends that claim before it looks.

Only a call that is awaited on the gate's own event loop waits there, and it holds no lock meanwhile.
Any other call may be the very one that the loop is waiting for.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextvars import ContextVar
from typing import Any, Self, TypeVar

from ._client import AsyncClaim
from ._records import Headers

T = TypeVar("T")

# A node's events pass some queues and tasks of LangGraph's, each within a few turns of the event loop.
# A cancellation takes as few to reach the graph.
_QUIET_TURNS = 32
# Another branch may give events without a pause.
_MOST_TURNS = 4096


async def on_loop(loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, T]) -> T:
    """Awaits work that belongs to `loop`, from any loop."""
    if loop is asyncio.get_running_loop():
        return await work
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, loop))


def claim_named_in(headers: Headers | None) -> dict[str, int]:
    return {headers["thread"]: int(headers["epoch"])} if headers and "thread" in headers else {}


class EventGate:
    """Stores a run's events under its claim, and knows how far they are durable."""

    def __init__(self, claim: AsyncClaim, beat: object, earlier_claims: dict[str, int]) -> None:
        self._claim = claim
        self._beat = beat
        self.earlier_claims = earlier_claims
        """By a thread's stream, the epoch of an earlier worker's claim that may still hold."""
        self.loop = asyncio.get_running_loop()
        self._taken = 0
        # It is clear while an event waits for room in the client's buffer.
        self._queued = asyncio.Event()
        self._queued.set()
        self._last: asyncio.Future[int] | None = None
        self.failure: asyncio.Future[BaseException] = self.loop.create_future()
        """Gives the error of the first event or beat that has failed."""
        self.has_ended = False
        """Whether the run's last event is stored. A graph that outlives the run is then on its own."""

    async def queue(self, event: object, headers: Headers | None = None) -> None:
        self._taken += 1
        self._queued.clear()
        try:
            self._last = await self._append(event, headers)
        finally:
            self._queued.set()

    async def finish(self) -> None:
        """Waits for the run's last event, which has been queued."""
        if self._last:
            await asyncio.shield(self._last)
        self.has_ended = True

    async def beat(self, headers: Headers | None = None) -> None:
        await asyncio.shield(await self._append(self._beat, headers))

    async def _append(self, value: object, headers: Headers | None = None) -> asyncio.Future[int]:
        receipt = await self._claim.append(value, headers=headers)
        receipt.add_done_callback(self._note_outcome)
        return receipt

    def _note_outcome(self, receipt: asyncio.Future[int]) -> None:
        if (error := receipt.exception()) and not self.failure.done():
            self.failure.set_result(error)

    async def wait_for_events(self) -> None:
        """Returns once the events so far are durable, and raises if they never will be.

        A task's writes can reach the checkpointer before its last events have left LangGraph.
        """
        quiet, taken = 0, self._taken
        for _ in range(_MOST_TURNS):
            await asyncio.sleep(0)
            await self._queued.wait()
            quiet, taken = quiet + 1 if taken == self._taken else 0, self._taken
            if quiet == _QUIET_TURNS:
                break
        if self._last:
            await asyncio.shield(self._last)


CURRENT_GATE: ContextVar[EventGate | None] = ContextVar("freshet_event_gate", default=None)


class Passage:
    """One graph's way through the gate.

    A job that `events` has started as a task inherits the gate too. Only a failure tells it from the
    run's own graph: `store_run` then stops its graph, while the job goes on and is on its own.
    """

    def __init__(self, gate: EventGate, task: asyncio.Task[Any]) -> None:
        self._gate = gate
        self._task = task

    @classmethod
    def of_caller(cls) -> Self | None:
        """For the graph that the current task is beginning."""
        gate, task = CURRENT_GATE.get(), asyncio.current_task()
        return cls(gate, task) if gate and task and task.get_loop() is gate.loop else None

    async def wait_for_events(self) -> None:
        if asyncio.get_running_loop() is self._gate.loop:
            await self._pass(self._gate.wait_for_events)

    async def confirm(self) -> None:
        """Raises unless the worker has held the run at some time after this call began."""
        await on_loop(self._gate.loop, self._pass(self._gate.beat))

    async def name_claim(self, stream: str, epoch: int) -> None:
        """Raises unless every successor will know of the graph's claim."""
        headers = {"thread": stream, "epoch": str(epoch)}
        await on_loop(self._gate.loop, self._pass(lambda: self._gate.beat(headers)))

    async def _pass(self, check: Callable[[], Awaitable[None]]) -> None:
        gate = self._gate
        if gate.has_ended:
            return
        try:
            if gate.failure.done():
                raise gate.failure.result()
            await check()
        except Exception:
            for _ in range(_QUIET_TURNS):
                await asyncio.sleep(0)
            if self._task.cancelling() or self._task.done():
                raise
