"""A cluster that asks for tokens, and uses every feature while its shards never come to rest."""

import asyncio
import os
from collections import Counter

from churn.browsers import Browsers
from churn.catalogue import Catalogue
from churn.families import Families
from churn.forgeries import FORGERIES
from churn.hindsight import Hindsight
from churn.intruders import Intruders
from churn.lapses import Lapses
from churn.lifetimes import Lifetimes
from churn.phoenix import Phoenix
from churn.pipes import Pipes
from churn.sequences import Sequences, held_up
from churn.upheaval import Upheaval
from outages.safety import History
from rig import load
from rig.cluster import NODES, Cluster
from rig.record import Recorder
from rig.tokens import Key
from rig.wire import until

__all__ = ["observe", "History", "FORGERIES", "describe"]
SECONDS = 240
WORKLOADS = (Families, Sequences, Phoenix, Hindsight, Browsers, Lifetimes, Catalogue, Intruders, Lapses, Pipes)
# Compactions, deletions and sweeps come often, so that they meet the faults.
FLAGS = "--checkpoint-every 2s --reclaim-within 15s --sweep-every 10s".split()


async def observe(out):
    key = await Key(out / "key.pem", out / "keys.json").make()
    os.environ["FRESHET_TOKEN"] = await key.token(read="*", write="*", admin=True)
    recorder = Recorder(out / "run.jsonl")
    with Cluster(out, 7000, [*FLAGS, "--auth-keys", key.key_set]) as cluster:
        await cluster.up("--pgbouncer", nodes=[0])
        upheaval = Upheaval(cluster, recorder)
        async with asyncio.TaskGroup() as tasks:
            workloads = [kind(cluster, recorder, tasks) for kind in WORKLOADS]
            await asyncio.gather(*(workload.prepare(key) for workload in workloads))
            steady = await load.start(cluster, 0)
            for workload in workloads:
                tasks.create_task(workload.run())
            await asyncio.sleep(4)
            for node in NODES[1:]:  # Shards split as these join.
                cluster.start(node)
            await asyncio.sleep(6)
            await upheaval.run(SECONDS)
            for workload in workloads:
                workload.running = False
            steady.stdin.close()
        assert not steady.wait(), "the load process failed"
        recorder.claim("no node exited by itself", [node.poll() for node in cluster.nodes.values()], [None] * len(NODES))
        await upheaval.inflict(upheaval.kill_all)
        recorder.claim("every node is ready and every zone has a writer again within 60 s", await until(cluster.whole, 60))
        await asyncio.gather(load.read_back(out, cluster.ports, recorder), *(workload.conclude() for workload in workloads))
        recorder.claim("freshet verify finds the bucket sound", await cluster.verify(), 0)
        recorder.claim("no token is in a log", ["eyJ" in log for log in cluster.logs()], [False] * len(NODES))


def describe(h):
    print(f"faults: {dict(Counter(fault['name'] for fault in h.fault))}")
    print(f"{len(h.map[-1]['epochs'])} shards, whose latest stream epoch is {max(h.map[-1]['epochs'])}")
    print(f"appends of the steady load: {dict(Counter(append['result'] for append in h.append))}")
    print(f"items of batches that were held up: {dict(Counter(item['got'].get('code', 'done') for item in held_up(h)))}")
    print(f"{len(h.step)} operations in families, by {dict(Counter(step['way'] for step in h.step))}")
    for do in sorted({step["op"]["do"] for step in h.step}):
        print(f"  {do}: {dict(Counter(step['got']['result'] for step in h.step if step['op']['do'] == do))}")
