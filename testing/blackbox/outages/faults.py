"""The failures, one after another, with what docs/promises.md says that the operator sees in each."""

import asyncio
import signal
from collections import Counter
from time import monotonic as now

from rig.cluster import NODES
from rig.wire import call, offset, path, until

HOLD = 13  # Longer than P4's 10 s, so that mending a fault cannot be what keeps the promise.


class Faults:
    SEAL_NOBODY = ("database_down", "terminate", "drain", "move")
    HARM_NOBODY = ("drain", "move")  # Nothing that clients see in these is excused.
    NEED_REST = ("database_down",)  # A shard that is just being moved may wait until this ends.

    def __init__(self, cluster, recorder, streams):
        self.cluster, self.recorder, self.streams = cluster, recorder, streams

    async def run(self):
        everyone = len(NODES)
        for fault, victims, logged in (
            (self.kill, 1, ["sealed a node", "cause=Dead", "recovered a sealed node"]),
            (self.pause, 1, ["cause=Silent", "this node's epoch is over; joining again"]),
            (self.cut_database, 1, ["cause=Silent"]),
            (self.cut_store, 1, ["cause=Stalled"]),
            (self.cut_peers, 1, ["cause=Isolated"]),
            (self.terminate, 1, []),
            (self.wake_alone, 1, []),
            (self.kill_then_pause, 2, []),
            (self.kill_coordinator, 1, ["cause=Dead"]),
            (self.database_down, everyone, ["a call to the database keeps failing"]),
            (self.store_down, everyone, ["a request to the store keeps failing"]),
            (self.kill_all, everyone, []),
            (self.drain, 1, []),
            (self.move, 1, []),
        ):
            await self.inflict(fault, victims, logged)

    async def inflict(self, fault, count, logged):
        cluster, self.name = self.cluster, fault.__name__
        if self.name in self.NEED_REST:
            self.claim("the shards first come to rest within 60 s", await until(cluster.at_rest, 60))
        if fault == self.kill_coordinator:
            await cluster.make_writer(await cluster.coordinator())
        owners = await cluster.owners(self.streams)
        busiest = Counter(node for node, _ in owners.values())
        nodes = sorted(NODES, key=lambda node: -busiest[node])[:count]
        if fault == self.kill_coordinator:
            nodes = [await cluster.coordinator()]
        self.claim("it is aimed at a writer", busiest[nodes[0]] > 0)
        print(f"{self.name} {nodes}", flush=True)
        self.marks, t0 = [len(log) for log in cluster.logs()], now()
        await fault(*nodes)
        cluster.order(cut=[])
        mended = now()
        for node in nodes:
            await until(lambda: cluster.ready(node), 30)
        harmed = [] if self.name in self.HARM_NOBODY else nodes
        owned = {stream: epoch for stream, (node, epoch) in owners.items() if node in harmed}
        self.recorder.note("fault", name=self.name, nodes=harmed, owned=owned, t0=t0, mended=mended)
        self.claim("every node is ready and every zone has a writer again within 60 s", await until(cluster.whole, 60))
        await asyncio.sleep(3)
        for line in logged:
            self.claim(f"the log says `{line}`", line in self.logged())
        if self.name in self.SEAL_NOBODY:
            self.claim("nobody is sealed", [line for line in self.logged().splitlines() if "sealed a node" in line], [])

    def claim(self, says, *outcome):
        self.recorder.claim(f"{self.name}: {says}", *outcome)

    def logged(self):
        return "".join(log[mark:] for log, mark in zip(self.cluster.logs(), self.marks))

    async def hold_until_moved(self, node):
        await asyncio.sleep(HOLD)
        self.claim("it has no shards", await self.cluster.shards_of(node, asking=(node + 1) % len(NODES)), 0)

    async def kill(self, node):
        self.cluster.kill(node)
        await self.hold_until_moved(node)
        self.cluster.start(node)

    async def kill_coordinator(self, node):
        await self.kill(node)

    async def pause(self, node):
        self.cluster.nodes[node].send_signal(signal.SIGSTOP)
        await self.hold_until_moved(node)
        self.cluster.nodes[node].send_signal(signal.SIGCONT)

    async def cut_database(self, node):
        self.cluster.order(cut=[f"sql{node}"])
        await self.hold_until_moved(node)
        self.claim("its /ready fails", (await self.cluster.admin(node, "/ready")).status, 503)

    async def cut_store(self, node):
        self.cluster.order(cut=[f"store{node}"])
        await self.hold_until_moved(node)

    async def cut_peers(self, node):
        self.cluster.order(cut=[f"peers{node}"])
        await self.hold_until_moved(node)

    async def terminate(self, node):
        process = self.cluster.nodes[node]
        waiting = path("quiet", f"offset={offset(0)}&live=long-poll")
        poll = asyncio.create_task(call(self.cluster.ports[node], "GET", waiting))
        await asyncio.sleep(0.5)
        process.terminate()
        statuses = set()

        async def gone():
            statuses.add((await self.cluster.admin(node, "/ready")).status)
            return process.poll() is not None

        await until(gone, 30)
        self.claim("/ready turns 503, and it exits with 0", [503 in statuses, process.poll()], [True, 0])
        self.claim("a long-poll ends without an error", (await poll).status, 204)
        self.cluster.kill(node)
        self.cluster.start(node)

    async def wake_alone(self, node):
        """It wakes with a store to write to, and nobody to tell it that it has been replaced."""
        self.cluster.nodes[node].send_signal(signal.SIGSTOP)
        self.cluster.order(cut=[f"sql{node}", f"peers{node}"])
        await asyncio.sleep(HOLD - 5)
        self.cluster.nodes[node].send_signal(signal.SIGCONT)
        await asyncio.sleep(5)

    async def kill_then_pause(self, first, second):
        """The second stops while the first is being recovered."""
        self.cluster.kill(first)
        await asyncio.sleep(0.5)
        await self.pause(second)
        self.cluster.start(first)

    async def database_down(self, *nodes):
        self.cluster.order(cut=[f"sql{node}" for node in nodes])
        await asyncio.sleep(HOLD)

    async def store_down(self, *nodes):
        self.cluster.order(cut=[f"store{node}" for node in nodes])
        await asyncio.sleep(HOLD)

    async def kill_all(self, *nodes):
        self.cluster.kill(*nodes)
        for node in nodes:
            self.cluster.start(node)

    async def order(self, *order):
        ran = await self.cluster.operate(*order)
        self.claim(f"`cluster {order[0]}` succeeds", ran.code and ran.error, 0)

    async def drain(self, node):
        url = self.cluster.urls([self.cluster.ports[node]])
        for _ in ("the order", "its repetition"):
            await self.order("drain", url)
            self.claim("it has no shards once the command returns", await self.cluster.shards_of(node, asking=0), 0)
        await asyncio.sleep(3)
        self.claim("it takes none meanwhile", await self.cluster.shards_of(node, asking=node), 0)
        await self.order("weigh", url, 1)

    async def move(self, node):
        """Crowds the busy streams on one node, which the cluster would never do by itself."""
        async def places():
            return {place for place, _ in (await self.cluster.owners(crowd)).values()}

        async def pins():
            return sum(bool(shard["pin"]) for shard in (await self.cluster.admin(0, "/cluster")).json()["shards"])

        crowd, url = self.streams[:16], self.cluster.urls([self.cluster.ports[node]])
        await asyncio.gather(*(self.order("move", stream, "--to", url) for stream in crowd))
        self.claim("the streams are there once the commands return", sorted(await places()), [node])
        await asyncio.sleep(6)
        self.claim("they stay whatever the load", sorted(await places()), [node])
        await self.order("drain", url)
        self.claim("a drain ends the pins", await pins(), 0)
        await self.order("weigh", url, 1)
        await self.order("move", crowd[0], "--to", url)
        before = await pins()
        await self.order("unpin", "--all")
        self.claim("and so does unpin", [before > 0, await pins()], [True, 0])
