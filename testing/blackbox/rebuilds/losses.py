"""Losses of the database, each mended by `freshet rebuild` as docs/recovering.md says, and rebuilds that must give way."""

import asyncio
import signal
from time import monotonic as now

from rig.cluster import NODES, Cluster
from rig.command import freshet
from rig.wire import until

# After a rebuild, clients reach new nodes and old ones side by side. Node 2 is alone in its zone, so it is always a writer.
REPLACED_FIRST, LEFT_RUNNING = (0, 1), (2, 3)
SECONDS_WITHOUT_A_DATABASE, SECONDS_SIDE_BY_SIDE, SECONDS_OF_CALM = 5, 5, 6


class RebuiltCluster(Cluster):
    """A cluster whose nodes start on `database`, which each rebuild changes."""

    database = "original"

    async def prepare(self):
        await self.sql(f"create database {self.database}")

    def freshet(self, *arguments, **options):
        return super().freshet(*arguments, **{"database": self.database} | options)

    def url_of(self, database):
        return f"postgres://freshet@{self.database_hosts(0)}/{database}"

    async def sql(self, statement, database="postgres"):
        ran = await freshet("-XAtq", "-vON_ERROR_STOP=1", self.url_of(database), given=statement.encode(), program="psql")
        assert not ran.code, ran.error
        return ran.text

    async def back_up_into(self, database):
        dump = await freshet(self.url_of(self.database), "--schema=freshet", "--no-owner", program="pg_dump")
        assert not dump.code, dump.error
        await self.sql(f"create database {database}")
        await self.sql(dump.text, database)

    async def rebuild(self, database, *flags, kill_at=None):
        """The command's exit code. It is killed, and has the code -9, once it prints the words `kill_at`, or after 60 s."""
        async def is_over():
            return process.poll() is not None or kill_at and kill_at in output.read_text()

        output = self.out / f"rebuild-{now():.2f}.log"
        with open(output, "w") as log:
            process = self.freshet("rebuild", 0, *flags, database=database, stdout=log)
        await until(is_over, 60)
        process.kill()
        return process.wait()


class Losses:
    def __init__(self, cluster, recorder):
        self.cluster, self.note, self.claim = cluster, recorder.note, recorder.claim

    async def run(self):
        await self.cluster.back_up_into("backup")
        steps = (self.give_way, self.under_running_nodes, self.under_paused_nodes, self.with_late_uploads, self.give_way_again)
        for step in steps:
            await step()
            await asyncio.sleep(SECONDS_OF_CALM)

    async def give_way(self):
        await self.cluster.sql("create database needless")
        await self.needless_rebuild("into an empty database", "needless")
        await self.needless_rebuild("over the working database", self.cluster.database)
        await self.needless_rebuild("over the working database, with --replace", self.cluster.database, "--replace")

    async def give_way_again(self):
        await self.needless_rebuild("beside a cluster that was itself rebuilt", "needless")
        await asyncio.sleep(SECONDS_OF_CALM)  # The kill must not catch a request that was sent beside the rebuild.
        self.cluster.kill(0)
        self.cluster.start(0)
        self.claim("a node still starts on the working database", await until(self.cluster.whole, 60))

    async def needless_rebuild(self, how, database, *flags):
        async def node_epochs():
            members = (await self.cluster.admin(0, "/cluster")).json()["nodes"]
            return sorted(member["epoch"] for member in members if not member["sealed"])

        t0 = now()
        before = await node_epochs()
        self.claim(f"a rebuild {how} gives way", await self.cluster.rebuild(database, *flags), 1)
        await asyncio.sleep(2)
        self.claim(f"a rebuild {how} ends no node's epoch", await node_epochs(), before)
        self.note("needless_rebuild", t0=t0, how=how)

    async def under_running_nodes(self):
        await self.cluster.sql("create database second")
        lost = await self.lose_database()
        await self.rebuild("second", lost)
        await self.replace_nodes()

    async def under_paused_nodes(self):
        """The rebuild goes over an old backup, and is first killed at each of three steps."""
        def signal_old_nodes(number):
            for node in LEFT_RUNNING:
                self.cluster.nodes[node].send_signal(number)

        def wake_old_nodes():
            self.claim("the paused nodes are there to be woken", all(self.cluster.nodes[node].poll() is None for node in LEFT_RUNNING))
            signal_old_nodes(signal.SIGCONT)

        lost = await self.lose_database()
        signal_old_nodes(signal.SIGSTOP)
        self.claim("a backup is not overwritten without --replace", await self.cluster.rebuild("backup"), 1)
        for words in ("Claiming the bucket", "logs to recover", "Recovered 1 of"):
            self.note("interruption", code=await self.cluster.rebuild("backup", "--replace", kill_at=words))
        await self.rebuild("backup", lost, "--replace")
        await self.replace_nodes(wake=wake_old_nodes)

    async def with_late_uploads(self):
        """The database is lost during a failover, and the old nodes' last PUTs arrive when new nodes are serving."""
        await self.cluster.sql("create database fourth")
        self.cluster.kill(1)
        await asyncio.sleep(0.5)
        lost = await self.lose_database()
        self.cluster.order(cut=[f"store{node}" for node in LEFT_RUNNING])
        await self.rebuild("fourth", lost)
        await self.replace_nodes(wake=lambda: self.cluster.order(cut=[]))

    async def lose_database(self):
        """Returns when it was gone. No old node can reach a copy of it, so the documents allow no stale read."""
        await self.cluster.sql(f"drop database {self.cluster.database} with (force)")
        lost = now()
        await asyncio.sleep(SECONDS_WITHOUT_A_DATABASE)
        return lost

    async def rebuild(self, database, lost, *flags):
        t0 = now()
        self.claim(f"the database is rebuilt into `{database}`", await self.cluster.rebuild(database, *flags), 0)
        self.note("rebuild", lost=lost, t0=t0, database=database)
        self.cluster.database = database
        self.rebuilt = now()

    async def replace_nodes(self, wake=lambda: None):
        async def new_nodes_are_ready():
            return all([await self.cluster.ready(node) for node in REPLACED_FIRST])

        self.restart(REPLACED_FIRST)
        self.claim("new nodes serve beside the old ones", await until(new_nodes_are_ready, 30))
        await asyncio.sleep(2)
        wake()
        await asyncio.sleep(SECONDS_SIDE_BY_SIDE)
        self.restart(LEFT_RUNNING)
        self.claim("every node is ready and every zone has a writer again within 60 s", await until(self.cluster.whole, 60))

    def restart(self, nodes):
        for node in nodes:
            self.note("old_node", t0=self.rebuilt, node=node, exit_code=self.cluster.nodes[node].poll())
        self.cluster.kill(*nodes)
        for node in nodes:
            self.cluster.start(node)
