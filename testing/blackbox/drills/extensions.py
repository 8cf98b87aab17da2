"""The sentences of docs/protocol.md on forks, numbered records, compression, listing and live reads."""

import asyncio
import gzip
import json
from collections import Counter
from contextlib import suppress
from itertools import chain

from rig.script import BYTES, CREATE, TEXT
from rig.wire import BROKEN, call, curl, fork_of, lines, path, producer_headers, server_sent_events, until


async def forks_keep_their_finer_points(node):
    expect, body = node.expect, ["body"]
    await node.start()
    await node.send("PUT", "json", [0, 1], {"Freshet-Retention": 900, "Stream-TTL": 800})
    await node.send("POST", "json", [2], producer_headers("p", 0, 0) | {"Stream-Closed": "true"})
    await node.send("PUT", "text", b"abc", TEXT)
    await node.send("POST", "text", b"def", TEXT)
    for source, at, part, status, records in (("json", 1, 2, 201, "[0,1,2]"), ("json", 1, 3, 400, 0), ("text", 1, 2, 201, "abcde")):
        fork, headers = f"{source}/{part}", fork_of(source, at) | {"Stream-Fork-Sub-Offset": part, "Content-Type": None}
        await expect(f"a sub-offset of {part} in {source}", [status], "PUT", fork, b"", headers)
        if records:
            await expect("what it inherits", [200, records], "GET", fork, show=body)
    await expect("a fork takes its source's terms", [200, 900, 800], "HEAD", "json/2", show=["freshet-retention", "stream-ttl"])
    await expect("but is open, and knows no producer", [200], "POST", "json/2", [3], producer_headers("p", 0, 0))
    await expect("another content type is a 409", [409], "PUT", "other", b"", TEXT | fork_of("json"))
    await node.send("PUT", "line/0", [0])
    for n in range(1, 66):
        await expect(f"a fork with {n} ancestors", [201 if n <= 64 else 400], "PUT", f"line/{n}", [n], fork_of(f"line/{n - 1}"))
    for n in range(64):
        await node.send("DELETE", f"line/{n}")
    node.kill()
    await node.start()
    inherited = json.loads((await node.replay("line/64"))[0].replace(b"][", b","))
    node.claim("it outlives 64 deleted ancestors", inherited, list(range(65)))
    await node.send("DELETE", "line/64")

    async def free():
        return (await node.send("HEAD", "line/0")).status == 404

    node.claim("their names then come free", await until(free, 20))
    await node.send("PUT", "brief", [0], {"Stream-TTL": 3})
    await node.send("PUT", "lasting", b"", fork_of("brief") | {"Stream-TTL": 99})
    for _ in range(6):
        await asyncio.sleep(1)
        await expect("a fork is read while its source expires", [200, "[0]"], "GET", "lasting", show=body)
    await expect("which that does not put off", [410], "HEAD", "brief")


async def a_stream_has_at_most_10000_forks(node):
    async def fork(numbers):
        return [(await node.send("PUT", f"fork/{n}", b"", fork_of("source"))).status for n in numbers]

    await node.start()
    await node.send("PUT", "source", [0])
    statuses = Counter(chain(*await asyncio.gather(*(fork(range(lane, 10_100, 101)) for lane in range(101)))))
    node.claim("of 10,100 that race", sorted(statuses.items()), [[201, 10_000], [409, 100]])
    node.kill()
    await node.start()
    node.claim("the count outlives a kill", await fork(["late"]), [409])
    await node.expect("a repeated fork is still a 200", [200], "PUT", "fork/0", b"", fork_of("source"))
    await node.send("DELETE", "fork/0")

    async def room():
        return await fork(["late"]) == [201]

    node.claim("a deleted fork makes room", await until(room, 10))


async def numbered_records_and_listings_are_as_described(node):
    await node.start()
    for stream, record, headers, field, value in (
        ("json", b'{"a": 1}', {}, "json", {"a": 1}),
        ("text", "é\r\n".encode(), TEXT, "text", "é\r\n"),
        ("not-utf-8", b"\xff", TEXT, "base64", "/w=="),
        ("bytes", b"abc", BYTES, "base64", "YWJj"),
    ):
        await node.send("POST", stream, record, CREATE | headers | {"Stream-Closed": "true"})
        target = path(stream, "format=records&offset=-1")
        answers = [(await node.get(target + live)).json() for live in ("", "&live=long-poll")]
        events = server_sent_events(node.port, f"{target}&live=sse")
        for [got] in answers + [json.loads(data) async for kind, data in events if kind == "data"]:
            node.claim(f"a record of {stream}", got | {"timestamp_ms": 0}, {"seq": 0, "timestamp_ms": 0, field: value})
    for name in ("l/a%20b", "l/a+b", "l/Z", "l/%C3%A9", "l/a/b", "l0"):
        await node.send("PUT", name)
    for query, names in (
        ("prefix=l/", ["l/Z", "l/a b", "l/a+b", "l/a/b", "l/é"]),
        ("prefix=l/a+", ["l/a b"]),
        ("prefix=l/&after=l/a/b", ["l/é"]),
    ):
        node.claim(f"the listing {query}", [s["name"] for s in (await node.get(f"/v1/streams?{query}")).json()["streams"]], names)
    await node.batch(*({"create": {"stream": f"m/{n}"}} for n in range(1100)))
    for query in ("", "&limit=1000", "&limit=1001"):
        answer = await node.get(f"/v1/streams?prefix=m/{query}")
        refused = answer.status == 400 and "1001" in query
        node.claim(f"a page has at most 1,000 {query}", refused or len(answer.json()["streams"]) <= 1000)


async def a_body_beyond_the_record_size_is_split_or_refused(node):
    await node.start("--max-record-size=1KiB")
    text = "aé€😀" * 1000
    for status in (200, 204):
        await node.expect("a long text is one append", [status, 0], "POST", "t", text.encode(), TEXT | CREATE | producer_headers("p", 0, 0), show=["freshet-first-seq"])
    pieces = [record.get("text", "cut inside a character") for record in (await node.get(path("t", "format=records"))).json()]
    node.claim("cut between characters, within the size", ["".join(pieces) == text, max(len(p.encode()) for p in pieces) <= 1024], [True, True])
    await node.expect("a JSON value of that size", [204], "POST", "j", ["x" * 1022], CREATE)
    await node.expect("a larger one", [413], "POST", "j", [0, "x" * 1023])
    node.claim("also in a batch", await node.batch({"append": {"stream": "j", "records": [0, "x" * 1023]}}), 413)
    await node.send("POST", "j", [1])
    await node.expect("an offset's last digits are ignored", [200, "[1]"], "GET", "j", query=f"offset={1:016}_{7:016}", show=["body"])


async def compression_changes_no_byte(node):
    await node.start()
    for stream, size in (("tiny", 500), ("small", 2_000), ("large", 70_000)):
        record = (b"0123456789" * size)[:size]
        await node.send("PUT", stream, record, TEXT)
        for live, least in (("", 1024), ("&live=long-poll", 65_536)):
            for coding in ("gzip", "zstd"):
                says, target, accept = f"{stream}{live} in {coding}", path(stream, f"offset=-1{live}"), {"Accept-Encoding": coding}
                answer, plain = await curl(node.port, "GET", target, headers=accept), await node.get(target)
                got = [answer.body == record, answer.headers.get("content-encoding"), answer.headers["etag"].startswith("W/")]
                node.claim(says, got, [True, coding if size >= least else None, size >= least])
                varies = all("accept-encoding" in a.headers.get("vary", "").lower() for a in (answer, plain))
                node.claim(f"{says}: Vary", size < least or varies)
                for tag in (answer.headers["etag"], plain.headers["etag"]) * (not live):
                    again = await node.get(target, accept | {"If-None-Match": tag})
                    node.claim(f"{says}: either tag revalidates", again.status, 304)
    await node.batch(*({"create": {"stream": f"m/{n}"}} for n in range(100)))
    for request in (("GET", "/v1/streams", b""), ("POST", "/v1/batch", [{"read": {"stream": "large"}}])):
        zipped, plain = [await call(node.port, *request, accept) for accept in ({"Accept-Encoding": "gzip"}, {})]
        node.claim(f"{request[1]} is compressed", gzip.decompress(zipped.body) == plain.body)
    await node.send("POST", "large", b"", {"Stream-Closed": "true"})
    for request in (("GET", path("large", "offset=-1&live=sse"), b""), ("POST", "/v1/tail", [{"stream": "large"}])):
        answer = await call(node.port, *request, {"Accept-Encoding": "gzip"})
        node.claim(f"{request[1]} never is", [answer.status, answer.headers.get("content-encoding")], [200, None])


async def live_responses_end_as_described(node):
    await node.start()
    for stream in ("quiet", "closing", "doomed"):
        await node.send("PUT", stream, [0])

    async def sse():
        async def listen():
            return [kind async for kind, _ in server_sent_events(node.port, path("quiet", "offset=-1&live=sse"))]

        kinds = asyncio.create_task(listen())
        await asyncio.sleep(71)
        node.claim("SSE of a quiet stream is still open after 71 s", not kinds.done())
        await node.send("POST", "quiet", [1], {"Stream-Closed": "true"})
        node.claim("and ends with its stream, after a control event", (await kinds)[-2:], ["data", "control"])

    async def batch_tail(seen):
        expected = {"quiet": [False], "closing": [False, True], "doomed": [False, "not_found"], "absent": ["not_found"]}
        with suppress(*BROKEN):
            async with asyncio.timeout(9):
                async for line in lines(node.port, "POST", "/v1/tail", [{"stream": s, "last": 0} for s in expected]):
                    got = json.loads(line or '{"stream": "silence", "read": {"closed": null}}')
                    seen.setdefault(got["stream"], []).append(got["error"]["code"] if "error" in got else got["read"]["closed"])
        node.claim("a batch tail sends an empty line after 5 s of silence", seen.pop("silence", []), [None])
        node.claim("each of its streams begins at once, and ends alone", seen, expected)

    tails = asyncio.gather(sse(), batch_tail({}))
    await asyncio.sleep(1)
    await node.send("POST", "closing", b"", {"Stream-Closed": "true"})
    await node.send("DELETE", "doomed")
    await tails


DRILLS = [
    live_responses_end_as_described, forks_keep_their_finer_points, a_stream_has_at_most_10000_forks,
    numbered_records_and_listings_are_as_described, compression_changes_no_byte,
    a_body_beyond_the_record_size_is_split_or_refused,
]
