"""One node with no set-up, on SQLite and a directory, which a drill is free to damage."""

import asyncio
import itertools
import os
import subprocess
from contextlib import suppress

from rig.cluster import free_ports
from rig.command import BINARIES, freshet
from rig.script import BYTES, CREATE, Script
from rig.wire import call, offset, until

ports = free_ports(8000, 1000)
started = []
ON_S3 = ("--sql=sqlite:meta.db", "--store=s3://freshet")


async def stand_in_store(*flags):
    """Starts one, and returns its port."""
    port = next(ports)
    line = [BINARIES / "freshet-lab", "store", f"--listen=127.0.0.1:{port}", *flags]
    started.append(subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    await asyncio.sleep(1)
    return port


class Reply(bytes):
    """What a proxy sends back, in place of passing a request on."""


async def meddling_proxy(target, meddle):
    """Starts a proxy that passes on `meddle(bytes)` in place of the bytes, and returns its port."""
    async def pump(reader, writer, back):
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                data = meddle(data)
                (back if isinstance(data, Reply) else writer).write(data)
        writer.close()

    async def carry(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
        with suppress(asyncio.CancelledError):  # At the stage's end.
            await asyncio.gather(pump(reader, far_writer, writer), pump(far_reader, writer, far_writer))

    await asyncio.start_server(carry, "127.0.0.1", port := next(ports))
    return port


def aws(port):
    """The environment of a node whose store is at that port."""
    keys = {"AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"}
    return keys | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"}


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
            self.mark, line = log.tell(), [BINARIES / "freshet", "serve", "--create", "--threads=2", *flags]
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
        """`.freshet/` has the ballast and uploads in progress, which are not objects."""
        return sorted(file for file in (self.bucket / folder).rglob("*") if file.is_file() and ".freshet" not in file.parts)

    def command(self, *arguments, **options):
        addresses = {"FRESHET_SERVER": f"http://127.0.0.1:{self.port}", "FRESHET_ADMIN": f"http://127.0.0.1:{self.admin}"}
        return freshet(*arguments, cwd=self.folder, env=addresses, **options)

    async def status_says(self, *words, within=5):
        """True, or else what `freshet cluster status` said last."""
        async def said():
            self.status = (await self.command("cluster", "status")).text
            return all(word in self.status for word in words)

        return await until(said, within) or self.status

    async def get(self, target, headers=None):
        return await call(self.port, "GET", target, headers=headers)

    async def noise(self, stream, size, headers=None):
        """Appends a record that does not compress, so that it can be found in the bucket."""
        record = os.urandom(size)
        assert (await self.send("POST", stream, record, BYTES | CREATE | (headers or {}))).status == 204
        return record

    async def replay(self, stream, start="-1", over_gaps=False):
        """The bytes that it gives, and its last answer. A gap is a 410 for the numbers that an accepted loss has skipped."""
        body = b""
        while (answer := await self.send("GET", stream, query=f"offset={start}")).status == 200:
            body, start = body + answer.body, offset(answer.number("stream-next-offset"))
            if "stream-up-to-date" in answer.headers:
                break
        if over_gaps and answer.status == 410:
            rest, answer = await self.replay(stream, answer.headers["freshet-first-offset"], over_gaps)
            body += rest
        return body, answer
