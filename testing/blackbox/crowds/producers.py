"""Tens of thousands of producers on two streams. Each knows what answer its next append is due."""

import asyncio
import random
from dataclasses import dataclass, field
from time import monotonic as now

from outages.safety import ACKNOWLEDGED
from rig.clients import BATCH_RESULTS, complaint, result_of
from rig.record import grouped, unless
from rig.wire import call, path

STREAMS = ("crowd/short", "crowd/long")
LANES, BATCH, REGULARS = 3, 90, 24
UNSETTLED = ("refused", "unknown", "unanswered")


@dataclass
class Producer:
    id: str
    epoch: int = 0
    acknowledged: list = field(default_factory=list)  # The records of each append of this epoch.
    pending: list | None = None  # The records that it has sent, and must send again until they are acknowledged.

    def next_append(self, fresh):
        """The fields of its next attempt, with the result that the documents say is `due`."""
        chance, count = random.random(), len(self.acknowledged)
        if count and not self.pending:
            if chance < 0.35:
                return self.repeat(random.choice((0, 0, 1, 31, 32, count)))
            if chance < 0.42 and self.epoch:
                return {"producer": (self.id, self.epoch - 1, random.randrange(3)), "values": fresh(1), "due": "stale_producer"}
            if chance > 0.9 and not self.id.startswith("regular"):
                self.epoch, self.acknowledged = self.epoch + 1, []
        self.pending = self.pending or fresh(random.randint(1, 2))
        return {"producer": (self.id, self.epoch, len(self.acknowledged)), "values": self.pending, "due": "stored"}

    def repeat(self, behind):
        seq = max(len(self.acknowledged) - 1 - behind, 0)
        marks = {"due": "duplicate", "age": len(self.acknowledged) - 1 - seq}
        return {"producer": (self.id, self.epoch, seq), "values": self.acknowledged[seq], **marks}

    def hear(self, attempt, result):
        if attempt["due"] == "stored" and result in ACKNOWLEDGED:
            self.acknowledged.append(self.pending)
            self.pending = None


class Crowd:
    def __init__(self, client):
        self.client, self.running, self.lanes = client, True, []

    async def run(self):
        for stream in STREAMS:
            await call(self.client.ports[0], "PUT", path(stream))
        await asyncio.gather(*(self.lane(stream, lane) for stream in STREAMS for lane in range(LANES)))

    async def lane(self, stream, lane):
        """A few regulars are in every batch. The rest are new, or come back after any time.

        On one stream the IDs are as long as they may be, and differ only at the end.
        """
        regulars, others = [Producer(f"regular.{lane}.{n}") for n in range(REGULARS // LANES)], []
        self.lanes.append((stream, regulars, others))
        while self.running:
            returning = random.sample(others, min(len(others), BATCH * 2 // 3))
            names = (f"{lane}.{len(others) + n}" for n in range(BATCH // 3))
            new = [Producer(name.rjust(256, "p") if stream.endswith("long") else name) for name in names]
            others += new
            chosen = regulars + returning + new
            random.shuffle(chosen)
            await self.send(stream, [(producer, producer.next_append(self.client.fresh)) for producer in chosen])
            await asyncio.sleep(0.4)

    async def conclude(self):
        """Every producer settles what it has pending, and then repeats its latest append."""
        async def recall(stream, regulars, others):
            everyone = regulars + others
            for start in range(0, len(everyone), 1000):
                some = everyone[start : start + 1000]
                await self.send(stream, [(p, p.next_append(self.client.fresh)) for p in some if p.pending])
                await self.send(stream, [(p, p.repeat(0)) for p in some if not p.pending])

        await asyncio.gather(*(recall(*lane) for lane in self.lanes))

    async def send(self, stream, attempts):
        if not attempts:
            return
        items = [
            {"append": {"stream": stream, "records": a["values"], "producer": dict(zip(("id", "epoch", "seq"), a["producer"]))}}
            for _, a in attempts
        ]
        node, t0 = random.randrange(len(self.client.ports)), now()
        answer = await call(self.client.ports[node], "POST", "/v1/batch", items)
        for (producer, attempt), got in zip(attempts, answer.json() if answer.status == 200 else [{}] * len(items)):
            done, code = got.get("appended", {}), got.get("error", {}).get("code")
            result = "duplicate" if done.get("duplicate") else BATCH_RESULTS.get(code, code) or result_of(answer)
            producer.hear(attempt, result)
            self.client.note(
                "append", t0=t0, node=node, stream=stream, if_next=None, result=result, first=done.get("first"),
                next=done.get("next"), epoch=done.get("stream_epoch"), **attempt, **complaint(answer),
            )


def settled(h):
    return [a for a in h.append if "due" in a and a["result"] not in UNSETTLED]


def p5_each_of_a_crowd_of_producers_is_remembered(h):
    """A first try may be answered as a duplicate. P1's check then looks for its records."""
    for a in settled(h):
        yield unless(a["result"] in ACKNOWLEDGED if a["due"] == "stored" else a["result"] == a["due"], a)


def a_returning_producers_latest_32_appends_have_numbers(h):
    return (unless((a["first"] is not None) == (a["age"] < 32), a) for a in settled(h) if "age" in a)


def headcount(h):
    return {appends[0]["stream"]: len({a["producer"][0] for a in appends}) for appends in grouped(settled(h), "stream")}
