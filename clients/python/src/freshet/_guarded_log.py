"""A writer that stores nothing once another has written to its stream, and needs no claim for that."""

import asyncio
import json
import secrets
from itertools import count
from typing import Any

from ._batch import Item, last_deletion_of
from ._client import AsyncFreshet
from ._error import FreshetError
from ._operations import AppendOptions, AtomicAppend, TakeStamp
from ._process import ProcessLocal
from ._records import Headers

# A stream remembers each ID for good, so a process has only one, and each log takes an epoch.
_PRODUCER_ID = ProcessLocal(lambda: secrets.token_hex(10))
_EPOCHS = count(1)


class _StampedAppend(AtomicAppend):
    """An append whose stamp and last deletion are its log's."""

    def __init__(
        self, stream: str, value: Any, options: AppendOptions, stamp: str, last_deletion: str
    ) -> None:
        super().__init__(stream, [value], options)
        self.looks_up = None
        self._stamp = stamp
        self._last_deletion = last_deletion

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        return super().item(self._last_deletion, lambda _: self._stamp)


class GuardedLog:
    """Appends at the stream's `end` as its writer has read it, or else fails with `not_next`.

    No append waits for the one before. Each has a producer's counter and a condition on the end.
    So the owner puts them in order, and takes none behind one that it has refused.
    """

    def __init__(self, client: AsyncFreshet, stream: str, end: int, options: AppendOptions) -> None:
        self.stream = stream
        self.end = end
        """The number that the next record gets."""
        self._client = client
        self._options = options
        self._first = end
        self._epoch = next(_EPOCHS)
        self._last_deletion: asyncio.Task[str] | None = None
        self._latest: asyncio.Task[None] | None = None

    @property
    def is_writing(self) -> bool:
        return self._latest is not None and not self._latest.done()

    @property
    def has_failed(self) -> bool:
        latest = self._latest
        return (
            latest is not None and latest.done() and bool(latest.cancelled() or latest.exception())
        )

    def append(self, value: Any, headers: Headers) -> asyncio.Future[None]:
        """Gives the record its place at once. It is stored even if the future is cancelled."""
        if self._last_deletion is None:
            looking_up = last_deletion_of(self._client._cluster, self.stream)
            self._last_deletion = asyncio.create_task(looking_up)
        stamp = {"id": _PRODUCER_ID.get(), "epoch": self._epoch, "seq": self.end - self._first}
        options = self._options | {"if_next": self.end, "create": self.end == 0, "headers": headers}
        storing = self._store(value, options, json.dumps(stamp), self._last_deletion, self._latest)
        self._latest = asyncio.create_task(storing)
        self.end += 1
        return asyncio.shield(self._latest)

    async def _store(
        self,
        value: Any,
        options: AppendOptions,
        stamp: str,
        last_deletion: asyncio.Task[str],
        earlier: asyncio.Task[None] | None,
    ) -> None:
        if earlier and earlier.done():
            earlier.result()
        operation = _StampedAppend(self.stream, value, options, stamp, await last_deletion)
        executor = self._client._executors.get()
        try:
            await executor.one(operation)
        except FreshetError:
            if not earlier:
                raise
            # It may have come before the earlier record, or the stream's creation.
            await earlier
            await executor.one(operation)
