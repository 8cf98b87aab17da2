"""What a browser's EventSource does: it shows each event at once, and comes back with the same URL and its last ID."""

import asyncio
import json
import random
from contextlib import aclosing, suppress

from churn.workload import Workload
from rig.load import hot_streams
from rig.record import unless
from rig.wire import BROKEN, call, lines, path, position


async def events(port, target, last_id):
    """Each has its `event` and `data`, and the latest `id`."""
    event = {"id": last_id}
    async with aclosing(lines(port, "GET", target, headers={"Last-Event-ID": last_id})) as response:
        async for line in response:
            if line:
                field, _, value = line.partition(":")
                event[field] = value.removeprefix(" ")
            elif "event" in event:
                yield event
                event = {"id": event["id"]}


class Browsers(Workload):
    async def run(self):
        await self.every(1, self.watch)

    async def watch(self):
        """Each response is cut off after a few events, and the next is asked of any node."""
        stream, start = random.choice(hot_streams(0)), random.choice(("offset=now", "last=5"))
        ids, shown = [None], []
        for _ in range(8):
            left, response = random.randint(1, 8), events(self.any_port(), path(stream, f"{start}&live=sse"), ids[-1])
            with suppress(*BROKEN):
                async with asyncio.timeout(3), aclosing(response):
                    async for event in response:
                        shown.append(json.loads(event["data"]) if event["event"] == "data" else [])
                        ids.append(event["id"])
                        if not (left := left - 1):
                            break
            await asyncio.sleep(0.2)
        if shown:
            first = position(ids[1].split(":")[0]) - len(shown[0])
            self.note("browser", stream=stream, first=first, next=position(ids[-1].split(":")[0]), values=sum(shown, []))

    async def conclude(self):
        port, target = self.any_port(), path("reborn", "offset=-1&live=sse")
        await call(port, "PUT", path("reborn"), [1], {"Stream-Closed": "true"})
        [*_, last] = [event async for event in events(port, target, None)]
        await call(port, "DELETE", path("reborn"))
        await call(port, "PUT", path("reborn"), [2, 3], {"Stream-Closed": "true"})
        answer = await call(port, "GET", target, headers={"Last-Event-ID": last["id"]})
        self.claim("the ID of an event is refused by a new stream of that name", answer.status // 100, 4)


def an_event_source_repeats_and_misses_nothing(h):
    return (unless(h.agrees(e), e) for e in h.browser)
