"""Failovers of the database, a wrong `--store`, a node that is short of CPU, and faults of several nodes at once."""

import asyncio
import random
import signal
from contextlib import asynccontextmanager
from time import monotonic as now

from churn.upheaval import Upheaval
from outages.faults import HOLD, Faults
from rig.cluster import NODES
from rig.command import sharing_a_core
from rig.wire import call, until

WRONG_STORE, WRONG_BUCKET = "s3://freshet/typo", "this is not the bucket of the database's cluster"
FLOODERS = 48


class Mishaps(Faults):
    SEAL_NOBODY = ("primary_crashes", "standby_down", "starve", "terminate_together")
    HARM_NOBODY = NEED_REST = ("primary_crashes", "standby_down")

    async def run(self):
        everyone = len(NODES)
        for fault, victims, logged in (
            (self.former_primary_returns, 1, ["recovered a sealed node"]),
            (self.primary_crashes, 1, []),
            (self.primary_falls_silent, 1, ["recovered a sealed node"]),
            (self.standby_down, 1, ["a call to the database keeps failing"]),
            (self.unreplicated_commits_are_lost, everyone, []),
            (self.restart_on_a_wrong_store, 1, ["recovered a sealed node"]),
            (self.unreplicated_commits_are_lost, everyone, []),
            (self.restart_all_on_a_wrong_store, everyone, []),
            (self.starve, 1, []),
            (self.pause_beside_a_starved_node, 2, ["cause=Silent"]),
            (self.cut_two_from_the_store, 2, ["cause=Stalled"]),
            (self.terminate_together, 3, []),
        ):
            await self.inflict(fault, victims, logged)
            self.claim("no node exited by itself", [node.poll() for node in self.cluster.nodes.values()], [None] * everyone)

    @asynccontextmanager
    async def span(self, kind):
        t0 = now()
        yield
        self.recorder.note(kind, name=self.name, t0=t0)

    async def fail_over(self):
        async with self.span("database_outage"):
            await self.cluster.fail_over()

    async def primary_crashes(self, _):
        await self.fail_over()
        await asyncio.sleep(5)

    async def primary_falls_silent(self, node):
        """Nodes must find the new primary, or they could not replace the one that dies."""
        self.cluster.order(cut=self.cluster.links_to(self.cluster.primary))
        await self.fail_over()
        await self.kill(node)
        self.claim("a node starts while a host is silent", await until(lambda: self.cluster.ready(node), 30))

    async def former_primary_returns(self, node):
        """It is the first host in the URL, and lacks all that has happened since."""
        await self.fail_over()
        await self.cluster.spare.start()
        await self.kill(node)
        self.claim("a node starts beside it", await until(lambda: self.cluster.ready(node), 30))
        await self.cluster.spare.crash()

    async def standby_down(self, _):
        async with self.span("database_outage"):
            await self.cluster.standby.crash()
            await asyncio.sleep(HOLD)
            for node in NODES:
                self.claim("/ready stays 200", await self.cluster.ready(node))
            sessions = int(await self.cluster.primary.query("select count(*) from pg_stat_activity where datname = 'postgres'"))
            self.claim("sessions do not pile up", sessions <= 2 * 4 * len(NODES) or sessions)
            await self.cluster.attach_standby()

    async def unreplicated_commits_are_lost(self, node, *_):
        """Cancelled waits and a restart make commits visible that the standby lacks, and the failover takes them back."""
        cluster, waiting = self.cluster, "from pg_stat_activity where wait_event = 'SyncRep'"
        moving = asyncio.create_task(Upheaval(cluster, self.recorder).move_shards())
        await asyncio.sleep(2)
        cluster.order(cut=[cluster.replication_link()])
        cluster.kill(node)
        cancelled, deadline = 0, now() + 6
        while now() < deadline:
            cancelled += (await cluster.primary.query(f"select pg_cancel_backend(pid) {waiting}")).count("t")
            await asyncio.sleep(0.1)
        self.claim("some waits for the standby were cancelled", cancelled > 0)
        await cluster.primary.crash()
        await cluster.primary.start()
        await asyncio.sleep(5)
        await cluster.fail_over()
        cluster.start(node)
        await asyncio.sleep(3)
        moving.cancel()
        await cluster.operate("unpin", "--all")

    async def start_on_a_wrong_store(self, node):
        mark = len(self.cluster.logs()[node])
        self.cluster.start(node, store=WRONG_STORE)
        await until(lambda: asyncio.to_thread(self.cluster.nodes[node].poll), 20)
        refusal = [bool(self.cluster.nodes[node].poll()), WRONG_BUCKET in self.cluster.logs()[node][mark:]]
        self.claim(f"it exits, saying `{WRONG_BUCKET}`", refusal, [True, True])
        self.cluster.kill(node)

    async def restart_on_a_wrong_store(self, node):
        self.cluster.kill(node)
        await self.start_on_a_wrong_store(node)
        await asyncio.sleep(3)
        await self.start_on_a_wrong_store(node)
        self.cluster.start(node)

    async def restart_all_on_a_wrong_store(self, *nodes):
        """Nobody else is there to recover the dead nodes' logs first."""
        self.cluster.kill(*nodes)
        await asyncio.gather(*map(self.start_on_a_wrong_store, nodes))
        self.claim("freshet verify fails there too", await self.cluster.verify(store=WRONG_STORE), 1)
        for node in nodes:
            self.cluster.start(node)

    async def cut_two_from_the_store(self, first, second):
        """Seals of live nodes are limited in rate, and P4 makes no exception for that."""
        self.cluster.order(cut=[f"store{first}"])
        await asyncio.sleep(random.uniform(0, 3))
        self.cluster.order(cut=[f"store{first}", f"store{second}"])
        await asyncio.sleep(HOLD)

    async def terminate_together(self, *nodes):
        processes = [self.cluster.nodes[node] for node in nodes]
        for process in processes:
            process.terminate()
        await until(lambda: asyncio.to_thread(lambda: None not in [process.poll() for process in processes]), 38)
        self.claim("each exits with 0 within 38 s", [process.poll() for process in processes], [0] * len(nodes))
        self.cluster.kill(*nodes)
        for node in nodes:
            self.cluster.start(node)

    @asynccontextmanager
    async def starved(self, node):
        """It shares one core with some busy loops, and is sent more requests than it can parse."""
        async def flood():
            while True:
                await call(self.cluster.ports[node], "POST", "/v1/batch", looks)
                await asyncio.sleep(0.1)

        looks = b"[%s]" % b",".join(b'{"inspect":{"stream":"absent/%d"}}' % n for n in range(2000))
        floods = [asyncio.create_task(flood()) for _ in range(FLOODERS)]
        try:
            with sharing_a_core(self.cluster.nodes[node].pid):
                yield
        finally:
            for task in floods:
                task.cancel()

    async def starve(self, node):
        async with self.starved(node):
            await asyncio.sleep(HOLD)

    async def pause_beside_a_starved_node(self, paused, starved):
        async with self.starved(starved):
            await asyncio.sleep(2)
            self.cluster.nodes[paused].send_signal(signal.SIGSTOP)
            await asyncio.sleep(10)
            healthy = next(node for node in NODES if node not in (paused, starved))
            self.claim("the paused node has no shards after 10 s", await self.cluster.shards_of(paused, asking=healthy), 0)
            self.claim("the starved one is not sealed", "joining again" in self.cluster.logs()[starved][self.marks[starved] :], False)
            self.cluster.nodes[paused].send_signal(signal.SIGCONT)
