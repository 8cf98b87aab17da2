"""Batches that do several things to one new stream, where each would have another effect out of its turn."""

import random
from time import monotonic as now

from churn.linearize import objection, story
from churn.operations import in_a_batch
from churn.workload import Workload, fresh
from rig.record import grouped, unless

GIVEN_UP = ("refused", "unknown")


def changes(stream):
    menu = [
        {"do": "create", "records": fresh(3)},
        {"do": "create", "records": fresh(3)},
        {"do": "append", "records": fresh(), "create": True},
        {"do": "append", "records": fresh(), "if_next": 3},
        {"do": "append", "records": fresh(), "close": True},
        {"do": "append", "records": fresh(), "producer": {"id": "p", "epoch": 0, "seq": 0}},
        {"do": "trim", "before": 2},
        {"do": "delete"},
    ]
    return [op | {"stream": stream} for op in random.sample(menu, 4)]


class Sequences(Workload):
    async def run(self):
        self.streams = []
        await self.every(0.15, self.batch)

    async def batch(self):
        streams, port, t0 = [f"sequence/{len(self.streams) + n}" for n in range(4)], self.any_port(), now()
        self.streams += streams
        ops = [op for stream in streams for op in changes(stream)]
        for item, (op, got) in enumerate(zip(ops, await in_a_batch(port, ops))):
            self.note("sequence", t0=t0, node=self.cluster.ports.index(port), stream=op["stream"], op=op, got=got, item=item)
        for stream in streams:
            await self.do("sequence", {"do": "read", "stream": stream}, way="batch", stream=stream)

    async def conclude(self):
        """The first read may have failed, or have come before an `unknown` item took effect."""
        results = set()
        for start in range(0, len(self.streams), 64):
            ops, t0 = [{"do": "read", "stream": stream} for stream in self.streams[start:start + 64]], now()
            for op, got in zip(ops, await in_a_batch(self.any_port(), ops)):
                self.note("sequence", t0=t0, stream=op["stream"], op=op, got=got)
                results.add(got["result"])
        self.claim("in calm, each batch's stream is read or is not found", sorted(results), ["not_found", "read"])


def a_batch_does_each_streams_changes_in_order_and_once(h):
    for steps in grouped(h.sequence, "stream"):
        yield objection(steps) and story(steps)


def may_have_removed(item):
    return item["op"]["do"] in ("delete", "trim") and item["got"]["result"] in ("deleted", "found", "unknown")


def p1_no_item_destroys_what_a_later_one_has_stored(h):
    for steps in grouped(h.sequence, "stream"):
        items = [step for step in steps if "item" in step]
        reads = [step["got"] for step in steps[len(items):] if step["got"]["result"] in ("read", "not_found")]
        for index, item in enumerate(items):
            if reads and item["got"]["result"] in ("created", "appended") and not any(map(may_have_removed, items[index:])):
                yield unless(all(set(item["op"]["records"]) <= set(read.get("records", [])) for read in reads), *story(steps))


def held_up(h):
    """The items of batches that were answered, but only after waiting for a fault to pass."""
    answered = [e for e in h.sequence if "item" in e and ("code" in e["got"] or e["got"]["result"] not in GIVEN_UP)]
    return [e for e in answered if e["t1"] - e["t0"] > 0.6]


def the_order_is_not_kept_by_giving_up(h):
    """No document sets this share. But a server that gave up every item in a fault would pass the checks above."""
    if items := held_up(h):
        given_up = sum(item["got"]["result"] in GIVEN_UP for item in items)
        yield unless(given_up < len(items) / 10, given_up, len(items))
