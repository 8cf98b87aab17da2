"""Which node had each busy stream in each of its epochs. It excuses nothing, and is shown beside a late delivery."""

import asyncio
from itertools import cycle
from urllib.parse import urlsplit

from rig.cluster import NODES
from rig.wire import call


async def record_ownership(cluster, recorder, hashes):
    """Asks the nodes in turn for their maps, so an epoch that lasts under a tenth of a second can be missed."""
    seen = set()
    for node in cycle(NODES):
        await asyncio.sleep(0.1)
        answer = await call(cluster.admins[node], "GET", "/cluster", patience=0.2)
        if answer.status != 200:
            continue
        view = answer.json()
        owners = {member["epoch"]: cluster.ports.index(urlsplit(member["url"]).port) for member in view["nodes"]}
        for stream, name_hash in hashes.items():
            shard = [shard for shard in view["shards"] if shard["start"] <= name_hash][-1]
            if shard["owner"] in owners and (stream, shard["stream_epoch"]) not in seen:
                seen.add((stream, shard["stream_epoch"]))
                recorder.note("ownership", stream=stream, epoch=shard["stream_epoch"], node=owners[shard["owner"]])


def owners_from(h, ack):
    """The owner that acknowledged, and the next two, with when each was first seen."""
    owners_seen = [t for t in getattr(h, "ownership", []) if t["stream"] == ack["stream"] and 0 <= t["epoch"] - ack["epoch"] <= 2]
    return [f"node {t['node']} had epoch {t['epoch']} at {t['t1']:.2f}" for t in owners_seen]
