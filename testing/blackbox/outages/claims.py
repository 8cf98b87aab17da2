"""Scripted exchanges for the sentences of docs/protocol.md and docs/batch.md."""

import asyncio
from time import monotonic as now

from rig.script import BYTES, CREATE, NUMBERS, TEXT, Script
from rig.wire import call, fork_of, in_seconds, offset, path, producer_headers

TTL, KEPT_ALIVE = 45, [f"alive/{n}" for n in range(32)]


class Claims(Script):
    async def in_calm(self):
        scripts = (self.records, self.producers, self.limits, self.batches, self.expiry, self.live, self.long_poll)
        await asyncio.gather(*(script() for script in scripts), self.forks(), self.lay_down())

    async def records(self):
        expect, odd = self.expect, '{"b":1.50, "a":1e2}'
        await expect("an absent stream is a 404", [404], "POST", "r", [0])
        await expect("Freshet-Create creates", [204, 0, 2, 2], "POST", "r", f"[{odd},1]".encode(), CREATE, show=NUMBERS)
        await expect("JSON is kept as written", [200, f"[{odd},1]"], "GET", "r", show=["body"])
        await asyncio.sleep(0.01)
        between = in_seconds(0)
        await expect("If-Next gives the real end", [412, 2], "POST", "r", [2], {"Freshet-If-Next": offset(1)}, show=NUMBERS[2:])
        await expect("If-Next appends at the end", [204], "POST", "r", [2], {"Freshet-If-Next": offset(2)})
        await expect("since starts then", [200, "[2]"], "GET", "r", query=f"since={between}", show=["body"])
        await expect("last counts back", [200, "[1,2]"], "GET", "r", query="last=2", show=["body"])
        await expect("last stops at the oldest", [200, 0, 3, 3], "GET", "r", query="last=9", show=NUMBERS)
        await expect("an offset past the end is a 400", [400], "GET", "r", query=f"offset={offset(4)}")
        await expect("a misspelt trim is refused", [400], "DELETE", "r", query=f"befor={offset(1)}")
        await expect("another content type is a 409", [409], "POST", "r", b"x", TEXT)
        answers = [await self.send("GET", "r"), await self.send("GET", "r", query="last=0"), await self.send("GET", "no")]
        self.claim("caching", [a.headers.get("cache-control") for a in answers], ["no-cache", "no-store", "no-store"])
        cached = {"If-None-Match": answers[0].headers.get("etag")}
        await expect("an ETag revalidates", [304], "GET", "r", b"", cached)
        await self.send("DELETE", "r")
        await self.send("PUT", "r", [7, 8, 9])
        await expect("an ETag does not outlive its stream", [200, "[7,8,9]"], "GET", "r", b"", cached, show=["body"])

    async def producers(self):
        await self.send("PUT", "p")
        second = asyncio.create_task(self.send("POST", "p", [1], producer_headers("p", 0, 1)))
        await asyncio.sleep(0.01)
        await self.send("POST", "p", [0], producer_headers("p", 0, 0))
        self.claim("an append that overtakes waits", (await second).status, 200)
        gap = producer_headers("p", 0, 5)
        await self.expect("a gap is a 409", [409, 2], "POST", "p", [5], gap, show=["producer-expected-seq"])
        await self.send("DELETE", "p")
        again = CREATE | producer_headers("p", 0, 0)
        await self.expect("a producer is forgotten with its stream", [200, 0, 1, 1], "POST", "p", [0], again, show=NUMBERS)

    async def forks(self):
        expect, source = self.expect, "fork/source"
        await expect("a fork of nothing is a 404", [404], "PUT", "fork/none", b"", fork_of(source))
        await self.send("PUT", source, [0, 1, 2])
        await expect("a fork past the end is a 400", [400], "PUT", "fork/none", b"", fork_of(source, 4))
        await expect("a fork is made at an offset", [201], "PUT", "fork/early", [7], fork_of(source, 2))
        await expect("a fork is made at the tail", [201], "PUT", "fork/whole", b"", fork_of(source))
        await expect("a fork numbers on from its source", [204, 3, 1, 4], "POST", "fork/whole", [8], show=NUMBERS)
        await self.send("POST", source, [3])
        await expect("a repeated fork is a 200", [200], "PUT", "fork/whole", b"", fork_of(source))
        await expect("a source has nothing of its forks", [200, "[0,1,2,3]"], "GET", source, show=["body"])
        await expect("a fork inherits and diverges", [200, "[0,1,7]"], "GET", "fork/early", show=["body"])
        await self.send("DELETE", source, query=f"before={offset(2)}")
        await expect("a fork among trimmed records is a 410", [410], "PUT", "fork/none", b"", fork_of(source, 1))
        await expect("a source with forks can be deleted", [204], "DELETE", source)
        await self.forks_outlive_their_source(expect)

    async def forks_outlive_their_source(self, expect):
        for method, body, status in (("GET", b"", 410), ("POST", [4], 410), ("DELETE", b"", 410), ("PUT", b"", 409)):
            await expect(f"a deleted source answers {method} with {status}", [status], method, "fork/source", body)
        await expect("a deleted source cannot be forked", [409], "PUT", "fork/none", b"", fork_of("fork/source"))
        for fork, records in (("fork/early", "[0,1,7]"), ("fork/whole", "[0,1,2,8]")):
            await expect(f"{fork} outlives its source's trim and deletion", [200, records], "GET", fork, show=["body"])

    async def limits(self):
        expect = self.expect
        for name, status in (("n" * 512, 201), ("n" * 513, 400), ("a//b", 400), ("a/../b", 400), ("a%01", 400), ("__ds/a", 400)):
            await expect(f"the name {name[:8]} of {len(name)} bytes", [status], "PUT", name)
        for more, fine in ((0, True), (1, False)):
            await expect(f"8 MiB + {more}", [204 if fine else 413], "POST", "big", bytes(2**23 + more), CREATE | BYTES)
            await expect(f"1,048,576 + {more} records", [204 if fine else 413], "POST", "many", [0] * (2**20 + more), CREATE)
            long, high = producer_headers("i" * (256 + more), 0, 0), producer_headers("e", 2**53 - 1 + more, 0)
            await expect(f"a Producer-Id of 256 + {more}", [200 if fine else 400], "POST", "many", [0], long)
            await expect(f"an epoch of 2^53 - 1 + {more}", [200 if fine else 400], "POST", "many", [0], high)
        await expect("a leading zero", [400], "POST", "many", [0], producer_headers("z", 0, "00"))

    async def batches(self):
        def item(kind, **fields):
            return {kind: {"stream": "b", **fields}}

        steps = [
            (item("inspect"), "not_found"),
            (item("create", records=[0]), "created"),
            (item("create", ttl=9), "exists"),
            (item("append", records=[1], if_next=0), "not_next"),
            (item("append", records=[1], if_next=1, stream_seq="b"), "appended"),
            (item("append", records=[2], stream_seq="a"), "stream_seq_regressed"),
            (item("append", base64=["AA=="]), "wrong_content_type"),
            (item("read", **{"from": 3}), "beyond_tail"),
            (item("read", **{"from": 1}), "read"),
            (item("trim", before=2), "found"),
            (item("read", **{"from": 1}), "trimmed"),
            (item("close"), "appended"),
            (item("append", records=[2]), "closed"),
            (item("delete"), "deleted"),
            (item("read"), "not_found"),
        ]
        items, results = zip(*steps)
        self.claim("a batch is done in order, and each item fails alone", await self.batch(*items), results)
        got = [await self.batch(item("create"), item("trim")), await self.batch(item("inspect"))]
        self.claim("a malformed item stops the whole batch", got, [400, ["not_found"]])
        got = [await self.batch(*[item("read")] * 64), await self.batch(*[item("read")] * 65) in range(400, 500)]
        self.claim("a batch may have 64 reads", got, [["not_found"] * 64, True])

    async def expiry(self):
        for name in ("read", "head", "tailed"):
            await self.send("PUT", f"ttl/{name}", [0], {"Stream-TTL": 4})
        await self.send("PUT", "ttl/fixed", [0], {"Stream-Expires-At": in_seconds(4)})
        await self.send("POST", "ttl/fixed", [1], CREATE | {"Stream-TTL": 999})
        tail = asyncio.create_task(self.data_events("ttl/tailed", 20))
        for _ in range(8):
            await asyncio.sleep(1)
            await asyncio.gather(self.send("GET", "ttl/read"), self.send("HEAD", "ttl/head"), self.send("GET", "ttl/fixed"))
        await self.expect("reads renew a TTL", [200], "HEAD", "ttl/read")
        await self.expect("HEAD does not renew a TTL", [404], "HEAD", "ttl/head")
        await self.expect("a stream with a live reader does not expire", [200], "HEAD", "ttl/tailed")
        await self.expect("an existing stream keeps its own expiry", [404], "HEAD", "ttl/fixed")
        tail.cancel()

    async def live(self):
        closed = {"Stream-Closed": "true"}
        await self.send("PUT", "text", b"  a\r\nb\rc", TEXT | closed)
        self.claim("SSE keeps spaces, and sends CR as LF", await self.data_events("text", 5), ["  a\nb\nc", "ended"])
        await self.send("PUT", "bytes", b"\0\r\xff", BYTES | closed)
        self.claim("SSE sends bytes in base64", await self.data_events("bytes", 5), ["AA3/", "ended"])
        await self.send("PUT", "doomed")
        tail = asyncio.create_task(self.data_events("doomed", 5))
        await asyncio.sleep(1)
        await self.send("DELETE", "doomed")
        self.claim("SSE ends when its stream is deleted", await tail, ["ended"])

    async def long_poll(self):
        await self.send("PUT", "quiet")
        t0, answer = now(), await self.send("GET", "quiet", query=f"offset={offset(0)}&live=long-poll")
        self.claim("a long-poll gets its 204 after 12 s", [answer.status, int(now() - t0)], [204, 12])

    async def lay_down(self):
        """State other than records, which `after_faults` looks for."""
        await self.send("PUT", "kept/trimmed", [0, 1, 2])
        await self.send("DELETE", "kept/trimmed", query=f"before={offset(2)}")
        await self.send("PUT", "kept/deleted", [0])
        await self.send("DELETE", "kept/deleted")
        await self.send("POST", "kept/closed", [0], CREATE | {"Stream-Closed": "true"} | producer_headers("p", 0, 0))
        await self.send("POST", "kept/seq", [0], CREATE | {"Stream-Seq": "m"})
        await self.send("PUT", "kept/untouched", [0], {"Stream-TTL": 20})
        created = await self.batch(*({"create": {"stream": stream, "ttl": TTL}} for stream in KEPT_ALIVE))
        self.claim("streams with a TTL are created", created, ["created"] * len(KEPT_ALIVE))
        producer = ({"id": "p", "epoch": 3, "seq": n} for n in range(33))
        await self.batch(*({"append": {"stream": "kept/p", "records": [0], "create": True, "producer": p}} for p in producer))

    async def keep_alive(self, stream):
        """Until cancelled, only reads keep this stream from expiring."""
        while True:
            t0, answer = now(), await call(next(self.ports), "GET", path(stream), patience=0.5)
            self.note("renewal", t0=t0, stream=stream, status=answer.status)
            await asyncio.sleep(1)

    async def after_faults(self):
        def expect(says, *rest, **options):
            return self.expect(f"after the faults, {says}", *rest, **options)

        for name in ("ttl/head", "ttl/fixed", "ttl/read", "kept/untouched"):
            await expect(f"{name} is expired", [404], "GET", name)
        await expect("a trim holds", [410, 2], "GET", "kept/trimmed", query=f"offset={offset(1)}", show=["freshet-first-offset"])
        await expect("the rest keep their numbers", [200, 2, 1, 3], "GET", "kept/trimmed", query="last=9", show=NUMBERS)
        await expect("a delete holds", [404], "GET", "kept/deleted")
        await expect("a close holds", [409], "POST", "kept/closed", [1])
        await expect("the closing append is a duplicate", [204], "POST", "kept/closed", [0], producer_headers("p", 0, 0))
        await expect("Stream-Seq holds", [409], "POST", "kept/seq", [1], {"Stream-Seq": "l"})
        await expect("a new stream of an old name is the new one", [200, "[7,8,9]"], "GET", "r", show=["body"])
        await self.forks_outlive_their_source(expect)
        for says, expected, epoch, seq, show in (
            ("the 32nd latest duplicate has its numbers", [204, 1, 1, 2], 3, 1, NUMBERS),
            ("the 33rd has none", [204, None, None, None], 3, 0, NUMBERS),
            ("a stale epoch is fenced", [403, 3], 2, 0, ["producer-epoch"]),
        ):
            await expect(says, expected, "POST", "kept/p", [0], producer_headers("p", epoch, seq), show=show)
