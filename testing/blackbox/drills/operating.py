"""What docs/operating.md says of logs, metrics and the bill."""

import asyncio
import json
import re
from time import monotonic as now

from rig.script import CREATE
from rig.wire import call

METRICS = """
    requests_total batch_items_total readers request_duration_seconds refusals_total store_requests_total
    store_request_duration_seconds store_bytes_total log_lag_seconds checkpoint_lag_seconds store_silence_seconds
    database_silence_seconds ready merges_due runs shards events_total cluster_nodes cluster_shards memory_bytes
    memory_limit_bytes warm_streams
""".split()


async def logs_metrics_and_the_bill_are_as_described(node):
    async def metrics():
        return (await call(node.admin, "GET", "/metrics")).body.decode()

    async def log_puts():
        series = re.findall(r"^freshet_store_requests_total{(.*)} (\d+)", (await metrics()).lower(), re.M)
        return sum(int(count) for labels, count in series if 'folder="log"' in labels and 'method="put' in labels)

    async def write(until):
        """Each of one writer's appends takes a batch of its own."""
        batches = 0
        while now() < until:
            batches += (await node.send("POST", "confidential", [0], CREATE)).status == 204
        return batches

    await node.start("--log-format=json", "--log-puts-per-s=10")
    await node.batch({"create": {"stream": "confidential"}})
    t0, before = now(), await log_puts()
    batches = max(await asyncio.gather(*(write(t0 + 5) for _ in range(20)))) / (now() - t0)
    rate = (await log_puts() - before) / (now() - t0)
    node.claim("--log-puts-per-s caps the batches", 0 < batches < 11 or batches)
    node.claim("each takes at most two PUTs, and in the first lap their blanks", 0 < rate < 4 * 11 or rate)
    await asyncio.sleep(1)
    before = await log_puts()
    await asyncio.sleep(5)
    node.claim("a node with nothing to write sends none", await log_puts(), before)
    shown = await metrics()
    for name in METRICS:
        node.claim(f"there is a metric {name}", f"# TYPE freshet_{name.removesuffix('_total')}" in shown)
    node.claim("no metric and no log line names a stream", ["confidential" in text for text in (shown, node.log())], [False] * 2)
    for line in node.log().splitlines():
        node.claim("a log line has the usual fields", {"timestamp", "level", "target", "message"} <= set(json.loads(line)))


DRILLS = [logs_metrics_and_the_bill_are_as_described]
