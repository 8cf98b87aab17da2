"""A user of the Python client: see libraries.py."""

import asyncio
import json
import os
import sys
from time import monotonic as now

from freshet import AsyncFreshet


def note(kind, **fields):
    print(json.dumps({"kind": kind, "t1": now(), **fields}), flush=True)


async def main(prefix, urls):
    async def acknowledged(stream, value, receipt):
        note("library_append", stream=stream, value=value, seq=await receipt)

    async def tail():
        async for record in client.tail(streams):
            note("library_record", how="tail", stream=record.stream, seq=record.seq, value=record.value)

    async def feed():
        async for change in client.feed(prefix):
            for record in change.records:
                note("library_record", how="feed", stream=record.stream, seq=record.seq, value=record.value)

    streams = [f"{prefix}{n}" for n in range(8)]
    async with AsyncFreshet(urls.split(","), token=os.environ.get("FRESHET_TOKEN")) as client, asyncio.TaskGroup() as tasks:
        for stream in streams:
            await client.create(stream)
        readers = [tasks.create_task(tail()), tasks.create_task(feed())]
        closed, producer, value = tasks.create_task(asyncio.to_thread(sys.stdin.read)), client.producer(), 0
        while not closed.done():
            for stream in streams:
                tasks.create_task(acknowledged(stream, value, await producer.append(stream, value)))
            value += 1
            await asyncio.sleep(0.25)
        await producer.flush()
        await asyncio.sleep(3)  # Longer than the tails are allowed.
        for reader in readers:
            reader.cancel()


asyncio.run(main(*sys.argv[1:]))
