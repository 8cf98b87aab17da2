"""What docs/promises.md says of an old backup that is put back under running nodes."""

import asyncio
import itertools
import random

from rig.cluster import NODES
from rig.wire import call, path, until

BEHIND = "the database is behind the bucket"
STREAMS = [f"restored/{n}" for n in range(32)]


async def restore_under_running_nodes(cluster, recorder):
    """It may ruin the cluster, so it comes last. The latest state may then be refused, but must not lose a record."""
    def claim(says, *outcome):
        recorder.claim(f"a backup under running nodes: {says}", *outcome)

    async def write(stream):
        for value in itertools.count():
            answer = await call(random.choice(cluster.ports), "POST", path(stream), [value], {"Freshet-Create": "true"})
            if answer.status == 204:
                acknowledged[stream].append([answer.number("freshet-first-seq"), value])
            await asyncio.sleep(0.05)

    async def all_exited():
        return None not in [node.poll() for node in cluster.nodes.values()]

    async def settled():
        return await all_exited() or await cluster.whole()

    acknowledged, backup = {stream: [] for stream in STREAMS}, cluster.spare
    writers = [asyncio.create_task(write(stream)) for stream in STREAMS]
    await backup.copy(cluster.primary.port)
    cluster.kill(0)
    cluster.start(0)
    await asyncio.sleep(3)
    await until(cluster.whole, 60)
    marks = [len(log) for log in cluster.logs()]
    await cluster.primary.crash()
    await backup.start(standbys="")
    claim("every node exits within 30 s", await until(all_exited, 30))
    claim(f"saying `{BEHIND}`", [BEHIND in log[mark:] for log, mark in zip(cluster.logs(), marks)], [True] * len(NODES))
    for writer in writers:
        writer.cancel()
    cluster.kill(*NODES)
    await backup.crash()
    await cluster.primary.start()
    marks = [len(log) for log in cluster.logs()]
    for node in NODES:
        cluster.start(node)
    await until(settled, 60)
    if await all_exited():
        return claim("the latest state is refused in so many words", BEHIND in cluster.logs()[0][marks[0] :])
    claim("the latest state passes verify", await cluster.verify(), 0)
    for stream, acks in acknowledged.items():
        answer = await call(cluster.ports[0], "GET", path(stream))
        records = answer.json() if answer.status == 200 else []
        claim(f"and has all of {stream}", [bool(acks), [[n, value] for n, value in acks if records[n : n + 1] != [value]]], [True, []])
