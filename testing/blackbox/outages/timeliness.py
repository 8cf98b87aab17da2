"""The promises about time, and what docs/promises.md says that clients see in each failure."""

from bisect import bisect_right
from collections import Counter
from itertools import product
from math import inf

from outages.claims import TTL
from outages.safety import ACKNOWLEDGED
from outages.ownership import owners_from
from rig.cluster import NODES
from rig.record import grouped, unless

# "A second or two", and "about two seconds more", each with one second's grace.
TAKEOVER = {"kill": 3, "kill_coordinator": 3, "pause": 5}


def overlaps(fault, t0, t1):
    """A fault lasts until its nodes are ready again."""
    return t0 < fault["t1"] and fault["t0"] < t1


def unwell(h, node, t0, t1):
    return any(node in fault["nodes"] and overlaps(fault, t0, t1) for fault in h.fault)


def during(h, name, events):
    """The requests that were sent while that fault was in force, each with the fault."""
    return [(f, e) for f in h.fault if f["name"] == name for e in events if f["t0"] + 0.1 < e["t0"] < f["mended"]]


def tail_delays(h):
    """From each acknowledgement to each tail. Excused: a tail on a failing node, and a failing owner's records."""
    acks = {events[0]["stream"]: events for events in grouped(h.stored, "stream")}
    for deliveries in grouped([e for e in h.tail if e["stream"].startswith("hot")], "stream", "node", "how"):
        stream, node, how = (deliveries[0][field] for field in ("stream", "node", "how"))
        ends = [delivery["next"] for delivery in deliveries]
        for ack in acks[stream]:
            faults = [f for f in h.fault if overlaps(f, ack["t1"], ack["t1"] + 2)]
            if not any(node in f["nodes"] or ack["epoch"] <= f["owned"].get(stream, -1) for f in faults):
                index = bisect_right(ends, ack["next"] - 1)
                yield (deliveries[index]["t1"] if index < len(ends) else inf) - ack["t1"], ack, f"{how} on node {node}"


def append_waits(h):
    """From sending each plain append until it or a later one, to that stream and node, is acknowledged.

    The wait stops counting when that node itself fails.
    """
    plain = [a for a in h.append if not a["producer"] and "item" not in a and a["stream"].startswith("hot")]
    for lane in grouped(plain, "stream", "node"):
        served = inf
        for a in sorted(lane, key=lambda a: -a["t0"]):
            if a["result"] == "stored":
                served = min(served, a["t1"])
            if not unwell(h, a["node"], a["t0"], a["t0"]):
                fails = [f["t0"] for f in h.fault if a["node"] in f["nodes"] and f["t0"] > a["t0"]]
                yield min([served, *fails]) - a["t0"], a


def p3_tails_get_a_record_within_2_s(h):
    """A busy stream has two tails on each node. One that never got anything would have no delays."""
    for delay, ack, tail in tail_delays(h):
        yield None if delay <= 2 else (f"{delay:.2f} s", tail, ack, owners_from(h, ack))
    heard = Counter(tail[0]["stream"] for tail in grouped(h.tail, "stream", "node", "how"))
    yield from (unless(heard[s] == 2 * len(NODES), s, heard[s]) for s in h.truth if s.startswith("hot"))


def p4_appends_are_held_up_for_at_most_10_s(h):
    return (unless(wait <= 10, f"{wait:.2f} s", a) for wait, a in append_waits(h))


def p4_a_healthy_node_always_answers(h):
    for event in h.append + h.read:
        if "behind" not in event and not unwell(h, event["node"], event["t0"], event["t1"]):
            yield unless(event["result"] != "unanswered", event)


def a_dead_or_paused_node_is_replaced_within_seconds(h):
    faults = [f for f in h.fault if f["name"] in TAKEOVER]
    for wait, a in append_waits(h):
        for f in faults:
            if overlaps(f, a["t0"], a["t0"] + wait):
                yield unless(wait <= TAKEOVER[f["name"]], f"{wait:.2f} s", a)


def producers_and_tails_carry_on_when_another_node_dies_or_pauses(h):
    for f in (f for f in h.fault if f["name"] in TAKEOVER):
        for a in h.append:
            if a["producer"] and "behind" not in a and a["node"] not in f["nodes"] and overlaps(f, a["t0"], a["t1"]):
                yield unless(a["result"] in (*ACKNOWLEDGED, "producer_gap", a.get("due")), a)
        for end in h.tail_end:
            if end["node"] not in f["nodes"] and overlaps(f, end["t1"], end["t1"]):
                yield unless(end["why"] == "ended" and end["how"] == "sse" and end["t1"] - end["t0"] >= 50, end)


def in_flight_at_a_death(h):
    deaths = [f for f in h.fault if f["name"] in ("kill", "kill_coordinator")]
    plain = [a for a in h.append if not a["producer"] and a["if_next"] is None]
    for f, a in product(deaths, plain):
        if a["stream"] in f["owned"] and a["node"] not in f["nodes"] and a["t0"] < f["t0"] + 0.1 and f["t0"] < a["t1"]:
            yield a


def plain_appends_in_flight_succeed_when_their_owner_dies(h):
    return (unless(a["result"] == "stored", a) for a in in_flight_at_a_death(h))


def a_node_cut_from_the_database_goes_on_relaying(h):
    for f, e in during(h, "cut_database", h.append + h.read):
        if e["node"] in f["nodes"] and f["t0"] + 8 < e["t0"] < f["mended"] - 2 and "behind" not in e:
            yield unless(e["result"] not in ("refused", "unknown", "unanswered") and e["t1"] < f["mended"], e)


def appends_and_reads_go_on_without_the_database(h):
    for f, e in during(h, "database_down", h.append + h.read):
        if e["t0"] < f["mended"] - 3 and "behind" not in e:
            yield unless(e["result"] not in ("refused", "unknown", "unanswered") and e["t1"] < f["mended"], e)


def without_the_store_appends_get_503_after_10_s(h):
    for f, a in during(h, "store_down", h.append):
        if a["t0"] < f["mended"] - 11 and not a["producer"] and a["if_next"] is None:
            yield unless(a["result"] in ("refused", "unknown") and a["t1"] - a["t0"] < 11, a)


def read_without_the_store(h, prefix):
    for f, r in during(h, "store_down", h.read):
        if r["t0"] < f["mended"] - 3 and r["stream"].startswith(prefix):
            yield unless(r["result"] == "read" and r["t1"] < f["mended"], r)


def without_the_store_still_streams_in_memory_can_be_read(h):
    return read_without_the_store(h, "still")


def without_the_store_busy_streams_in_memory_can_be_read(h):
    return read_without_the_store(h, "hot")


def a_stream_lives_for_its_ttl_after_each_read(h):
    for reads in grouped(h.renewal, "stream"):
        last = None
        for read in reads:
            if last and read["t1"] - last["t0"] < TTL:
                yield unless(read["status"] != 404, f"{read['t1'] - last['t0']:.1f} s after a 200", read)
            if read["status"] in (200, 404):
                last = read if read["status"] == 200 else None


def sse_ends_in_good_order_when_its_node_shuts_down(h):
    for f in (f for f in h.fault if f["name"] == "terminate"):
        for end in h.tail_end:
            if end["how"] == "sse" and end["node"] in f["nodes"] and end["t0"] < f["t0"] < end["t1"]:
                yield unless(end["why"] == "ended", end)


def describe(h):
    for kind in ("append", "read"):
        print(f"{kind}s: {dict(Counter(event['result'] for event in getattr(h, kind)))}")
    print(f"{len(h.number)} records in {len(h.truth)} streams; {len(h.tail)} deliveries to tails\n")
    waits, delays = list(append_waits(h)), list(tail_delays(h))
    print("fault            nodes           from  longest wait  slowest tail  load average  client lag  proxy lag")
    for f, until in zip(h.fault, [f["t0"] for f in h.fault[1:]] + [h.machine[-1]["t1"]]):
        span = f | {"t1": until}
        wait = max((w for w, a in waits if overlaps(span, a["t0"] + w, a["t0"] + w)), default=0)
        delay = max((d for d, a, _ in delays if overlaps(span, a["t1"], a["t1"])), default=0)
        load, lag = (max(m[key] for m in h.machine if overlaps(span, m["t1"], m["t1"])) for key in ("load", "lag"))
        stall = max((s["lag"] for s in h.proxy_stall if overlaps(span, s["t0"], s["t1"])), default=0)
        print(f"{f['name']:16} {f['nodes']!s:12} {f['t0']:7.1f} {wait:11.2f} s {delay:11.2f} s {load:13.0f} {lag:9.2f} s {stall:8.2f} s")
