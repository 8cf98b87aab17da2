"""Minutes without the database, in which nodes die, under the steady load and feeds. The last outage ends in a rebuild."""

import asyncio
from collections import Counter
from time import monotonic as now

from churn.upheaval import Upheaval
from feeds import stage as feeds
from outages.safety import History
from rebuilds.losses import RebuiltCluster
from rig import load
from rig.cluster import NODES
from rig.record import Recorder, middle, unless
from rig.wire import until

__all__ = ["observe", "History", "FORGERIES", "describe"]
# A checkpoint's runs wait for their commit for longer than the time between sweeps.
FLAGS = "--reclaim-within 15s --sweep-every 10s".split()


class Blackouts(Upheaval):
    def __init__(self, cluster, recorder):
        super().__init__(cluster, recorder)
        self.claim = recorder.claim

    async def run(self):
        self.claim("the shards first come to rest within 60 s", await until(self.cluster.at_rest, 60))
        for fault in (self.long_outage, self.outage_and_rebuild):
            await self.inflict(fault)
            self.claim(f"{fault.__name__}: every node is ready again within 60 s", await until(self.cluster.whole, 60))

    async def expect_service(self, nodes, seconds):
        """For the streams that these nodes own, through these nodes."""
        t0 = now()
        await asyncio.sleep(seconds)
        self.note("blackout", t0=t0, nodes=nodes, streams=[stream for stream, (node, _) in self.owners.items() if node in nodes])

    async def long_outage(self, first, second, *others):
        """One writer dies in it, and another as its waiting checkpoints are being committed."""
        self.owners = await self.cluster.owners(load.hot_streams(0))
        self.cluster.order(cut=[f"sql{node}" for node in NODES])
        await self.expect_service(list(NODES), 110)
        self.cluster.kill(first)
        await self.expect_service([second, *others], 20)
        await self.freeze(second, 3)
        self.cluster.order(cut=[])
        await asyncio.sleep(0.1)
        await self.restart(first, second)

    async def outage_and_rebuild(self, first, *others):
        """Every node dies with checkpoints that were never committed, so only the WALs have their records."""
        await self.cluster.sql("create database second")
        await self.cluster.sql(f"drop database {self.cluster.database} with (force)")
        await asyncio.sleep(20)
        self.cluster.kill(first)
        await asyncio.sleep(8)
        self.cluster.kill(*others)
        self.claim("the database is rebuilt", await self.cluster.rebuild("second"), 0)
        self.cluster.database = "second"
        await self.restart(*NODES)


async def observe(out):
    key, token_flags = await feeds.ask_for_tokens(out)
    recorder = Recorder(out / "run.jsonl")
    with RebuiltCluster(out, 1700, [*FLAGS, *token_flags]) as cluster:
        await cluster.up()
        await feeds.run_workloads(cluster, recorder, key, feeds.FEED_WORKLOADS, Blackouts(cluster, recorder).run)


def sent_in_a_blackout(h):
    for blackout in h.blackout:
        for event in h.append + h.read:
            is_covered = event["node"] in blackout["nodes"] and event["stream"] in blackout["streams"] and "behind" not in event
            may_wait_for_a_dead_owner = "item" in event and len(blackout["nodes"]) < len(NODES)  # A batch is answered as a whole.
            if is_covered and not may_wait_for_a_dead_owner and blackout["t0"] < event["t0"] < blackout["t1"] - 3:
                yield blackout, event


def appends_and_reads_go_on_for_minutes_without_the_database(h):
    for blackout, event in sent_in_a_blackout(h):
        yield unless(event["result"] not in ("refused", "unknown", "unanswered") and event["t1"] < blackout["t1"], event)


FORGERIES = feeds.FEED_FORGERIES | {
    appends_and_reads_go_on_for_minutes_without_the_database: lambda h: middle([e for _, e in sent_in_a_blackout(h)]).update(result="refused"),
}


def describe(h):
    feeds.describe(h)
    print(f"requests to live owners without the database: {dict(Counter(event['result'] for _, event in sent_in_a_blackout(h)))}")
