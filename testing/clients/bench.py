"""The Python half of bench.js: prints the seconds that each of two writes to many streams takes."""

import asyncio
import sys
from time import perf_counter

from freshet import AsyncFreshet, Freshet

kind, url, token, prefix, count = sys.argv[1:]
streams = [f"{prefix}{number}" for number in range(int(count))]


def plain():
    with Freshet(url, token=token) as client:
        producer = client.producer(create=True)
        for _ in range(2):
            began = perf_counter()
            for stream in streams:
                producer.append(stream, {"say": "hello"})
            producer.flush()
            print(perf_counter() - began)


async def with_asyncio():
    async with AsyncFreshet(url, token=token) as client:
        producer = client.producer(create=True)
        for _ in range(2):
            began = perf_counter()
            for stream in streams:
                await producer.append(stream, {"say": "hello"})
            await producer.flush()
            print(perf_counter() - began)


if kind == "plain":
    plain()
else:
    asyncio.run(with_asyncio())
