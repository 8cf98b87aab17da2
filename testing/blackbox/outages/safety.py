"""The promises that hold whatever fails."""

from bisect import bisect_left
from collections import Counter
from itertools import accumulate, pairwise

from rig.record import grouped, unless

ACKNOWLEDGED = ("stored", "duplicate")
NO_EFFECT = ("refused", "not_next", "producer_gap", "stale_producer")


class History:
    """A record, with the last replay of each stream as the order that all else must agree with."""

    proxy_stall = ()  # A quiet machine may have none.

    def __init__(self, record):
        self.__dict__.update(record)
        self.truth = {final["stream"]: final for final in self.final}
        self.number = {value: n for final in self.truth.values() for n, value in enumerate(final["values"])}
        self.acks = [a for a in self.append if a["result"] in ACKNOWLEDGED]
        self.numbered = [a for a in self.acks if a["first"] is not None]
        self.stored = [a for a in self.acks if a["result"] == "stored"]
        self.reads = [r for r in self.read if r["result"] == "read"]

    def agrees(self, event):
        values = self.truth[event["stream"]]["values"]
        span = event["first"], event["next"]
        return span[0] + len(event["values"]) == span[1] <= len(values) and values[slice(*span)] == event["values"]


def reach_at_least(earlier, later, field="next"):
    """Each of `later` reaches as far as any of `earlier` that was answered before it was sent."""
    reach = {
        events[0]["stream"]: ([e["t1"] for e in events], list(accumulate((e["next"] for e in events), max)))
        for events in grouped(earlier, "stream")
    }
    for event in later:
        times, ends = reach.get(event["stream"], ([], []))
        if before := bisect_left(times, event["t0"]):
            yield unless(event[field] >= ends[before - 1], f"the stream had reached {ends[before - 1]}", event)


def p1_acknowledged_records_keep_their_numbers(h):
    for ack in h.acks:
        yield unless(h.agrees(ack) if ack["first"] is not None else ack["values"][0] in h.number, ack)


def p2_every_node_replays_the_same(h):
    for final in h.final:
        same = all(final[field] == h.truth[final["stream"]][field] for field in ("values", "times"))
        absent = '"not_found"' in (final["said"] or "")
        yield unless(same and (absent or not final["said"]), final["stream"], final["node"], final["said"])


def p2_streams_hold_only_what_was_sent_to_them(h):
    sent = {(a["stream"], value) for a in h.append for value in a["values"]}
    return (unless((s, value) in sent, s, value) for s, final in h.truth.items() for value in final["values"])


def p2_every_reader_sees_that_order(h):
    return (unless(h.agrees(event), event) for event in h.reads + h.tail)


def p2_tails_repeat_and_miss_nothing(h):
    return (unless(event["first"] == event["asked"], event) for event in h.tail)


def p2_later_appends_get_later_numbers(h):
    return reach_at_least(h.numbered, [a for a in h.stored if not a["producer"]], "first")


def p3_a_read_has_what_was_acknowledged_before_it(h):
    return reach_at_least(h.numbered, [r for r in h.reads if r["whole"]])


def p4_an_old_owner_never_writes_after_a_new_one(h):
    for acks in grouped(h.stored, "stream"):
        for a, b in pairwise(sorted(acks, key=lambda ack: ack["first"])):
            yield unless(a["next"] <= b["first"] and a["epoch"] <= b["epoch"], a, b)


def p4_if_next_has_one_winner_and_tells_losers_the_real_end(h):
    yield from (unless(a["first"] == a["if_next"], a) for a in h.stored if a["if_next"] is not None)
    losers = [a for a in h.append if a["result"] == "not_next"]
    yield from (unless(a["if_next"] != a["next"] <= len(h.truth[a["stream"]]["values"]), a) for a in losers)
    yield from reach_at_least(h.numbered, losers)


def p5_nothing_is_stored_twice(h):
    for stream, final in h.truth.items():
        yield from (unless(count == 1, stream, value) for value, count in Counter(final["values"]).items())


def p5_what_has_appeared_stays(h):
    return reach_at_least(sorted(h.reads + h.tail, key=lambda e: e["t1"]), [r for r in h.reads if r["whole"]])


def a_producers_appends_are_stored_in_order(h):
    for appends in grouped([a | {"id": a["producer"][0]} for a in h.acks if a["producer"]], "stream", "id"):
        numbers = sorted({(tuple(a["producer"][1:]), h.number.get(a["values"][0], -1)) for a in appends})
        yield from (unless(a[1] < b[1], appends[0]["stream"], a, b) for a, b in pairwise(numbers))


def only_the_latest_32_duplicates_have_numbers(h):
    """`behind` counts back from the producer's last append, so it is wrong if the client has given that up."""
    latest_first = sorted((a for a in h.acks if a["producer"] and "behind" not in a), key=lambda a: -a["t1"])
    acknowledged_at = {(a["stream"], a["producer"][2]): a["t1"] for a in latest_first}
    for a in h.acks:
        if "behind" in a and acknowledged_at.get((a["stream"], a["producer"][2] + a["behind"]), a["t1"]) <= a["t0"]:
            yield unless(a["result"] == "duplicate" and (a["next"] is not None) == (a["behind"] < 32), a)


def an_append_is_stored_whole_or_not_at_all(h):
    for a in h.append:
        numbers = [h.number.get(value) for value in a["values"]]
        whole = None not in numbers and all(m + 1 == n for m, n in pairwise(numbers))
        yield unless(whole or set(numbers) == {None}, a)


def a_refused_append_has_no_effect(h):
    possible = {a["values"][0] for a in h.append if a["result"] not in NO_EFFECT}
    for a in h.append:
        if a["values"][0] not in possible:
            yield unless(a["values"][0] not in h.number, a)


def a_batch_keeps_each_streams_order(h):
    for items in grouped([a for a in h.append if "item" in a and a["values"][0] in h.number], "stream", "t0"):
        for a, b in pairwise(sorted(items, key=lambda a: a["item"])):
            yield unless(h.number[a["values"][0]] < h.number[b["values"][0]], a, b)


def timestamps_never_change_or_go_back(h):
    yield from (unless(f["times"] == sorted(f["times"]), stream) for stream, f in h.truth.items())
    for e in h.tail:
        if e["times"]:
            yield unless(e["times"] == h.truth[e["stream"]]["times"][e["first"] : e["next"]], e)


def every_answer_is_a_documented_one(h):
    """Only a client that sends an old epoch on purpose may be told that it is stale."""
    known = {*ACKNOWLEDGED, *NO_EFFECT, "unknown", "unanswered", "read"} - {"stale_producer"}
    return (unless(event["result"] in known or event["result"] == event.get("due"), event) for event in h.append + h.read)


def scripted_claims_hold(h):
    return (unless(claim["got"] == claim["expected"], claim) for claim in h.claim)
