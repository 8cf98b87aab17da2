"""A cluster on a replicated database, under the steady load, which meets what an operator or a machine can do to it."""

import asyncio

from crowds.bodies import Bodies, large
from crowds.forgeries import SAFETY
from mishaps.databases import ReplicatedCluster
from mishaps.faults import Mishaps
from mishaps.restore import restore_under_running_nodes
from outages import timeliness
from outages.forgeries import refuse_for
from outages.safety import History
from outages.timeliness import describe
from rig import load
from rig.clients import Client
from rig.record import Recorder, middle, unless

__all__ = ["observe", "History", "FORGERIES", "describe"]
WORKERS = range(2)
# Checkpoints and deletions come often, so that a failover of the database has some to take back.
FLAGS = "--checkpoint-every 1s --reclaim-within 15s --sweep-every 10s --max-record-size 1MiB".split()


async def observe(out):
    recorder = Recorder(out / "run.jsonl")
    with ReplicatedCluster(out, 3000, FLAGS, store="s3://freshet/streams") as cluster:
        await cluster.up()
        loads = [await load.start(cluster, worker) for worker in WORKERS]
        bodies = Bodies(Client(cluster.ports, recorder), record_size=1 << 20, pause=8)
        writing = asyncio.create_task(bodies.run())
        await asyncio.sleep(5)
        await Mishaps(cluster, recorder, [stream for worker in WORKERS for stream in load.hot_streams(worker)]).run()
        bodies.running = False
        for process in loads:
            process.stdin.close()
        await writing
        assert not any([process.wait() for process in loads]), "a load process failed"
        await bodies.conclude()
        await load.read_back_and_verify(cluster, recorder)
        await restore_under_running_nodes(cluster, recorder)


def sent_without_the_database(h):
    """A body of 8 MiB may put its owner's log half a second behind, so a 429 beside one is left out, and so are they."""
    def beside_a_body(e):
        overloaded = e.get("status") == 429 or e.get("code") == "overloaded"
        return overloaded and any(timeliness.overlaps(body, e["t0"], e["t1"]) for body in bodies)

    bodies = large(h.append)
    spans = [span for span in h.database_outage if span["name"] in Mishaps.HARM_NOBODY]
    small = [e for e in h.append + h.read if "behind" not in e and not e["stream"].startswith("large")]
    return [e for span in spans for e in small if span["t0"] < e["t0"] < span["t1"] and not beside_a_body(e)]


def appends_and_reads_go_on_while_the_database_fails_over_or_lacks_its_standby(h):
    for e in sent_without_the_database(h):
        yield unless(e["result"] not in ("refused", "unknown", "unanswered") and e["t1"] - e["t0"] < 10, e)


def waits_after_a_failover(h):
    """In each of these a node is killed as soon as the new primary has a standby."""
    spans = [span for span in h.database_outage if span["name"] not in Mishaps.HARM_NOBODY]
    return [(w, a) for w, a in timeliness.append_waits(h) for span in spans if span["t1"] < a["t0"] < span["t1"] + 3]


def p4_a_new_primary_replaces_a_dead_node_within_10_s(h):
    return (unless(wait <= 10, f"{wait:.2f} s", a) for wait, a in waits_after_a_failover(h))


def p4_holds_when_several_nodes_are_cut_off_or_stopped(h):
    faults = [f for f in h.fault if f["name"] in ("cut_two_from_the_store", "terminate_together")]
    for wait, a in timeliness.append_waits(h):
        if any(f["t0"] < a["t0"] < f["t1"] for f in faults):
            yield unless(wait <= 10, f"{wait:.2f} s", a)


def refuse_after_a_failover(h):
    start = middle(h.database_outage, name="primary_falls_silent")["t1"]
    for a in h.append:
        if start < a["t0"] < start + 11:
            a["result"] = "refused"


FORGERIES = SAFETY | {
    appends_and_reads_go_on_while_the_database_fails_over_or_lacks_its_standby: lambda h: middle(sent_without_the_database(h)).update(result="refused"),
    p4_a_new_primary_replaces_a_dead_node_within_10_s: refuse_after_a_failover,
    p4_holds_when_several_nodes_are_cut_off_or_stopped: refuse_for(11, "cut_two_from_the_store"),
}
