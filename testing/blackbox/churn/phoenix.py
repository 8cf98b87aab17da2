"""A stream is deleted and made again while a change to it is still unanswered. That change must not strike twice."""

import asyncio
import itertools
import random

from churn.linearize import objection, story
from churn.workload import Workload, fresh
from rig.record import grouped


class Phoenix(Workload):
    async def run(self):
        self.names = (f"phoenix/{n}" for n in itertools.count())
        await self.every(0.03, self.life)

    async def life(self):
        async def step(do, **fields):
            return (await self.do("phoenix", {"do": do, "stream": stream, **fields}, way="http/1.1", stream=stream))["result"]

        stream, change = next(self.names), random.choice((
            {"do": "create", "records": fresh()},
            {"do": "delete"},
            {"do": "trim", "before": 1},
            {"do": "append", "records": fresh()},
            {"do": "append", "records": fresh(), "producer": {"id": "p", "epoch": 0, "seq": 0}},
        ))
        if change["do"] != "create" and await step("create", records=fresh()) != "created":
            return
        slow = self.spawn(step(**change))
        await asyncio.wait([slow], timeout=0.3)
        if not slow.done():
            await step("read")
            if change["do"] != "delete":
                await step("delete")
            if change["do"] != "create":
                await step("create", records=fresh())
            await slow
            while await step("read") in ("refused", "unknown"):
                await asyncio.sleep(0.3)


def one_request_never_changes_two_streams_of_a_name(h):
    """A case is a name whose change was slow."""
    for steps in grouped(h.phoenix, "stream"):
        if steps[-1]["op"]["do"] == "read":
            yield objection(steps) and story(sorted(steps, key=lambda step: step["t0"]))
