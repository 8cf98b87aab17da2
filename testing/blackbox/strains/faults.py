"""Nodes whose clocks are a day apart, and which are short of memory or cut off together with the database's primary."""

import asyncio
import os
import re
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from time import monotonic as now
from time import time

from mishaps.databases import ReplicatedCluster
from outages.faults import HOLD, Faults
from rig.clients import Client
from rig.cluster import NODES
from rig.command import wrong_clock
from rig.script import BYTES
from rig.wire import call, path, stalled_downloads

DAYS_AHEAD = (0, 1, -1, 0)  # The wrong ones are alone in their zones, and so are always writers.
MEMORY = 1 << 30


class SkewedCluster(ReplicatedCluster):
    async def prepare(self):
        await super().prepare()
        self.clocks = [await wrong_clock(self.out, days) if days else {} for days in DAYS_AHEAD]

    def environment(self, node):
        return super().environment(node) | self.clocks[node]

    def days_ahead(self):
        """By each node's first line of log."""
        return [round((datetime.fromisoformat(log.split()[0]).timestamp() - time()) / 86_400) for log in self.logs()]

    def peak_memory(self, node):
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.nodes[node].pid}/status").read_text())[1]) << 10

    async def cut_off_with_the_primary(self, node):
        """Nobody can stop that primary, so the standby is promoted while it runs. It becomes the spare."""
        inside = self.links_to(self.primary)
        outside = [self.links_to(host)[node] for host in (self.standby, self.spare)]
        self.order(cut=[f"peers{node}", self.replication_link(), *outside, *(inside[n] for n in NODES if n != node)])
        await self.standby.control("promote")
        self.primary, self.standby, self.spare = self.standby, self.spare, self.primary
        await self.attach_standby()


class Strains(Faults):
    SEAL_NOBODY = ("calm", "hoard_memory", "terminate")
    HARM_NOBODY = ("calm",)
    NEED_REST = ("calm",)

    async def run(self):
        await call(self.cluster.ports[0], "PUT", path("quiet"))
        await call(self.cluster.ports[0], "PUT", path("hoarded"), os.urandom(8 << 20), BYTES)
        for fault, victims, logged in (
            (self.calm, 1, []),
            (self.kill, 1, ["recovered a sealed node"]),
            (self.hoard_memory, len(NODES), []),
            (self.pause, 1, ["recovered a sealed node"]),
            (self.cut_peers, 1, ["recovered a sealed node"]),
            (self.terminate, 1, []),
            (self.cut_off_with_the_primary, 1, ["recovered a sealed node"]),
        ):
            await self.inflict(fault, victims, logged)
            self.claim("no node exited by itself", [node.poll() for node in self.cluster.nodes.values()], [None] * len(NODES))
            for node in NODES:
                self.recorder.note("peak_memory", after=self.name, node=node, bytes=self.cluster.peak_memory(node))

    async def calm(self, _):
        t0 = now()
        await asyncio.sleep(HOLD)
        self.recorder.note("calm", t0=t0)

    async def hoard_memory(self, *nodes):
        for encoding in ("identity", "gzip"):
            with ExitStack() as downloads:
                for node in nodes:
                    downloads.enter_context(stalled_downloads(self.cluster.ports[node], "hoarded", 60, encoding))
                await asyncio.sleep(4)

    async def cut_off_with_the_primary(self, node):
        await self.cluster.cut_off_with_the_primary(node)
        await self.hold_until_moved(node)
        await self.cluster.spare.crash()


async def cut_off_an_idle_owner(cluster, recorder):
    """A writer learns of its seal from its next PUT, so this one has nothing to write. It is read while another takes over."""
    async def keep_reading():
        while True:
            readers.create_task(client.read(victim, stream, "GET"))
            await asyncio.sleep(0.02)

    client, stream, deadline = Client(cluster.ports, recorder), "partitioned", now() + 45
    await call(cluster.ports[0], "PUT", path(stream))
    await client.append(0, stream, client.fresh(1))
    victim, _ = (await cluster.owners([stream]))[stream]
    await asyncio.sleep(8)
    await cluster.cut_off_with_the_primary(victim)
    async with asyncio.TaskGroup() as readers:
        reading, result = readers.create_task(keep_reading()), None
        while result != "stored" and now() < deadline:
            result, _ = await client.append((victim + 1) % len(NODES), stream, client.fresh(1))
        recorder.claim("the other side of the partition takes the idle owner's stream over", result, "stored")
        await asyncio.sleep(5)
        reading.cancel()
        await cluster.spare.crash()
        cluster.order(cut=[])
