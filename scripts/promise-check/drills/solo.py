"""One node with no set-up, on SQLite and a directory, which a drill is free to damage."""

import asyncio
import itertools
import os
import subprocess

from rig.cluster import free_ports
from rig.command import BINARIES, freshet
from rig.script import BYTES, CREATE, Script
from rig.wire import call, offset, until

ports = free_ports(8000)
started = []


class Solo(Script):
    def __init__(self, folder, recorder):
        self.port, self.admin, self.peer = itertools.islice(ports, 3)
        super().__init__([self.port], recorder)
        self.folder, self.data, self.bucket = folder, folder / "freshet-data", folder / "freshet-data/bucket"
        folder.mkdir(parents=True)

    def launch(self, *flags, **environment):
        addresses = {"FRESHET_LISTEN": self.port, "FRESHET_ADMIN_LISTEN": self.admin, "FRESHET_PEER_LISTEN": self.peer}
        environment = {name: f"127.0.0.1:{port}" for name, port in addresses.items()} | {"NO_COLOR": "1"} | environment
        with open(self.folder / "node.log", "a") as log:
            self.mark, line = log.tell(), [BINARIES / "freshet", "serve", "--threads=2", *flags]
            self.process = subprocess.Popen(line, cwd=self.folder, env=environment, stdout=log, stderr=log)
        started.append(self.process)

    async def start(self, *flags, **environment):
        """Whether it came to serve, rather than exit."""
        async def settled():
            return self.process.poll() is not None or "serving streams" in self.log()

        self.launch(*flags, **environment)
        return await until(settled, 30) and self.process.poll() is None

    async def stop(self):
        self.process.terminate()
        await asyncio.to_thread(self.process.wait)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def log(self):
        """Since the latest start."""
        return (self.folder / "node.log").read_bytes()[self.mark :].decode()

    def objects(self, folder=""):
        return sorted(file for file in (self.bucket / folder).rglob("*") if file.is_file())

    def command(self, *arguments, **options):
        addresses = {"FRESHET_SERVER": f"http://127.0.0.1:{self.port}", "FRESHET_ADMIN": f"http://127.0.0.1:{self.admin}"}
        return freshet(*arguments, cwd=self.folder, env=addresses, **options)

    async def get(self, target, headers=None):
        return await call(self.port, "GET", target, headers=headers)

    async def noise(self, stream, size, headers=None):
        """Appends a record that does not compress, so that it can be found in the bucket."""
        record = os.urandom(size)
        assert (await self.send("POST", stream, record, BYTES | CREATE | (headers or {}))).status == 204
        return record

    async def replay(self, stream):
        """The bytes that it gives, and its last answer."""
        body, start = b"", "-1"
        while (answer := await self.send("GET", stream, query=f"offset={start}")).status == 200:
            body, start = body + answer.body, offset(answer.number("stream-next-offset"))
            if "stream-up-to-date" in answer.headers:
                break
        return body, answer
