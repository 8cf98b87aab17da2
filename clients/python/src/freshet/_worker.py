"""A worker of a group: follows its share of a prefix, and commits its position to the cluster."""

import asyncio
import itertools
import json
import secrets
from collections import OrderedDict, deque
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass, replace
from time import monotonic
from typing import Literal

from . import _timing
from ._cluster import Cluster, Request
from ._error import FreshetError
from ._feed import CHANGES_PER_WORKER_POSITION, Change, ChangeOptions, RepeatFilter, feed_events

BatchHandler = Callable[[list[Change]], object]

DEFAULT_BATCH_RECORDS = 10_000
# The most positions that wait for a commit. Beyond that, the newest replaces the one before.
_MAX_HELD_POSITIONS = 1024


@dataclass(frozen=True)
class WorkerStatus:
    name: str
    share: float
    """The part of all streams that the worker holds, from 0 to 1."""
    lag_ms: int | None


@dataclass(frozen=True)
class GroupStatus:
    """How far behind the workers of a group are."""

    lag_ms: int
    """The group has committed every change that is older than this."""
    first_pass: bool
    """Whether it has yet to get through the streams that existed when it began, and lags since then."""
    position: str
    """Its saved position. A feed from there gives what it has yet to commit."""
    workers: list[WorkerStatus]
    parked: int = 0
    """How many changes they have parked. Those do not count towards the lag."""


async def group_status(cluster: Cluster, prefix: str, group: str) -> GroupStatus:
    request = Request("POST", "/v1/feed/status", json.dumps({"group": group, "prefix": prefix}))
    status = await cluster.call_with_retries(request)
    workers = [WorkerStatus(it["name"], it["share"], it["lag_ms"]) for it in status["workers"]]
    parked = status.get("parked", 0)
    return GroupStatus(status["lag_ms"], status["first_pass"], status["position"], workers, parked)


async def park(cluster: Cluster, prefix: str, change: Change, group: str, reason: object) -> None:
    failed = {
        "stream": change.stream,
        "id": change.id,
        "first": change.records[0].seq if change.records else change.next,
        "next": change.next,
        "closed": change.closed,
        "deleted": change.deleted,
        "reason": str(reason)[:256].encode(errors="replace").decode(),
    }
    body = json.dumps({"group": group, "prefix": prefix, "park": failed})
    await cluster.call_with_retries(Request("POST", "/v1/feed/parked", body))


class GroupWorker:
    def __init__(
        self,
        cluster: Cluster,
        prefix: str,
        group: str,
        name: str | None,
        lease: int,
        options: ChangeOptions,
    ) -> None:
        self._cluster = cluster
        self._prefix = prefix
        self._options = options
        self._identity = {
            "group": group,
            "prefix": prefix,
            "worker": name or secrets.token_hex(10),
            "from": options.get("from_position", "start"),
            "lease": lease,
        }
        self._commit_every = min(_timing.COMMIT_EVERY, lease / 4)
        # A silent node is left while there is time to renew the lease at another.
        self._renewal_timeout = min(max(lease / 4, _timing.COMMIT_EVERY), _timing.RESPONSE_TIMEOUT)
        self._generation: int | None = None
        # Counts the commits, so that the group can tell a late copy from a new one.
        self._counter = itertools.count(1)
        # The last position before which every change is committed. There is none while other
        # workers still hold all of this one's share.
        self._position: str | None = None
        # The later positions, each after the count of changes that had been given before it.
        self._held: deque[tuple[int, str]] = deque()
        # Changes are counted from a random number, so that `commit` knows another worker's.
        self._counted_from = secrets.randbits(62)
        self._given = self._counted_from
        # The places of this share's changes that are not committed. Only the event loop touches it.
        self._in_hand: OrderedDict[int, None] = OrderedDict()
        # Commits from any thread: a place, and whether those before it are committed too.
        self._commits: deque[tuple[int, bool]] = deque()
        # The next pause for a change of the share: its length, and the earliest time for it.
        self._handover_pause = (_timing.FIRST_HANDOVER_PAUSE, 0.0)
        # Whether a renewal has failed or found another share, so that the worker must stop and ask.
        self._is_share_in_doubt = False
        # Whether the share is due to change, which waits until every change so far is committed.
        self._is_share_due = False
        # Whether the worker has left because its loop has ended, and not because it was closed.
        self._has_loop_ended = False
        self._left = asyncio.Event()
        # Held during a commit in the background, which would join the group again after `leave`.
        self._committing = asyncio.Lock()
        # The same for `_ask_for_share`, whose retries must not hold up the renewals in the background.
        self._joining = asyncio.Lock()
        self._leaving: asyncio.Task[None] | None = None

    def commit(self, change: Change, *, with_earlier: bool = True) -> None:
        """Any thread may call this."""
        if not self._counted_from < change._place <= self._given:
            raise ValueError("give commit() a change that this worker has yielded")
        self._commits.append((change._place, with_earlier))
        if self._has_loop_ended:
            raise RuntimeError(
                "the worker has left its group, so the change will come again; commit inside the loop"
            )

    async def changes(self, auto_commit: bool) -> AsyncGenerator[Change, None]:
        async with aclosing(self._events()) as events:
            async for change in events:
                if change:
                    yield change
                    if auto_commit:
                        self.commit(change)

    async def batches(self, max_records: int, linger: float) -> AsyncGenerator[list[Change], None]:
        """Asking for a batch commits the one before."""
        batch: list[Change] = []
        records = 0
        due_at = 0.0
        async with aclosing(self._events()) as events:
            async for change in events:
                if not self._is_at_work:
                    # The share has been lost, so the batch's streams may be with another worker.
                    batch, records = [], 0
                if change:
                    due_at = due_at if batch else monotonic() + linger
                    batch.append(change)
                    records += max(len(change.records), 1)
                    is_due = records >= max_records
                else:
                    is_due = self._is_share_due or monotonic() >= due_at
                if batch and is_due:
                    last = batch[-1]
                    yield batch
                    self.commit(last)
                    batch, records = [], 0

    @property
    def _is_at_work(self) -> bool:
        """Whether a change of this share has been given, and not committed."""
        return not self._is_committed(self._given)

    def _is_committed(self, place: int) -> bool:
        """Whether every change up to this place is committed."""
        in_hand = self._in_hand
        while self._commits:
            committed, with_earlier = self._commits.popleft()
            in_hand.pop(committed, None)
            while with_earlier and next(iter(in_hand), committed) < committed:
                in_hand.popitem(last=False)
        return place < next(iter(in_hand), place + 1)

    async def _events(self) -> AsyncGenerator[Change | None, None]:
        """Joins, and yields each change, and `None` at each position and new share. Then it leaves."""
        background_commits = asyncio.create_task(self._commit_until_left())
        try:
            await self._ask_for_share()
            while not self._left.is_set():
                yield None
                if self._position is None:
                    await asyncio.sleep(_timing.COMMIT_EVERY)
                    await self._ask_for_share()
                    continue
                options: ChangeOptions = {**self._options, "from_position": self._position}
                # Nothing from an earlier share counts as seen: another worker may have gone back in it.
                events = feed_events(
                    self._cluster,
                    self._prefix,
                    options,
                    RepeatFilter(),
                    CHANGES_PER_WORKER_POSITION,
                )
                async with aclosing(events):
                    async for event in events:
                        if self._left.is_set():
                            return
                        yield self._count(event)
                        if self._is_share_due and isinstance(event, str):
                            await self._pause_for_handover()
                        may_hand_over = self._is_share_due and not self._is_at_work
                        must_ask = self._is_share_in_doubt or may_hand_over
                        if must_ask and await self._ask_for_share() != "kept":
                            break
        except (FreshetError, RuntimeError):
            # A client that has made its worker leave closes the connections next.
            if not self._left.is_set():
                raise
        finally:
            self._has_loop_ended = not self._left.is_set()
            await self.leave()
            background_commits.cancel()

    async def _pause_for_handover(self) -> None:
        """Takes no new changes for a while, so that those in hand get committed.

        A caller may commit only once it has more, so a pause is followed by as long a time at work.
        Changes may be slow, so the next is twice as long.
        """
        length, due_at = self._handover_pause
        if monotonic() < due_at:
            return
        end = monotonic() + length
        self._handover_pause = (2 * length, end + length)
        while self._is_at_work and not self._is_share_in_doubt and monotonic() < end:
            await asyncio.sleep(_timing.HANDOVER_CHECK)

    def _count(self, event: Change | str) -> Change | None:
        """Gives a change its place, or holds a position until the changes before it are committed."""
        if isinstance(event, Change):
            self._given += 1
            self._in_hand[self._given] = None
            return replace(event, _place=self._given)
        held = self._held
        if held and (held[-1][0] == self._given or len(held) == _MAX_HELD_POSITIONS):
            held.pop()
        held.append((self._given, event))
        return None

    async def leave(self) -> None:
        """Saves the position and gives the streams up. If that fails, the lease runs out instead."""
        self._left.set()
        self._is_share_in_doubt = True
        async with self._joining, self._committing:
            if self._generation is None:
                return
            request = self._request(leave=True)
            self._generation = None
            with suppress(FreshetError):
                await self._cluster.call(request)

    def begin_leaving(self) -> None:
        """Like `leave`, for a callback on the event loop, which cannot wait for that."""
        self._left.set()
        self._leaving = self._leaving or asyncio.create_task(self.leave())

    async def _ask_for_share(self) -> Literal["kept", "reassigned", "left"]:
        """Joins, or saves the position. After `reassigned`, the feed must begin again."""
        async with self._joining:
            if self._left.is_set():
                return "left"
            request = self._request(busy=True) if self._is_at_work else self._request()
            share = await self._cluster.call_with_retries(request)
        self._is_share_in_doubt = self._is_share_due = False
        self._handover_pause = (_timing.FIRST_HANDOVER_PAUSE, 0.0)
        if share["generation"] == self._generation and self._position is not None:
            return "kept"
        # What was not committed comes again, so a later commit of it must save nothing.
        self._held.clear()
        self._in_hand.clear()
        self._generation = share["generation"]
        self._position = share["position"]
        return "reassigned"

    async def _commit_until_left(self) -> None:
        """Saves the position and renews the lease, without holding up the work."""
        while True:
            await asyncio.sleep(self._commit_every)
            async with self._committing:
                if self._left.is_set():
                    return
                if self._position is None:
                    continue
                request = self._request(busy=True)
                request.urgent_timeout = self._renewal_timeout
                try:
                    share = await self._cluster.call(request)
                except FreshetError:
                    # The failure is left for `_ask_for_share` to retry or to raise.
                    self._is_share_in_doubt = True
                else:
                    self._is_share_in_doubt |= share["generation"] != self._generation
                    self._is_share_due |= share["rebalance"]

    def _request(self, **flags: bool) -> Request:
        while self._held and self._is_committed(self._held[0][0]):
            _, self._position = self._held.popleft()
        progress = {"generation": self._generation, "position": self._position}
        progress["counter"] = next(self._counter)
        return Request("POST", "/v1/feed/commit", json.dumps(self._identity | progress | flags))
