"""Four nodes in three zones, each of which reaches the database, the store and its peers through links of its own."""

import asyncio
import json
import os
import random
import socket
import subprocess
import sys
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

from rig.command import BINARIES, freshet
from rig.wire import call, until

NODES = range(4)
ZONES = "abca"  # The loads are light, so one node of the first zone is a standby.
HERE = Path(__file__).parent
# Small enough that streams leave memory and get objects of their own within one run.
FLAGS = "--threads 2 --memory 1GiB --idle-after 5s --stream-object-size 32KiB".split()


def free_ports(lowest, count=300):
    """Ports below the ephemeral range and below `freshet-lab`'s, so that nothing takes one while its node is down."""
    for port in random.sample(range(lowest, lowest + count), count):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                yield port


class Cluster:
    """Leaving its `with` block ends every process: the loads, the nodes and the services."""

    def __init__(self, out, lowest_port, flags=(), store="s3://freshet"):
        self.store = store
        self.out, self.flags = out, [*FLAGS, *flags]
        self.nodes, self.services = {}, []
        self.loads = []
        self.free = free_ports(lowest_port)
        self.ports, self.admins, self.peers = ([next(self.free) for _ in NODES] for _ in range(3))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.loads:
            process.kill()
        self.down()

    async def up(self, *lab_flags, nodes=NODES):
        state = self.out / "lab.json"
        lab = [BINARIES / "freshet-lab", "up", "--nodes", "0", "--state", state, "--logs", self.out / "lab"]
        self.services.append(subprocess.Popen([*lab, *lab_flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        assert await until(lambda: asyncio.to_thread(state.exists), 60), "freshet-lab did not start"
        self.lab = json.loads(state.read_text())
        self.routes = {name: (next(self.free), target) for name, target in self.targets().items()}
        # A process for each kind, so that large objects or a burst of peers' connections cannot delay the database.
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        line = [sys.executable, "-Bm", "rig.links"]
        self.links = [subprocess.Popen([*line, kind, self.out], cwd=HERE.parent, **pipes) for kind in ("sql", "store", "peers")]
        self.services += self.links
        self.order(open=self.routes)
        await self.prepare()
        for node in nodes:
            self.start(node)
        assert await until(self.whole, 60), "the nodes did not form a cluster"

    def targets(self):
        """The port that each link leads to."""
        sql, store = (urlsplit(self.lab[url]).port for url in ("sql_url", "store_url"))
        return {f"{kind}{n}": port for n in NODES for kind, port in (("sql", sql), ("store", store), ("peers", self.peers[n]))}

    def database_hosts(self, node):
        return f"127.0.0.1:{self.routes[f'sql{node}'][0]}"

    async def prepare(self):
        """For a subclass: the links are open, and no node has started."""

    def down(self):
        for process in self.nodes.values():
            process.kill()
        for process in self.services:
            process.terminate()
        for process in [*self.nodes.values(), *self.services]:
            process.wait()

    def order(self, **order):
        for links in self.links:
            print(json.dumps(order), file=links.stdin, flush=True)
        for links in self.links:
            links.stdout.readline()

    def environment(self, node):
        return {
            "PATH": os.environ["PATH"],
            "NO_COLOR": "1",
            "FRESHET_CREATE": "true",
            "FRESHET_MIN_WRITERS": "3",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.routes[f'store{node}'][0]}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
        }

    def freshet(self, command, node, *flags, database="postgres", store=None, **options):
        sql = f"postgres://freshet@{self.database_hosts(node)}/{database}"
        line = [BINARIES / "freshet", command, "--sql", sql, "--store", store or self.store, *flags]
        return subprocess.Popen(line, env=self.environment(node), stderr=subprocess.STDOUT, **options)

    def start(self, node, **places):
        route = {f"peers{node}": self.routes[f"peers{node}"]}
        addresses = {
            "listen": self.ports[node],
            "admin-listen": self.admins[node],
            "peer-listen": self.peers[node],
            "advertise": route[f"peers{node}"][0],
        }
        flags = [f"--{flag}=127.0.0.1:{port}" for flag, port in addresses.items()]
        with open(self.out / f"node{node}.log", "a") as log:
            self.nodes[node] = self.freshet("serve", node, *self.flags, *flags, f"--zone={ZONES[node]}", stdout=log, **places)
        self.order(open=route, pids=[process.pid for process in self.nodes.values()])

    def kill(self, *nodes):
        """Closes their proxies too, since peers would find a dead node's port closed."""
        for node in nodes:
            self.nodes[node].kill()
        self.order(close=[f"peers{node}" for node in nodes])
        for node in nodes:
            self.nodes[node].wait()

    def logs(self):
        return [(self.out / f"node{node}.log").read_text() for node in NODES]

    async def admin(self, node, target):
        return await call(self.admins[node], "GET", target, patience=2)

    def urls(self, ports):
        return ",".join(f"http://127.0.0.1:{port}" for port in ports)

    async def operate(self, *order):
        return await freshet("cluster", *order, "--admin", self.urls(self.admins))

    async def verify(self, **places):
        with open(self.out / "verify.log", "w") as log:
            return await asyncio.to_thread(self.freshet("verify", 0, stdout=log, **places).wait)

    async def ready(self, node):
        return (await self.admin(node, "/ready")).status == 200

    async def shards(self, asking):
        """How many shards each live node has."""
        answer = await self.admin(asking, "/cluster")
        members = answer.json()["nodes"] if answer.status == 200 else []
        shards = Counter()
        for member in members:
            if not member["sealed"]:
                shards[self.ports.index(urlsplit(member["url"]).port)] += member["shards"]
        return shards

    async def shards_of(self, node, asking):
        return (await self.shards(asking))[node]

    async def make_writer(self, node):
        """A zone's writer keeps its place, so the others of the zone are drained for a moment."""
        for other in NODES:
            if other != node and ZONES[other] == ZONES[node]:
                await self.operate("drain", self.urls([self.ports[other]]))
                await until(self.at_rest, 60)
                await self.operate("weigh", self.urls([self.ports[other]]), 1)

    async def coordinator(self):
        oldest = min((await self.admin(0, "/cluster")).json()["nodes"], key=lambda member: member["epoch"])
        return self.ports.index(urlsplit(oldest["url"]).port)

    async def whole(self):
        """Whether every node is ready, and sees itself as live and a writer in every zone."""
        async def is_well(node):
            shards = await self.shards(asking=node)
            return node in shards and {ZONES[writer] for writer in +shards} == {ZONES[each] for each in self.nodes}

        return all([await self.ready(node) and await is_well(node) for node in self.nodes])

    async def at_rest(self):
        """Whether it calls itself balanced, and no shard has moved for a few seconds."""
        async def epochs():
            return [shard["stream_epoch"] for shard in (await self.admin(0, "/cluster")).json()["shards"]]

        before = await epochs()
        await asyncio.sleep(2)
        *_, summary, version = ["", "", *(await self.operate("status")).text.splitlines()]  # Any trouble would follow these.
        return summary.endswith(", balanced") and "version" in version and await epochs() == before

    async def owners(self, streams):
        """Each stream's node and stream epoch."""
        found = {stream: (await self.admin(0, f"/owner/{stream}")).json() for stream in streams}
        return {s: (self.ports.index(urlsplit(o["url"]).port), o["stream_epoch"]) for s, o in found.items()}
