"""The churn's faults and splits, under change feeds, a group of workers, exports, narrow rights and revocations."""

import asyncio
import os
from collections import Counter

from churn.upheaval import Upheaval
from crowds.forgeries import SAFETY
from feeds import checks, rights
from feeds.followers import Exports, Followers, Group
from feeds.writers import Writers
from outages import forgeries as outages
from outages import safety
from outages.safety import History
from rig import load
from rig.cluster import NODES, Cluster
from rig.record import Recorder
from rig.tokens import Key
from rig.wire import until

__all__ = ["observe", "History", "FORGERIES", "describe"]
SECONDS = 180
# Compactions come often, so that feeds that are behind meet them.
FLAGS = "--checkpoint-every 2s --reclaim-within 15s --sweep-every 10s".split()
FEED_WORKLOADS = (Writers, Followers, Group, Exports)
FEED_FORGERIES = SAFETY | {safety.p1_acknowledged_records_keep_their_numbers: outages.lose_a_record} | checks.FORGERIES
FORGERIES = FEED_FORGERIES | rights.FORGERIES


async def ask_for_tokens(out):
    """Returns a key, and the flags with which nodes trust it. Clients get a token with every right."""
    key = await Key(out / "key.pem", out / "keys.json").make()
    os.environ["FRESHET_TOKEN"] = await key.token(read="*", write="*", admin=True)
    return key, ["--auth-keys", key.key_set, "--tenants"]


async def run_workloads(cluster, recorder, key, kinds, faults):
    """Runs the steady load and the workloads through `faults`, and concludes them once every node has been killed again."""
    async with asyncio.TaskGroup() as tasks:
        workloads = [kind(cluster, recorder, tasks) for kind in kinds]
        await asyncio.gather(*(workload.prepare(key) for workload in workloads))
        steady = await load.start(cluster, 0)
        for workload in workloads:
            tasks.create_task(workload.run())
        await asyncio.sleep(4)
        await faults()
        for workload in workloads:
            workload.running = False
        steady.stdin.close()
    assert not await asyncio.to_thread(steady.wait), "the load process failed"
    recorder.claim("no node exited by itself", [node.poll() for node in cluster.nodes.values()], [None] * len(NODES))
    await Upheaval(cluster, recorder).kill_all(*NODES)
    recorder.claim("every node is ready and every zone has a writer again within 60 s", await until(cluster.whole, 60))
    await load.read_back(cluster.out, cluster.ports, recorder)
    await asyncio.gather(*(workload.conclude() for workload in workloads))
    recorder.claim("freshet verify finds the bucket sound", await cluster.verify(), 0)


async def observe(out):
    async def faults():
        for node in NODES[1:]:  # Shards split as these join.
            cluster.start(node)
        await asyncio.sleep(6)
        await Upheaval(cluster, recorder).run(SECONDS)

    key, token_flags = await ask_for_tokens(out)
    recorder = Recorder(out / "run.jsonl")
    with Cluster(out, 1100, [*FLAGS, *token_flags]) as cluster:
        await cluster.up(nodes=[0])
        await run_workloads(cluster, recorder, key, (*FEED_WORKLOADS, rights.Rights), faults)


def describe(h):
    print(f"faults: {dict(Counter(fault['name'] for fault in h.fault))}")
    print(f"appends: {dict(Counter(append['result'] for append in h.append))}")
    print(f"requests of each follower: {dict(Counter(reader for reader, _ in {(page['reader'], page['t0']) for page in h.page}))}")
    print(f"the group's workers were given {len({(commit['worker'], commit['generation']) for commit in h.commit})} shares")
