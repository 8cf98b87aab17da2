"""One tenant that offers the logs more than the store takes, through clients that wait and clients that give up."""

import asyncio
import base64
import os
import random
from collections import defaultdict

from rig.clients import Client
from rig.cluster import NODES
from rig.multiplexed import Multiplexed
from rig.wire import bearer, call, path

PADDING = 18_000  # Random bytes in each record.
LANES = 24  # Of each way.


class Flooders(Client):
    """Each lane has a stream of its own, whose name tells its way."""

    def __init__(self, ports, recorder, token):
        super().__init__(ports, recorder)
        self.token, self.running, self.shared, self.dialling = token, True, {}, defaultdict(asyncio.Lock)
        ways = (self.plain, self.producer, self.batches, self.multiplexed, self.impatient)
        self.lanes = {f"flood/{way.__name__}/{n}": way for way in ways for n in range(LANES)}

    def records(self, values):
        return [f"{value} {base64.b64encode(os.urandom(PADDING)).decode()}" for value in values]

    def values(self, records):
        return [record.partition(" ")[0] for record in records]

    async def post(self, node, target, body, headers=None, patience=30):
        headers = (headers or {}) | bearer(self.token) | {"Prefer": "wait=2" if "impatient" in target else None}
        if "multiplexed" not in target:
            return await super().post(node, target, body, headers, patience)
        async with self.dialling[node]:
            if node not in self.shared or self.shared[node].receiving.done():
                try:
                    self.shared[node] = await Multiplexed().open(self.ports[node])
                except OSError:
                    return await super().post(node, target, body, headers, patience)
        return await self.shared[node].call("POST", target, body, headers | {"Prefer": "wait=30"}, patience)

    async def prepare(self):
        await asyncio.gather(*(call(self.ports[0], "PUT", path(stream)) for stream in self.lanes))

    async def run(self):
        async def lane(stream, way):
            turn = 0
            while self.running:
                await way(stream, turn)
                await asyncio.sleep(0.05)
                turn += 1

        await asyncio.gather(*(lane(*each) for each in self.lanes.items()))

    async def plain(self, stream, _):
        await self.append(random.choice(NODES), stream, self.fresh(1))

    async def producer(self, stream, turn):
        """Three appends are in flight, through one node for as long as that answers."""
        async def retry_until_done(node, values, seq):
            while (await self.append(node, stream, values, ("p", 0, seq)))[0] not in ("stored", "duplicate") and self.running:
                node = random.choice(NODES)
                await asyncio.sleep(0.2)

        node = random.choice(NODES)
        await asyncio.gather(*(retry_until_done(node, self.fresh(1), 3 * turn + n) for n in range(3)))

    async def batches(self, stream, _):
        await self.batch(random.choice(NODES), [stream] * 3)

    async def multiplexed(self, stream, turn):
        await self.plain(stream, turn)

    async def impatient(self, stream, turn):
        await self.plain(stream, turn)
        await asyncio.sleep(0.3)

    async def conclude(self):
        """They are large, so each is replayed by one node."""
        streams = list(self.lanes)
        for start in range(0, len(streams), 8):
            await asyncio.gather(*(self.replay(random.choice(NODES), stream) for stream in streams[start : start + 8]))
