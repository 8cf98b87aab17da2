"""A cluster that loses its database three times, under the steady load, a crowd of producers and the churn's families."""

import asyncio
from collections import Counter

from churn import forgeries as churn
from churn import kinship
from churn.families import Families
from crowds import forgeries as crowds
from crowds import producers
from outages import forgeries as outages
from outages import safety
from rebuilds.losses import Losses, RebuiltCluster
from rig import load
from rig.clients import Client
from rig.cluster import NODES, ZONES
from rig.record import Recorder, middle, unless
from rig.wire import until

__all__ = ["observe", "History", "FORGERIES", "describe"]
# Checkpoints and deletions come often, so that each loss of the database interrupts some.
FLAGS = "--checkpoint-every 1s --reclaim-within 15s --sweep-every 10s".split()


async def observe(out):
    recorder = Recorder(out / "run.jsonl")
    with RebuiltCluster(out, 4000, FLAGS, store="s3://freshet/streams") as cluster:
        await cluster.up()
        steady = await load.start(cluster, 0)
        async with asyncio.TaskGroup() as tasks:
            workloads = [producers.Crowd(Client(cluster.ports, recorder)), Families(cluster, recorder, tasks)]
            for workload in workloads:
                tasks.create_task(workload.run())
            recorder.claim("the cluster comes to rest", await until(cluster.at_rest, 60))
            await claim_one_writer_in_each_zone(cluster, recorder)
            await Losses(cluster, recorder).run()
            for workload in workloads:
                workload.running = False
            steady.stdin.close()
        assert not await asyncio.to_thread(steady.wait), "the load process failed"
        recorder.claim("no new node exited by itself", [node.poll() for node in cluster.nodes.values()], [None] * len(NODES))
        await asyncio.gather(*(workload.conclude() for workload in workloads))
        await load.read_back_and_verify(cluster, recorder)


async def claim_one_writer_in_each_zone(cluster, recorder):
    shards = await cluster.shards(asking=0)
    recorder.claim("a light load has three writers, one in each zone", sorted(ZONES[node] for node in +shards), ["a", "b", "c"])
    status = (await cluster.operate("status")).text
    recorder.claim("the status shows the fourth node as a standby", ["4 nodes, 3 writers" in status, status.count("standby")], [True, 1])


class History(safety.History):
    life = shelving = []  # The churn's other workloads, which the families' checks also look at, do not run here.


def acknowledged_without_a_database(h):
    """Only a WAL has these, since no checkpoint could be committed."""
    return [ack for rebuild in h.rebuild for ack in h.stored if rebuild["lost"] < ack["t0"] and ack["t1"] < rebuild["t1"]]


def p1_a_rebuild_keeps_what_was_acknowledged_without_a_database(h):
    return (unless(h.agrees(ack), ack) for ack in acknowledged_without_a_database(h))


def retries_across_a_rebuild(h):
    """Each repeat of a producer's append that was stored before a rebuild, and is answered after it."""
    originals = {ack["values"][0]: ack for ack in reversed(h.stored) if ack["producer"]}
    for retry in h.acks:
        original = originals.get(retry["values"][0])
        if original and any(original["t1"] < rebuild["t1"] < retry["t0"] for rebuild in h.rebuild):
            yield original, retry


def p5_a_retry_after_a_rebuild_is_a_duplicate_with_the_same_numbers(h):
    for original, retry in retries_across_a_rebuild(h):
        yield unless(retry["result"] == "duplicate" and retry["first"] in (None, original["first"]), original, retry)


def sent_to_old_nodes(h):
    return [a for old in h.old_node for a in h.append if a["node"] == old["node"] and old["t0"] < a["t0"] and a["t1"] < old["t1"]]


def old_nodes_acknowledge_nothing_after_a_rebuild(h):
    return (unless(a["result"] not in safety.ACKNOWLEDGED, a) for a in sent_to_old_nodes(h))


def sent_beside_a_needless_rebuild(h):
    return [e for span in h.needless_rebuild for e in h.append + h.read if span["t0"] < e["t0"] < span["t1"]]


def clients_notice_nothing_of_a_rebuild_that_gives_way(h):
    return (unless(e["result"] not in producers.UNSETTLED, e) for e in sent_beside_a_needless_rebuild(h))


def lose_the_last_wal_object(h):
    ack = acknowledged_without_a_database(h)[-1]
    del h.truth[ack["stream"]]["values"][ack["first"]]


def forget_a_producer(h):
    _, retry = next(retries_across_a_rebuild(h))
    retry.update(result="stored")


FORGERIES = {
    **crowds.SAFETY,
    safety.p1_acknowledged_records_keep_their_numbers: outages.lose_a_record,
    **{check: forge for check, forge in crowds.FORGERIES.items() if check.__module__ == producers.__name__},
    **{check: forge for check, forge in churn.FORGERIES.items() if check.__module__ == kinship.__name__},
    p1_a_rebuild_keeps_what_was_acknowledged_without_a_database: lose_the_last_wal_object,
    p5_a_retry_after_a_rebuild_is_a_duplicate_with_the_same_numbers: forget_a_producer,
    old_nodes_acknowledge_nothing_after_a_rebuild: lambda h: middle(sent_to_old_nodes(h)).update(result="duplicate"),
    clients_notice_nothing_of_a_rebuild_that_gives_way: lambda h: middle(sent_beside_a_needless_rebuild(h)).update(result="refused"),
}


def describe(h):
    print(f"rebuilds took {[round(rebuild['t1'] - rebuild['t0'], 1) for rebuild in h.rebuild]} s")
    print(f"interrupted rebuilds ended with {[interruption['code'] for interruption in h.interruption]}")
    print(f"old nodes had exited with {[old['exit_code'] for old in h.old_node]} when they were replaced")
    print(f"appends: {dict(Counter(a['result'] for a in h.append))}")
    print(f"appends to old nodes: {dict(Counter(a['result'] for a in sent_to_old_nodes(h)))}")
    print(f"changes in families: {dict(Counter(s['op']['do'] for s in h.step if s['got']['result'] in ('created', 'deleted', 'appended')))}")
