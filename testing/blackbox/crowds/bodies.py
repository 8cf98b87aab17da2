"""Bodies of 8 MiB that do not compress. The record holds each one's label in place of its bytes."""

import asyncio
import random
from time import monotonic as now

from outages.safety import ACKNOWLEDGED
from rig.clients import complaint, result_of
from rig.script import BYTES
from rig.wire import call, offset, path, producer_headers

BODY, LABEL = 8 << 20, 32
STREAMS = {"large/plain": None, "large/produced": "p"}


class Bodies:
    def __init__(self, client, record_size=BODY, pause=4):
        """`record_size` is the nodes' `--max-record-size`, into which they split a body. The stand-in store keeps
        every body in memory, so writers wait for up to `pause` seconds between them."""
        self.client, self.ports, self.size, self.running = client, client.ports, record_size, True
        self.noise, self.pause = random.randbytes(2 * record_size), pause

    def record(self, label):
        start = random.Random(label).randrange(self.size)
        return label.encode().ljust(LABEL) + self.noise[start : start + self.size - LABEL]

    def labels(self, body):
        records = (body[at : at + self.size] for at in range(0, len(body), self.size))
        return [label if r == self.record(label := r[:LABEL].decode("latin1").strip()) else "garbled" for r in records]

    async def run(self):
        for stream in STREAMS:
            await call(self.ports[0], "PUT", path(stream), headers=BYTES)
        await asyncio.gather(*(work(stream) for stream in STREAMS for work in (self.write, self.follow)))

    async def write(self, stream):
        """A producer sends its body until it is acknowledged, and then once more. A plain body is sent once."""
        id, seq = STREAMS[stream], 0
        while self.running:
            labels, producer = self.client.fresh(BODY // self.size), id and (id, 0, seq)
            while await self.append(stream, labels, producer) not in ACKNOWLEDGED and producer and self.running:
                await asyncio.sleep(0.2)
            await asyncio.sleep(random.uniform(0, self.pause))
            if producer:
                await self.append(stream, labels, producer)
            await asyncio.sleep(random.uniform(0, self.pause))
            seq += 1

    async def append(self, stream, labels, producer):
        node, t0 = random.randrange(len(self.ports)), now()
        headers = BYTES | (producer_headers(*producer) if producer else {})
        answer = await call(self.ports[node], "POST", path(stream), b"".join(map(self.record, labels)), headers)
        self.client.note(
            "append", t0=t0, node=node, stream=stream, values=labels, producer=producer, if_next=None,
            result=(result := result_of(answer, producer)), first=answer.number("freshet-first-seq"),
            next=answer.number("stream-next-offset"), epoch=answer.number("freshet-stream-epoch"), **complaint(answer),
        )
        return result

    async def follow(self, stream):
        at = 0
        while self.running:
            node = random.randrange(len(self.ports))
            answer = await call(self.ports[node], "GET", path(stream, f"offset={offset(at)}&live=long-poll"))
            if answer.status == 200:
                asked, at = at, answer.number("stream-next-offset")
                self.client.note(
                    "tail", how="long-poll", node=node, stream=stream, asked=asked, first=answer.number("freshet-first-seq"),
                    next=at, values=self.labels(answer.body), times=None,
                )
            await asyncio.sleep(0.1)

    async def conclude(self):
        await asyncio.gather(*(self.replay(node, stream) for stream in STREAMS for node in range(len(self.ports))))

    async def replay(self, node, stream):
        values, said = [], None
        while not said:
            answer = await call(self.ports[node], "GET", path(stream, f"offset={offset(len(values))}"))
            if answer.status == 200:
                values += self.labels(answer.body)
                if "stream-up-to-date" in answer.headers:
                    break
            elif answer.status == 429:
                await asyncio.sleep(1)
            else:
                said = f"{answer.status} {answer.body.decode()}"
        self.client.note("final", node=node, stream=stream, values=values, times=[], said=said)


def large(events):
    return [event for event in events if event["stream"] in STREAMS]
