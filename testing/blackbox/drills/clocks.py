"""Nodes may "have any clock". These drills start one again with its clock a day behind."""

import asyncio

from rig.command import wrong_clock
from rig.wire import fork_of


async def start_yesterday(node):
    await node.start(**await wrong_clock(node.folder, -1))


async def times(node, stream):
    return [record["timestamp_ms"] for record in (await node.send("GET", stream, query="format=records")).json()]


async def a_clock_that_goes_back_undoes_nothing(node):
    async def look(day):
        await node.expect(f"{day} the stream is expired", [404], "GET", "expired")
        await node.expect(f"{day} the record is trimmed", [200, "[]"], "GET", "retained", show=["body"])

    await node.start()
    for stream, terms in (("s", {}), ("expired", {"Stream-TTL": 1}), ("retained", {"Freshet-Retention": 1})):
        await node.send("PUT", stream, [0], terms)
    await asyncio.sleep(2.5)
    await look("today")
    await node.stop()
    await start_yesterday(node)
    await look("yesterday")
    await node.send("PUT", "fork", [1], fork_of("s"))
    await node.send("POST", "s", [1])
    await node.send("PUT", "new", [0])
    node.claim("the node's clock did go back", (await times(node, "new"))[0] < (await times(node, "s"))[0] - 80_000_000)
    for stream in ("s", "fork"):
        got = await times(node, stream)
        node.claim(f"the timestamps of `{stream}` do not", got, sorted(got))


async def a_dead_node_is_replaced_whatever_the_clock(node):
    await node.start()
    await node.send("PUT", "s", [0])
    await asyncio.sleep(1)
    node.kill()
    await start_yesterday(node)
    await node.expect("an append is taken within P4's 10 s", [204], "POST", "s", [1])
    await node.expect("and a read has both records", [200, "[0,1]"], "GET", "s", show=["body"])


DRILLS = [a_clock_that_goes_back_undoes_nothing, a_dead_node_is_replaced_whatever_the_clock]
