"""One process of load, which runs until its standard input closes.

Plain appends and reads do not wait for earlier ones, so a node that was away wakes up to requests
that were sent after its successor had acknowledged others.
"""

import asyncio
import itertools
import os
import random
import subprocess
import sys
from pathlib import Path
from time import monotonic as now

from rig import record
from rig.clients import Client
from rig.wire import call, path


def hot_streams(worker):
    return [f"hot/{worker}/{n}" for n in range(8)]


async def start(cluster, worker, module="rig.load"):
    """Starts a load process, which the cluster kills if it still runs at the cluster's end."""
    streams = [*hot_streams(worker), f"race/{worker}", f"still/{worker}"]
    await asyncio.gather(*(call(cluster.ports[0], "PUT", path(stream)) for stream in streams))
    line = [sys.executable, "-Bm", module, cluster.out, *map(str, [worker, *cluster.ports])]
    process = subprocess.Popen(line, stdin=subprocess.PIPE)
    cluster.loads.append(process)
    return process


async def read_back(out, ports, recorder):
    """Replays, from every node, each stream that a client tried to write and has not replayed itself."""
    client, nodes, events = Client(ports, recorder), range(len(ports)), record.load(out)
    streams = sorted({append["stream"] for append in events["append"]} - {final["stream"] for final in events["final"]})
    for start in range(0, len(streams), 32):
        await asyncio.gather(*(client.replay(node, s) for s in streams[start : start + 32] for node in nodes))


async def read_back_and_verify(cluster, recorder):
    await read_back(cluster.out, cluster.ports, recorder)
    recorder.claim("freshet verify finds the bucket sound", await cluster.verify(), 0)


class Load:
    def __init__(self, client, tasks):
        self.client, self.spawn = client, tasks.create_task
        self.running = True

    def any_node(self):
        return random.randrange(len(self.client.ports))

    async def every(self, seconds, request):
        while self.running:
            self.spawn(request())
            await asyncio.sleep(random.uniform(0.5, 1.5) * seconds)

    async def retry_until_done(self, stream, values, producer, **marks):
        """Sends a producer's append to one node after another, and sometimes to two at once."""
        def send():
            return self.client.append(self.any_node(), stream, values, producer, **marks)

        deadline = now() + 60
        while now() < deadline:
            attempts = [self.spawn(send()) for _ in range(random.choice((1, 1, 1, 2)))]
            done, _ = await asyncio.wait(attempts, timeout=2)
            if any(attempt.result()[0] in ("stored", "duplicate") for attempt in done):
                return
            await asyncio.sleep(0.1)

    async def produce(self, stream):
        """Pipelines three appends, then repeats an old one."""
        sent = []
        while self.running:
            sent += [self.client.fresh(random.randint(1, 3)) for _ in range(3)]
            await asyncio.gather(*(self.retry_until_done(stream, sent[n], ("p", 0, n)) for n in range(len(sent) - 3, len(sent))))
            behind = min(random.choice((0, 7, 31, 32, len(sent))), len(sent) - 1)
            seq = len(sent) - 1 - behind
            await self.client.append(self.any_node(), stream, sent[seq], ("p", 0, seq), patience=2, behind=behind)
            await asyncio.sleep(0.3)

    async def race(self, stream):
        """Every node is asked to append at the same offset."""
        end = 0
        while self.running:
            nodes = range(len(self.client.ports))
            rivals = [self.spawn(self.client.append(n, stream, self.client.fresh(1), if_next=end)) for n in nodes]
            done, _ = await asyncio.wait(rivals, timeout=1)
            end = max([end, *(rival.result()[1] or 0 for rival in done)])
            await asyncio.sleep(0.2)

    async def watch_machine(self):
        while self.running:
            t0 = now()
            await asyncio.sleep(0.25)
            self.client.note("machine", lag=now() - t0 - 0.25, load=os.getloadavg()[0])


async def main(out, worker, *ports, kind=Client):
    client = kind([int(port) for port in ports], record.Recorder(Path(out) / f"load{worker}.jsonl"))
    hot, nodes = hot_streams(worker), range(len(ports))
    cold, still = [f"cold/{worker}/{n}" for n in range(150)], f"still/{worker}"
    async with asyncio.TaskGroup() as tails:
        follows = [("lines", node, hot) for node in nodes]
        follows += [(("sse", "long-poll")[(n + k) % 2], n, [s]) for n in nodes for k, s in enumerate(hot)]
        following = [tails.create_task(client.follow(*follow)) for follow in follows]
        async with asyncio.TaskGroup() as tasks:
            load = Load(client, tasks)
            for stream, node in itertools.product(hot, nodes):
                load.spawn(load.every(0.5, lambda s=stream, n=node: client.append(n, s, client.fresh(1))))
                load.spawn(load.every(0.5, lambda s=stream, n=node: client.read(n, s, random.choice(("GET", "HEAD")))))
            for stream in hot:
                load.spawn(load.produce(stream))
            await client.append(0, still, client.fresh(1))
            load.spawn(load.every(0.5, lambda: client.read(load.any_node(), still, "GET")))
            load.spawn(load.race(f"race/{worker}"))
            load.spawn(load.every(0.3, lambda: client.batch(load.any_node(), random.sample(hot, 2) * 3)))
            load.spawn(load.every(0.3, lambda: client.batch(load.any_node(), random.sample(cold, 3) * 2)))
            load.spawn(load.watch_machine())
            await asyncio.to_thread(sys.stdin.read)
            load.running = False
        await asyncio.sleep(3)  # Longer than the tails are allowed.
        for task in following:
            task.cancel()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
