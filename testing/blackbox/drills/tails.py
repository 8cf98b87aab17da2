"""What docs/protocol.md and docs/batch.md say of tails whose node is short of memory, or whose reader is slow."""

import asyncio
import json
import os
from contextlib import suppress

from rig.script import BYTES
from rig.wire import BROKEN, call, lines, stalled_downloads


async def start_with_a_large_stream(node):
    await node.start("--memory=1GiB")
    await node.expect("a large stream is created", [201], "PUT", "large", os.urandom(8 << 20), BYTES)


async def a_long_poll_from_now_skips_nothing_in_a_shortage_of_memory(node):
    """It may be refused. But if it gives an offset, it has given every record before that."""
    await start_with_a_large_stream(node)
    for stream in "abc":
        await node.send("PUT", stream)
        poll = asyncio.create_task(node.send("GET", stream, query="offset=now&live=long-poll"))
        await asyncio.sleep(2)
        with stalled_downloads(node.port, "large", 20):
            await asyncio.sleep(0.4)
            await node.expect("a record is appended in the shortage", [204], "POST", stream, ["x" * 200_000])
            await asyncio.sleep(1.5)
        await asyncio.sleep(1)
        await node.expect("and another after it", [204], "POST", stream, [1])
        answer = await poll
        if answer.status != 429:
            node.claim("the poll begins with the first", [answer.status, answer.number("freshet-first-seq")], [200, 0])


async def a_batch_tail_outlasts_a_shortage_of_memory(node):
    """A tail may be refused or ended in the shortage, and then asks again."""
    async def follow(got):
        while True:
            with suppress(*BROKEN):
                async for line in lines(node.port, "POST", "/v1/tail", [{"stream": s, "from": 0} for s in streams]):
                    if line and (read := json.loads(line)).get("read", {}).get("records"):
                        got.add(read["stream"])
            await asyncio.sleep(0.2)

    await start_with_a_large_stream(node)
    streams, deliveries, tails = [f"chat/{n}" for n in range(500)], [set() for _ in range(10)], []
    await node.batch(*({"create": {"stream": stream}} for stream in streams))
    with stalled_downloads(node.port, "large", 60, "gzip"):
        for got in deliveries:
            tails.append(asyncio.create_task(follow(got)))
            await asyncio.sleep(0.2)
    await asyncio.sleep(5)
    appended = await node.batch(*({"append": {"stream": stream, "records": [1]}} for stream in streams[-100:]))
    node.claim("records are appended after it", appended, ["appended"] * 100)
    await asyncio.sleep(2)
    node.claim("each tail has them all within 2 s", [len(got) for got in deliveries], [100] * len(tails))
    for tail in tails:
        tail.cancel()


async def a_slow_batch_tail_keeps_all_of_its_streams_alive(node):
    """Its reader takes 25 s over the backlog, and the streams have a TTL of 10 s."""
    await node.start()
    streams, first_lines = [f"job/{n}" for n in range(500)], {}
    for start in range(0, len(streams), 50):
        await node.batch(*({"create": {"stream": s, "ttl": 10, "records": ["x" * 100_000]}} for s in streams[start : start + 50]))
    await node.batch(*({"append": {"stream": stream, "records": [1]}} for stream in streams))
    async for line in lines(node.port, "POST", "/v1/tail", [{"stream": stream, "from": 0} for stream in streams]):
        await asyncio.sleep(len(line) / 2e6)
        if line:
            got = json.loads(line)
            first_lines.setdefault(got["stream"], got.get("error"))
        if len(first_lines) == len(streams):
            break
    node.claim("no stream has expired", [len(first_lines), sum(map(bool, first_lines.values()))], [len(streams), 0])


async def a_batch_reads_in_the_order_of_its_changes(node):
    await node.start()
    for stream in map(str, range(20)):
        append, read = {"append": {"stream": stream, "records": [0], "create": True}}, {"read": {"stream": stream}}
        items = [append, read, append, read, {"delete": {"stream": stream}}, read]
        reads = (await call(node.port, "POST", "/v1/batch", items)).json()[1::2]
        seen = [got["error"]["code"] if "error" in got else got["read"]["records"] for got in reads]
        node.claim("each read shows just the changes before it", seen, [[0], [0, 0], "not_found"])
        await node.batch(append)
        last = (await call(node.port, "POST", "/v1/batch", [append, read])).json()[-1]
        node.claim("so does one that ends its batch", last["read"]["records"], [0, 0])


DRILLS = [
    a_long_poll_from_now_skips_nothing_in_a_shortage_of_memory, a_batch_tail_outlasts_a_shortage_of_memory,
    a_slow_batch_tail_keeps_all_of_its_streams_alive, a_batch_reads_in_the_order_of_its_changes,
]
