"""Who may write a thread.

| Writer | Its write is stored if |
|---|---|
| A run, with all its subgraphs | nobody has claimed, written or deleted the thread since the run claimed it |
| `update_state` | its namespace's latest checkpoint is still the one that it has seen |
| A program that calls the saver and has loaded nothing | always |

All three rules are conditions that the stream's owner checks. What a writer has seen travels in its
config, so no table can forget it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

from .._client import AsyncFreshet
from .._error import FreshetError
from .._event_gate import EventGate, on_loop
from .._records import StreamSettings
from .guarded_log import OVERTAKEN, GuardedLog
from .records import Content
from .thread import Thread, ThreadDeleted

T = TypeVar("T")

# The ID of each namespace's latest checkpoint, as a writer has loaded it.
Seen = Mapping[str, str | None]


class StaleWorkerError(Exception):
    """Another has begun a run in the thread, written to it or deleted it. The caller stores nothing more."""

    __module__ = "freshet.langgraph"


@dataclass(frozen=True, slots=True)
class Write:
    content: Content
    parent_id: str | None = None
    inherit: Callable[[Content, Content | None], Content] | None = None
    """For a checkpoint: completes its content, given its parent's."""


async def _check_seen(thread: Thread, seen: Seen) -> None:
    for namespace, checkpoint_id in tuple(seen.items()):
        if await thread.latest_id(namespace) != checkpoint_id:
            raise StaleWorkerError(thread.stream)


async def _completed(thread: Thread, write: Write, known: Content | None = None) -> Content:
    """`known` saves a read, if it is the parent's."""
    if not write.inherit:
        return write.content
    if not known or known.checkpoint_id != write.parent_id:
        namespace = write.content.namespace
        saved = await thread.find(namespace, write.parent_id) if write.parent_id else None
        known = saved.checkpoint.content if saved else None
    return write.inherit(write.content, known)


async def write_alone(
    client: AsyncFreshet, stream: str, settings: StreamSettings, write: Write, seen: Seen
) -> None:
    """Stores a write that is no run's. It takes no claim, so a refusal disturbs no run."""
    while True:
        try:
            thread = await Thread.open(client, stream)
            await _check_seen(thread, seen)
            placed = await thread.place(await _completed(thread, write))
            options: Any = {"if_next": thread.opened_at or 0, "create": not thread.opened_at}
            await client.append(stream, placed, **options | settings)
            return
        except ThreadDeleted:
            pass
        except FreshetError as error:
            if error.code not in ("not_next", "not_found"):
                raise


class Run:
    """One call of a graph, in one thread. It lives in that call's config, and ends with it."""

    def __init__(
        self,
        client: AsyncFreshet,
        stream: str,
        settings: StreamSettings,
        gate: EventGate | None,
    ) -> None:
        self.client = client
        self.stream = stream
        self.seen: dict[str, str | None] = {}
        """What it has loaded without a claim. Only a graph within another thread's run does that."""
        # The event loop that its work runs on. A node may call a subgraph from a loop of its own.
        self._loop: asyncio.AbstractEventLoop | None = None
        self._settings = settings
        self._gate = gate
        self._at_gate: set[asyncio.Task[None]] = set()
        self._held: tuple[Thread, GuardedLog] | None = None
        self._claiming = asyncio.Lock()
        # It is fair, so writes get their places in the order of their calls.
        self._placing = asyncio.Lock()
        # The last checkpoint of each namespace that is at work, for the next to take values from.
        self._parents: dict[str, Content] = {}

    @property
    def has_claim(self) -> bool:
        return self._held is not None

    async def read(self, work: Callable[[Thread], Awaitable[T]]) -> T:
        """Claims the thread at the first call, and lets `work` read it with the run's own writes."""
        return await self._as_holder(lambda thread, _: work(thread))

    def note_loaded(self, content: Content) -> None:
        self._parents[content.namespace] = content

    async def write(self, write: Write) -> None:
        async def store(thread: Thread, log: GuardedLog) -> None:
            content = await _completed(thread, write, self._parents.get(write.content.namespace))
            events_stored = self._go_to_gate(EventGate.wait_for_events)
            async with self._placing:
                await events_stored()
                for record in await thread.place(content):
                    log.append(record)
            if write.inherit:
                self._note_checkpoint(content)
            await log.wait_until_stored()

        await self._as_holder(store)

    def note_blocking_call(self) -> None:
        """A graph that blocks the loop of its `store_run` cannot also wait for that loop."""
        if self._gate and self._gate.is_on_callers_loop():
            self._gate = None
            if self._loop:
                self._loop.call_soon_threadsafe(lambda: [it.cancel() for it in self._at_gate])

    def _go_to_gate(
        self, check: Callable[[EventGate], Coroutine[Any, Any, None]]
    ) -> Callable[[], Awaitable[None]]:
        """Begins the check at once, and gives a function that waits for its outcome."""
        gate = self._gate
        checking = asyncio.create_task(check(gate)) if gate else None
        if checking:
            self._at_gate.add(checking)
            checking.add_done_callback(self._at_gate.discard)
            checking.add_done_callback(lambda it: it.cancelled() or it.exception())

        async def passed() -> None:
            if checking:
                await asyncio.wait([checking])
                if self._gate:
                    checking.result()

        return passed

    def _note_checkpoint(self, content: Content) -> None:
        """A graph's checkpoint ends a step, and so the calls of subgraphs that the step has made."""
        within = content.namespace and f"{content.namespace}|"
        self._parents = {k: v for k, v in self._parents.items() if not k.startswith(within)}
        self._parents[content.namespace] = content

    async def _as_holder(self, work: Callable[[Thread, GuardedLog], Awaitable[T]]) -> T:
        async def run() -> T:
            async with self._claiming:
                self._held = self._held or await self._claim()
            return await work(*self._held)

        if not self._loop or self._loop.is_closed():
            self._loop = asyncio.get_running_loop()
        try:
            return await on_loop(self._loop, run())
        except ThreadDeleted:
            raise StaleWorkerError(self.stream) from None
        except FreshetError as error:
            if error.code in OVERTAKEN:
                raise StaleWorkerError(self.stream) from error
            raise

    async def _claim(self) -> tuple[Thread, GuardedLog]:
        if self.seen:
            # A run that is stale already must not fence the one that has overtaken it.
            await _check_seen(await Thread.open(self.client, self.stream), self.seen)
        log = await GuardedLog.claim(
            self.client, self.stream, self._settings, lambda: self._go_to_gate(EventGate.confirm)()
        )
        thread = await Thread.open(self.client, self.stream, log.claimed_at)
        await _check_seen(thread, self.seen)
        thread.wait_until_stored = log.wait_until_stored
        return thread, log
