"""What docs/feed.md promises, and that records keep their headers. Each check has a forgery that it must catch."""

from collections import Counter, defaultdict
from itertools import combinations

from feeds.writers import PREFIX, has_its_headers
from rig.record import grouped, middle, unless


def written(h):
    """The replay of each stream under the prefix that is never deleted."""
    return {stream: final["values"] for stream, final in h.truth.items() if stream.startswith(PREFIX)}


def reach(change, with_records):
    return change.get("first", 0) + len(change.get("records", [])) if with_records else change["next"]


def due_at_each_page(pages, events):
    """Each page, with the events that it is the first to vouch for. A feed from `now` vouches for none sent before its first line."""
    began = pages[0]["t1"] if pages[0]["start"] == "now" else 0
    waiting = [event for event in reversed(events) if event["t0"] > began]
    for page in pages:
        due = []
        while page["up_to_date"] and waiting and waiting[-1]["t1"] < page["t0"]:
            due.append(waiting.pop())
        yield page, due


def an_up_to_date_feed_has_sent_every_acknowledged_append(h):
    acks = [ack for ack in h.stored if ack["stream"].startswith(PREFIX)]
    for pages in grouped(h.page, "reader"):
        reached = Counter()
        for page, due in due_at_each_page(pages, acks):
            for change in page["changes"]:
                reached[change["stream"]] = max(reached[change["stream"]], reach(change, page["records"]))
            yield from (unless(reached[ack["stream"]] >= ack["next"], page["reader"], page["t0"], page["start"], ack) for ack in due)


def an_up_to_date_feed_has_sent_every_creation_close_and_deletion(h):
    """Changes may be joined, so a transition is also told by a later one of its name."""
    lives = {events[0]["stream"]: [event["id"] for event in events] for events in grouped(h.transition, "stream")}
    for pages in grouped(h.page, "reader"):
        told = defaultdict(list)
        for page, due in due_at_each_page(pages, h.transition):
            for change in page["changes"]:
                told[change["stream"]].append(change)
            for event in due:
                ids = lives[event["stream"]]
                earlier = ids[: ids.index(event["id"])]
                changes = [change for change in told[event["stream"]] if change["id"] not in earlier]
                is_told = any(
                    change["id"] != event["id"] or change["deleted"] or event["do"] == "create" or event["do"] == "close" and change["closed"]
                    for change in changes
                )
                # A feed from the start need not mention a stream that was gone before the feed reached it.
                was_gone = not told[event["stream"]] and is_deleted_before_first_catching_up(h, pages, event)
                yield unless(is_told or was_gone, page["reader"], page["t0"], event, told[event["stream"]][-2:])


def is_deleted_before_first_catching_up(h, pages, event):
    caught_up = next(page["t1"] for page in pages if page["up_to_date"])
    deletions = (t for t in h.transition if t["do"] == "delete" and (t["stream"], t["id"]) == (event["stream"], event["id"]))
    return pages[0]["start"] == "start" and any(deletion["t0"] < caught_up for deletion in deletions)


def readers_from_the_start(h):
    return [events for events in grouped(h.page + h.work, "reader") if events[0].get("start") != "now"]


def a_feed_ends_with_each_streams_latest_state(h):
    for pages in readers_from_the_start(h):
        if pages[0]["kind"] == "page":
            latest = {change["stream"]: change for page in pages for change in page["changes"]}
            for state in h.last_state:
                change = latest.get(state["stream"], {"deleted": True})
                known = None if change["deleted"] else [change["id"], change["closed"]]
                actual = state["found"] and [state["found"]["id"], state["found"]["closed"]]
                yield unless(known == actual and state["code"] in (None, "not_found"), pages[0]["reader"], change, state)


def every_follower_group_and_export_gets_every_stored_record(h):
    """Also those that were never acknowledged."""
    for events in readers_from_the_start(h):
        reached = Counter()
        for event in events:
            for change in event["changes"]:
                reached[change["stream"]] = max(reached[change["stream"]], reach(change, event.get("records", True)))
        for stream, values in written(h).items():
            yield unless(reached[stream] == len(values), events[0]["reader"], stream, reached[stream], len(values))


def changes_with_records(events):
    return [change for event in events for change in event["changes"] if change.get("records")]


def a_streams_records_come_in_order_without_gaps(h):
    for events in grouped(h.page + h.work, "reader"):
        reached = {}
        for change in changes_with_records(events):
            had = reached.get(change["stream"], change["first"] if events[0].get("start") == "now" else 0)
            yield unless(change["first"] <= had, events[0]["reader"], had, change)
            reached[change["stream"]] = max(had, reach(change, True))


def a_feed_shows_only_what_is_stored(h):
    for change in changes_with_records(h.page + h.work):
        final = h.truth[change["stream"]]
        span = slice(change["first"], reach(change, True))
        is_stored = change["records"] == final["values"][span] and change["timestamps_ms"] == final["times"][span]
        yield unless(is_stored and change["next"] <= len(final["values"]), change)


def a_feed_keeps_to_its_prefix_and_forgets_no_recent_deletion(h):
    yield from (unless(change["stream"].startswith(PREFIX), change) for event in h.page + h.work for change in event["changes"])
    for remark in getattr(h, "feed_remark", []):
        yield unless(remark["line"].get("error", {}).get("code") in ("unavailable", "overloaded"), remark)


def tenures(h):
    """The spans in which a worker surely had one share: from being given a generation to sending the last commit that kept it."""
    streams = defaultdict(set)
    for work in h.work:
        streams[work.get("worker"), work.get("generation")].update(change["stream"] for change in work["changes"])
    for commits in grouped(h.commit, "worker", "generation"):
        first = commits[0]
        kept = [commit["t0"] for commit in commits if commit["sent"] == commit["generation"]]
        if kept and first["t1"] < kept[-1]:
            key = first["worker"], first["generation"]
            yield {"key": key, "from": first["t1"], "until": kept[-1], "streams": streams[key]}


def simultaneous_tenures(h):
    return [(a, b) for a, b in combinations(tenures(h), 2) if a["from"] < b["until"] and b["from"] < a["until"]]


def each_stream_is_with_one_worker_at_a_time(h):
    for a, b in simultaneous_tenures(h):
        yield unless(not a["streams"] & b["streams"], a["key"], b["key"], sorted(a["streams"] & b["streams"]))


def records_keep_their_headers(h):
    return (unless(has_its_headers(seen), seen) for seen in h.headers + changes_with_records(h.page + h.work))


def withhold(h, reader, stream):
    for event in h.page + h.work:
        if event["reader"] == reader:
            event["changes"] = [change for change in event["changes"] if change["stream"] != stream]


def a_stream_written_once(h):
    return middle([ack for ack in h.stored if ack["stream"].startswith(f"{PREFIX}once/")])["stream"]


def withhold_a_deletion(h):
    """The last of all, so that no later change of its name tells of it."""
    absent = {state["stream"] for state in h.last_state if not state["found"]}
    latest = {transition["stream"]: transition["do"] for transition in h.transition}
    stream = [t["stream"] for t in h.transition if t["stream"] in absent and latest[t["stream"]] == "delete"][-1]
    for page in h.page:
        page["changes"] = [change for change in page["changes"] if change["stream"] != stream or not change["deleted"]]


def skip_a_groups_first_record(h):
    for change in changes_with_records(h.work):
        if change["stream"] == f"{PREFIX}log/0" and change["first"] == 0:
            change["first"] = 1


def share_a_stream(h):
    for tenure in simultaneous_tenures(h)[0]:
        worker, generation = tenure["key"]
        h.work.append({"worker": worker, "generation": generation, "changes": [{"stream": "shared"}]})


FORGERIES = {
    an_up_to_date_feed_has_sent_every_acknowledged_append: lambda h: withhold(h, "restless", a_stream_written_once(h)),
    an_up_to_date_feed_has_sent_every_creation_close_and_deletion: withhold_a_deletion,
    a_feed_ends_with_each_streams_latest_state: withhold_a_deletion,
    every_follower_group_and_export_gets_every_stored_record: lambda h: withhold(h, "group", a_stream_written_once(h)),
    a_streams_records_come_in_order_without_gaps: skip_a_groups_first_record,
    a_feed_shows_only_what_is_stored: lambda h: middle(changes_with_records(h.page))["records"].reverse(),
    a_feed_keeps_to_its_prefix_and_forgets_no_recent_deletion: lambda h: middle(h.page)["changes"].append({"stream": "hot/0/0"}),
    each_stream_is_with_one_worker_at_a_time: share_a_stream,
    records_keep_their_headers: lambda h: middle([seen for seen in h.headers if any(seen["headers"] or [])]).update(headers=None),
}
