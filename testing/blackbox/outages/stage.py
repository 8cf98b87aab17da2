"""A cluster under a steady load, which meets each documented failure in turn, and for long."""

import asyncio
import subprocess

from floods import patience
from outages import forgeries
from outages.claims import KEPT_ALIVE, Claims
from outages.faults import Faults
from outages.safety import History
from outages.ownership import record_ownership
from outages.timeliness import describe
from rig import load
from rig.cluster import NODES, Cluster
from rig.record import Recorder
from rig.wire import until

__all__ = ["observe", "History", "FORGERIES", "describe"]
FORGERIES = forgeries.FORGERIES | patience.FORGERIES
WORKERS = range(3)


async def refuse_empty_database(cluster, recorder):
    cluster.kill(*NODES)
    subprocess.run(["psql", "-q", cluster.lab["sql_url"], "-c", "create database empty"], check=True)
    mark = len(cluster.logs()[0])
    cluster.start(0, database="empty")
    await until(lambda: asyncio.to_thread(cluster.nodes[0].poll), 20)
    said = cluster.logs()[0][mark:]
    named = "the database is behind the bucket" in said or "belongs to another cluster" in said
    recorder.claim("a node refuses an empty database", [bool(cluster.nodes[0].poll()), named], [True, True])
    recorder.claim("freshet verify then finds the bucket sound", await cluster.verify(), 0)


async def observe(out):
    recorder = Recorder(out / "run.jsonl")
    with Cluster(out, lowest_port=6000) as cluster:
        await cluster.up()
        loads = [await load.start(cluster, worker) for worker in WORKERS]
        claims = Claims(cluster.ports, recorder)
        await claims.in_calm()
        keeping = [asyncio.create_task(claims.keep_alive(stream)) for stream in KEPT_ALIVE]
        hot = [stream for worker in WORKERS for stream in load.hot_streams(worker)]
        hashes = {stream: (await cluster.admin(0, f"/owner/{stream}")).json()["hash"] for stream in hot}
        recording = asyncio.create_task(record_ownership(cluster, recorder, hashes))
        await Faults(cluster, recorder, hot).run()
        assert not recording.done(), recording.exception()
        for task in (*keeping, recording):
            task.cancel()
        for process in loads:
            process.stdin.close()
        await claims.after_faults()
        assert not any([process.wait() for process in loads]), "a load process failed"
        await load.read_back(out, cluster.ports, recorder)
        recorder.claim("no node exited by itself", [node.poll() for node in cluster.nodes.values()], [None] * len(NODES))
        await refuse_empty_database(cluster, recorder)
