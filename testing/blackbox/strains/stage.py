"""A cluster with wrong clocks, under the steady load, scattered names, records of 8 MiB and the client libraries."""

import asyncio
from collections import Counter

from crowds.forgeries import SAFETY
from outages import forgeries, safety, timeliness
from outages.safety import History
from rig import load
from rig.clients import Client
from rig.record import Recorder, middle, unless
from rig.wire import until
from strains import giants, libraries, scattered
from strains.faults import DAYS_AHEAD, MEMORY, SkewedCluster, Strains, cut_off_an_idle_owner

__all__ = ["observe", "History", "FORGERIES", "describe"]
FLAGS = "--reclaim-within 15s --sweep-every 10s".split()


async def observe(out):
    recorder = Recorder(out / "run.jsonl")
    with SkewedCluster(out, 2400, FLAGS) as cluster:
        await cluster.up()
        recorder.claim("the nodes' clocks are wrong", cluster.days_ahead(), DAYS_AHEAD)
        names = scattered.Scattered(Client(cluster.ports, recorder))
        await names.create()
        steady, users = await load.start(cluster, 0), libraries.Libraries(cluster, recorder)
        writers = [names, giants.Giants(cluster.ports, recorder)]
        async with asyncio.TaskGroup() as tasks:
            for writer in writers:
                tasks.create_task(writer.run())
            await asyncio.sleep(5)
            await Strains(cluster, recorder, load.hot_streams(0)).run()
            for writer in writers:
                writer.running = False
            steady.stdin.close()
        await asyncio.gather(users.conclude(), *(writer.conclude() for writer in writers))
        assert not await asyncio.to_thread(steady.wait), "the load process failed"
        await cut_off_an_idle_owner(cluster, recorder)
        recorder.claim("the cluster is whole after the partition", await until(cluster.whole, 60))
        await load.read_back_and_verify(cluster, recorder)


def sent_in_calm(h):
    return [a for calm in h.calm for a in h.append if calm["t0"] < a["t0"] and a["t1"] < calm["t1"] and "behind" not in a]


def large_records_leave_no_append_in_doubt_while_all_nodes_are_healthy(h):
    return (unless(a["result"] not in ("unknown", "unanswered"), a) for a in sent_in_calm(h))


def no_node_takes_more_than_its_memory(h):
    return (unless(peak["bytes"] <= MEMORY, peak) for peak in h.peak_memory)


FORGERIES = SAFETY | scattered.FORGERIES | giants.FORGERIES | libraries.FORGERIES | {
    safety.p1_acknowledged_records_keep_their_numbers: forgeries.lose_a_record,
    timeliness.p4_appends_are_held_up_for_at_most_10_s: forgeries.refuse_for(11, "kill"),
    large_records_leave_no_append_in_doubt_while_all_nodes_are_healthy: lambda h: middle(sent_in_calm(h)).update(result="unknown"),
    no_node_takes_more_than_its_memory: lambda h: middle(h.peak_memory).update(bytes=MEMORY + 1),
}


def describe(h):
    print(f"records of 8 MiB: {dict(Counter(a['result'] for a in giants.giants(h.append)))}")
    print(f"other appends: {dict(Counter(a['result'] for a in h.append))}; by the libraries: {len(h.library_append)}")
    print(f"the longest wait of an append: {max(wait for wait, _ in timeliness.append_waits(h)):.2f} s")
    print(f"the most memory that a node took: {max(peak['bytes'] for peak in h.peak_memory) >> 20} MiB")
