"""Too much, too slow and too large: the limits of docs/protocol.md, and the hostile clients of docs/security.md."""

import asyncio
import gzip
import os
import sqlite3
from collections import Counter
from contextlib import suppress
from time import monotonic as now

from drills.solo import ON_S3, aws, stand_in_store
from rig.script import BYTES, CREATE
from rig.wire import BROKEN, call, curl, head_of, path, until

MIB = 2**20


def signal_of(answer):
    return [answer.status, answer.headers.get("retry-after", "").isdigit(), answer.headers.get("freshet-outcome")]


async def hold_to_account(node, sent):
    """`sent` has each record with the answer that it got. The node is killed first."""
    node.kill()
    await node.start()
    stored = (await node.replay("s"))[0]
    node.claim("some appends got 429", 429 in [answer.status for _, answer in sent])
    for record, answer in sent:
        if answer.status == 204:
            at = answer.number("freshet-first-seq") * len(record)
            node.claim("an acknowledged append has its number", stored[at : at + len(record)] == record)
        elif answer.status:
            node.claim("any other is refused, with Retry-After", signal_of(answer)[1:], [True, "refused"])
            node.claim("and is not stored", record[:32] not in stored)


async def without_the_database_appends_go_on_until_429(node):
    await node.start("--memory=128MiB")
    await node.send("PUT", "s", b"", BYTES)
    database, sent = sqlite3.connect(node.data / "meta.db", isolation_level=None), []
    database.execute("begin exclusive")
    for _ in range(128):
        record = os.urandom(MIB // 4)
        sent.append((record, await node.send("POST", "s", record, BYTES)))
    share = sum(len(record) for record, answer in sent if answer.status == 204) / (128 * MIB)
    node.claim("some are taken, and at most 12% of --memory", 0 < share <= 0.12 or share)
    await node.expect("reads go on", [200], "GET", "s", query="last=1")
    database.close()

    async def taken():
        return (await node.send("POST", "t", [0], CREATE)).status == 204

    node.claim("appends are taken again once it is back", await until(taken, 20))
    await hold_to_account(node, sent)


async def a_flood_gets_429_and_loses_nothing(node):
    await node.start("--memory=64MiB", "--log-puts-per-s=2")
    await node.send("PUT", "s", b"", BYTES)
    records = [os.urandom(MIB // 4) for _ in range(400)]
    answers = await asyncio.gather(*(node.send("POST", "s", record, BYTES) for record in records))
    node.claim("it is not sealed for being busy", "sealed" not in node.log())
    await hold_to_account(node, list(zip(records, answers)))


async def a_slow_store_refuses_appends_only_when_the_log_falls_behind(node):
    """A body of 8 MiB takes a tenth of a second at S3's 80 MB/s, and over half a second at 12."""
    async def append(stream, record):
        return stream, record, await node.send("POST", stream, record, BYTES | CREATE)

    for mb_per_s, statuses in ((80, [204]), (12, [204, 429])):
        for file in node.folder.glob("meta.db*"):
            file.unlink()
        store, sent = aws(await stand_in_store(f"--bandwidth-mb-s={mb_per_s}")), []
        await node.start(*ON_S3, "--memory=1GiB", **store)
        for _ in range(5):
            sent.append(asyncio.create_task(append("large", os.urandom(8 * MIB))))
            for _ in range(150):
                sent.append(asyncio.create_task(append("small", os.urandom(16))))
                await asyncio.sleep(0.01)
        sent = await asyncio.gather(*sent)
        seen = Counter(answer.status for *_, answer in sent)
        node.claim(f"at {mb_per_s} MB/s appends get {statuses}", set(seen) <= set(statuses) or seen)
        node.claim("nobody is sealed", "sealed" not in node.log())
        node.kill()
        await node.start(*ON_S3, **store)
        for stream in ("large", "small"):
            taken = sorted((a.number("freshet-first-seq"), record) for s, record, a in sent if s == stream and a.status == 204)
            node.claim(f"{stream} has what was acknowledged, and no more", (await node.replay(stream))[0] == b"".join(r for _, r in taken))
        node.kill()


async def stall(port, opening):
    """Sends the beginning of something. Gives the status that comes, if any, and the seconds to that or the close."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    t0, status = now(), 0
    with suppress(*BROKEN):
        async with asyncio.timeout(200):
            writer.write(opening)
            status = head_of(await reader.readuntil(b"\r\n\r\n")).status
    writer.close()
    return status, now() - t0


async def slow_clients_are_dropped(node):
    await node.start("--memory=256MiB")
    await node.send("PUT", "s", b"", BYTES)
    head = f"POST {path('s')} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/octet-stream\r\n".encode()
    slow = head + b"Content-Length: %d\r\n\r\n" % MIB + bytes(MIB - 1)
    openings = (node.port, slow), (node.peer, b""), (node.port, head), (node.admin, head), (node.port, b"PRI * HTTP/2.0\r\n")
    stalls = [asyncio.create_task(stall(*each)) for each in openings]
    await asyncio.sleep(1)
    crowd = asyncio.gather(*(stall(node.port, slow) for _ in range(48)))
    await asyncio.sleep(2)
    node.claim("too many bodies on their way get 429", signal_of(await node.send("POST", "s", bytes(MIB), BYTES))[0] in (0, 429))
    await node.expect("a small body is still taken", [204], "POST", "s", b"x", BYTES)
    node.claim("those get 408 or 429", sorted({status for status, _ in await crowd} - {0}), [408, 429])
    body, handshake, *headers = await asyncio.gather(*stalls)
    node.claim("a slow body gets 408 after 30 s", [body[0], 29 < body[1] < 32 or body[1]], [408, True])
    for which, (_, seconds) in zip(("to the main port", "to the admin port", "in an HTTP/2 preface"), headers):
        node.claim(f"slow headers {which} are dropped within 135 s", seconds < 136 or seconds)
    node.claim("a slow handshake on the peer port is dropped after 2 s", handshake[1] < 3 or handshake[1])
    node.claim("no part of a body is stored", (await node.replay("s"))[0].decode(), "x")


async def connections_and_sizes_are_bounded(node):
    await node.start("--memory=256MiB")
    zipped = CREATE | {"Content-Encoding": "gzip"}
    await node.expect("a compressed request gets 415", [415], "POST", "s", gzip.compress(b"[0]"), zipped)
    node.claim("so does a batch", (await call(node.port, "POST", "/v1/batch", gzip.compress(b"[]"), zipped)).status, 415)
    for send, fine, too_long in ((call, 60_000, 1_000_000), (curl, 15_000, 17_000)):
        statuses = [(await send(node.port, "GET", path("s"), headers={"X": "x" * size})).status for size in (fine, too_long)]
        node.claim(f"headers of {fine} and {too_long} bytes", [statuses[0], statuses[1] in (0, 431)], [404, True])
    await node.expect("a JSON body over 8 MiB", [413], "POST", "s", ["x" * (MIB - 2)] * 8 + [0], CREATE)
    looks = [{"inspect": {"stream": "s"}}] * 10_000
    node.claim("a batch may have 10,000 items", len(await node.batch(*looks)), 10_000)
    node.claim("and no more", await node.batch(*looks, looks[0]) in range(400, 500))
    node.kill()
    await node.start("--memory=256MiB")
    # By docs/operating.md they have 12 MiB and 14% of what is left after 96, and one tenant may fill three quarters.
    room = int((12 + (256 - 96) * 0.14) * 0.75 * MIB / 32768)
    crowd = [await asyncio.open_connection("127.0.0.1", node.port) for _ in range(room + 100)]
    await asyncio.sleep(1)
    kept = sum(not reader.at_eof() for reader, _ in crowd)
    node.claim(f"connections beyond {room} are closed", abs(kept - room) <= 6 or kept)
    node.claim("the admin port has memory of its own", (await call(node.admin, "GET", "/health")).status, 200)
    for _, writer in crowd:
        writer.close()


DRILLS = [
    slow_clients_are_dropped, without_the_database_appends_go_on_until_429, a_flood_gets_429_and_loses_nothing,
    connections_and_sizes_are_bounded, a_slow_store_refuses_appends_only_when_the_log_falls_behind,
]
