"""The checks of what `families.py` records."""

from churn.linearize import objection
from rig.record import grouped, unless


def every_familys_history_is_linearizable(h):
    """A case is a family, with all its operations."""
    for steps in grouped(h.step, "family"):
        yield objection(steps)


def sightings(h):
    """Each run of records that one response gave: (number, timestamp, value) for each."""
    for e in h.step:
        if (got := e["got"])["result"] == "read":
            yield list(zip(range(got["first"], got["next"]), got["timestamps_ms"], got["records"])), e
    for e in h.family_tail:
        yield [(r["seq"], r["timestamp_ms"], r["json"]) for r in e["records"]], e


def a_record_has_one_number_time_and_predecessor_in_every_fork_and_tail(h):
    """So no tail runs on from a deleted stream into a new one of its name."""
    place, predecessor = {}, {}
    for records, e in sightings(h):
        for before, (number, time, value) in zip([None, *records], records):
            rises = not before or before[0] + 1 == number and before[1] <= time
            follows = rises and (not before or predecessor.setdefault(value, before) == before)
            yield unless(follows and place.setdefault(value, (number, time)) == (number, time), value, e)


def a_name_comes_free_within_10_s_of_its_last_fork(h):
    return (unless(e["free"], e) for e in h.freed)


def nothing_is_ever_damaged_or_answered_strangely(h):
    for e in h.step + h.life + h.shelving:
        result = e["got"]["result"]
        yield unless(not result.startswith("status") and result not in ("damaged", "no retry signal"), e)
