"""A prefix that gains and loses names while it is listed page by page, each page from another node."""

import itertools
import random
from math import inf
from time import monotonic as now

from churn.operations import listing
from churn.workload import Workload
from rig.record import unless
from rig.wire import call


class Catalogue(Workload):
    async def run(self):
        self.numbers, self.made = itertools.count(), []
        self.spawn(self.every(0.1, self.add))
        self.spawn(self.every(0.25, self.remove))
        self.spawn(self.every(0.5, self.glance))
        await self.every(1, self.conclude)

    async def add(self):
        name = f"shelf/{random.randrange(4096):x}{random.choice('/.-_~Z')}{next(self.numbers)}"
        if (await self.do("shelving", {"do": "create", "stream": name, "records": [1]}))["result"] == "created":
            self.made.append(name)

    async def remove(self):
        if self.made:
            await self.do("shelving", {"do": "delete", "stream": self.made.pop(random.randrange(len(self.made)))})

    async def glance(self):
        """At streams that are being forked and deleted, or are expiring."""
        target = f"/v1/streams?prefix={random.choice(('life', 'family'))}/{random.randrange(1, 10)}"
        answer = await call(self.any_port(), "GET", target)
        self.note("page", target=target, status=answer.status)

    async def conclude(self):
        t0, streams = now(), await listing(self.any_port, "shelf/", random.choice((100, 300, 1000)))
        if streams is not None:
            self.note("listing", t0=t0, names=[stream["name"] for stream in streams])


def shelvings(h, do):
    return {e["op"]["stream"]: e for e in h.shelving if e["op"]["do"] == do and e["got"]["result"] != "refused"}


def no_stream_makes_a_page_fail(h):
    return (unless(e["status"] in (200, 429, 503), e) for e in h.page if e["status"])


def a_listing_is_in_order_and_names_nothing_twice(h):
    return (unless(e["names"] == sorted(set(e["names"]), key=str.encode), e["t0"]) for e in h.listing)


def a_listing_has_every_stream_that_exists_throughout(h):
    creations, deletions = shelvings(h, "create"), shelvings(h, "delete")
    for e in h.listing:
        there = {name for name, c in creations.items() if c["got"]["result"] == "created" and c["t1"] < e["t0"]}
        missing = [name for name in there.difference(e["names"]) if deletions.get(name, {"t0": inf})["t0"] > e["t1"]]
        yield unless(not missing, e["t0"], missing)


def a_listing_has_nothing_deleted_refused_or_not_durable(h):
    """What was listed and then vanished undeleted was not durable."""
    creations, deletions = shelvings(h, "create"), shelvings(h, "delete")
    lasting = set(deletions).union(max(h.listing, key=lambda e: e["t0"])["names"])
    for e in h.listing:
        gone = {name for name, d in deletions.items() if d["got"]["result"] == "deleted" and d["t1"] < e["t0"]}
        wrong = [name for name in e["names"] if name in gone or name not in creations or name not in lasting]
        yield unless(not wrong, e["t0"], wrong)
