"""For each check of this stage, a way to doctor the real record so that it breaks that promise."""

from churn import browsers, hindsight, phoenix, sequences
from churn import catalogue as c
from churn import intruders as i
from churn import kinship as k
from churn import lapses as la
from churn import lifetimes as li
from churn import pipes as p
from floods import patience
from outages import forgeries, safety
from rig.record import middle


def last_read_of_a_fork(h):
    """Of a family without a trim of unknown outcome, which might really have removed a record."""
    forks = {e["op"]["records"][0] for e in h.step if e["op"]["do"] == "fork"}
    in_doubt = {e["family"] for e in h.step if e["op"]["do"] == "trim" and e["got"]["result"] == "unknown"}
    reads = [e["got"] for e in h.step if e["family"] not in in_doubt]
    return [got for got in reads if forks.intersection(got.get("records", [])[1:])][-1]


def lose_an_inherited_record(h):
    got = last_read_of_a_fork(h)
    got.update(first=got["first"] + 1, records=got["records"][1:])


def splice_a_tail(h):
    a, b = [e["records"] for e in h.family_tail if len(e["records"]) > 2][:2]
    a[-1]["json"] = b[0]["json"]


def reverse_the_batches(h):
    """Only ten batches' worth, but of those that were done: the very first may all go to nodes that have not started."""
    done = [step for step in h.sequence if "item" in step and step["got"]["result"] not in sequences.GIVEN_UP]
    for step in done[:160]:
        step["item"] *= -1


def give_up_in_every_fault(h):
    for item in sequences.held_up(h):
        item["got"] = {"result": "unknown", "code": "unknown"}


def in_every_read(events, **fields):
    for e in events:
        if e["got"]["result"] in ("read", "not_found"):
            e["got"].update(fields)


def intrusion(h, expected):
    return middle(i.answered(h, expected))


def store_a_forbidden_record(h):
    h.vault[0]["got"]["records"].append(middle([e for e in i.answered(h, 403) if e["request"][2]])["value"])


def list_a_neighbour(h):
    middle([e for e in i.answered(h, "allowed") if e["rights"]["read"] == "t/1"])["listed"].append("t/12")


def list_a_deleted_stream(h):
    h.listing[-1]["names"].append(next(e["op"]["stream"] for e in h.shelving if e["got"]["result"] == "deleted"))


def lapse(h, why, **fields):
    return middle(la.outlasting(la.awake(h, why)), **fields)


def overstate_what_is_stored(h):
    middle([e for e in h.pipe if e["code"]]).update(said="9999 records are stored")


# P1, P2, P3's reads, P4's single owner and P5 hold whatever fails, and so here as well.
FORGERIES = {check: forge for check, forge in forgeries.FORGERIES.items() if check.__module__ == safety.__name__} | patience.FORGERIES | {
    safety.scripted_claims_hold: lambda h: middle(h.claim).update(got="forged"),
    k.every_familys_history_is_linearizable: lose_an_inherited_record,
    k.a_record_has_one_number_time_and_predecessor_in_every_fork_and_tail: splice_a_tail,
    k.a_name_comes_free_within_10_s_of_its_last_fork: lambda h: middle(h.freed).update(free=False),
    k.nothing_is_ever_damaged_or_answered_strangely: lambda h: middle(h.step)["got"].update(result="status 500"),
    sequences.a_batch_does_each_streams_changes_in_order_and_once: reverse_the_batches,
    sequences.p1_no_item_destroys_what_a_later_one_has_stored: lambda h: in_every_read(h.sequence, records=[]),
    sequences.the_order_is_not_kept_by_giving_up: give_up_in_every_fault,
    phoenix.one_request_never_changes_two_streams_of_a_name: lambda h: in_every_read(h.phoenix, result="not_found"),
    browsers.an_event_source_repeats_and_misses_nothing: lambda h: middle(h.browser)["values"].append("again"),
    hindsight.reads_of_the_past_begin_where_asked_and_are_right: lambda h: middle(h.hindsight, start=None).update(since=0),
    li.retention_keeps_a_record_for_its_time: lambda h: in_every_read(h.life, first=99, next=99),
    li.no_read_or_fork_gets_a_record_a_sixteenth_after_its_retention: lambda h: in_every_read(h.life, first=0),
    li.a_stream_does_not_expire_early: lambda h: in_every_read(h.life, result="not_found"),
    li.an_expired_stream_is_gone_for_good: lambda h: in_every_read(h.life, result="read"),
    li.a_fork_outlives_its_sources_retention_and_expiry: lambda h: in_every_read(h.life, records=["other"]),
    c.no_stream_makes_a_page_fail: lambda h: middle(h.page, status=200).update(status=410),
    c.a_listing_is_in_order_and_names_nothing_twice: lambda h: h.listing[-1]["names"].append(h.listing[-1]["names"][-1]),
    c.a_listing_has_every_stream_that_exists_throughout: lambda h: middle(h.listing).update(names=middle(h.listing)["names"][9:]),
    c.a_listing_has_nothing_deleted_refused_or_not_durable: list_a_deleted_stream,
    i.an_invalid_token_gets_401_and_learns_nothing: lambda h: intrusion(h, 401).update(status=404),
    i.a_token_beyond_its_scope_gets_403_and_learns_nothing: lambda h: intrusion(h, 403).update(told=["secret"]),
    i.path_tricks_and_strong_tokens_in_urls_are_refused: lambda h: intrusion(h, "refused").update(status=200),
    i.a_token_within_its_scope_is_let_in: lambda h: intrusion(h, "allowed").update(status=403),
    i.a_forbidden_request_has_no_effect: store_a_forbidden_record,
    i.a_listing_names_only_what_its_token_may_read: list_a_neighbour,
    i.reads_with_a_token_are_private: lambda h: [e.update(caching="no-cache") for e in h.intrusion],
    la.no_record_sent_after_a_token_expires_reaches_its_tail: lambda h: lapse(h, "expiry", stream="clock").update(latest=1e9),
    la.a_tail_ends_when_its_token_expires: lambda h: lapse(h, "expiry").update(ended=1e9),
    la.a_retired_keys_tails_end_within_6_s: lambda h: lapse(h, "retirement").update(ended=1e9),
    la.a_token_that_worked_gets_401_once_it_has_lapsed: lambda h: lapse(h, "expiry").update(status=200),
    p.freshet_append_stores_each_line_once_and_in_order: lambda h: middle(h.pipe, code=0)["read"].update(lines=p.LINES - 1),
    p.a_failed_freshet_append_says_how_much_is_stored: overstate_what_is_stored,
    p.freshet_tail_repeats_and_misses_nothing: lambda h: middle(h.pipe, code=0)["tail"].update(in_order=False),
}
