"""The Python half of `bench.js cpu`: prints the records for each second of this process's CPU."""

import asyncio
import sys
import time
from collections import deque
from random import random
from uuid import uuid4

from freshet import AsyncFreshet, Freshet

kind, urls, token = sys.argv[1:4]
stream_count, rate, seconds = map(int, sys.argv[4:])
names = [f"devices/{uuid4()}" for _ in range(stream_count)]
nexts = [0] * stream_count
PHASES = [(stream_count, lambda nth: nth), (rate * seconds, lambda _: int(random() ** 2 * stream_count))]
receipts = deque()


def ticks(count, pick):
    """Yields the records that are due at each tick, with their streams and their expected numbers."""
    began, sent = time.perf_counter(), 0
    while sent < count:
        due = min(int((time.perf_counter() - began) * rate), count)
        yield map(record, map(pick, range(sent, due)), range(sent, due))
        sent = due


def record(stream, nth):
    nexts[stream] += 1
    reading = {"at": 1799059200000 + nth, "celsius": 21.5, "state": "running", "site": "hall 7"}
    return names[stream], reading, nexts[stream] - 1


def check():
    while receipts and receipts[0][0].done():
        receipt, expected = receipts.popleft()
        assert receipt.result() == expected


def report(count, cpu_before):
    check()
    assert not receipts
    print(round(count / (time.process_time() - cpu_before)))


def plain():
    with Freshet(urls.split(","), token=token) as client:
        producer = client.producer(create=True)
        for count, pick in PHASES:
            cpu_before = time.process_time()
            for due in ticks(count, pick):
                for name, reading, expected in due:
                    receipts.append((producer.append(name, reading), expected))
                check()
                time.sleep(0.005)
            producer.flush()
            report(count, cpu_before)


async def with_asyncio():
    async with AsyncFreshet(urls.split(","), token=token) as client:
        producer = client.producer(create=True)
        for count, pick in PHASES:
            cpu_before = time.process_time()
            for due in ticks(count, pick):
                for name, reading, expected in due:
                    receipts.append((await producer.append(name, reading), expected))
                check()
                await asyncio.sleep(0.005)
            await producer.flush()
            report(count, cpu_before)


if kind == "plain":
    plain()
else:
    asyncio.run(with_asyncio())
