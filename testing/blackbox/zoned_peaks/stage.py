"""The peaks, with the WAL in three fast log buckets, one of which fails while nodes do."""

import asyncio
from contextlib import asynccontextmanager
from urllib.parse import urlsplit

from peaks import stage as peaks
from peaks.cluster import PinnedCluster
from peaks.faults import BusyFaults
from peaks.stage import FORGERIES, History, describe
from rig.cluster import NODES
from rig.wire import call

__all__ = ["FORGERIES", "History", "describe", "observe"]
FLAGS = [f"--log-store=s3://log--az{zone}--x-s3" for zone in range(3)]


class DirectCluster(PinnedCluster):
    """Its nodes reach the store without a link, which could not carry the PUTs of three fast buckets."""

    def environment(self, node):
        return super().environment(node) | {"AWS_ENDPOINT_URL": self.lab["store_url"]}


class BucketFaults(BusyFaults):
    def rounds(self):
        everyone = len(NODES)
        single = (self.kill, self.pause, self.cut_peers, self.terminate)
        return [
            (0.68, [(self.database_down, everyone), *((fault, 1) for fault in single), (self.kill_after_database_down, everyone)]),
            (0.68, [(self.bucket_silent_and_kill, 1), (self.bucket_silent_and_pause, 1), (self.bucket_down_and_kill_twice, 2)]),
            (0.82, [(self.bucket_silent_and_kill, 1), (self.bucket_emptied_and_kill, 1)]),
        ]

    async def first_bucket(self, method, route, body=b""):
        answer = await call(urlsplit(self.cluster.lab["store_url"]).port, method, f"/_log/0/_lab/{route}", body)
        assert answer.status == 200, answer
        return answer

    @asynccontextmanager
    async def failing(self, **faults):
        well = (await self.first_bucket("GET", "conditions")).json()
        await self.first_bucket("POST", "conditions", well | {"faults": well["faults"] | faults})
        await asyncio.sleep(1)
        yield
        metrics = [(await self.cluster.admin(node, "/metrics")).body for node in NODES]
        self.claim("`working_log_buckets` shows the fault", any(b"\nfreshet_working_log_buckets 2" in text for text in metrics))
        await self.first_bucket("POST", "conditions", well)

    async def bucket_silent_and_kill(self, node):
        async with self.failing(hang_rate=1.0, hang_ms=60_000):
            await self.kill(node)

    async def bucket_silent_and_pause(self, node):
        async with self.failing(hang_rate=1.0, hang_ms=60_000):
            await self.pause(node)

    async def bucket_down_and_kill_twice(self, first, second):
        async with self.failing(outage=True):
            await self.kill_twice(first, second)

    async def bucket_emptied_and_kill(self, node):
        """It comes last, since no other bucket may fail until every node has been restarted."""
        await self.first_bucket("POST", "empty")
        await asyncio.sleep(0.5)
        await self.kill(node)


async def observe(out):
    await peaks.observe(out, FLAGS, DirectCluster, BucketFaults)
