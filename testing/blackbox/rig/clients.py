"""Every way to write and to read a stream, each of which notes its attempt and judges nothing."""

import asyncio
import itertools
import json
import os
from time import monotonic as now

from rig.wire import BROKEN, call, lines, offset, path, position, producer_headers, server_sent_events

BATCH_RESULTS = {"overloaded": "refused", "unavailable": "refused", "unknown": "unknown"}
HTTP_RESULTS = {0: "unanswered", 200: "stored", 204: "stored", 412: "not_next"}
REASONS = ("cpu", "memory", "log", "link")


def result_of(answer, producer=None):
    if answer.status == 429 and answer.headers.get("freshet-refusal-reason") not in REASONS:
        return "no reason"
    if answer.status in (429, 503):
        signalled = "retry-after" in answer.headers and answer.headers.get("freshet-outcome")
        return signalled or "no retry signal"
    if producer and answer.status == 204:
        return "duplicate"
    if answer.status == 409 and "producer-expected-seq" in answer.headers:
        return "producer_gap"
    if answer.status == 403 and "producer-epoch" in answer.headers:
        return "stale_producer"
    return HTTP_RESULTS.get(answer.status, f"status {answer.status}")


def complaint(answer):
    reason = {"reason": answer.headers.get("freshet-refusal-reason")} if answer.status == 429 else {}
    return {"status": answer.status, "said": answer.body.decode(), **reason} if answer.status >= 400 else {}


class Client:
    counter = itertools.count()  # For all clients of the process.

    def __init__(self, ports, recorder):
        self.ports, self.note = ports, recorder.note

    def fresh(self, count):
        """Records that no other append has."""
        return [f"{os.getpid()}.{next(self.counter)}" for _ in range(count)]

    async def call(self, *request):
        """For a subclass that appends, reads and polls in another version of HTTP."""
        return await call(*request)

    async def post(self, node, target, body, headers=None, patience=30):
        return await self.call(self.ports[node], "POST", target, body, headers, patience)

    def records(self, values):
        """For a subclass that sends more than the record should hold. `values` undoes it."""
        return values

    def values(self, records):
        return records

    async def append(self, node, stream, values, producer=None, if_next=None, patience=30, **marks):
        headers = producer_headers(*producer) if producer else {}
        if if_next is not None:
            headers["Freshet-If-Next"] = offset(if_next)
        t0 = now()
        answer = await self.post(node, path(stream), self.records(values), headers, patience)
        result, end = result_of(answer, producer), answer.number("stream-next-offset")
        self.note(
            "append", t0=t0, node=node, stream=stream, values=values, producer=producer, if_next=if_next,
            result=result, first=answer.number("freshet-first-seq"), next=end,
            epoch=answer.number("freshet-stream-epoch"), **marks, **complaint(answer),
        )
        return result, end

    async def batch(self, node, streams, **marks):
        items = [{"stream": stream, "records": self.fresh(2), "create": True} for stream in streams]
        t0 = now()
        answer = await self.post(node, "/v1/batch", [{"append": item | {"records": self.records(item["records"])}} for item in items])
        for index, (item, got) in enumerate(zip(items, answer.json() if answer.status == 200 else [{}] * len(items))):
            done, code = got.get("appended", {}), got.get("error", {}).get("code")
            why = {"reason": got["error"].get("reason")} if code == "overloaded" else complaint(answer)
            self.note(
                "append", t0=t0, node=node, stream=item["stream"], values=item["records"], producer=None,
                if_next=None, result=BATCH_RESULTS.get(code, code) or result_of(answer), first=done.get("first"),
                next=done.get("next"), epoch=done.get("stream_epoch"), item=index, code=code, **why, **marks,
            )

    async def read(self, node, stream, method):
        t0 = now()
        answer = await self.call(self.ports[node], method, path(stream, "last=3" if method == "GET" else ""))
        ok, end = answer.status == 200, answer.number("stream-next-offset")
        values = answer.json() if ok and method == "GET" else []
        self.note(
            "read", t0=t0, node=node, stream=stream, how=method, result="read" if ok else result_of(answer),
            values=values, first=answer.number("freshet-first-seq") if values else end, next=end,
            whole=ok and (method == "HEAD" or "stream-up-to-date" in answer.headers), **complaint(answer),
        )

    async def replay(self, node, stream):
        """The whole stream, with its timestamps."""
        values, times, deadline = [], [], now() + 60
        while True:
            item = {"read": {"stream": stream, "from": len(values)}}
            answer = await call(self.ports[node], "POST", "/v1/batch", [item])
            got = answer.json()[0] if answer.status == 200 else {}
            if got.get("error", {}).get("code") == "overloaded" and now() < deadline:
                await asyncio.sleep(0.2)
                continue
            read = got.get("read")
            if read:
                values += self.values(read["records"])
                times += read["timestamps_ms"]
            if not read or read["up_to_date"]:
                said = None if read else f"{answer.status} {answer.body.decode()}"
                return self.note("final", node=node, stream=stream, values=values, times=times, said=said)

    async def follow(self, how, node, streams):
        """Tails from the start, and comes back to the same node whenever the response ends."""
        at = dict.fromkeys(streams, 0)
        deliveries = {"sse": self.sse, "long-poll": self.long_poll, "lines": self.tail_lines}[how]
        while True:
            t0, why = now(), "ended"
            try:
                async for stream, first, end, values, times in deliveries(self.ports[node], at):
                    self.note(
                        "tail", how=how, node=node, stream=stream, asked=at[stream], first=first, next=end,
                        values=values, times=times,
                    )
                    at[stream] = end
            except BROKEN as error:
                why = repr(error)
            self.note("tail_end", t0=t0, how=how, node=node, streams=streams, why=why)
            await asyncio.sleep(0.2)

    async def sse(self, port, at):
        [stream], values = at, []
        async for kind, data in server_sent_events(port, path(stream, f"offset={offset(at[stream])}&live=sse")):
            if kind == "data":
                values += json.loads(data)
            else:
                end = position(json.loads(data)["streamNextOffset"])
                yield stream, end - len(values), end, values, None
                values = []

    async def long_poll(self, port, at):
        [stream] = at
        while True:
            answer = await self.call(port, "GET", path(stream, f"offset={offset(at[stream])}&live=long-poll"))
            if answer.status == 200:
                first, end = answer.number("freshet-first-seq"), answer.number("stream-next-offset")
                yield stream, first, end, answer.json(), None
            elif answer.status != 204:
                raise ConnectionError(f"status {answer.status}")

    async def tail_lines(self, port, at):
        async for line in lines(port, "POST", "/v1/tail", [{"stream": s, "from": n} for s, n in at.items()]):
            if line:
                got = json.loads(line)
                if not (read := got.get("read")):
                    raise ConnectionError(line)
                yield got["stream"], read["first"], read["next"], read["records"], read["timestamps_ms"]
