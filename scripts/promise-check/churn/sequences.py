"""Batches that do several things to one new stream, where each would have another effect out of its turn."""

import itertools
import random
from time import monotonic as now

from churn.linearize import objection, story
from churn.operations import in_a_batch
from churn.workload import Workload, fresh
from rig.record import grouped, unless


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
        self.names = (f"sequence/{n}" for n in itertools.count())
        await self.every(0.15, self.batch)

    async def batch(self):
        streams, port, t0 = list(itertools.islice(self.names, 4)), self.any_port(), now()
        ops = [op for stream in streams for op in changes(stream)]
        for item, (op, got) in enumerate(zip(ops, await in_a_batch(port, ops))):
            self.note("sequence", t0=t0, node=self.cluster.ports.index(port), stream=op["stream"], op=op, got=got, item=item)
        for stream in streams:
            await self.do("sequence", {"do": "read", "stream": stream}, way="batch", stream=stream)


def a_batch_does_each_streams_changes_in_order_and_once(h):
    for steps in grouped(h.sequence, "stream"):
        if any("item" in step and step["got"]["result"] != "refused" for step in steps):
            yield objection(steps) and story(steps)


def p1_no_item_destroys_what_a_later_one_has_stored(h):
    """Without a fault these records would be there, so no exception to the order excuses their loss."""
    for steps in grouped(h.sequence, "stream"):
        *items, read = steps
        for index, item in enumerate(items):
            stored = item["got"]["result"] in ("created", "appended") and read["got"]["result"] in ("read", "not_found")
            if stored and not any(later["op"]["do"] in ("delete", "trim") for later in items[index:]):
                yield unless(set(item["op"]["records"]) <= set(read["got"].get("records", [])), *story(steps))
