"""Too much, too slow and too large: the limits of docs/protocol.md, and the hostile clients of docs/security.md."""

import asyncio
import gzip
import os
import re
import sqlite3
from collections import Counter
from contextlib import suppress
from time import monotonic as now

from drills.solo import ON_S3, aws, stand_in_store
from floods.patience import WAIT
from rig.command import ROOT
from rig.script import BYTES, CREATE
from rig.tokens import Key
from rig.wire import BROKEN, bearer, call, curl, exchange, head_of, path

MIB = 2**20
GIVES_UP = {"Prefer": "wait=9"}


def signal_of(answer):
    return [answer.status, answer.headers.get("retry-after", "").isdigit(), answer.headers.get("freshet-outcome")]


async def timed(request):
    t0 = now()
    return await request, now() - t0


async def hold_to_account(node, sent):
    """`sent` has each record with the answer that it got. The node is killed first."""
    node.kill()
    await node.start()
    stored = (await node.replay("s"))[0]
    for record, answer in sent:
        if answer.status == 204:
            at = answer.number("freshet-first-seq") * len(record)
            node.claim("an acknowledged append has its number", stored[at : at + len(record)] == record)
        else:
            node.claim("any other is refused, with Retry-After", signal_of(answer), [429, True, "refused"])
            node.claim("and is not stored", record[:32] not in stored)
        await asyncio.sleep(0)  # The searches take seconds in all, and other drills are timing their answers.


async def without_the_database_appends_go_on_until_429(node):
    await node.start("--memory=128MiB")
    await node.send("PUT", "s", b"", BYTES)
    database, sent = sqlite3.connect(node.data / "meta.db", isolation_level=None), []
    database.execute("begin exclusive")
    for _ in range(400):
        record = os.urandom(MIB // 4)
        sent.append((record, await node.send("POST", "s", record, BYTES | GIVES_UP)))
    node.claim("a client that gives up gets 429 for the log", [sent[-1][1].status, sent[-1][1].headers.get("freshet-refusal-reason")], [429, "log"])
    answer, seconds = await timed(node.send("POST", "s", record := os.urandom(MIB // 4), BYTES))
    sent.append((record, answer))
    node.claim("one that waits gets it after 8 s", [answer.status, WAIT < seconds < 9 or seconds], [429, True])
    share = sum(len(record) for record, answer in sent if answer.status == 204) / (128 * MIB)
    node.claim("some are taken, and at most half of --memory and 12% more", 0 < share <= 0.62 or share)
    await node.expect("reads go on", [200], "GET", "s", query="last=1")
    waiting = asyncio.create_task(node.send("POST", "s", record := os.urandom(MIB // 4), BYTES))
    await asyncio.sleep(1)
    database.close()
    sent.append((record, await waiting))
    node.claim("an append that is waiting is taken once it is back", sent[-1][1].status, 204)
    await hold_to_account(node, sent)


async def a_flood_waits_or_gets_429_and_loses_nothing(node):
    await node.start("--memory=64MiB", "--log-puts-per-s=2")
    await node.send("PUT", "s", b"", BYTES)
    records = [os.urandom(MIB // 4) for _ in range(400)]
    answers = await asyncio.gather(*(node.send("POST", "s", record, BYTES, patience=100) for record in records))
    node.claim("every client is answered", [answer.status for answer in answers].count(0), 0)
    node.claim("it is not sealed for being busy", "sealed" not in node.log())
    await hold_to_account(node, [(record, answer) for record, answer in zip(records, answers) if answer.status])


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


async def a_burst_does_not_jam_a_store_that_is_short_of_bandwidth(node):
    """It is one second's worth, beside a trickle. So nothing should wait for as long as a refusal takes."""
    await node.start(*ON_S3, "--memory=1GiB", **aws(await stand_in_store("--total-bandwidth-mb-s=1")))
    sent = []
    for tick in range(200):
        for size in [10] + [20_000] * 50 * (tick == 60):
            sent.append(asyncio.create_task(node.send("POST", f"s/{len(sent)}", os.urandom(size), BYTES | CREATE)))
        await asyncio.sleep(0.05)
    seen = Counter(answer.status for answer in await asyncio.gather(*sent))
    node.claim("every append is stored", set(seen) == {204} or seen)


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
    await stalls[0]  # Nobody needs its memory.
    crowd = asyncio.gather(*(stall(node.port, slow) for _ in range(48)))
    await asyncio.sleep(2)
    await node.expect("too many stalled bodies give way to another", [204], "POST", "t", bytes(MIB), BYTES | CREATE)
    await node.expect("a small body is still taken", [204], "POST", "s", b"x", BYTES)
    node.claim("those get 408 or 429", sorted({status for status, _ in await crowd}), [408, 429])
    first = min(seconds for _, seconds in await crowd)
    node.claim("the first as soon as it has stalled for a second", 1 <= first < 3 or first)
    body, handshake, *headers = await asyncio.gather(*stalls)
    node.claim("a slow body gets 408 after 30 s", [body[0], 29 < body[1] < 32 or body[1]], [408, True])
    for which, (_, seconds) in zip(("to the main port", "to the admin port", "in an HTTP/2 preface"), headers):
        node.claim(f"slow headers {which} are dropped within 135 s", seconds < 136 or seconds)
    node.claim("a slow handshake on the peer port is dropped after 2 s", handshake[1] < 3 or handshake[1])
    node.claim("no part of a body is stored", (await node.replay("s"))[0].decode(), "x")


async def connections_and_sizes_are_bounded(node):
    await node.start("--memory=256MiB")
    compressed = {"Content-Encoding": "gzip"}
    zipped = CREATE | compressed
    await node.expect("a compressed request gets 415", [415], "POST", "s", gzip.compress(b"[0]"), zipped)
    # A batch call takes no `Freshet-Create`, and a request with a header that would be ignored gets 400 before its body is looked at.
    batches = [await call(node.port, "POST", "/v1/batch", gzip.compress(b"[]"), headers) for headers in (compressed, zipped)]
    node.claim("so does a batch", [answer.status for answer in batches], [415, 400])
    for send, fine, too_long in ((call, 60_000, 1_000_000), (curl, 15_000, 17_000)):
        statuses = [(await send(node.port, "GET", path("s"), headers={"X": "x" * size})).status for size in (fine, too_long)]
        node.claim(f"headers of {fine} and {too_long} bytes", [statuses[0], statuses[1] in (0, 431)], [404, True])
    await node.expect("a JSON body over 8 MiB", [413], "POST", "s", ["x" * (MIB - 2)] * 8 + [0], CREATE)
    looks = [{"inspect": {"stream": "s"}}] * 10_000
    node.claim("a batch may have 10,000 items", len(await node.batch(*looks)), 10_000)
    node.claim("and no more", await node.batch(*looks, looks[0]) in range(400, 500))
    node.kill()
    key = await Key(node.folder / "key.pem", node.folder / "keys.json").make()
    sizing = " ".join((ROOT / "docs/operating.md").read_text().split())
    patterns = (r"(\d+) MiB come off the top", r"Connections and tails share (\d+)%", r"idle connection counts as (\d+) KiB")
    top, percent, kib = (int(re.search(pattern, sizing)[1]) for pattern in patterns)
    room = int((12 + (256 - top) * percent / 100) * 1024 / kib)
    for flags, token in ((["--auth-keys", key.key_set], await key.token(read="*")), ([], None)):
        await node.start("--memory=256MiB", *flags)
        crowd = []
        for _ in range(room + 400):
            crowd.append(await asyncio.open_connection("127.0.0.1", node.port))
            await exchange(*crowd[-1], "HEAD", path("s"), b"", bearer(token))
        await asyncio.sleep(1)
        kept = sum(not reader.at_eof() for reader, _ in crowd)
        node.claim(f"{'with' if token else 'without'} tokens, idle connections beyond {room} give way", 0.9 * room <= kept <= room + 6 or kept)
        node.claim("the admin port has memory of its own", (await call(node.admin, "GET", "/health")).status, 200)
        node.kill()
        for _, writer in crowd:
            writer.close()


DRILLS = [
    slow_clients_are_dropped, without_the_database_appends_go_on_until_429, a_flood_waits_or_gets_429_and_loses_nothing,
    connections_and_sizes_are_bounded, a_slow_store_refuses_appends_only_when_the_log_falls_behind,
    a_burst_does_not_jam_a_store_that_is_short_of_bandwidth,
]
