"""The restore drill of docs/recovering.md, as it is written, and nodes with mixed-up flags, beside a cluster under the steady load."""

import asyncio
import itertools
import os
import re
import subprocess
from time import monotonic as now

from crowds.forgeries import SAFETY
from outages import forgeries, safety
from outages.safety import History
from rig import load
from rig.clients import Client
from rig.cluster import NODES, Cluster
from rig.command import BINARIES, ROOT, freshet
from rig.record import Recorder, middle, unless
from rig.wire import call, path, until

__all__ = ["observe", "History", "FORGERIES", "describe"]
# Objects are deleted often, so that the drill's passes meet that.
FLAGS = "--reclaim-within 15s --sweep-every 10s".split()
REFUSALS = ("looks like a copy", "in use by running nodes", "the database is behind the bucket", "this is not the bucket of the database's cluster")


class Copies:
    def __init__(self, cluster, recorder):
        self.cluster, self.recorder, self.claim = cluster, recorder, recorder.claim
        self.copy, self.restore = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/recovering.md").read_text().split("### A restore drill")[1], re.S)[:2]

    def sql(self, database):
        return f"postgres://freshet@{self.cluster.database_hosts(0)}/{database}"

    async def shell(self, script, database):
        """Each copy has a folder of its own. Only the drill's ports are changed, to free ones."""
        (folder := self.cluster.out / database).mkdir(exist_ok=True)
        for port in ("5437", "5438", "5439"):
            script = script.replace(port, str(next(self.cluster.free)))
        places = {"PROD_SQL": self.sql("postgres"), "PROD_STORE": self.cluster.store, "DRILL_SQL": self.sql(database)}
        environment = self.cluster.environment(0) | places | {"PATH": f"{BINARIES}:{os.environ['PATH']}", "HOME": os.environ["HOME"]}
        (folder / "script").write_text(script)
        # `timeout` ends the whole process group, with the node that a failed drill leaves behind.
        with open(folder / "script.log", "a") as log:
            line = ["timeout", "100", "bash", "-c", "bash -e script; status=$?; trap '' TERM; kill 0; exit $status"]
            code = await asyncio.to_thread(subprocess.call, line, cwd=folder, env=environment, stdout=log, stderr=log)
        return code and (folder / "script.log").read_text()[-600:]

    async def make(self, database):
        await freshet("-q", self.sql("postgres"), "-c", f"create database {database}", program="psql")
        self.claim("the drill makes its copies", await self.shell(self.copy, database), 0)
        return self.cluster.out / database / "drill-bucket"

    async def drill(self):
        await self.make("drill")
        self.claim("the drill passes", await self.shell(self.restore, "drill"), 0)
        self.claim("the streams were there", "cold/0/" in (self.cluster.out / "drill/script.log").read_text())

    def stray(self, name, command, *flags, **places):
        with open(self.cluster.out / f"{name}.log", "w") as log:
            return self.cluster.freshet(command, 0, *flags, stdout=log, **places)

    def serve(self, name, **places):
        ports = list(itertools.islice(self.cluster.free, 3))
        flags = [f"--{flag}=127.0.0.1:{port}" for flag, port in zip(("listen", "admin-listen", "peer-listen"), ports)]
        self.cluster.services.append(process := self.stray(name, "serve", "--threads=2", "--sweep-every=1s", *flags, **places))
        return process, ports

    async def mix_up(self, when, database, bucket):
        for which, places in (("bucket", {"store": bucket}), ("database", {"database": database})):
            name = f"{when}, a copy of the {which}"
            node, _ = self.serve(name, **places)
            await until(lambda: asyncio.to_thread(node.poll), 20)
            said = (self.cluster.out / f"{name}.log").read_text()
            self.claim(f"{name}: its node refuses to start", [bool(node.poll()), any(words in said for words in REFUSALS) or said], [True, True])
            node.kill()
            self.claim(f"{name}: adopt-copy refuses the other original", await asyncio.to_thread(self.stray(f"{name}, adopt-copy", "adopt-copy", **places).wait), 1)

    async def second_cluster(self):
        """What the copy's node gives is recorded as `copied`. It then deletes those streams."""
        t0, bucket = now(), await self.make("second")
        self.claim("the dump is restored", await self.shell(self.restore.splitlines()[0], "second"), 0)
        await self.mix_up("before adoption", "second", bucket)
        self.claim("adopt-copy refuses both originals", await asyncio.to_thread(self.stray("originals", "adopt-copy").wait), 1)
        self.claim("it takes both copies", await asyncio.to_thread(self.stray("copies", "adopt-copy", "--of-running-cluster", database="second", store=bucket).wait), 0)
        node, (port, admin, _) = self.serve("second", database="second", store=bucket)

        async def ready():
            return (await call(admin, "GET", "/ready")).status == 200

        self.claim("a node starts on them", await until(ready, 30))
        client = Client([port], self.recorder)
        client.note = lambda _, **fields: self.recorder.note("copied", t0=t0, **fields)
        for stream in load.hot_streams(0):
            await client.replay(0, stream)
            changes = [await call(port, "POST", path(stream), ["copy"]), await call(port, "DELETE", path(stream))]
            self.claim("the copy takes changes", [answer.status for answer in changes], [204, 204])
        await self.mix_up("after adoption", "second", bucket)
        self.claim("the copy's node runs on", node.poll(), None)
        node.terminate()


async def observe(out):
    recorder = Recorder(out / "run.jsonl")
    with Cluster(out, 9000, FLAGS, store="s3://freshet/streams") as cluster:
        await cluster.up()
        steady, copies = await load.start(cluster, 0), Copies(cluster, recorder)
        await asyncio.sleep(8)
        await copies.drill()
        await copies.second_cluster()
        steady.stdin.close()
        assert not await asyncio.to_thread(steady.wait), "the load process failed"
        recorder.claim("no node exited by itself", [node.poll() for node in cluster.nodes.values()], [None] * len(NODES))
        recorder.claim("nobody is sealed", ["sealed a node" in log for log in cluster.logs()], [False] * len(NODES))
        cluster.kill(*NODES)
        for node in NODES:
            cluster.start(node)
        recorder.claim("the original starts again", await until(cluster.whole, 60))
        await load.read_back_and_verify(cluster, recorder)


def the_originals_clients_notice_nothing(h):
    return (unless(e["result"] not in ("refused", "unknown", "unanswered"), e) for e in h.append + h.read if "behind" not in e)


def a_copy_has_what_was_acknowledged_before_it_was_made(h):
    for copy in h.copied:
        reached = max(a["next"] for a in h.numbered if a["stream"] == copy["stream"] and a["t1"] < copy["t0"])
        true = h.truth[copy["stream"]]["values"][: max(reached, len(copy["values"]))]
        yield unless(copy["values"] == true, copy["stream"], copy["said"], len(copy["values"]), reached)


FORGERIES = SAFETY | {
    safety.p1_acknowledged_records_keep_their_numbers: forgeries.lose_a_record,
    the_originals_clients_notice_nothing: lambda h: middle(h.read).update(result="refused"),
    a_copy_has_what_was_acknowledged_before_it_was_made: lambda h: middle(h.copied).update(values=middle(h.copied)["values"][:1]),
}


def describe(h):
    print(f"{len(h.append)} appends and {len(h.read)} reads; the slowest took {max(e['t1'] - e['t0'] for e in h.append + h.read):.2f} s")
    print(f"the copy had {sum(len(copy['values']) for copy in h.copied)} records of the busy streams")
