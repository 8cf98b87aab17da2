"""A cluster whose store is short of bandwidth, in which one tenant floods the logs beside the steady load, while nodes fail."""

import asyncio
import os
import random
from collections import Counter
from statistics import median
from time import monotonic as now

from churn.upheaval import Upheaval
from crowds.forgeries import SAFETY
from floods.flooders import Flooders
from outages import forgeries, safety
from outages.safety import History
from rig import load
from rig.cluster import NODES, Cluster
from rig.record import Recorder, grouped, middle, unless
from rig.tokens import Key
from rig.wire import until

__all__ = ["observe", "History", "FORGERIES", "describe"]
BYTES_PER_S = 1_000_000  # From each node to the store.
CALM = 25  # Seconds of flood before the first fault.


async def observe(out):
    key = await Key(out / "key.pem", out / "keys.json").make()
    everything = {"read": ["*"], "write": ["*"], "admin": True}
    os.environ["FRESHET_TOKEN"] = await key.sign(everything, sub="steady")
    recorder = Recorder(out / "run.jsonl")
    with Cluster(out, 2000, ["--auth-keys", key.key_set]) as cluster:
        await cluster.up()
        flooders, upheaval = Flooders(cluster.ports, recorder, await key.sign(everything, sub="flood")), Upheaval(cluster, recorder)
        await flooders.prepare()
        steady = await load.start(cluster, 0)
        await asyncio.sleep(5)
        cluster.order(bytes_per_s={f"store{node}": BYTES_PER_S for node in NODES})
        flooding, t0 = asyncio.create_task(flooders.run()), now()
        await asyncio.sleep(CALM)
        recorder.note("calm", t0=t0)
        recorder.claim("nobody is sealed for being busy", ["sealed a node" in log for log in cluster.logs()], [False] * len(NODES))
        faults = [upheaval.kill, upheaval.pause, upheaval.terminate, upheaval.kill_unheard, upheaval.cut, upheaval.kill_two]
        for fault in random.sample(faults, len(faults)):
            await upheaval.inflict(fault)
            await asyncio.sleep(5)
        flooders.running = False
        cluster.order(bytes_per_s={})
        steady.stdin.close()
        await flooding
        assert not await asyncio.to_thread(steady.wait), "the load process failed"
        recorder.claim("no node exited by itself", [node.poll() for node in cluster.nodes.values()], [None] * len(NODES))
        await upheaval.inflict(upheaval.kill_all)
        recorder.claim("every node is ready and every zone has a writer again within 60 s", await until(cluster.whole, 60))
        await flooders.conclude()
        await load.read_back_and_verify(cluster, recorder)


def way(append):
    return append["stream"].split("/")[1] if append["stream"].startswith("flood") else "steady"


def took(events):
    return median(e["t1"] - e["t0"] for e in events)


def in_calm(h, *ways):
    """Appends of the flood before any fault, once it has built up."""
    [calm] = h.calm
    return [a for a in h.append if calm["t0"] + 5 < a["t0"] and a["t1"] < calm["t1"] and way(a) in ways]


def a_client_that_gives_up_is_refused_at_once(h):
    """This is also the control: owners do turn calls back, so those of the clients that wait were held for them."""
    refused = [a for a in in_calm(h, "impatient") if "reason" in a]
    yield unless(refused and took(refused) < 0.5, len(refused))
    yield from (unless(a["t1"] - a["t0"] < 2, a) for a in refused)


def the_tenant_that_asks_for_the_most_is_the_one_that_waits(h):
    light, heavy = (took(in_calm(h, each)) for each in ("steady", "plain"))
    yield unless(light < heavy, light, heavy)


def a_flood_locks_no_other_tenant_out(h):
    """No time is promised under overload, so only this: before any fault, each of its streams is served through each node."""
    for lane in grouped([a for a in in_calm(h, "steady") if a["stream"].startswith("hot")], "stream", "node"):
        yield unless(any(a["result"] == "stored" for a in lane), lane[0])


def each_in_calm(way, change):
    return lambda h: [append.update(change(append)) for append in in_calm(h, way)]


FORGERIES = SAFETY | {
    safety.p1_acknowledged_records_keep_their_numbers: forgeries.lose_a_record,
    a_client_that_gives_up_is_refused_at_once: lambda h: middle(in_calm(h, "impatient")).update(reason="log", t0=h.calm[0]["t0"] + 5.1),
    the_tenant_that_asks_for_the_most_is_the_one_that_waits: each_in_calm("plain", lambda a: {"t1": a["t0"]}),
    a_flood_locks_no_other_tenant_out: each_in_calm("steady", lambda _: {"result": "refused"}),
}


def describe(h):
    print(f"faults: {[fault['name'] for fault in h.fault]}")
    for each in sorted(set(map(way, h.append))):
        results = Counter(a.get("reason", a["result"]) for a in h.append if way(a) == each)
        print(f"{each}: a median of {took(in_calm(h, each)):.2f} s before any fault; {dict(results)}")
