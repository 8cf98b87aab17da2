"""Claims a stream, and then stores nothing once another has claimed it, written to it or deleted it."""

import asyncio
import json
from collections.abc import Awaitable, Callable, Sequence
from itertools import count
from typing import Any, Self

from .._batch import Item, last_deletion_of, send_batch
from .._client import AsyncFreshet
from .._error import FreshetError
from .._operations import Appended, AppendOptions, AtomicAppend, TakeOver, TakeStamp
from .._records import StreamInfo, StreamSettings, encode_settings
from .._stream_queue import ClaimedOpening

CONTENT_TYPE = "application/octet-stream"
# The refusals that show that the holder has lost the stream.
OVERTAKEN = ("stale_producer", "not_next", "not_found", "gone", "deleted_since")
_NAME_IS_CONTESTED = ("deleted_since", "exists")
# The most appends in flight. After a failover they come out of order, and each then holds a connection.
_WINDOW = 16
# Records that wait together share an append up to this size, which a proxy's limit of 1 MiB lets through.
_JOINED_BYTES = 512 << 10


class _StampedAppend(AtomicAppend):
    """An append whose stamp and last deletion are its claim's."""

    def __init__(
        self, stream: str, values: Sequence[bytes], seq: int, claim: ClaimedOpening, counter: int
    ) -> None:
        super().__init__(stream, values, AppendOptions(content_type=CONTENT_TYPE, if_next=seq))
        self.looks_up = None
        self._seq = seq
        self._stamp = json.dumps({"id": claim.id, "epoch": claim.epoch, "seq": counter})
        self._last_deletion = claim.last_deletion

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        return super().item(self._last_deletion, lambda _: self._stamp)

    def decode(self, reply: dict[str, Any], last_deletion: str) -> Appended:
        """The answer to an old append's retry has no numbers, but the condition has fixed them."""
        return Appended(self._seq, self._seq + len(self.records), reply.get("next_offset", ""))

    def ends_doubt(self, refusal: FreshetError) -> bool:
        """A holder that has lost the stream must be told that, even if an earlier attempt was stored."""
        return refusal.code in OVERTAKEN


async def end_claim(client: AsyncFreshet, stream: str, epoch: int) -> None:
    """Fences the claim with this epoch, and no later one. All that its holder has stored can then be read."""
    item = Item(stream, "idempotent", json.dumps({"claim": {"stream": stream, "if_epoch": epoch}}))
    await send_batch(client._cluster, [item], client._cluster.router.owner_of(stream))
    if isinstance(item.last, FreshetError) and item.last.code not in OVERTAKEN:
        raise item.last


class GuardedLog:
    """Within a window, no append waits for the one before. Each has the claim's counter, and a condition on the end.

    So the owner puts them in order, and takes none behind one that it has refused. The condition is for
    writers without a claim, and lets the holder know each record's number beforehand.
    """

    def __init__(self, client: AsyncFreshet, info: StreamInfo, claim: ClaimedOpening) -> None:
        self.claimed_at = info.next_offset
        self._client = client
        self._stream = info.name
        self._claim = claim
        self.epoch = claim.epoch
        self.ttl = info.ttl
        self._end = self._stored_end = info.next
        self._counters = count()
        # The records of the last append, until that is sent.
        self._unsent: list[bytes] = []
        self._unsent_bytes = 0
        self._unsettled: list[asyncio.Task[None]] = []
        # The last append, unless that is stored. A task keeps its caller's context alive.
        self._latest: asyncio.Task[None] | None = None

    @classmethod
    async def claim(
        cls,
        client: AsyncFreshet,
        stream: str,
        settings: StreamSettings,
        check_right: Callable[[], Awaitable[None]] | None,
    ) -> Self:
        """Creates the stream if need be, in the same commit as the claim.

        `check_right` raises if the caller may no longer take the stream from another. It is called after
        the other's claim has been seen, and only that claim is then replaced.
        """
        cluster, backoff = client._cluster, client._cluster.backoff()
        last_deletion, epoch = await last_deletion_of(cluster, stream), 0
        while True:
            common = {"stream": stream, "last_deletion": last_deletion}
            create = json.dumps({"create": common | encode_settings(settings)})
            take = json.dumps({"claim": common | {"if_epoch": epoch}})
            items = [Item(stream, "idempotent", it) for it in (create, take)]
            await send_batch(cluster, items, cluster.router.owner_of(stream))
            created, taken = (it.last for it in items)
            if not isinstance(taken, FreshetError):
                return cls(client, *TakeOver(stream).decode(taken, last_deletion))
            if taken.code == "stale_producer":
                epoch = taken.epoch or 0
                if check_right:
                    await check_right()
            elif taken.code not in ("not_found", "deleted_since"):
                raise taken
            elif isinstance(created, FreshetError) and created.code not in _NAME_IS_CONTESTED:
                raise created
            else:
                last_deletion, epoch = await last_deletion_of(cluster, stream), 0
            if not backoff.allows_correction():
                raise FreshetError("unavailable", f"{stream} keeps being claimed or deleted")

    def append(self, value: bytes) -> None:
        """Gives the record its place at once, and stores it in the background."""
        seq, self._end = self._end, self._end + 1
        if self._unsent and self._unsent_bytes + len(value) <= _JOINED_BYTES:
            self._unsent.append(value)
            self._unsent_bytes += len(value)
            return
        # An eager task sends its records as it is created.
        self._unsent, self._unsent_bytes = [value], len(value)
        awaited = self._unsettled[-_WINDOW] if len(self._unsettled) >= _WINDOW else None
        storing = self._store(self._unsent, seq, next(self._counters), self._latest, awaited)
        self._latest = asyncio.create_task(storing)
        self._latest.add_done_callback(self._note_outcome)
        self._unsettled.append(self._latest)

    async def wait_until_stored(self, end: int | None = None) -> None:
        """Waits for the records before `end`, or for all so far. Cancelling this stops none of them."""
        if self._latest and self._stored_end < (self._end if end is None else end):
            await asyncio.shield(self._latest)

    def _note_outcome(self, task: asyncio.Task[None]) -> None:
        self._unsettled.remove(task)
        if not task.cancelled() and not task.exception() and task is self._latest:
            self._latest = None

    async def _store(
        self,
        values: list[bytes],
        seq: int,
        counter: int,
        earlier: asyncio.Task[None] | None,
        awaited: asyncio.Task[None] | None,
    ) -> None:
        """`earlier` is the append before this one, and `awaited` the one that must make room for it."""
        try:
            if awaited:
                await asyncio.shield(awaited)
        finally:
            if self._unsent is values:
                self._unsent = []
        if earlier and earlier.done():
            earlier.result()
        operation = _StampedAppend(self._stream, values, seq, self._claim, counter)
        executor = self._client._executors.get()
        try:
            await executor.one(operation)
        except FreshetError as error:
            if not earlier:
                raise
            # It may have come before the earlier record.
            await earlier
            try:
                await executor.one(operation)
            except FreshetError as again:
                is_in_doubt = error.code == "unknown" and again.code not in OVERTAKEN
                raise (error if is_in_doubt else again) from None
        self._stored_end = max(self._stored_end, seq + len(values))
