"""An HTTP/1.1 connection that has carried an SSE response, which HTTP lets a client use again."""

import asyncio

from rig.script import TEXT
from rig.wire import chunks, exchange, path


async def a_connection_is_used_again_after_sse(node):
    """Each response waits for a record, and ends because its stream is closed."""
    await node.start()
    reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
    for stream in ("first", "second", "third"):
        await node.send("PUT", stream, headers=TEXT)
        answer = await exchange(reader, writer, "GET", path(stream, "offset=-1&live=sse"), b"", None)
        node.claim(f"{stream}: the response does not close the connection", [answer.status, answer.headers.get("connection")], [200, None])
        await asyncio.sleep(1)
        await node.send("POST", stream, f"news of the {stream}".encode(), TEXT | {"Stream-Closed": "true"})
        events = b"".join([chunk async for chunk in chunks(reader, answer)]).decode()
        node.claim(f"{stream}: it has its own record, once", [events.count("news of"), f"news of the {stream}" in events], [1, True])
        answer = await exchange(reader, writer, "GET", path(stream), b"", None)
        body = b"".join([chunk async for chunk in chunks(reader, answer)]).decode()
        node.claim(f"{stream}: a read follows on the same connection", [answer.status, body], [200, f"news of the {stream}"])
    writer.close()


DRILLS = [a_connection_is_used_again_after_sse]
