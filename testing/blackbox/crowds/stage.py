"""A cluster in the churn's upheaval, with very many producers, very large bodies, and TTLs that only tails renew."""

import asyncio
from collections import Counter

from churn.upheaval import Upheaval
from crowds import bodies, producers, vigils
from crowds.forgeries import FORGERIES
from outages.safety import History
from rig import load
from rig.clients import Client
from rig.cluster import NODES, Cluster
from rig.record import Recorder
from rig.wire import until

__all__ = ["observe", "History", "FORGERIES", "describe"]
SECONDS = 150
FLAGS = "--checkpoint-every 1s --reclaim-within 15s --sweep-every 10s".split()


async def observe(out):
    recorder = Recorder(out / "run.jsonl")
    with Cluster(out, 5000, FLAGS) as cluster:
        await cluster.up(nodes=[0])
        client, upheaval = Client(cluster.ports, recorder), Upheaval(cluster, recorder)
        writers, readers = [producers.Crowd(client), bodies.Bodies(client)], vigils.Vigils(client, recorder)
        steady = await load.start(cluster, 0)
        readers.begin()
        async with asyncio.TaskGroup() as tasks:
            for writer in writers:
                tasks.create_task(writer.run())
            await asyncio.sleep(8)
            for node in NODES[1:]:  # Shards split as these join.
                cluster.start(node)
            await asyncio.sleep(6)
            await upheaval.run(SECONDS)
            for writer in writers:
                writer.running = False
            steady.stdin.close()
        assert not await asyncio.to_thread(steady.wait), "the load process failed"
        recorder.claim("no node exited by itself", [node.poll() for node in cluster.nodes.values()], [None] * len(NODES))
        await upheaval.inflict(upheaval.kill_all)
        recorder.claim("every node is ready and every zone has a writer again within 60 s", await until(cluster.whole, 60))
        await asyncio.gather(*(writer.conclude() for writer in writers), readers.conclude(upheaval))
        await load.read_back_and_verify(cluster, recorder)


def describe(h):
    print(f"faults: {dict(Counter(fault['name'] for fault in h.fault))}")
    print(f"producers: {producers.headcount(h)}; their appends: {dict(Counter(a['result'] for a in h.append if 'due' in a))}")
    print(f"bodies of 8 MiB: {dict(Counter(a['result'] for a in bodies.large(h.append)))}")
    print(f"tails that came back in time, after: {dict(Counter(last['end'] for _, last in vigils.returns_in_time(h)))}")
