"""What only busy nodes put to the test, and the control that they were busy. Each check has its forgery."""

from collections import Counter
from math import inf
from statistics import mean, median

from outages import forgeries, timeliness
from outages.timeliness import overlaps, unwell
from peaks.cluster import MEMORY
from rig.record import grouped, middle, unless


def share_between(h, t0, t1, whose="share"):
    return mean(sample[whose] for sample in h.cpu if t0 < sample["t1"] <= t1)


def shares_before_faults(h):
    return [share_between(h, fault["t0"] - 3, fault["t0"]) for fault in h.fault]


def most_faults_met_nodes_at_60_percent_of_their_cpu_or_more(h):
    yield unless(median(shares_before_faults(h)) >= 0.6, shares_before_faults(h))


def healthy_waits(h, fault):
    """Of plain appends through other nodes, to streams that stay with another owner, until the fault is mended."""
    epochs = {a["stream"]: a["epoch"] for a in h.stored if a["t1"] < fault["t0"]}
    for a in h.append:
        stays = a["stream"] not in fault["owned"] and a["epoch"] in (None, epochs.get(a["stream"]))
        is_healthy = stays and a["node"] not in fault["nodes"]
        is_plain = a["stream"].startswith("hot") and not a["producer"] and "item" not in a
        if fault["t0"] < a["t0"] < fault["mended"] and is_healthy and is_plain:
            yield a["t1"] - a["t0"], a


def a_failover_stalls_no_healthy_stream_for_2_s(h):
    return (unless(wait <= 2, f"{wait:.2f} s", f["name"], a) for f in h.fault for wait, a in healthy_waits(h, f))


def a_healthy_node_answers_within_11_s(h):
    """The documents' 9.5 s, and the 1.5 s of a request that has waited in a queue."""
    for e in h.append + h.read:
        if not unwell(h, e["node"], e["t0"], e["t1"]):
            yield unless(e["t1"] - e["t0"] <= 11, e)


def p4_a_node_that_fails_as_an_outage_ends_is_replaced_within_10_s(h):
    for relapse in h.relapse:
        t0 = relapse["t1"]
        later = [a for a in h.append if a["stream"].startswith("hot") and a["node"] != relapse["node"] and a["t0"] > t0]
        for lane in grouped(later, "stream", "node"):
            wait = next(a["t1"] for a in lane if a["result"] == "stored") - t0
            yield unless(wait <= 10, f"{wait:.2f} s", relapse, lane[0])


def no_healthy_node_is_sealed(h):
    return (unless(unwell(h, seal["node"], seal["t1"] - 2, seal["t1"]), seal) for seal in h.seal)


def no_node_takes_more_than_its_memory(h):
    return (unless(peak["bytes"] <= MEMORY, peak) for peak in h.peak_memory)


def the_background_load_gets_no_wrong_answer(h):
    for load in h.background:
        report = load["report"]
        wrong = report and report["wrong_answers"] + (report["npm"] or {}).get("wrong", [])
        yield unless(load["code"] == 0 and report["records_replayed"] and not wrong, load["code"], wrong, load["said"])


def background_seconds(h, fault):
    """Until 3 s after the fault's nodes are ready again."""
    return [second for second in h.background_second if overlaps(fault, second["t1"] - 3, second["t1"])]


def p4_no_stream_of_the_background_load_waits_for_over_10_s(h):
    """No time is promised in an overload, or without the store."""
    for fault in h.fault:
        if fault["name"] not in ("overload", "pause_in_store_down"):
            wait = max((second["unavailable_ms"] for second in background_seconds(h, fault)), default=inf) / 1000
            yield unless(wait <= 10, f"{wait:.1f} s", fault["name"], fault["t0"])


def stall_a_healthy_stream(h):
    _, append = next(case for fault in h.fault for case in healthy_waits(h, fault))
    append["t1"] += 2


def refuse_after_a_relapse(h):
    for append in h.append:
        if 0 < append["t0"] - h.relapse[0]["t1"] < 11:
            append["result"] = "refused"


FORGERIES = {
    most_faults_met_nodes_at_60_percent_of_their_cpu_or_more: lambda h: [sample.update(share=0.59) for sample in h.cpu],
    a_failover_stalls_no_healthy_stream_for_2_s: stall_a_healthy_stream,
    a_healthy_node_answers_within_11_s: lambda h: forgeries.calm(h, h.read).update(t0=0),
    p4_a_node_that_fails_as_an_outage_ends_is_replaced_within_10_s: refuse_after_a_relapse,
    p4_no_stream_of_the_background_load_waits_for_over_10_s: lambda h: [s.update(unavailable_ms=10_001) for s in h.background_second],
    no_healthy_node_is_sealed: lambda h: middle(h.seal).update(t1=0),
    no_node_takes_more_than_its_memory: lambda h: middle(h.peak_memory).update(bytes=MEMORY + 1),
    the_background_load_gets_no_wrong_answer: lambda h: h.background[0]["report"]["wrong_answers"].append("forged"),
}


def describe(h):
    timeliness.describe(h)
    print("\nThe nodes' share of their cores, that of other programs and of the machine's host, and the use of the check's own cores:")
    print("fault                         before  during  others   check  healthy stream  background: accepted a second  longest wait")
    for fault, before in zip(h.fault, shares_before_faults(h)):
        t0, t1 = fault["t0"], fault["t1"] + 3
        seconds = background_seconds(h, fault)
        accepted = sum(second["accepted"] for second in seconds) / (t1 - t0)
        away = max((second["unavailable_ms"] for second in seconds), default=0) / 1000
        healthy = max((wait for wait, _ in healthy_waits(h, fault)), default=0)
        shares = " ".join(f"{share_between(h, t0, t1, whose):7.0%}" for whose in ("share", "strangers", "tools"))
        print(f"{fault['name']:28} {before:7.0%} {shares} {healthy:13.2f} s {accepted:30.0f} {away:11.1f} s")
    reports = [load["report"] for load in h.background if load["report"]]
    print(f"\nthe background loads: {[round(load['rate']) for load in h.background]} appends a second")
    print(f"they read back {sum(report['records_replayed'] for report in reports)} records")
    print(f"seals: {dict(Counter(seal['cause'] for seal in h.seal))}")
    print(f"the most memory that a node took: {max(peak['bytes'] for peak in h.peak_memory) >> 20} MiB")
