"""Records of 8 MiB, written to several streams at once, under a `/v1/tail` and a feed on every node. The record holds their labels."""

import asyncio
import base64
import json
import random
from contextlib import suppress

from rig.clients import Client
from rig.record import middle, unless
from rig.wire import BROKEN, call, lines, path, until

PREFIX = "giant/"
STREAMS = [f"{PREFIX}{n}" for n in range(12)]
SIZE, LABEL = (8 << 20) - 16, 32  # A body may be 8 MiB, with its brackets and quotes.
AT_ONCE, PAUSE = 4, 12  # The stand-in store keeps every record in memory.


class Giants(Client):
    def __init__(self, ports, recorder):
        super().__init__(ports, recorder)
        self.noise, self.running = base64.b64encode(random.randbytes(SIZE)).decode()[: SIZE - LABEL], True
        self.fed = {}  # By feed, each record's label by its stream and number.

    def fresh(self, count):
        """Another client in this process counts the same way."""
        return [f"giant {label}" for label in super().fresh(count)]

    def records(self, values):
        return [label.ljust(LABEL) + self.noise for label in values]

    def values(self, records):
        return [record[:LABEL].strip() if record[LABEL:] == self.noise else "garbled" for record in records]

    async def tail_lines(self, port, at):
        async for stream, first, end, records, times in super().tail_lines(port, at):
            yield stream, first, end, self.values(records), times

    async def follow_feed(self, name, node):
        position, got = "start", self.fed.setdefault(name, {})
        while True:
            with suppress(*BROKEN):
                async for text in lines(self.ports[node], "POST", "/v1/feed", {"prefix": PREFIX, "from": position, "records": True}):
                    line = json.loads(text or "{}")
                    position, change = line.get("position", position), line.get("change", {})
                    for number, label in enumerate(self.values(change.get("records", [])), change.get("first", 0)):
                        got[change["stream"], number] = label
            await asyncio.sleep(0.2)

    async def run(self):
        nodes = range(len(self.ports))
        for stream in STREAMS:
            await call(self.ports[0], "PUT", path(stream))
        self.followers = [asyncio.create_task(self.follow("lines", node, STREAMS)) for node in nodes]
        self.followers += [asyncio.create_task(self.follow_feed(f"live on {node}", node)) for node in nodes]
        self.acknowledged = set()
        while self.running:
            await asyncio.gather(*map(self.write, random.sample(STREAMS, AT_ONCE)))
            await asyncio.sleep(random.uniform(0.5, 1) * PAUSE)

    async def write(self, stream):
        result, end = await self.append(random.randrange(len(self.ports)), stream, self.fresh(1))
        if result == "stored":
            self.acknowledged.add((stream, end - 1))

    async def conclude(self):
        """One more feed begins only now, and so has every record to catch up on."""
        async def caught_up():
            return "late" in self.fed and all(self.acknowledged <= got.keys() for got in self.fed.values())

        self.followers.append(asyncio.create_task(self.follow_feed("late", 0)))
        await until(caught_up, 60)
        for follower in self.followers:
            follower.cancel()
        for name, got in self.fed.items():
            self.note("fed", feed=name, records=[[*place, label] for place, label in got.items()])
        for stream in STREAMS:
            await asyncio.gather(*(self.replay(node, stream) for node in range(len(self.ports))))


def giants(events):
    return [event for event in events if event["stream"].startswith(PREFIX)]


def every_feed_gives_each_record_of_8_mib(h):
    for fed in h.fed:
        for ack in giants(h.stored):
            yield unless([ack["stream"], ack["first"], *ack["values"]] in fed["records"], fed["feed"], ack)


def every_tail_gives_each_record_of_8_mib(h):
    delivered = {(tail["node"], value) for tail in giants(h.tail) for value in tail["values"]}
    nodes = {final["node"] for final in h.final}
    return (unless((node, *ack["values"]) in delivered, node, ack) for ack in giants(h.stored) for node in nodes)


FORGERIES = {
    every_feed_gives_each_record_of_8_mib: lambda h: middle(h.fed)["records"].clear(),
    every_tail_gives_each_record_of_8_mib: lambda h: [tail["values"].clear() for tail in giants(h.tail)],
}
