"""A worker of a group: follows its share of a prefix, and commits its position to the cluster."""

import asyncio
import json
import secrets
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from time import monotonic
from typing import Literal

from . import _timing
from ._cluster import Cluster, Request
from ._error import FreshetError
from ._feed import Change, ChangeOptions, RepeatFilter, feed_events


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
        self._renew_every = lease / 4
        self._generation: int | None = None
        # The last position before which every change has been dealt with. There is none while other
        # workers still hold all of this one's share.
        self._position: str | None = None
        self._committed_at = 0.0
        self._left = asyncio.Event()
        # Held during a renewal of the lease, which would join the group again if it came after `leave`.
        self._renewing = asyncio.Lock()

    async def changes(self) -> AsyncGenerator[Change, None]:
        repeats = RepeatFilter()
        renewals = asyncio.create_task(self._renew_lease_until_left())
        try:
            await self._commit()
            while True:
                if self._position is None:
                    await asyncio.sleep(_timing.COMMIT_EVERY)
                    await self._commit()
                    continue
                options: ChangeOptions = {**self._options, "from_position": self._position}
                events = feed_events(self._cluster, self._prefix, options, repeats)
                async with aclosing(events):
                    async for event in events:
                        if isinstance(event, str):
                            self._position = event
                        else:
                            yield event
                        is_due = monotonic() - self._committed_at >= _timing.COMMIT_EVERY
                        if is_due and await self._commit() == "reassigned":
                            break
        finally:
            await self.leave()
            renewals.cancel()

    async def leave(self) -> None:
        """Saves the position and gives the streams up. If that fails, the lease runs out instead."""
        self._left.set()
        async with self._renewing:
            if self._generation is None:
                return
            request = self._request(leave=True)
            self._generation = None
            with suppress(FreshetError):
                await self._cluster.call(request)

    async def _commit(self) -> Literal["kept", "reassigned"]:
        """Joins, or saves the position. After `reassigned`, the feed must begin again."""
        if self._left.is_set():
            raise RuntimeError("the client is closed")
        share = await self._cluster.call_with_retries(self._request())
        self._committed_at = monotonic()
        if share["generation"] == self._generation and self._position is not None:
            return "kept"
        self._generation = share["generation"]
        self._position = share["position"]
        return "reassigned"

    async def _renew_lease_until_left(self) -> None:
        """Keeps the lease while the caller is slow over a change, or the feed is being resumed."""
        while not self._left.is_set():
            await asyncio.sleep(self._renew_every)
            async with self._renewing:
                is_overdue = monotonic() - self._committed_at >= self._renew_every
                if self._generation is not None and is_overdue:
                    # A failure or a new generation is left for the next commit to find.
                    with suppress(FreshetError):
                        await self._cluster.call(self._request(busy=True))

    def _request(self, **flags: bool) -> Request:
        progress = {"generation": self._generation, "position": self._position}
        return Request("POST", "/v1/feed/commit", json.dumps(self._identity | progress | flags))
