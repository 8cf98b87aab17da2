"""The outages' failures, and pairs of them, in rounds. Each round has a background load of its own."""

import asyncio
import random
import signal
from statistics import median
from time import monotonic as now

from outages.faults import HOLD, Faults
from peaks.cluster import WRITERS
from rig.cluster import NODES
from rig.wire import until

FIRST_RATE = 12_000
SECONDS_FOR_A_FAULT = 24
IMPATIENT = ["--clients=impatient", "--streams=6000", "--tailers=0"]


class BusyFaults(Faults):
    SEAL_NOBODY = ("database_down", "terminate", "overload")

    def __init__(self, cluster, recorder, streams, background):
        super().__init__(cluster, recorder, streams)
        self.background, self.rate = background, FIRST_RATE

    def rounds(self):
        """The share of the nodes' CPU that each is to take, and its faults with their numbers of victims."""
        everyone = len(NODES)
        single = (self.kill, self.pause, self.cut_database, self.cut_store, self.cut_peers, self.terminate)
        return [
            (0.68, [(self.database_down, everyone), *((fault, 1) for fault in single), (self.kill_all, everyone)]),
            (0.68, [(self.kill_then_pause, 2), (self.kill_twice, 2), (self.wake_alone, 1), (self.wake_while_fenced, 1),
                    (self.kill_after_database_down, everyone), (self.pause_in_store_down, everyone)]),
            (0.82, [(self.kill, 1), (self.pause, 1), (self.overload, everyone)]),
        ]

    async def run(self):
        trial = await self.background.begin(self.rate, 8)
        await asyncio.sleep(3)
        shares = [await self.cluster.cpu_share(4)]
        await trial
        for wanted, faults in self.rounds():
            self.rate *= (wanted / median(shares)) ** 1.5  # An append costs less the more there are.
            print(f"the nodes were at {median(shares):.0%}; next, {self.rate:.0f} appends a second for {wanted:.0%}", flush=True)
            shares = []
            seconds = SECONDS_FOR_A_FAULT * len(faults)
            ending, end = await self.background.begin(self.rate, seconds), now() + seconds
            for fault, victims in faults:
                if now() > end - HOLD:  # The earlier faults have outlasted their load.
                    await ending
                    ending, end = await self.background.begin(self.rate, 2 * HOLD), now() + 2 * HOLD
                shares.append(await self.cluster.cpu_share(4))
                await self.inflict(fault, victims, [])
                self.claim("no node exited by itself", [node.poll() for node in self.cluster.nodes.values()], [None] * len(NODES))
            await ending

    async def kill_twice(self, first, second):
        """The second dies while it replays the first's WAL, or before it has stored a checkpoint of that."""
        self.cluster.kill(first)
        await until(lambda: asyncio.to_thread(lambda: "recovered a sealed node" in self.logged()), 10)
        await asyncio.sleep(random.uniform(0, 0.8))
        self.cluster.kill(second)
        self.cluster.start(first)
        await asyncio.sleep(HOLD)
        self.cluster.start(second)

    async def freeze(self, node, seconds):
        self.cluster.nodes[node].send_signal(signal.SIGSTOP)
        await asyncio.sleep(seconds)
        self.cluster.nodes[node].send_signal(signal.SIGCONT)

    async def wake_while_fenced(self, node):
        """Each pause ends about when the node's WAL is being read and fenced."""
        for _ in range(2):
            await self.freeze(node, random.uniform(1.8, 2.7))
            await asyncio.sleep(6)

    async def kill_after_database_down(self, *nodes):
        """The writer dies with checkpoints that it could not commit."""
        await self.database_down(*nodes)
        victim = random.choice(WRITERS)
        self.cluster.kill(victim)
        self.cluster.order(cut=[])
        self.recorder.note("relapse", node=victim)
        await self.kill(victim)

    async def pause_in_store_down(self, *nodes):
        """The writer's last PUTs reach the store while it sleeps."""
        self.cluster.order(cut=[f"store{node}" for node in nodes])
        await asyncio.sleep(3)
        victim = random.choice(WRITERS)
        self.cluster.nodes[victim].send_signal(signal.SIGSTOP)
        self.cluster.order(cut=[])
        self.recorder.note("relapse", node=victim)
        await self.pause(victim)

    async def overload(self, *_):
        """Clients that give up after 3 s, and try again, double the load."""
        await (await self.background.begin(self.rate, HOLD, IMPATIENT))
