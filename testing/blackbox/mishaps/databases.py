"""A cluster whose URL names three hosts of PostgreSQL: a primary, its synchronous standby, and a spare."""

import asyncio
import os
import shutil
import subprocess
import tempfile
from glob import glob
from pathlib import Path

from rig.cluster import NODES, Cluster
from rig.wire import until

PROGRAMS = Path(shutil.which("initdb") or max(glob("/usr/lib/postgresql/*/bin/initdb"))).resolve().parent
USER = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.


class Host:
    def __init__(self, name, folder, port):
        self.name, self.data, self.port = name, folder / name, port

    def run(self, program, *arguments, check=True):
        options = {"user": USER, "cwd": self.data.parent, "capture_output": True, "text": True, "check": check}
        return subprocess.run([PROGRAMS / program, *map(str, arguments)], **options).stdout.strip()

    async def control(self, *arguments):
        await asyncio.to_thread(self.run, "pg_ctl", "-D", self.data, "-l", f"{self.data}.log", *arguments)

    async def query(self, sql):
        line = ("-h127.0.0.1", f"-p{self.port}", "-Ufreshet", "-XAtc", sql, "postgres")
        return await asyncio.to_thread(self.run, "psql", *line, check=False)

    async def create(self):
        await asyncio.to_thread(self.run, "initdb", "-D", self.data, "-Ufreshet", "-Atrust", "--no-sync")
        with open(self.data / "postgresql.conf", "a") as settings:
            settings.write("unix_socket_directories = ''\nfsync = off\nwal_keep_size = 256MB\n")

    async def copy(self, port, *flags):
        shutil.rmtree(self.data, ignore_errors=True)
        line = ("-h127.0.0.1", f"-p{port}", "-Ufreshet", "-D", self.data, "-cfast", "--no-sync")
        await asyncio.to_thread(self.run, "pg_basebackup", *line, *flags)

    async def start(self, standbys="*"):
        await self.control("start", "-o", f"-p {self.port} -c synchronous_standby_names='{standbys}'")

    async def crash(self):
        await self.control("stop", "-m", "immediate")


class ReplicatedCluster(Cluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.folder = Path(tempfile.mkdtemp(prefix="promise-check-postgres-"))
        if USER:
            shutil.chown(self.folder, USER)
        self.hosts = [Host(name, self.folder, next(self.free)) for name in "abc"]
        self.primary, self.standby, self.spare = self.hosts

    def targets(self):
        """`sql-a0` leads from node 0 to host a, and `sql-a-wal` from that host's standby."""
        ends = (*NODES, "-wal")
        return super().targets() | {f"sql-{host.name}{end}": host.port for host in self.hosts for end in ends}

    def links_to(self, host):
        return [f"sql-{host.name}{node}" for node in NODES]

    def replication_link(self):
        return f"sql-{self.primary.name}-wal"

    def database_hosts(self, node):
        return ",".join(f"127.0.0.1:{self.routes[self.links_to(host)[node]][0]}" for host in self.hosts)

    async def prepare(self):
        await self.primary.create()
        await self.primary.start()
        await self.attach_standby()

    async def attach_standby(self):
        async def synchronous():
            return await self.primary.query("select sync_state from pg_stat_replication") == "sync"

        await self.standby.copy(self.routes[self.replication_link()][0], "--write-recovery-conf")
        await self.standby.start()
        assert await until(synchronous, 30), "the standby did not catch up"

    async def fail_over(self):
        """As docs/postgres.md says to. The former primary becomes the spare, with its data."""
        await self.primary.crash()
        await self.standby.control("promote")
        self.primary, self.standby, self.spare = self.standby, self.spare, self.primary
        await self.attach_standby()

    def down(self):
        super().down()
        for host in self.hosts:
            host.run("pg_ctl", "-D", host.data, "stop", "-m", "immediate", check=False)
        for log in self.folder.glob("*.log"):
            shutil.copy(log, self.out / f"postgres-{log.name}")
        shutil.rmtree(self.folder)
