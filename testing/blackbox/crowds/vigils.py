"""Streams with a short TTL, which nobody writes, and which only one tail keeps alive."""

import asyncio
import itertools
import json
import random
from time import monotonic as now

from rig.record import grouped, unless
from rig.wire import BROKEN, call, lines, offset, path

TTL, GRACE = 4, 10  # Seconds. Readers that a fault cuts off count as present for the second.
WAYS = ("sse", "lines", "long-poll")


class Vigils:
    def __init__(self, client, recorder):
        self.ports, self.note, self.claim = client.ports, recorder.note, recorder.claim
        self.names, self.streams = (f"vigil/{n}" for n in itertools.count()), {}

    def begin(self):
        """A reader that `dawdles` uses some of the time that it is promised, before it comes back."""
        kinds = list(itertools.product(WAYS, (False, True))) * 8
        self.readers = [asyncio.create_task(self.keep(reader, *kind)) for reader, kind in enumerate(kinds)]

    async def keep(self, reader, how, dawdles):
        while True:
            stream = next(self.names)
            if (await call(random.choice(self.ports), "PUT", path(stream), [0], {"Stream-TTL": TTL})).status != 201:
                await asyncio.sleep(0.1)
                continue
            self.streams[reader], end = stream, None
            while end != "expired":
                visit = {"stream": stream, "how": how, "node": random.randrange(len(self.ports)), "t0": now(), "heard": False}
                end = await self.visit(visit)
                self.note("vigil", end=end, **visit)
                await asyncio.sleep(random.uniform(0, promised(visit | {"end": end}) * 0.6) if dawdles else 0.05)

    async def visit(self, visit):
        """How it ended. `heard` is set once an answer shows that the owner knows of this reader."""
        port, stream = self.ports[visit["node"]], visit["stream"]
        query = f"offset={offset(1)}&live={visit['how']}"
        if visit["how"] == "long-poll":
            status = (await call(port, "GET", path(stream, query))).status
            visit["heard"] = status == 204
            return {204: "ended", 404: "expired"}.get(status, f"status {status}")
        request = ("GET", path(stream, query)) if visit["how"] == "sse" else ("POST", "/v1/tail", [{"stream": stream}])
        try:
            async for line in lines(port, *request):
                if line.startswith("{") and (error := json.loads(line).get("error")):
                    return "expired" if error["code"] == "not_found" else error["code"]
                visit["heard"] |= bool(line)
        except BROKEN as error:
            return "expired" if str(error) == "status 404" else "broken"
        return "ended"

    async def conclude(self, upheaval):
        """Half of the readers leave in calm, and the rest while every shard keeps moving."""
        readers = random.sample(range(len(self.readers)), len(self.readers))
        await asyncio.sleep(GRACE + TTL)  # Until every reader is back, and shards have come to rest.
        await self.leave(readers[::2], "in calm")
        moving = asyncio.create_task(upheaval.rotate_shards())
        await asyncio.sleep(3)
        staying = [self.streams[reader] for reader in readers[1::2]]
        before = await upheaval.cluster.owners(staying)
        await self.leave(readers[1::2], "under moves")
        after = await upheaval.cluster.owners(staying)
        self.claim("most of those streams moved three times", sum(after[s][1] >= before[s][1] + 3 for s in staying) > len(staying) / 2)
        moving.cancel()

    async def leave(self, readers, when):
        for reader in readers:
            self.readers[reader].cancel()
        await asyncio.sleep(GRACE + TTL * 17 / 16 + 3 + 2)
        streams = [self.streams[reader] for reader in readers]
        for stream, answer in zip(streams, await asyncio.gather(*(call(random.choice(self.ports), "HEAD", path(s)) for s in streams))):
            self.claim(f"{stream} expires {when} once its reader has left", answer.status, 404)


def promised(visit):
    """The seconds that its stream must live after a visit. Only the death of a node breaks a connection here."""
    return (TTL + GRACE * (visit["end"] == "broken")) * visit["heard"]


def returns_in_time(h):
    """Each visit that was answered while its stream had to be alive, with the earlier visit that says so."""
    for visits in grouped(h.vigil, "stream"):
        last = None
        for visit in visits:
            if visit["end"] == "expired" and visit["heard"]:
                yield visit, visit
            elif last and (visit["heard"] and visit["t0"] or visit["t1"]) < last["t1"] + promised(last):
                if visit["heard"] or visit["end"] == "expired":
                    yield visit, last
            last = visit if visit["heard"] else last


def a_tailed_stream_outlives_its_ttl_through_any_fault(h):
    return (unless(visit["end"] != "expired", visit, last) for visit, last in returns_in_time(h))
