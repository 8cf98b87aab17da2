"""A subscription to the streams that rivals race for, and a receiver that acknowledges each wake at once."""

import asyncio
import json
import re
from contextlib import suppress

from churn.workload import Workload
from rig.record import middle, unless
from rig.wire import BROKEN, call, path, position

PREFIX = "race/"
DONE = b'HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 14\r\nConnection: close\r\n\r\n{"done": true}'


class Webhooks(Workload):
    async def prepare(self, key):
        self.receiver = await asyncio.start_server(self.receive, "127.0.0.1", 0)
        webhook = {"url": f"http://127.0.0.1:{self.receiver.sockets[0].getsockname()[1]}/"}
        subscription = {"type": "webhook", "pattern": f"{PREFIX}*", "webhook": webhook, "lease_ttl_ms": 3000}
        answer = await call(self.any_port(), "PUT", path("__ds/subscriptions/races"), subscription)
        self.claim("a subscription is created", answer.status, 201)

    async def run(self):
        """The nodes do the calling."""

    async def receive(self, reader, writer):
        with suppress(*BROKEN):
            length = re.search(rb"(?i)content-length: *(\d+)", await reader.readuntil(b"\r\n\r\n"))[1]
            for stream in json.loads(await reader.readexactly(int(length)))["streams"]:
                self.note("wake", stream=stream["path"], first=position(stream["acked_offset"]), next=position(stream["tail_offset"]))
            writer.write(DONE)
        writer.close()


def every_record_is_in_some_wake(h):
    woken = {(wake["stream"], number) for wake in h.wake for number in range(wake["first"], wake["next"])}
    return (unless((a["stream"], a["first"]) in woken, a) for a in h.stored if a["stream"].startswith(PREFIX))


def skip_a_record(h):
    skipped = dict(middle([wake for wake in h.wake if wake["first"] < wake["next"]]))
    for wake in h.wake:
        if wake["stream"] == skipped["stream"] and wake["first"] <= skipped["first"] < wake["next"]:
            wake["first"] = skipped["first"] + 1


FORGERIES = {every_record_is_in_some_wake: skip_a_record}
