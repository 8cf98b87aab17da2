"""Streams with UUIDs for names, of which a few are active among the idle ones. Each has 12 h to live, or to keep its records."""

import asyncio
import random
import uuid
from time import monotonic as now

from rig.record import middle, unless
from rig.wire import call

STREAMS, ACTIVE_EVERY, IN_A_BATCH = 200_000, 100, 2000
HALF_A_DAY = 12 * 60 * 60


class Scattered:
    def __init__(self, client):
        self.client, self.running = client, True
        names = [f"user/{uuid.uuid4()}" for _ in range(STREAMS)]
        self.active, self.idle = names[: STREAMS // ACTIVE_EVERY], names[STREAMS // ACTIVE_EVERY :]

    async def in_batches(self, streams, item):
        """Each stream's result. An item is sent until it has one that is final."""
        async def send(left):
            async with turns:
                while left and now() < deadline:
                    answer = await call(random.choice(self.client.ports), "POST", "/v1/batch", [item(s) for s in left])
                    got = zip(left, answer.json() if answer.status == 200 else [])
                    results.update((s, r) for s, r in got if r.get("error", {}).get("code") not in ("overloaded", "unavailable", "unknown"))
                    left = [stream for stream in left if stream not in results]

        results, turns, deadline = {}, asyncio.Semaphore(4), now() + 120
        await asyncio.gather(*(send(streams[at : at + IN_A_BATCH]) for at in range(0, len(streams), IN_A_BATCH)))
        return results

    async def create(self):
        def creation(stream):
            return {"create": {"stream": stream, "records": [0], "ttl" if stream[-1] < "8" else "retention": HALF_A_DAY}}

        results = await self.in_batches(self.idle, creation)
        self.created = [stream for stream, result in results.items() if "error" not in result]

    async def run(self):
        async with asyncio.TaskGroup() as tasks:
            while self.running:
                tasks.create_task(self.client.batch(random.randrange(len(self.client.ports)), random.sample(self.active, 20)))
                await asyncio.sleep(0.1)

    async def conclude(self):
        results = await self.in_batches(self.created, lambda stream: {"inspect": {"stream": stream}})
        spans = {stream: [results.get(stream, {}).get("found", {}).get(end) for end in ("first", "next")] for stream in self.idle}
        harmed = [[stream, results.get(stream)] for stream, span in spans.items() if span != [0, 1]]
        self.client.note("census", streams=len(self.idle), harmed=len(harmed), examples=harmed[:3])


def no_clock_expires_or_trims_an_idle_stream_early(h):
    return (unless(not census["harmed"], census) for census in h.census)


FORGERIES = {no_clock_expires_or_trims_an_idle_stream_early: lambda h: middle(h.census).update(harmed=1)}
