"""Lines piped from `freshet append` to `freshet tail`, and so through the Rust client and HTTP/2."""

import asyncio
import itertools
import random
import re
import time
from contextlib import suppress
from time import monotonic as now

from churn.workload import Workload
from rig.command import begin, finish, freshet
from rig.record import unless

LINES = 2000
# What may befall a writer, and the exit codes that each allows.
FATES = {"nothing": [0], "impatience": [0, 6, 7], "its stream is closed": [0, 4, 7], "its token expires": [0, 5, 7]}


def summary(ran):
    """How many lines came, and whether they were 0, 1, 2, ..."""
    count = ran.output.count(b"\n")
    in_order = ran.output == b"".join(b"%d\n" % n for n in range(count))
    return {"code": ran.code, "said": ran.error, "lines": count, "in_order": in_order}


class Pipes(Workload):
    async def prepare(self, key):
        self.key = key

    async def run(self):
        self.numbers, self.done = itertools.count(), []
        await self.every(1.5, self.pipe)

    def servers(self):
        return "--server", self.cluster.urls(random.sample(self.cluster.ports, len(self.cluster.ports)))

    async def pipe(self):
        stream, fate, t0 = f"pipe/{next(self.numbers)}", random.choice(list(FATES)), now()
        if (await freshet("create", stream, "--type", "text", *self.servers())).code:
            return
        reader = await begin("tail", stream, "--from", 0, *self.servers())
        tail = self.spawn(finish(reader))
        flags = ["--patience=300ms"] * (fate == "impatience")
        if fate == "its token expires":
            flags = ["--token", await self.key.sign({"read": [stream], "write": [stream]}, exp=int(time.time()) + 4)]
        writer = await begin("append", stream, "--close", *flags, *self.servers())
        with suppress(OSError):
            for start in range(0, LINES, 20):
                writer.stdin.write(b"".join(b"%d\n" % n for n in range(start, start + 20)))
                await writer.stdin.drain()
                if fate == "its stream is closed" and start == LINES // 2:
                    self.spawn(freshet("close", stream, *self.servers()))
                await asyncio.sleep(0.06)
        writer.stdin.close()
        wrote = await finish(writer)
        while wrote.code and (await freshet("close", stream, *self.servers())).code:
            await asyncio.sleep(1)
        self.done.append(dict(stream=stream, t0=t0, fate=fate, code=wrote.code, said=wrote.error, tail=summary(await tail)))

    async def conclude(self):
        for pipe in self.done:
            self.note("pipe", **pipe, read=summary(await freshet("read", pipe["stream"], *self.servers())))


def unstarted(ran):
    """One of the servers must answer at the start."""
    return ran["code"] == 6 and not ran["lines"]


def freshet_append_stores_each_line_once_and_in_order(h):
    """By docs/batch.md a close that may have been done is not retried, so a fault can leave just that in doubt."""
    for e in h.pipe:
        close_in_doubt = e["code"] == 7 and "cannot close" in e["said"] and e["read"]["lines"] == LINES
        ended_well = e["code"] in FATES[e["fate"]] or close_in_doubt or e["code"] == 6 and not e["read"]["lines"]
        yield unless(ended_well and e["read"]["in_order"] and (e["code"] or e["read"]["lines"] == LINES), e)


def a_failed_freshet_append_says_how_much_is_stored(h):
    for e in h.pipe:
        if e["code"]:
            count = re.search(r"(\d+) records?", e["said"])
            said, stored = int(count[1]) if count else 0, e["read"]["lines"]
            yield unless(stored == said or e["code"] == 7 and stored >= said, e)


def freshet_tail_repeats_and_misses_nothing(h):
    return (unless(e["tail"] == e["read"], e) for e in h.pipe if not unstarted(e["tail"]))
