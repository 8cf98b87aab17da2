"""Reads from anywhere in the past of the busy streams, while compactions move those records and delete their objects."""

import random
import time
import zlib
from bisect import bisect_left
from datetime import datetime, timezone
from time import monotonic as now

from churn.workload import Workload
from rig.load import hot_streams
from rig.record import unless
from rig.wire import call, curl, offset, path


def digest(values, times):
    return zlib.crc32(repr((values, times)).encode())


class Hindsight(Workload):
    async def run(self):
        self.began, self.ends = time.time(), {}
        await self.every(0.15, self.look_back)

    async def look_back(self):
        stream, since, start = random.choice(hot_streams(0)), None, None
        if random.random() < 0.5:
            since = int(random.uniform(self.began, time.time()) * 1000)
            query = "since=" + datetime.fromtimestamp(since // 1000, timezone.utc).strftime(f"%Y-%m-%dT%H:%M:%S.{since % 1000:03}Z")
        else:
            query = f"offset={offset(start := random.randint(0, self.ends.get(stream, 0)))}"
        t0, answer = now(), await random.choice((call, call, curl))(self.any_port(), "GET", path(stream, f"{query}&format=records"))
        if answer.status == 200:
            records, self.ends[stream] = answer.json(), answer.number("stream-next-offset")
            self.note(
                "hindsight", t0=t0, stream=stream, since=since, start=start, next=self.ends[stream], count=len(records),
                digest=digest([r["json"] for r in records], [r["timestamp_ms"] for r in records]),
            )
        else:
            self.note("no_hindsight", t0=t0, stream=stream, query=query, status=answer.status, said=answer.body.decode())


def reads_of_the_past_begin_where_asked_and_are_right(h):
    for e in h.hindsight:
        values, times = (h.truth[e["stream"]][field] for field in ("values", "times"))
        first = e["start"] if e["since"] is None else min(bisect_left(times, e["since"]), e["next"])
        yield unless(e["digest"] == digest(values[first : e["next"]], times[first : e["next"]]), first, e)
    yield from (unless(e["status"] in (0, 429, 503), e) for e in h.no_hindsight)
