"""The checks of this stage, each with a way to doctor the real record so that it breaks that promise."""

from crowds import bodies, producers, vigils
from floods import patience
from outages import forgeries as outages
from outages import safety as s
from rig.record import middle


def garble_a_body(h):
    ack = middle(bodies.large(h.stored))
    h.truth[ack["stream"]]["values"][ack["first"]] = "garbled"


def store_a_crowds_retry(h):
    retry = middle(producers.settled(h), due="duplicate")
    h.truth[retry["stream"]]["values"] += retry["values"]


def expire_after_a_death(h):
    middle([visit for visit, last in vigils.returns_in_time(h) if last["end"] == "broken"]).update(end="expired")


SAFETY = {check: forge for check, forge in outages.FORGERIES.items() if check.__module__ == s.__name__} | patience.FORGERIES | {
    s.p1_acknowledged_records_keep_their_numbers: garble_a_body,
    s.a_batch_keeps_each_streams_order: lambda h: h.truth["hot/0/0"]["values"].reverse(),
    s.scripted_claims_hold: lambda h: middle(h.claim).update(got="forged"),
}
FORGERIES = SAFETY | {
    s.p5_nothing_is_stored_twice: store_a_crowds_retry,
    producers.p5_each_of_a_crowd_of_producers_is_remembered: lambda h: middle(producers.settled(h), due="duplicate").update(result="stored"),
    producers.a_returning_producers_latest_32_appends_have_numbers: lambda h: middle(producers.settled(h), age=31).update(first=None),
    vigils.a_tailed_stream_outlives_its_ttl_through_any_fault: expire_after_a_death,
}
