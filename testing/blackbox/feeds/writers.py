"""The changes that feeds must report. Most streams are seldom written, since a later change would hide a missed one."""

import asyncio
import itertools
import random
from time import monotonic as now

from churn.workload import Workload
from rig.clients import Client
from rig.wire import call, fork_of, path

PREFIX = "fed/"
LOGS = [f"{PREFIX}log/{number}" for number in range(60)]
LIVES = [f"{PREFIX}life/{number}" for number in range(100)]


def headers_of(value):
    """The headers that a record under the prefix is sent with. A third have none."""
    return {"Value": value, "é": ""} if int(value.split(".")[1]) % 3 else None


def has_its_headers(seen):
    """A record without headers may come with null or an empty object."""
    headers = seen.get("headers") or [None] * len(seen["records"])
    return [each or None for each in headers] == list(map(headers_of, seen["records"]))


class ClientWithHeaders(Client):
    async def post(self, node, target, body, *rest):
        for item in body:
            item["append"]["headers"] = list(map(headers_of, item["append"]["records"]))
        return await super().post(node, target, body, *rest)


class Writers(Workload):
    def __init__(self, cluster, recorder, tasks):
        super().__init__(cluster, recorder, tasks)
        self.client = ClientWithHeaders(cluster.ports, recorder)
        self.numbers = itertools.count()
        self.resting = list(LIVES)

    async def run(self):
        await asyncio.gather(self.every(0.15, self.append), self.every(0.15, self.change_a_life), self.every(1, self.read_headers))

    async def append(self):
        """To one stream that is never written again, and to two that are."""
        streams = [f"{PREFIX}once/{next(self.numbers)}", random.choice(LOGS), random.choice(LOGS[:4])]
        await self.client.batch(self.cluster.ports.index(self.any_port()), streams)

    async def item(self, do, **fields):
        answer = await call(self.any_port(), "POST", "/v1/batch", [{do: fields}])
        return answer.json()[0] if answer.status == 200 else {}

    async def change_a_life(self):
        """Creates a stream, or else closes or deletes it. A name is given up once a change to it is in doubt."""
        if not self.resting:
            return
        stream = self.resting.pop(random.randrange(len(self.resting)))
        t0 = now()
        found = (await self.item("inspect", stream=stream)).get("found")
        do = "create" if not found else "delete" if found["closed"] else random.choice(("close", "delete"))
        got = await self.item(do, stream=stream)
        if got and "error" not in got and "found" not in got:  # A create that finds its stream has changed nothing.
            state = found or got["created"]
            self.note("transition", t0=t0, stream=stream, do=do, id=state["id"])
        is_in_doubt = not got or got.get("error", {}).get("code") == "unknown"
        self.resting.append(f"{stream}x" if is_in_doubt else stream)

    async def read_headers(self):
        """From a stream or a new fork of it, by a batch read and as numbered records."""
        stream = random.choice(LOGS)
        if random.random() < 0.5:
            source = stream
            stream = f"forks/{next(self.numbers)}"
            await call(self.any_port(), "PUT", path(stream), headers=fork_of(source))
        if read := (await self.item("read", stream=stream)).get("read"):
            self.note("headers", stream=stream, records=read["records"], headers=read.get("headers"))
        answer = await call(self.any_port(), "GET", path(stream, "offset=-1&format=records"))
        if answer.status == 200:
            records = answer.json()
            self.note("headers", stream=stream, records=[r["json"] for r in records], headers=[r.get("headers") for r in records])

    async def conclude(self):
        async def inspect(stream):
            got = await self.item("inspect", stream=stream)
            self.note("last_state", stream=stream, found=got.get("found"), code=got.get("error", {}).get("code"))

        await asyncio.gather(*(inspect(name[:length]) for name in self.resting for length in range(len(name.rstrip("x")), len(name) + 1)))
