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
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar

from .._client import AsyncFreshet
from .._error import FreshetError
from .._event_gate import Passage, on_loop
from .._records import StreamSettings
from .guarded_log import OVERTAKEN, GuardedLog
from .keep_alive import KeepAlive
from .pages import read_before
from .records import Content
from .thread import Thread, ThreadDeleted

T = TypeVar("T")

# The most that one append holds.
_APPEND_BYTES = 8 << 20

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
    client: AsyncFreshet, stream: str, settings: StreamSettings, writes: Sequence[Write], seen: Seen
) -> None:
    """Stores some writes that are no run's, in one append if they fit. It claims nothing."""
    while True:
        try:
            thread = await Thread.open(client, stream)
            await _check_seen(thread, seen)
            contents = [await _completed(thread, it) for it in writes]
            placed = [record for it in contents for record in await thread.place(it)]
            if len(writes) > 1 and sum(map(len, placed)) > _APPEND_BYTES:
                for write in writes:
                    await write_alone(client, stream, settings, [write], seen)
                return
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
        passage: Passage | None,
        outermost: object,
        keep_alive: KeepAlive | None,
    ) -> None:
        self.client = client
        self.stream = stream
        self.outermost = outermost
        """The runtime of the outermost graph. `Callers` needs it to live as long as the run."""
        self.seen: dict[str, str | None] = {}
        """What it has loaded without a claim. Only a graph within another thread's run does that."""
        # The event loop that its work runs on. A node may call a subgraph from a loop of its own.
        self._loop: asyncio.AbstractEventLoop | None = None
        self._settings = settings
        self._passage = passage
        self._keep_alive = keep_alive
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
        return await self._as_holder(lambda thread, _: work(thread), self._passage)

    def note_loaded(self, content: Content) -> None:
        self._parents[content.namespace] = content

    async def wait_for_events(self) -> None:
        """Await this on the caller's own event loop, before a write."""
        if self._passage:
            with self._stale_if_overtaken():
                await self._passage.wait_for_events()

    async def write(self, write: Write) -> None:
        async def store(thread: Thread, log: GuardedLog) -> None:
            content = await _completed(thread, write, self._parents.get(write.content.namespace))
            async with self._placing:
                for record in await thread.place(content):
                    log.append(record)
            if write.inherit:
                self._note_checkpoint(content)
            if "ttl" in self._settings:
                await thread.renew_older_streams()
            await log.wait_until_stored()

        await self._as_holder(store, None)

    def _note_checkpoint(self, content: Content) -> None:
        """A graph's checkpoint ends a step, and so the calls of subgraphs that the step has made."""
        within = content.namespace and f"{content.namespace}|"
        self._parents = {k: v for k, v in self._parents.items() if not k.startswith(within)}
        self._parents[content.namespace] = content

    async def _as_holder(
        self, work: Callable[[Thread, GuardedLog], Awaitable[T]], passage: Passage | None
    ) -> T:
        async def run() -> T:
            async with self._claiming:
                self._held = self._held or await self._claim(passage)
            return await work(*self._held)

        if not self._loop or self._loop.is_closed():
            self._loop = asyncio.get_running_loop()
        with self._stale_if_overtaken():
            return await on_loop(self._loop, run())

    @contextmanager
    def _stale_if_overtaken(self) -> Iterator[None]:
        try:
            yield
        except ThreadDeleted:
            raise StaleWorkerError(self.stream) from None
        except FreshetError as error:
            if error.code in OVERTAKEN:
                raise StaleWorkerError(self.stream) from error
            raise

    async def _claim(self, passage: Passage | None) -> tuple[Thread, GuardedLog]:
        if self.seen:
            # A run that is stale already must not fence the one that has overtaken it.
            await _check_seen(await Thread.open(self.client, self.stream), self.seen)
        log = await GuardedLog.claim(
            self.client, self.stream, self._settings, passage.confirm if passage else None
        )
        if passage:
            await passage.name_claim(self.stream, log.epoch)
        thread = await Thread.open(self.client, self.stream, log.claimed_at)
        await _check_seen(thread, self.seen)
        thread.wait_until_stored = log.wait_until_stored
        if self._keep_alive and log.ttl:
            self._keep_alive.begin(log.ttl, self._renew)
        return thread, log

    async def _renew(self) -> None:
        await read_before(self.client, self.stream, 0)
        if self._held:
            await self._held[0].renew_older_streams()
