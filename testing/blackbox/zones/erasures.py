"""Erasures while nodes fail, and then a purge, after which every bucket is searched for the erased records."""

import asyncio
import itertools
import os
import random
import re
from urllib.parse import quote

from churn.workload import Workload
from rig.record import middle, unless
from rig.script import BYTES
from rig.wire import call, fork_of, path, until

NO_TOKEN = {"Authorization": None}
UNANSWERED = (0, 429, 503)


class Erasures(Workload):
    async def run(self):
        self.numbers = itertools.count()
        self.erased = {}
        self.bystanders = {}
        await self.every(2, self.erase_a_user)

    async def insist(self, method, target, body=b"", headers=None):
        """The first answer that settles the request."""
        async def is_settled():
            answers.append(await call(self.any_port(), method, target, body, headers))
            return answers[-1].status not in UNANSWERED

        answers = []
        await until(is_settled, 90)
        return answers[-1]

    async def erase_a_user(self):
        """The user's stream has a fork and a fork's fork under other names. Half of the time it has been deleted already."""
        user = f"users/{next(self.numbers)}"
        family = [f"{user}/chat", f"shared/{user}", f"reshared/{user}"]
        bystander = f"{user}-other/chat"
        records = {stream: os.urandom(4096) for stream in (*family, bystander)}
        for stream, source in zip(records, (None, *family[:2], None)):
            if (await call(self.any_port(), "PUT", path(stream), records[stream], BYTES | (fork_of(source) if source else {}))).status != 201:
                return  # A create that is in doubt could land after the erasure, which does not reserve names.
        await asyncio.sleep(random.uniform(0, 8))
        if random.random() < 0.5:
            await self.insist("DELETE", path(family[0]))
        answer = await self.insist("POST", f"/v1/erase?prefix={user}/")
        statuses = [(await self.insist("GET", path(stream))).status for stream in records]
        self.note("erasure", user=user, status=answer.status, said=answer.body.decode(), family=statuses[:3], bystander=statuses[3])
        self.bystanders[bystander] = records.pop(bystander)
        self.erased |= records

    async def stored_bytes(self):
        """Every object of the main bucket and the log buckets, straight from the store."""
        port = self.cluster.routes["store0"][1]
        turns = asyncio.Semaphore(64)

        async def get(target):
            async with turns:
                return (await call(port, "GET", target, headers=NO_TOKEN)).body

        targets = []
        for bucket in ("freshet", *self.cluster.buckets.values()):
            after = ""
            while keys := re.findall("<Key>(.*?)</Key>", (await get(f"/{bucket}?list-type=2&start-after={quote(after)}")).decode()):
                targets += [f"/{bucket}/{key}" for key in keys]
                after = keys[-1]
        return dict(zip(targets, await asyncio.gather(*map(get, targets))))

    async def conclude(self):
        async def is_purged():
            answer = await self.cluster.admin(0, "/purge")
            return answer.status == 200 and (answer.json()["completed"] or {"id": -1})["id"] >= purge["id"]

        await asyncio.gather(*(self.erase_a_user() for _ in range(5)))
        purge = (await call(self.cluster.admins[0], "POST", "/purge")).json()
        self.claim("a purge completes within 90 s", await until(is_purged, 90))
        objects = await self.stored_bytes()

        def holders(record):
            return [key for key, body in objects.items() if record[2000:2032] in body]

        for stream, record in self.erased.items():
            self.note("search", stream=stream, holders=holders(record))
        found = sum(bool(holders(record)) for record in self.bystanders.values())
        self.claim("the search finds most of the records that were not erased", found > len(self.bystanders) / 2 or found)


def an_erasure_deletes_every_fork_and_nothing_else(h):
    for erasure in h.erasure:
        yield unless(erasure["status"] == erasure["bystander"] == 200 and set(erasure["family"]) <= {404, 410}, erasure)


def after_a_purge_no_bucket_has_an_erased_record(h):
    return (unless(not search["holders"], search) for search in h.search)


FORGERIES = {
    an_erasure_deletes_every_fork_and_nothing_else: lambda h: middle(h.erasure).update(family=[404, 404, 200]),
    after_a_purge_no_bucket_has_an_erased_record: lambda h: middle(h.search).update(holders=["/freshet/runs/1"]),
}
