"""Streams whose records, or they themselves, run out within seconds, and forks that must outlast them."""

import asyncio
import itertools
import random
from collections import defaultdict
from time import monotonic as now

from churn.workload import Workload, fresh
from rig.record import grouped, unless
from rig.wire import in_seconds

ABSENT = ("not_found", "gone")
FAILOVER, CALL = 10, 10  # The seconds within which each is over.
MAP_LAG = 0.3  # The seconds by which a healthy node's map may be behind.


class Lifetimes(Workload):
    async def run(self):
        self.numbers, self.made = itertools.count(), []
        await self.every(0.2, self.life)

    async def life(self):
        stream, seconds = f"life/{next(self.numbers)}", random.randint(2, 7)
        rule, due = random.choice(("retention", "retention", "ttl", "expires_at")), now() + seconds
        terms = {"rule": rule, "seconds": seconds, "due": due}
        setting = {rule: in_seconds(seconds) if rule == "expires_at" else seconds}
        if await self.make({"do": "create", "stream": stream, "records": fresh(2), **setting}, terms):
            await asyncio.gather(self.use(stream, terms), self.fork(stream, terms))

    async def make(self, op, terms):
        made = (await self.do("life", op, **terms))["result"] == "created"
        self.made += [(op["stream"], terms)] * made
        return made

    async def fork(self, source, terms):
        """It takes its source's terms, or is given longer ones."""
        await asyncio.sleep(random.uniform(0, 1.2) * terms["seconds"])
        op = {"do": "fork", "stream": f"{source}/fork", "source": source, "records": fresh()}
        if random.random() < 0.5:
            rule = "retention" if terms["rule"] == "retention" else "ttl"
            op, terms = op | {rule: 12}, {"rule": rule, "seconds": 12}
        if await self.make(op, terms):
            await self.use(op["stream"], terms)

    async def use(self, stream, terms):
        """Some gaps end just before the time is up, and some just after."""
        for _ in range(4):
            await asyncio.sleep(random.choice((0.1, 0.3, 0.5, 0.9, 1.1)) * terms["seconds"])
            if not self.running:
                return
            self.spawn(self.do("life", {"do": "read", "stream": stream}, **terms))
            if random.random() < 0.4:
                self.spawn(self.do("life", {"do": "append", "stream": stream, "records": fresh()}, **terms))

    async def conclude(self):
        await asyncio.gather(*(self.do("life", {"do": "read", "stream": s}, last=True, **terms) for s, terms in self.made))
        for stream in [s for s, terms in self.made if terms["rule"] == "retention"]:
            self.note("life_hash", stream=stream, hash=(await self.cluster.admin(0, f"/owner/{stream}")).json()["hash"])


def lives(h, *rules):
    """Each stream's creation, and the requests that followed it."""
    for birth, *rest in grouped([e | {"stream": e["op"]["stream"]} for e in h.life if e["rule"] in rules], "stream"):
        if birth["got"]["result"] == "created":
            yield birth, rest


def ages(h):
    """Each read under retention, with each write before it. A fork's inheritance counts as written at its birth."""
    forks = defaultdict(list)
    for birth, _ in lives(h, "retention"):
        forks[birth["op"].get("source")].append(birth)
    for birth, rest in lives(h, "retention"):
        writes = [birth] + [e for e in rest if e["got"]["result"] == "appended"]
        for look in [e for e in rest if e["got"]["result"] == "read"] + forks[birth["op"]["stream"]]:
            yield from ((look, write) for write in writes if write["t1"] < look["t0"])


def retention_keeps_a_record_for_its_time(h):
    for look, write in ages(h):
        if look["t1"] < write["t0"] + write["seconds"]:
            yield unless(look["got"]["first"] <= write["got"]["first"], look, write)


def owner_of(h, write, hashes):
    """The node epoch whose WAL has the write, or None if the maps around it do not tell."""
    before = [m for m in h.owners if m["t1"] < write["t0"]][-1:]
    after = [m for m in h.owners if m["t1"] > write["t1"] + MAP_LAG][:1]
    shards = {tuple(max(s for s in m["shards"] if s[0] <= hashes[write["stream"]])) for m in before + after}
    return shards.pop()[2] if before and after and len(shards) == 1 else None


def renewed_until(h, write, hashes):
    """The latest start of a write's retention. Only a failover of its own owner, while it is kept, may renew it."""
    due, owner = write["t1"] + write["seconds"] * 17 / 16, owner_of(h, write, hashes)
    faults = [fault for fault in h.fault if fault["t0"] < due and write["t0"] < fault["t1"] + FAILOVER]
    if owner is not None:
        ended = next((m["t1"] for m in h.owners if m["t1"] > write["t0"] and owner not in m["live"]), h.owners[-1]["t1"])
        faults = [fault for fault in faults if ended < fault["t1"] + FAILOVER]
    return max([0] + [fault["t1"] + FAILOVER + CALL for fault in faults])


def no_read_or_fork_gets_a_record_a_sixteenth_after_its_retention(h):
    """A stream's later records stay for as long as a renewed one does."""
    hashes, renewals = {e["stream"]: e["hash"] for e in h.life_hash}, {}
    for birth, rest in lives(h, "retention"):
        until = 0
        for write in [birth] + [e for e in rest if e["op"]["do"] == "append"]:
            renewals[write["t1"]] = until = max(until, renewed_until(h, write, hashes))
    for look, write in ages(h):
        if look["t0"] > max(write["t1"], renewals[write["t1"]]) + write["seconds"] * 17 / 16:
            yield unless(look["got"]["first"] >= write["got"]["next"], look, write)


def answered(events):
    return [e for e in events if e["got"]["result"] not in ("refused", "unknown")]


def a_stream_does_not_expire_early(h):
    for birth, rest in lives(h, "retention", "ttl", "expires_at"):
        uses = [birth] + [e for e in answered(rest) if e["got"]["result"] not in ABSENT]
        for e in answered(rest):
            renewed = max([birth["t0"]] + [use["t0"] for use in uses if use["t1"] < e["t0"]])
            due = {"ttl": renewed + e["seconds"], "expires_at": e.get("due")}.get(e["rule"])
            if not due or e["t1"] < due:
                yield unless(e["got"]["result"] not in ABSENT, e, birth)


def an_expired_stream_is_gone_for_good(h):
    """A TTL is given a minute's grace, since the documents do not say how late it may be."""
    for birth, rest in lives(h, "ttl", "expires_at"):
        for e in answered(rest):
            earlier = [other for other in rest if other is not e and other["t0"] < e["t1"]]
            seen_gone = any(other["got"]["result"] in ABSENT and other["t1"] < e["t0"] for other in earlier)
            idle = e["t0"] - max(other["t1"] for other in [birth, *earlier])
            if seen_gone or (e["t0"] > e["due"] + 0.01 if e["rule"] == "expires_at" else idle > e["seconds"] + 60):
                yield unless(e["got"]["result"] in ABSENT, e, birth)


def a_fork_outlives_its_sources_retention_and_expiry(h):
    written = {}
    for e in h.life:
        if e["got"]["result"] in ("created", "appended"):
            first = e["got"]["next"] - len(e["op"]["records"])
            written |= {(e["op"]["stream"], first + n): value for n, value in enumerate(e["op"]["records"])}
    for birth, rest in lives(h, "retention", "ttl", "expires_at"):
        for e in rest:
            if e["got"]["result"] == "read" and (source := birth["op"].get("source")):
                got, point = e["got"], birth["got"]["next"] - 1
                inherited = zip(range(got["first"], point), got["records"])
                same = all(written.get((source, n), value) == value for n, value in inherited)
                yield unless(same and (e["rule"] == "retention" or got["first"] == 0), e, birth)
