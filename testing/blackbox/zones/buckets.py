"""A cluster whose WAL is in three log buckets, and the faults of one bucket at a time that docs/log-buckets.md allows."""

import asyncio
import random
import re
from time import monotonic as now

from churn.upheaval import Upheaval, a_while
from rebuilds.losses import RebuiltCluster
from rig.cluster import NODES
from rig.wire import until

LOG_BUCKETS = ("log-a", "log-b", "log-c")
# Fewer PUTs than the default, which the proxy could not carry.
FLAGS = [*(f"--log-store=s3://{bucket}" for bucket in LOG_BUCKETS), "--log-puts-per-s=30"]


class ZonedCluster(RebuiltCluster):
    async def prepare(self):
        await super().prepare()
        self.buckets = {bucket: bucket for bucket in LOG_BUCKETS}
        self.order(buckets=self.buckets)

    def empty(self, bucket):
        self.buckets[bucket] += "x"
        self.order(buckets=self.buckets)

    async def working_log_buckets(self, node):
        gauge = re.search(rb"\nfreshet_working_log_buckets (\d+)", (await self.admin(node, "/metrics")).body)
        return gauge and int(gauge[1])


class BucketFaults(Upheaval):
    def __init__(self, cluster, recorder):
        super().__init__(cluster, recorder)
        self.claim = recorder.claim

    def faults(self):
        return [
            self.bucket_down_alone, self.lose_a_zone, self.bucket_down_in_another_fault, self.bucket_down_in_another_fault,
            self.recover_from_other_buckets, self.recover_from_other_buckets, self.pause_and_recover_from_other_buckets,
            self.empty_and_kill, self.empty_under_a_paused_node,
        ]

    def take_down(self, *routes):
        """Its requests are either held, and delivered late, or reset. With no routes, all buckets are back."""
        self.cluster.order(**{"silent": [], "refusing": []} | {random.choice(("silent", "refusing")): routes})

    async def bucket_down_alone(self, *_):
        await until(self.cluster.whole, 30)
        await asyncio.sleep(3)
        self.take_down(random.choice(LOG_BUCKETS))
        t0 = now()
        await asyncio.sleep(8)
        self.note("bucket_outage", t0=t0)
        await self.claim_that_it_is_noticed("down")
        self.take_down()

    async def lose_a_zone(self, *_):
        """For longer than P4's 10 s, so that the bucket's return cannot be what lets the failover end."""
        self.take_down("log-a")
        self.cluster.kill(0, 3)
        t0 = now()
        await asyncio.sleep(13)
        self.note("zone_outage", t0=t0, survivors=[1, 2])
        self.take_down()
        for node in (0, 3):
            self.cluster.start(node)

    async def bucket_down_in_another_fault(self, *nodes):
        self.take_down(random.choice(LOG_BUCKETS))
        await a_while(2)
        await random.choice((self.kill_two, self.kill_all, self.stutter, self.kill_unheard, self.kill_unanswered, self.cut_one_way))(*nodes)
        await a_while(2)
        self.take_down()

    async def disagree(self, node, others):
        """The writer lacks one bucket and everybody else another, so its recoverer shares only one with it."""
        first, second = random.sample(LOG_BUCKETS, 2)
        self.take_down(f"{first}@store{node}", *(f"{second}@store{other}" for other in others))
        await asyncio.sleep(1.5)

    async def recover_from_other_buckets(self, node, *others):
        await self.disagree(node, others)
        await self.restart(node)
        await asyncio.sleep(2)
        self.take_down()

    async def pause_and_recover_from_other_buckets(self, node, *others):
        """The writer wakes to a bucket that no fence has reached."""
        await self.disagree(node, others)
        self.cluster.order(cut=[f"sql{node}", f"peers{node}"])
        await self.freeze(node, 5)
        await asyncio.sleep(2)
        self.take_down()

    async def empty_and_kill(self, node, other, *_):
        """The latest records are in two buckets, since the third refused them, and one of those two is emptied."""
        lagging, emptied = random.sample(LOG_BUCKETS, 2)
        self.cluster.order(refusing=[lagging])
        await asyncio.sleep(2)
        self.cluster.kill(node, other)
        self.take_down()
        self.cluster.empty(emptied)
        await self.restart(node, other)
        await self.restart_in_turn()

    async def empty_under_a_paused_node(self, node, *_):
        """The writer wakes to a bucket that has lost the fence, and nobody can tell it that it has been replaced."""
        self.cluster.order(cut=[f"sql{node}", f"peers{node}"])
        frozen = asyncio.create_task(self.freeze(node, 6))
        await asyncio.sleep(5.8)
        self.cluster.empty(random.choice(LOG_BUCKETS))
        await frozen
        await asyncio.sleep(2)
        self.cluster.order(cut=[])
        await self.claim_that_it_is_noticed("emptied")
        await self.restart_in_turn()

    async def claim_that_it_is_noticed(self, how):
        """It is also the control that the proxy's fault is real."""
        async def is_noticed():
            return 2 in [await self.cluster.working_log_buckets(node) for node in NODES]

        self.claim(f"`working_log_buckets` shows a bucket that is {how}", await until(is_noticed, 10))

    async def restart_in_turn(self):
        """What the operator must do before another bucket may fail."""
        async def is_mended():
            answer = await self.cluster.admin(0, "/cluster")
            has_no_sealed_node = answer.status == 200 and not any(member["sealed"] for member in answer.json()["nodes"])
            return has_no_sealed_node and [await self.cluster.working_log_buckets(node) for node in NODES] == [3] * len(NODES)

        for node in NODES:
            await until(lambda: self.cluster.ready(node), 30)
        for node in NODES:
            self.cluster.kill(node)
            self.cluster.start(node)
            await until(lambda: self.cluster.ready(node), 30)
        self.claim("after a rolling restart every node has three working log buckets", await until(is_mended, 60))

    async def rebuild_with_an_emptied_bucket(self, *nodes):
        await self.cluster.sql("create database second")
        await self.cluster.sql(f"drop database {self.cluster.database} with (force)")
        await asyncio.sleep(5)
        self.cluster.kill(*nodes)
        self.cluster.empty(random.choice(LOG_BUCKETS))
        self.claim("the database is rebuilt although a log bucket is empty", await self.cluster.rebuild("second"), 0)
        self.cluster.database = "second"
        await self.restart(*nodes)
