"""Claims, pages, appends that trim, changes of settings and first records. Each check has its forgery."""

import asyncio
import itertools
import random
import uuid
from collections import Counter

from churn.workload import Workload
from outages.safety import ACKNOWLEDGED
from rig.clients import Client
from rig.load import hot_streams
from rig.record import grouped, middle, unless
from rig.wire import call, path

UNSETTLED = ("overloaded", "unavailable", "unknown")


def code(result):
    return result.get("error", {}).get("code")


class Insistent(Workload):
    def __init__(self, cluster, recorder, tasks):
        super().__init__(cluster, recorder, tasks)
        self.client = Client(cluster.ports, recorder)

    async def attempt(self, do, **fields):
        """The result of a batch's only item, or None if it was not done or is in doubt."""
        answer = await call(self.any_port(), "POST", "/v1/batch", [{do: fields}], patience=3)
        result = answer.json()[0] if answer.status == 200 else None
        if answer.status not in (0, 200, 429, 503):
            self.claim("a batch gets a documented answer", [answer.status, answer.body.decode()], [200])
        return result if result and code(result) not in UNSETTLED else None

    async def settle(self, do, **fields):
        async with asyncio.timeout(180):
            while not (result := await self.attempt(do, **fields)):
                await asyncio.sleep(0.2)
        return result

    async def store(self, stream, values, producer, **marks):
        """Sends a producer's append until its outcome is known."""
        async with asyncio.timeout(180):
            while True:
                node = self.cluster.ports.index(self.any_port())
                result, _ = await self.client.append(node, stream, values, producer, **marks)
                if result not in ("refused", "unknown", "unanswered"):
                    return result
                await asyncio.sleep(0.2)


class Claimants(Insistent):
    """Three rivals for each stream. Each claims it, and writes until it is fenced."""

    async def run(self):
        streams = [f"claimed/{uuid.uuid4()}" for _ in range(8)]
        await asyncio.gather(*(self.settle("create", stream=stream) for stream in streams))
        await asyncio.gather(*map(self.contend, streams * 3))

    async def contend(self, stream):
        while self.running:
            await asyncio.sleep(random.uniform(0, 4))
            answer = await call(self.any_port(), "POST", path(stream), headers={"Freshet-Claim": "true"})
            self.claim("a claim gets a documented answer", answer.status in (0, 200, 429, 503) or answer.status)
            if answer.status != 200:
                continue
            holder = answer.headers["producer-id"], answer.number("producer-epoch")
            self.note("holder", stream=stream, epoch=holder[1], next=answer.number("stream-next-offset"))
            for seq in itertools.count():
                result = await self.store(stream, self.client.fresh(1), (*holder, seq), due="stale_producer")
                if result not in ACKNOWLEDGED or not self.running:
                    break
                await asyncio.sleep(0.3)


class Sleepers(Insistent):
    """Wakes streams that have lain idle since the start: repeats their producer's old append, and adds one."""

    async def prepare(self, key):
        self.idle = {f"asleep/{uuid.uuid4()}": self.client.fresh(1) for _ in range(600)}
        await asyncio.gather(*map(self.lay_down, self.idle))

    async def lay_down(self, stream):
        await self.settle("create", stream=stream)
        await self.store(stream, self.idle[stream], ("old", 0, 0))

    async def run(self):
        await self.every(1, self.wake)

    async def wake(self):
        if self.idle:
            stream, values = self.idle.popitem()
            self.claim("an idle stream remembers its producer", await self.store(stream, values, ("old", 0, 0)), "duplicate")
            await self.store(stream, self.client.fresh(1), ("old", 0, 1))


class Pages(Insistent):
    async def run(self):
        await self.every(1, self.walk)

    async def walk(self):
        stream, backwards = random.choice(hot_streams(0)), random.random() < 0.5
        end = (await self.settle("inspect", stream=stream))["found"]["next"]
        first, before = sorted(random.randint(0, end) for _ in range(2))
        limit = (before - first) // random.randint(1, 5) + 1
        bounds, pages, more = {"from": first, "before": before}, [], True
        while more:
            page = (await self.settle("read", stream=stream, limit=limit, backwards=backwards, **bounds))["read"]
            pages.insert(0 if backwards else len(pages), page["records"])
            bounds |= {"before": page["first_offset"]} if backwards else {"from": page["next_offset"]}
            more = page["more"]
        values = [value for page in pages for value in page]
        self.note("walk", stream=stream, first=first, next=before, limit=limit, longest=max(map(len, pages)), values=values)


class Snapshots(Insistent):
    """One writer for each stream appends at its end, and now and then trims all before. A record is [its number, whether it trims]."""

    async def run(self):
        self.streams = [f"snapshots/{uuid.uuid4()}" for _ in range(12)]
        await asyncio.gather(*(self.settle("create", stream=stream, records=[[0, True]]) for stream in self.streams))
        await asyncio.gather(*map(self.write, self.streams), self.every(0.1, lambda: self.look(random.choice(self.streams))))

    async def write(self, stream):
        number = 1
        while self.running:
            trim, producer = random.random() < 0.3, {"id": "writer", "epoch": number, "seq": 0}
            got = await self.settle("append", stream=stream, records=[[number, trim]], if_next=number, trim=trim, producer=producer)
            self.note("conditional", stream=stream, number=number, got=got)
            number += 1
            await asyncio.sleep(0.5)

    async def look(self, stream):
        """A trim may come between the start of a read and its records."""
        if (got := await self.attempt("read", stream=stream)) and code(got) != "trimmed":
            self.note("snapshot", stream=stream, got=got)

    async def conclude(self):
        await asyncio.gather(*map(self.look, self.streams))


class Settings(Insistent):
    """Lengthens each stream's TTL, and looks at it before the next change. A stream is left once a change is in doubt."""

    async def run(self):
        self.ttls = {}
        await self.every(0.2, self.change)

    async def look(self, stream, ttl):
        self.note("setting", stream=stream, ttl=ttl, got=await self.settle("inspect", stream=stream))

    async def change(self):
        if len(self.ttls) < 40:
            stream, ttl = f"settings/{uuid.uuid4()}", 100_000
            await self.settle("create", stream=stream, ttl=ttl)
        else:
            stream = random.choice(list(self.ttls))
            ttl = self.ttls.pop(stream)
            await self.look(stream, ttl)
        if await self.attempt("configure", stream=stream, ttl=ttl + 1):
            self.ttls[stream] = ttl + 1

    async def conclude(self):
        await asyncio.gather(*(self.look(*setting) for setting in self.ttls.items()))


class FirstRecords(Insistent):
    """Creates a stream by its first record and deletes it. The same append is sent again, at once and after later faults."""

    async def run(self):
        self.deleted = []
        await self.every(0.4, self.live_and_die)

    async def live_and_die(self):
        stream = f"first/{uuid.uuid4()}"
        pin = (await self.settle("look_up", stream=stream, create=True))["looked_up"]
        append = {"stream": stream, "create": True, "records": [0], "producer": {"id": "p", "epoch": 0, "seq": 0}, **pin}
        got = await self.settle("append", **append)
        if code(got) == "deleted_since":  # Its shard has just dropped old tombstones.
            return
        self.claim("a first record has the number 0", got.get("appended", {}).get("first", got), 0)
        got = await self.settle("delete", stream=stream, **pin)
        self.claim("a deletion is done, now or by an earlier attempt", code(got) in (None, "not_found", "deleted_since") or got)
        self.deleted.append(append)
        await asyncio.gather(self.repeat(append), self.repeat(random.choice(self.deleted)))

    async def repeat(self, append):
        results = [await self.settle("append", **append), await self.settle("inspect", stream=append["stream"])]
        self.note("late_copy", stream=append["stream"], codes=list(map(code, results)))

    async def conclude(self):
        await asyncio.gather(*map(self.repeat, self.deleted[::10]))


def no_two_claims_have_one_epoch(h):
    return (unless(count == 1, claim) for claim, count in Counter((e["stream"], e["epoch"]) for e in h.holder).items())


def no_earlier_holder_stores_anything_after_a_claim(h):
    stored = [a for a in h.append if a["stream"].startswith("claimed/") and a["values"][0] in h.number]
    places = {same[0]["stream"]: [(a["producer"][1], h.number[a["values"][0]]) for a in same] for same in grouped(stored, "stream")}
    for claim in h.holder:
        misplaced = [(epoch, n) for epoch, n in places[claim["stream"]] if (epoch < claim["epoch"]) != (n < claim["next"])]
        yield unless(not misplaced, claim, misplaced[:5])


def pages_add_up_to_their_range(h):
    return (unless(h.agrees(walk) and walk["longest"] <= walk["limit"], walk) for walk in h.walk)


def a_conditional_append_learns_its_true_outcome(h):
    return (unless(e["got"].get("appended", {}).get("first") == e["number"], e) for e in h.conditional)


def an_append_and_its_trim_are_stored_together(h):
    for e in h.snapshot:
        read = e["got"].get("read", {"first": 0, "records": []})
        due = [[read["first"] + n, n == 0] for n in range(len(read["records"]))]
        yield unless(due and read["records"] == due, e)


def an_acknowledged_change_of_settings_stays(h):
    return (unless(e["got"].get("found", {}).get("ttl") == e["ttl"], e) for e in h.setting)


def a_repeated_first_record_brings_no_stream_back(h):
    return (unless(e["codes"] == ["deleted_since", "not_found"], e) for e in h.late_copy)


WORKLOADS = (Claimants, Sleepers, Pages, Snapshots, Settings, FirstRecords)
FORGERIES = {
    no_two_claims_have_one_epoch: lambda h: h.holder.append(middle(h.holder)),
    no_earlier_holder_stores_anything_after_a_claim: lambda h: middle(h.holder).update(next=middle(h.holder)["next"] - 1),
    pages_add_up_to_their_range: lambda h: middle([walk for walk in h.walk if walk["values"]])["values"].pop(),
    a_conditional_append_learns_its_true_outcome: lambda h: middle(h.conditional).update(got={"error": {"code": "not_next"}}),
    an_append_and_its_trim_are_stored_together: lambda h: middle(h.snapshot)["got"]["read"]["records"].insert(0, [0, False]),
    an_acknowledged_change_of_settings_stays: lambda h: middle(h.setting)["got"]["found"].update(ttl=100_000),
    a_repeated_first_record_brings_no_stream_back: lambda h: middle(h.late_copy).update(codes=[None, None]),
}
