"""Exchanges whose answers the documents give in advance. Each goes to the next node."""

import asyncio
import itertools
from contextlib import suppress

from rig.wire import BROKEN, call, path, server_sent_events

CREATE = {"Freshet-Create": "true"}
NUMBERS = ("freshet-first-seq", "freshet-record-count", "stream-next-offset")
TEXT, BYTES = {"Content-Type": "text/plain"}, {"Content-Type": "application/octet-stream"}


class Script:
    def __init__(self, ports, recorder):
        self.ports, self.claim, self.note = itertools.cycle(ports), recorder.claim, recorder.note

    async def send(self, method, stream, body=b"", headers=None, query="", patience=30):
        return await call(next(self.ports), method, path(stream, query), body, headers, patience)

    async def expect(self, says, expected, *request, show=(), **options):
        """`expected` is the status, and then each header in `show`, or the body."""
        answer = await self.send(*request, **options)
        shown = [answer.body.decode() if name == "body" else answer.number(name) for name in show]
        self.claim(says, [answer.status, *shown], expected)

    async def batch(self, *items):
        answer = await call(next(self.ports), "POST", "/v1/batch", items)
        if answer.status != 200:
            return answer.status
        return [got["error"]["code"] if "error" in got else next(iter(got)) for got in answer.json()]

    async def data_events(self, stream, seconds):
        """What SSE delivers, and then "ended" if it does so in good order and in time."""
        got = []
        with suppress(*BROKEN):
            async with asyncio.timeout(seconds):
                async for kind, data in server_sent_events(next(self.ports), path(stream, "offset=-1&live=sse")):
                    got += [data] * (kind == "data")
                got.append("ended")
        return got
