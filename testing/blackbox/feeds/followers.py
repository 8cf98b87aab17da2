"""Readers of the change feed, alone and in a group, which do just what docs/feed.md asks and are cut off at any line."""

import asyncio
import json
import random
from contextlib import aclosing, suppress
from time import monotonic as now

from churn.workload import Workload
from feeds.writers import PREFIX
from rig.command import freshet
from rig.wire import BROKEN, call, lines, until

SECONDS_OF_SILENCE = 5


async def feed_lines(port, position, records, live=True):
    """The lines of one answer, until it ends, breaks or falls silent."""
    request = {"prefix": PREFIX, "from": position, "records": records, "live": live}
    with suppress(*BROKEN, StopAsyncIteration):
        async with aclosing(lines(port, "POST", "/v1/feed", request)) as answer:
            while True:
                async with asyncio.timeout(SECONDS_OF_SILENCE):
                    line = await anext(answer)
                if line:
                    yield json.loads(line)


class Follower:
    """Notes a page at each position, and forgets the changes that no position followed."""

    def __init__(self, workload, name, position, records):
        self.workload, self.name, self.position, self.records = workload, name, position, records

    async def ask(self, seconds, live=True, is_restless=False):
        """Whether it has caught up. A restless one hangs up at any line, and most often in the middle of catching up."""
        t0 = now()
        start = self.position
        changes = []
        is_up_to_date = False
        async with aclosing(feed_lines(self.workload.any_port(), self.position, self.records, live)) as answer:
            async for line in answer:
                if "change" in line:
                    changes.append(line["change"])
                elif "position" in line:
                    is_up_to_date = line["up_to_date"]
                    self.workload.note(
                        "page", t0=t0, reader=self.name, records=self.records, start=self.position, position=line["position"],
                        changes=changes, up_to_date=is_up_to_date,
                    )
                    self.position = line["position"]
                    changes = []
                else:
                    self.workload.note("feed_remark", reader=self.name, line=line)
                is_catching_up = "position" in line and not is_up_to_date and line["position"] != start
                if now() > t0 + seconds or is_restless and random.random() < (0.5 if is_catching_up else 0.003):
                    break
        return is_up_to_date


class Followers(Workload):
    async def run(self):
        self.followers = []
        await asyncio.gather(
            self.follow("steady", "start", True, seconds=15),
            self.follow("restless", "start", True, seconds=0.7, is_restless=True),
            self.follow("restless without records", "start", False, seconds=1.5, is_restless=True),
            self.follow("sleepy", "start", True, seconds=8, rest=25, live=False),
            self.follow("sleepy and restless", "start", False, seconds=3, rest=10, is_restless=True),
            self.follow("late", "start", True, seconds=3, delay=60),
            self.follow("from now", "now", True, seconds=3, delay=30),
        )

    async def follow(self, name, start, records, rest=0.2, delay=0, **manner):
        await asyncio.sleep(delay)
        follower = Follower(self, name, start, records)
        self.followers.append(follower)
        while self.running:
            await follower.ask(**manner)
            await asyncio.sleep(random.uniform(0, rest))

    async def conclude(self):
        async def catch_up(follower):
            self.claim(f"the follower `{follower.name}` catches up", await until(lambda: follower.ask(60, live=False), 60))

        await asyncio.gather(*map(catch_up, self.followers))


class Group(Workload):
    """Workers that join, leave, vanish, come back under their old names, and outlast their leases."""

    async def run(self):
        async def come_and_go(worker):
            while self.running:
                await self.work(worker, now() + random.uniform(3, 25))
                await asyncio.sleep(random.uniform(0, 6))

        await asyncio.gather(*(come_and_go(f"worker-{number}") for number in range(4)))

    async def commit(self, worker, **fields):
        """Sends it until it is answered."""
        request = {"group": "groups/checked", "prefix": PREFIX, "worker": worker, "lease": 4}
        request |= {name: value for name, value in fields.items() if value is not None}
        deadline = now() + 120
        while now() < deadline:
            t0 = now()
            answer = await call(self.any_port(), "POST", "/v1/feed/commit", request, patience=3)
            if answer.status == 200:
                self.note("commit", t0=t0, worker=worker, sent=fields.get("generation"), generation=answer.json()["generation"])
                return answer.json()
            if answer.status not in (0, 429, 503):
                self.claim("a commit gets a documented answer", [answer.status, answer.body.decode()], [200])
            await asyncio.sleep(0.2)
        raise TimeoutError("no commit was answered for two minutes")

    async def work(self, worker, deadline, to_the_end=False):
        """With `to_the_end`, returns True once it is the only worker and has caught up."""
        share = await self.commit(worker)
        generation = share["generation"]
        position = share["position"]

        async def keeps_its_share():
            nonlocal share, generation, position
            if random.random() < 0.02 and not to_the_end:
                await asyncio.sleep(6)  # Longer than its lease.
            is_busy = not share["rebalance"] and position is not None and random.random() < 0.5
            share = await self.commit(worker, generation=generation, position=position, busy=is_busy)
            if share["generation"] == generation:
                return True
            generation = share["generation"]
            position = share["position"]
            return False

        while now() < deadline:
            commit_at = now() + 1
            if position:
                is_alone = share["workers"] == 1 and not share["rebalance"]
                async with aclosing(feed_lines(self.any_port(), position, records=True)) as answer:
                    async for line in answer:
                        if "change" in line:
                            self.note("work", reader="group", worker=worker, generation=generation, changes=[line["change"]])
                        position = line.get("position", position)
                        if to_the_end and is_alone and line.get("up_to_date"):
                            return True
                        if now() > commit_at:
                            if not await keeps_its_share() or now() > deadline or to_the_end and share["workers"] == 1 and not is_alone:
                                break
                            commit_at = now() + 1
            await asyncio.sleep(0.2)
            await keeps_its_share()
        if random.random() < 0.5:
            await self.commit(worker, generation=generation, position=position, leave=True)
        return False

    async def conclude(self):
        self.claim("a last worker takes over the whole group, and catches up", await self.work("last", now() + 60, to_the_end=True))


class Exports(Workload):
    """Exports to one directory again and again, and kills some of them."""

    async def export(self, patience):
        servers = self.cluster.urls(self.cluster.ports)
        flags = ["--to", self.cluster.out / "export", "--format=jsonl", "--file-size=4KiB", "--server", servers]
        return await freshet("export", PREFIX, *flags, patience=patience)

    async def run(self):
        while self.running:
            await self.export(random.choice((0.5, 1, 2, 20)))
            await asyncio.sleep(random.uniform(0, 8))

    async def conclude(self):
        ran = await self.export(90)
        self.claim("the last export succeeds", ran.code and ran.error, 0)
        for file in sorted((self.cluster.out / "export").glob("part-*.jsonl")):
            changes = [
                {
                    "stream": row["stream"], "first": row["seq"], "next": row["seq"] + 1, "records": [row["json"]],
                    "timestamps_ms": [row["timestamp_ms"]], "headers": [row.get("headers")],
                }
                for row in map(json.loads, file.read_text().splitlines())
            ]
            self.note("work", reader="export", changes=changes)
