"""For each check, a way to doctor the real record so that it breaks that promise."""

from outages import safety as s
from outages import timeliness as t
from rig.record import middle


def fault(h, name):
    return middle(h.fault, name=name)


def calm(h, events, **fields):
    return middle([e for e in events if e["t1"] < h.fault[0]["t0"] - 3], **fields)


def swap(h, a, b):
    values, (m, n) = h.truth[a["stream"]]["values"], (h.number[e["values"][0]] for e in (a, b))
    values[m], values[n] = values[n], values[m]


def lose_a_record(h):
    ack = middle(h.stored)
    del h.truth[ack["stream"]]["values"][ack["first"]]


def store_a_retry(h):
    retry = middle(h.acks, result="duplicate")
    h.truth[retry["stream"]]["values"] += retry["values"]


def take_back_what_only_readers_saw(h):
    read = middle(h.reads, how="HEAD")
    h.read.append(read | {"t0": read["t1"] + 1e-6, "t1": read["t1"] + 2e-6, "next": read["next"] - 1})


def reorder_a_producer(h):
    swap(h, *(middle(h.acks, stream="hot/0/0", producer=["p", 0, seq]) for seq in (3, 4)))


def reorder_a_batch(h):
    first = calm(h, h.stored, item=0)
    swap(h, *[a for a in h.stored if (a["t0"], a["stream"]) == (first["t0"], first["stream"])][:2])


def delay_tails(h):
    for delivery in h.tail:
        delivery["t1"] += 2.5


def refuse_for(seconds, name):
    def forge(h):
        start = fault(h, name)["t0"]
        for a in h.append:
            if start < a["t0"] < start + seconds:
                a["result"] = "refused"

    return forge


def fail_reads_without_the_store(h):
    for _, read in t.during(h, "store_down", h.read):
        read["result"] = "refused"


def hang_without_the_store(h):
    for _, append in t.during(h, "store_down", h.append):
        append["t1"] += 5


def stale_read(h):
    read = middle(h.reads, how="HEAD")
    read["next"] = max(a["next"] for a in h.stored if a["stream"] == read["stream"] and a["t1"] < read["t0"]) - 1


def two_winners(h):
    loser = middle(h.append, result="not_next")
    loser.update(result="stored", first=loser["next"])


def diverge(h):
    longest = max(h.final, key=lambda final: len(final["values"]))
    longest["values"].pop()


def tear_an_append(h):
    ack = middle(h.stored, item=0)
    h.truth[ack["stream"]]["values"][ack["first"]] = None


FORGERIES = {
    s.p1_acknowledged_records_keep_their_numbers: lose_a_record,
    s.p2_every_node_replays_the_same: diverge,
    s.p2_streams_hold_only_what_was_sent_to_them: lambda h: h.truth["hot/0/0"]["values"].append("invented"),
    s.p2_every_reader_sees_that_order: lambda h: middle(h.reads, how="GET", stream="hot/0/0")["values"].reverse(),
    s.p2_tails_repeat_and_miss_nothing: lambda h: middle(h.tail).update(asked=-1),
    s.p2_later_appends_get_later_numbers: lambda h: middle(h.stored, stream="hot/0/0", producer=None).update(first=0),
    s.p3_a_read_has_what_was_acknowledged_before_it: stale_read,
    t.p3_tails_get_a_record_within_2_s: delay_tails,
    s.p4_an_old_owner_never_writes_after_a_new_one: lambda h: middle(h.stored, stream="hot/0/0").update(epoch=0),
    s.p4_if_next_has_one_winner_and_tells_losers_the_real_end: two_winners,
    t.p4_appends_are_held_up_for_at_most_10_s: refuse_for(11, "cut_store"),
    t.p4_a_healthy_node_always_answers: lambda h: calm(h, h.read).update(result="unanswered"),
    s.p5_nothing_is_stored_twice: store_a_retry,
    s.p5_what_has_appeared_stays: take_back_what_only_readers_saw,
    s.a_producers_appends_are_stored_in_order: reorder_a_producer,
    s.only_the_latest_32_duplicates_have_numbers: lambda h: middle(h.acks, behind=31).update(next=None),
    s.an_append_is_stored_whole_or_not_at_all: tear_an_append,
    s.a_refused_append_has_no_effect: lambda h: middle(h.stored, producer=None).update(result="refused"),
    s.a_batch_keeps_each_streams_order: reorder_a_batch,
    s.timestamps_never_change_or_go_back: lambda h: h.truth["hot/0/0"]["times"].append(0),
    s.every_answer_is_a_documented_one: lambda h: middle(h.append).update(result="status 500"),
    s.scripted_claims_hold: lambda h: middle(h.claim, says="last counts back").update(got=[200, "[2]"]),
    t.a_dead_or_paused_node_is_replaced_within_seconds: refuse_for(4, "kill"),
    t.producers_and_tails_carry_on_when_another_node_dies_or_pauses: refuse_for(4, "pause"),
    t.plain_appends_in_flight_succeed_when_their_owner_dies: lambda h: next(t.in_flight_at_a_death(h)).update(result="unknown"),
    t.a_node_cut_from_the_database_goes_on_relaying: refuse_for(13, "cut_database"),
    t.appends_and_reads_go_on_without_the_database: refuse_for(1, "database_down"),
    t.without_the_store_appends_get_503_after_10_s: hang_without_the_store,
    t.without_the_store_still_streams_in_memory_can_be_read: fail_reads_without_the_store,
    t.without_the_store_busy_streams_in_memory_can_be_read: fail_reads_without_the_store,
    t.a_stream_lives_for_its_ttl_after_each_read: lambda h: middle(h.renewal, status=200).update(status=404),
    t.sse_ends_in_good_order_when_its_node_shuts_down: lambda h: [end.update(why="reset") for end in h.tail_end],
}
