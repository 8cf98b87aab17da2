"""Short faults in random order, while an operator moves shards about: as many handoffs as time allows."""

import asyncio
import random
import signal
from time import monotonic as now

from rig.cluster import NODES
from rig.wire import call, until


def a_while(longest):
    return asyncio.sleep(random.uniform(0, longest))


class Upheaval:
    def __init__(self, cluster, recorder):
        self.cluster, self.note, self.position = cluster, recorder.note, 0

    async def run(self, seconds):
        """Every fault has its turn before any has a second one."""
        deadline, deck = now() + seconds, []
        moving = asyncio.create_task(self.move_shards())
        while now() < deadline:
            deck = deck or random.sample(self.faults(), len(self.faults()))
            await self.inflict(deck.pop())
        moving.cancel()

    def faults(self):
        return [
            self.kill, self.kill, self.kill_two, self.kill_all, self.pause, self.pause, self.stutter, self.terminate,
            self.kill_while_terminating, self.kill_while_draining, self.cut, self.cut, self.cut_one_way,
            self.kill_unanswered, self.kill_without_database, self.kill_unheard, self.kill_unheard, self.pause_unhearing,
        ]

    async def inflict(self, fault):
        """A fault is aimed at the first of the nodes that it is given, so those with shards come first."""
        shards = await self.cluster.shards(asking=random.choice(NODES))
        nodes, t0 = sorted(random.sample(NODES, len(NODES)), key=lambda node: not shards[node]), now()
        await fault(*nodes)
        self.cluster.order(cut=[])
        self.note("fault", name=fault.__name__, node=nodes[0], t0=t0)
        for node in NODES:
            await until(lambda: self.cluster.ready(node), 30)
        await a_while(3)

    async def order(self, target):
        await call(random.choice(self.cluster.admins), "POST", target, patience=1)

    async def move_shards(self):
        while True:
            await a_while(0.6)
            answer = await self.cluster.admin(random.choice(NODES), "/cluster")
            if answer.status == 200 and (members := answer.json()["nodes"]):
                shard = random.choice(answer.json()["shards"])
                self.note("map", epochs=[shard["stream_epoch"] for shard in answer.json()["shards"]])
                self.note_owners(answer.json())
                to = random.choice(members)["epoch"]
                await self.order(f"/unpin/{shard['start']}" if shard["pin"] else f"/pin/{shard['start']}/{to}")

    def note_owners(self, cluster):
        """A node that is cut off shows an old map, which tells nothing of the present."""
        if cluster["position"] >= self.position:
            self.position = cluster["position"]
            shards = [(shard["start"], shard["stream_epoch"], shard["owner"]) for shard in cluster["shards"]]
            self.note("owners", shards=shards, live=[member["epoch"] for member in cluster["nodes"] if not member["sealed"]])

    async def rotate_shards(self):
        """Every shard is sent on to the next node, again and again."""
        while True:
            cluster = (await self.cluster.admin(0, "/cluster")).json()
            self.note("map", epochs=[shard["stream_epoch"] for shard in cluster["shards"]])
            members, turn = [member["epoch"] for member in cluster["nodes"]], int(now() / 3)
            await asyncio.gather(*(self.order(f"/pin/{s['start']}/{members[(n + turn) % len(members)]}") for n, s in enumerate(cluster["shards"])))
            await asyncio.sleep(3 - now() % 3)

    async def restart(self, *nodes):
        self.cluster.kill(*nodes)
        await a_while(2)
        for node in nodes:
            self.cluster.start(node)

    async def kill(self, node, *_):
        await self.restart(node)

    async def kill_two(self, first, second, *_):
        """The second may be recovering the first."""
        self.cluster.kill(first)
        await a_while(0.8)
        await self.restart(first, second)

    async def kill_all(self, *nodes):
        await self.restart(*nodes)

    async def freeze(self, node, seconds):
        t0 = now()
        self.cluster.nodes[node].send_signal(signal.SIGSTOP)
        await asyncio.sleep(seconds)
        self.cluster.nodes[node].send_signal(signal.SIGCONT)
        self.note("pause", node=node, t0=t0)

    async def pause(self, node, *_):
        await self.freeze(node, random.uniform(1.5, 5))

    async def stutter(self, node, *_):
        """It wakes at about the moment when it is given up."""
        for _ in range(2):
            await self.freeze(node, random.uniform(1.2, 2.4))
            await a_while(0.3)

    async def terminate(self, node, *_):
        process = self.cluster.nodes[node]
        process.terminate()
        await asyncio.to_thread(process.wait, 60)
        await self.restart(node)

    async def kill_while_terminating(self, node, *_):
        self.cluster.nodes[node].terminate()
        await a_while(0.4)
        await self.restart(node)

    async def kill_while_draining(self, node, other, *_):
        """The one that dies is the giver or a taker."""
        answer = await self.cluster.admin(node, "/cluster")
        if answer.status == 200:
            await self.order(f"/weigh/{answer.json()['node_epoch']}/0")
            await a_while(0.6)
            await self.restart(random.choice((node, other)))
            await self.order(f"/weigh/{answer.json()['node_epoch']}/1")

    async def cut(self, node, *_):
        self.cluster.order(cut=[f"{link}{node}" for link in random.sample(("sql", "store", "peers"), random.randint(1, 2))])
        await asyncio.sleep(random.uniform(2, 6))

    async def cut_one_way(self, node, *_):
        self.cluster.order(cut=[f"{random.choice(('sql', 'store', 'peers'))}{node}{random.choice('<>')}"])
        await asyncio.sleep(random.uniform(2, 6))

    async def kill_unanswered(self, node, *_):
        """What it last wrote arrives after its death, or has arrived without its knowing."""
        self.cluster.order(cut=[f"{link}{node}{random.choice('<>')}" for link in ("sql", "store")])
        await a_while(1)
        self.cluster.kill(node)
        await a_while(1)
        self.cluster.order(cut=[])
        self.cluster.start(node)

    async def kill_unheard(self, node, *_):
        """It makes changes durable, and no relay hears of them."""
        self.cluster.order(cut=[f"peers{node}<"])
        await asyncio.sleep(0.6)
        self.cluster.kill(node)
        await asyncio.sleep(2.5)
        self.cluster.start(node)

    async def pause_unhearing(self, node, *others):
        """A relay misses its answers, and then sleeps while their streams move on."""
        self.cluster.order(cut=[f"peers{other}<" for other in others])
        await asyncio.sleep(0.4)
        frozen = asyncio.create_task(self.freeze(node, 5))
        self.cluster.kill(others[0])
        self.cluster.order(cut=[f"peers{others[0]}<"])
        await frozen
        await asyncio.sleep(1)
        self.cluster.start(others[0])

    async def kill_without_database(self, node, *others):
        self.cluster.order(cut=[f"sql{each}" for each in (node, *others)])
        await a_while(2)
        await self.restart(node)
