"""A worker of a group: follows its share of a prefix, and commits its position to the cluster."""

import asyncio
import itertools
import json
import secrets
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from typing import Literal

from . import _timing
from ._cluster import Cluster, Request
from ._error import FreshetError
from ._feed import Change, ChangeOptions, RepeatFilter, feed_events


class Progress:
    """What the loops over one `work` have dealt with, which may be more than a position can tell."""

    def __init__(self) -> None:
        self.repeats = RepeatFilter()
        self._generation = 0

    def begin_share(self, generation: int, had_share: bool) -> None:
        """Forgets it all if another worker may have had these streams since, and gone back in them.

        Whoever is given streams takes the group's next generation. So does a worker that joins,
        and has to wait until the last loop's has left.
        """
        if had_share or generation - self._generation not in (0, 1):
            self.repeats = RepeatFilter()
        self._generation = generation


class GroupWorker:
    def __init__(
        self,
        cluster: Cluster,
        prefix: str,
        group: str,
        name: str | None,
        lease: int,
        options: ChangeOptions,
        progress: Progress,
    ) -> None:
        self._progress = progress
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
        # The last position before which every change has been dealt with. There is none while other
        # workers still hold all of this one's share.
        self._position: str | None = None
        # Whether the worker must stop between two changes, and call `_commit`.
        self._must_commit = False
        self._left = asyncio.Event()
        # Held during a commit in the background, which would join the group again after `leave`.
        self._committing = asyncio.Lock()
        # The same for `_commit`, whose retries must not hold up the renewals in the background.
        self._joining = asyncio.Lock()
        self._leaving: asyncio.Task[None] | None = None

    async def changes(self) -> AsyncGenerator[Change, None]:
        background_commits = asyncio.create_task(self._commit_until_left())
        try:
            await self._commit()
            while not self._left.is_set():
                if self._position is None:
                    await asyncio.sleep(_timing.COMMIT_EVERY)
                    await self._commit()
                    continue
                options: ChangeOptions = {**self._options, "from_position": self._position}
                events = feed_events(self._cluster, self._prefix, options, self._progress.repeats)
                async with aclosing(events):
                    async for event in events:
                        if self._left.is_set():
                            return
                        if isinstance(event, str):
                            self._position = event
                        else:
                            yield event
                        if self._must_commit and await self._commit() != "kept":
                            break
        except (FreshetError, RuntimeError):
            # A client that has made its worker leave closes the connections next.
            if not self._left.is_set():
                raise
        finally:
            await self.leave()
            background_commits.cancel()

    async def leave(self) -> None:
        """Saves the position and gives the streams up. If that fails, the lease runs out instead."""
        self._left.set()
        self._must_commit = True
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

    async def _commit(self) -> Literal["kept", "reassigned", "left"]:
        """Joins, or saves the position. After `reassigned`, the feed must begin again."""
        async with self._joining:
            if self._left.is_set():
                return "left"
            share = await self._cluster.call_with_retries(self._request())
        self._must_commit = False
        if share["generation"] == self._generation and self._position is not None:
            return "kept"
        self._progress.begin_share(share["generation"], had_share=self._position is not None)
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
                    # The failure is left for `_commit` to retry or to raise.
                    self._must_commit = True
                else:
                    is_stale = share["generation"] != self._generation
                    self._must_commit |= is_stale or share["rebalance"]

    def _request(self, **flags: bool) -> Request:
        progress = {"generation": self._generation, "position": self._position}
        progress["counter"] = next(self._counter)
        return Request("POST", "/v1/feed/commit", json.dumps(self._identity | progress | flags))
