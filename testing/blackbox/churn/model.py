"""What the documents say that each operation does to a family of streams, were they done one at a time.

`outcomes` gives each answer that is allowed, with the family as it then is.
"""

from typing import NamedTuple


class Stream(NamedTuple):
    id: int  # The first record of the request that made it.
    records: tuple = ()
    first: int = 0
    closed: bool = False
    stream_seq: str = ""
    producer: tuple = (-1, None, None)  # Its epoch, and the numbers of its one append in that epoch.
    source: tuple = (None, None)  # The name and id.
    deleted: bool = False

    def shown(self, result):
        return {"result": result, "first": self.first, "next": len(self.records), "closed": self.closed}


def answer(result, **fields):
    return {"result": result, **fields}


def has_forks(family, stream):
    forks = [fork for fork in family.values() if fork.source[1] == stream.id and fork.id != stream.id]
    return any(not fork.deleted or has_forks(family, fork) for fork in forks)


def without(family, key):
    return {name: stream for name, stream in family.items() if name != key}


def views(family, name):
    """A deleted stream keeps its name while it has forks, and may for a while after. Once free, it stays so."""
    yield family, family.get(name)
    if name in family and family[name].deleted and not has_forks(family, family[name]):
        yield without(family, name), None


def create(op, stream):
    if not stream:
        stream = Stream(op["records"][0], tuple(op["records"]))
        yield stream.shown("created"), stream
        return
    if stream.closed or stream.source[0]:
        yield answer("conflict"), stream
    if not stream.closed:
        yield stream.shown("found"), stream


def append(op, stream):
    stream = stream or Stream(op["records"][0])
    end, epoch = len(stream.records), op.get("producer", {}).get("epoch")
    known, first, after = stream.producer
    objections = [
        stream.closed and answer("closed"),
        op.get("if_next", end) != end and answer("not_next", next=end),
        op.get("stream_seq", "~") <= stream.stream_seq and answer("stream_seq_regressed"),
        epoch is not None and epoch < known and answer("stale_producer"),
        epoch == known and answer("appended", duplicate=True, first=first, next=after),
    ]
    yield from ((objection, stream) for objection in objections if objection)
    if not any(objections):
        records = stream.records + tuple(op["records"])
        stream = stream._replace(
            records=records, closed=op.get("close", False), stream_seq=op.get("stream_seq", stream.stream_seq),
            producer=stream.producer if epoch is None else (epoch, end, len(records)),
        )
        # A relay may send it twice, so a producer can be told that its first try is a duplicate.
        yield answer("appended", first=end, next=len(records)), stream


def trim(op, stream):
    if op["before"] > len(stream.records):
        yield answer("beyond_tail"), stream
    else:
        stream = stream._replace(first=max(stream.first, op["before"]))
        yield stream.shown("found"), stream


def delete(op, stream):
    yield answer("deleted"), Stream(stream.id, source=stream.source, deleted=True)


def inspect(op, stream):
    yield stream.shown("found"), stream


def read(op, stream):
    start, end = op.get("from", stream.first), len(stream.records)
    if start < stream.first:
        yield answer("trimmed", first=stream.first), stream
    elif start > end:
        yield answer("beyond_tail"), stream
    else:
        whole = answer("read", first=start, next=end, records=list(stream.records[start:]), up_to_date=True)
        yield whole | {"closed": stream.closed}, stream
        for stop in range(start + 1, end + 1):
            yield whole | {"next": stop, "records": list(stream.records[start:stop]), "up_to_date": False}, stream


def take(op, family):
    """The first half of a fork. What it takes waits under the fork's id, since nothing commits in two shards."""
    for family, source in views(family, op["source"]):
        if not source:
            yield answer("not_found"), family
        elif source.deleted:
            yield answer("conflict"), family
        elif (at := op.get("at", len(source.records))) > len(source.records):
            yield answer("beyond_tail"), family
        elif at < source.first:
            yield answer("trimmed"), family
        else:
            records, id = source.records[:at] + tuple(op["records"]), op["records"][0]
            fork = Stream(id, records, source.first, source=(op["source"], source.id))
            yield fork.shown("created"), family | {id: fork._replace(deleted=True)}


def bear(op, family):
    id = op["records"][0]
    for family, stream in views(family, op["stream"]):
        if id in family and not stream:
            yield answer("created"), without(family, id) | {op["stream"]: family[id]._replace(deleted=False)}


def fork(op, family):
    """Up to its birth, which is `bear`."""
    if stream := family.get(op["stream"]):
        yield answer("conflict"), family
        if not stream.deleted and not stream.closed and stream.source[0] == op["source"]:
            yield stream.shown("found"), family
    yield from take(op, family)


RULES = {"create": create, "append": append, "trim": trim, "delete": delete, "inspect": inspect, "list": inspect, "read": read}


def outcomes(op, family):
    do, name = op["do"], op["stream"]
    if do in ("fork", "bear"):
        yield from (fork if do == "fork" else bear)(op, family)
        return
    if do == "list" and (name not in family or family[name].deleted):
        yield answer("unlisted"), family
        return
    for family, stream in views(family, name):
        if stream and stream.deleted:
            yield answer("gone"), family
            if do == "create":
                yield answer("conflict"), family
        elif stream or do == "create" or op.get("create"):
            yield from ((said, family | {name: after}) for said, after in RULES[do](op, stream))
        else:
            yield answer("not_found"), family
