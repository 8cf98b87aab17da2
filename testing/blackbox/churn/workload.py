"""What the workloads that run through the upheaval have in common."""

import asyncio
import itertools
import random
from time import monotonic as now

from churn.operations import perform

WAYS = {"http/1.1": 12, "batch": 7, "http/2": 1}
values = itertools.count()


def fresh(count=1):
    """Records that no other append has."""
    return [next(values) for _ in range(count)]


class Workload:
    """After `prepare`, `run` goes on until `running` is unset, and `conclude` looks once more when the cluster is calm."""

    def __init__(self, cluster, recorder, tasks):
        self.cluster, self.note, self.claim = cluster, recorder.note, recorder.claim
        self.spawn, self.running = tasks.create_task, True

    def any_port(self):
        return random.choice(self.cluster.ports)

    async def every(self, seconds, begin):
        """Does not wait for one before it begins the next."""
        while self.running:
            self.spawn(begin())
            await asyncio.sleep(random.uniform(0.5, 1.5) * seconds)

    async def do(self, kind, op, way=None, **marks):
        way, port, t0 = way or random.choices(list(WAYS), WAYS.values())[0], self.any_port(), now()
        got = await perform(port, op, way)
        self.note(kind, t0=t0, node=self.cluster.ports.index(port), way=way, op=op, got=got, **marks)
        return got

    async def prepare(self, key):
        pass

    async def conclude(self):
        pass
