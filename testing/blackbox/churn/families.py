"""Clients that race to create, fork, write, close, trim and delete three names. `model.py` says what they may see.

A family is left alone between bouts, so that its state also has to come back from the bucket.
"""

import asyncio
import json
import random
from contextlib import suppress
from time import monotonic as now

from churn.operations import in_a_batch, listing, unpadded
from churn.workload import Workload, fresh
from rig.wire import BROKEN, path, server_sent_events, until

FAMILIES, MEMBERS = range(360), "abc"
MIX = {"create": 3, "fork": 5, "append": 8, "trim": 2, "delete": 3, "inspect": 1, "read": 5, "list": 1, "several": 1}


def names(family):
    return [f"family/{family}/{member}" for member in MEMBERS]


class Families(Workload):
    async def run(self):
        self.ends = {}  # As last heard, so that offsets are often near the mark.
        self.resting = list(FAMILIES)
        await self.every(0.08, self.bout)

    async def bout(self):
        if self.resting:
            family = self.resting.pop(random.randrange(len(self.resting)))
            self.spawn(self.tail(random.choice(names(family))))
            await asyncio.gather(*(self.client(family) for _ in range(3)))
            self.resting.append(family)

    async def client(self, family):
        for do in random.choices(list(MIX), MIX.values(), k=5):
            stream, other = random.sample(names(family), 2)
            if do in ("list", "several"):
                step = self.list(family) if do == "list" else self.several(family, stream)
            else:
                step = self.step(family, self.invent(do, stream, other))
            await asyncio.wait([self.spawn(step)], timeout=2)

    def invent(self, do, stream, other=None):
        def near(name):
            return max(0, self.ends.get(name, 0) - random.choice((-1, 0, 0, 1, 2, 4)))

        condition = random.choice((
            {}, {}, {"create": True}, {"create": True}, {"if_next": near(stream)}, {"close": True},
            {"stream_seq": random.choice("abcdef")}, {"producer": {"id": "p", "epoch": random.randrange(2), "seq": 0}},
        ))
        fields = {
            "create": {"records": fresh(2)},
            "fork": {"records": fresh(), "source": other} | random.choice(({}, {"at": near(other)})),
            "append": {"records": fresh(random.randint(1, 3))} | condition,
            "trim": {"before": near(stream)},
            "read": random.choice(({}, {}, {"from": near(stream)})),
        }
        return {"do": do, "stream": stream, **fields.get(do, {})}

    async def step(self, family, op):
        got = await self.do("step", op, family=family)
        self.ends[op["stream"]] = got.get("next") or self.ends.get(op["stream"], 0) * (got["result"] != "deleted")
        return got

    async def several(self, family, stream):
        ops = [self.invent(do, stream) for do in random.sample(("create", "append", "append", "trim", "delete"), 3)]
        t0 = now()
        for item, (op, got) in enumerate(zip(ops, await in_a_batch(self.any_port(), ops))):
            self.note("step", t0=t0, family=family, way="batch", op=op, got=got, item=item)

    async def list(self, family):
        """Pages are no snapshot, so each name is a look of its own."""
        t0, streams = now(), await listing(self.any_port, f"family/{family}/", random.randint(1, 3))
        for name in names(family) if streams is not None else []:
            got = next((s | {"result": "found"} for s in streams if s["name"] == name), {"result": "unlisted"})
            self.note("step", t0=t0, family=family, way="listing", op={"do": "list", "stream": name}, got=got)

    async def tail(self, stream):
        records = []
        with suppress(*BROKEN):
            async with asyncio.timeout(2):
                async for kind, data in server_sent_events(self.any_port(), path(stream, "offset=-1&live=sse&format=records")):
                    records += json.loads(data) if kind == "data" else []
        self.note("family_tail", stream=stream, records=[r | {"json": unpadded(r["json"])} for r in records])

    async def conclude(self):
        await asyncio.gather(*(self.wind_up(family) for family in FAMILIES))

    async def wind_up(self, family):
        """A fork is read again after each of its relatives has gone."""
        async def free():
            looks = [await self.step(family, {"do": "inspect", "stream": name}) for name in names(family)]
            return all(look["result"] == "not_found" for look in looks)

        left = random.sample(names(family), len(MEMBERS))
        while left:
            for name in left:
                await self.step(family, {"do": "read", "stream": name})
            await self.step(family, {"do": "delete", "stream": left.pop()})
        t0 = now()
        self.note("freed", family=family, free=await until(free, 10), t0=t0)
