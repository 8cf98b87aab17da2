"""Tails whose token expires, or whose key is retired, on a stream whose every record is the time of its sending."""

import asyncio
import itertools
import json
import random
import time
from contextlib import suppress
from time import monotonic as now

from churn.workload import Workload
from rig.record import unless
from rig.tokens import Key
from rig.wire import BROKEN, bearer, call, lines, path, server_sent_events

RIGHTS = {"read": ["clock", "silent"]}
GRACE = 1  # For a response to end and for us to notice. No record is excused by it.


async def sse(port, stream, token):
    async for kind, data in server_sent_events(port, path(stream, f"offset=now&live=sse&access_token={token}"), bearer(None)):
        yield json.loads(data) if kind == "data" else []


async def tail_lines(port, stream, token):
    async for line in lines(port, "POST", "/v1/tail", [{"stream": stream, "last": 0}], bearer(token)):
        yield json.loads(line or "{}").get("read", {}).get("records", [])


async def long_poll(port, stream, token):
    yield []
    while (answer := await call(port, "GET", path(stream, "offset=now&live=long-poll"), headers=bearer(token))).status == 200:
        yield answer.json()


class Lapses(Workload):
    async def prepare(self, key):
        self.key = key
        for stream in RIGHTS["read"]:
            await call(self.cluster.ports[0], "PUT", path(stream))

    async def run(self):
        self.spawn(self.every(0.05, lambda: call(self.any_port(), "POST", path("clock"), [now()])))
        self.spawn(self.every(0.7, self.expire))
        for number in itertools.takewhile(lambda _: self.running, itertools.count()):
            await self.retire(number)

    async def expire(self):
        exp = int(time.time()) + random.randint(2, 4)
        await self.outstay(await self.key.sign(RIGHTS, exp=exp), "expiry", {"at": now() + exp - time.time()})

    async def retire(self, number):
        key = await Key(self.key.file.with_name(f"key{number}.pem"), self.key.key_set).make()
        token, lapse = await key.sign(RIGHTS), {}
        await asyncio.sleep(1.5)
        tails = [self.spawn(self.outstay(token, "retirement", lapse)) for _ in range(6)]
        await asyncio.sleep(1)
        await key.retire()
        lapse["at"] = now()
        await asyncio.wait(tails)

    async def outstay(self, token, why, lapse):
        """Tails for as long as it is let, and then asks once more."""
        node, how = random.randrange(len(self.cluster.ports)), random.choice((sse, tail_lines, long_poll))
        port, stream, times, began = self.cluster.ports[node], random.choice(("clock", "clock", "silent")), [0], False
        with suppress(*BROKEN):
            async with asyncio.timeout(15):
                async for records in how(port, stream, token):
                    times, began = times + records, True
        ended = now()
        while "at" not in lapse or now() < lapse["at"] + (why == "retirement") * (1 + GRACE):
            await asyncio.sleep(0.01)
        t0, answer = now(), await call(port, "GET", path(stream, "last=1"), headers=bearer(token))
        self.note(
            "lapse", why=why, at=lapse["at"], node=node, how=how.__name__, stream=stream, began=began, latest=max(times),
            ended=ended, t0=t0, status=answer.status,
        )


def awake(h, why):
    """A paused node can neither read the keys nor end a response."""
    def paused(e):
        return any(p["node"] == e["node"] and p["t0"] < e["t1"] and e["at"] < p["t1"] for p in h.pause)

    return [e for e in h.lapse if e["why"] == why and not paused(e)]


def outlasting(events):
    """Those that were still open when their token lapsed."""
    return [e for e in events if e["began"] and e["ended"] > e["at"] - 0.05]


def no_record_sent_after_a_token_expires_reaches_its_tail(h):
    return (unless(e["latest"] < e["at"], e) for e in outlasting(h.lapse) if e["why"] == "expiry" and e["stream"] == "clock")


def a_tail_ends_when_its_token_expires(h):
    return (unless(e["ended"] < e["at"] + GRACE, e) for e in outlasting(awake(h, "expiry")))


def a_retired_keys_tails_end_within_6_s(h):
    for e in outlasting(awake(h, "retirement")):
        yield unless(e["latest"] < e["at"] + 6 and e["ended"] < e["at"] + 6 + GRACE, e)


def a_token_that_worked_gets_401_once_it_has_lapsed(h):
    lapses = [e for e in h.lapse if e["why"] == "expiry"] + awake(h, "retirement")
    return (unless(e["status"] == 401, e) for e in lapses if e["status"])
