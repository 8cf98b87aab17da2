"""What docs/recovering.md says of work that keeps crashing nodes. A proxy kills the node when it asks the store for the poison."""

import asyncio

from drills.solo import ON_S3, aws, meddling_proxy, stand_in_store
from rig.wire import call, until

STREAMS = [f"s/{n}" for n in range(40)]
WRITING_A_RUN = b"PUT /freshet/runs/"


class Poisoned:
    """A node that was killed with some records in runs and some only in its log."""

    def __init__(self, node):
        self.node, self.records, self.poison, self.deaths = node, dict.fromkeys(STREAMS, b""), None, 0

    async def set_up(self):
        self.store = aws(await meddling_proxy(await stand_in_store("--latency=uniform:5-15"), self.meddle))
        await self.start()
        await self.write()
        await self.node.stop()
        await self.start()
        return self

    def meddle(self, data):
        """A dead node's last requests can arrive while the next is starting, and must not kill that."""
        if self.poison and data.startswith(self.poison) and self.node.process.poll() is None and "joined" in self.node.log():
            self.node.kill()
            self.deaths += 1
        return data

    async def reading_its_log(self):
        return b"GET /freshet/log/%d-" % (await call(self.node.admin, "GET", "/cluster")).json()["node_epoch"]

    async def start(self):
        await self.node.start(*ON_S3, "--checkpoint-every=1h", **self.store)

    async def write(self):
        for stream, record in zip(STREAMS, await asyncio.gather(*(self.node.noise(stream, 100) for stream in STREAMS))):
            self.records[stream] += record

    async def crash_loop(self, poison, enough):
        """Restarts the node, as an operator's supervisor would, until `enough()`."""
        async def restarted():
            if not (done := enough()) and self.node.process.poll() is not None:
                await self.start()
            return done

        await self.write()
        self.node.kill()
        self.poison, self.deaths = poison, 0
        return await until(restarted, 90)

    async def whole(self):
        replays = await asyncio.gather(*map(self.node.replay, STREAMS))
        return [body for body, _ in replays] == list(self.records.values())


async def a_log_that_crashes_its_readers_is_quarantined_and_nothing_is_lost(node):
    victim = await Poisoned(node).set_up()
    node.claim("the log says so", await victim.crash_loop(await victim.reading_its_log(), lambda: "is quarantined" in node.log()))
    node.claim("at most 7 nodes died", victim.deaths <= 7 or victim.deaths)
    node.claim("so does the status", "quarantined" in (await node.command("cluster", "status")).text.lower())
    for method, body in (("GET", b""), ("PUT", b""), ("POST", [0])):
        await node.expect(f"a {method} gets 500", [500], method, STREAMS[0], body)
    victim.poison = None
    node.claim("retry succeeds", (await node.command("cluster", "retry")).code, 0)
    node.claim("every record is there", await until(victim.whole, 20))


async def quarantined_work_is_retried_by_itself_after_30_s(node):
    victim = await Poisoned(node).set_up()
    assert await victim.crash_loop(await victim.reading_its_log(), lambda: "is quarantined" in node.log())
    victim.poison = None
    node.claim("nothing is tried for a while", await until(victim.whole, 20), False)
    node.claim("and then every record is there", await until(victim.whole, 15))


async def a_recovery_that_crashes_some_times_loses_nothing(node):
    """After a few crashes a log is replayed shard by shard, and those replays are crashed too."""
    victim = await Poisoned(node).set_up()
    for deaths in (1, 2, 3, 4, 6):
        node.claim(f"it dies {deaths} times", await victim.crash_loop(WRITING_A_RUN, lambda: victim.deaths >= deaths))
        victim.poison = None
        await victim.start()
        await node.command("cluster", "retry")
        node.claim(f"every record is there after {deaths}", await until(victim.whole, 40))
    await node.stop()
    await victim.start()
    node.claim("and after a restart", await victim.whole())


DRILLS = [
    quarantined_work_is_retried_by_itself_after_30_s, a_log_that_crashes_its_readers_is_quarantined_and_nothing_is_lost,
    a_recovery_that_crashes_some_times_loses_nothing,
]
