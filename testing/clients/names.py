"""A cluster and its clients, all of which find each other by names that are as bad as they can be and still work.

The first of two name servers is silent, so each look-up takes 5 s, and each name's first address is dead.
names.test.js runs this in namespaces of its own, which have only loopback. Its arguments are the `freshet` program, and
a folder with the sockets of a database and a store.
"""

import asyncio
import fcntl
import os
import socket
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from time import monotonic, sleep

import httpx
from freshet import AsyncFreshet

SILENT_NAME_SERVER, NAME_SERVER, DEAD, LIVE = (f"127.0.0.{it}" for it in (2, 3, 4, 5))
DATABASE_PORT, STORE_PORT = 5432, 9000
# Each node has three ports from here on.
NODE_PORTS = 4000, 4010
STREAMS = [f"s/{number}" for number in range(20)]
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
TYPESCRIPT_CLIENT = Path(__file__).parent / "../../clients/typescript/dist/index.js"
USE_TYPESCRIPT_CLIENT = """
const { Freshet } = await import(process.argv[1]);
const client = new Freshet({ url: process.argv[2], patienceMs: 20_000, direct: false });
// Each of these takes a connection of its own.
const streams = Array.from({ length: 20 }, (_, number) => `typescript/${number}`);
await Promise.all(streams.map((it) => client.append(it, [1], { create: true })));
const pages = await Promise.all(streams.map((it) => client.page(it)));
process.exit(pages.every((it) => it.records.length === 1) ? 0 : 1);
"""


def in_background(work, *arguments) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def answer_queries(server: socket.socket) -> None:
    while True:
        query, sender = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        addresses = [DEAD, LIVE] if question[-4:-2] == b"\0\1" else []
        head = query[:2] + struct.pack(">5H", 0x8180, 1, len(addresses), 0, 0)
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 60, 4)
        server.sendto(head + question + b"".join(record + socket.inet_aton(it) for it in addresses), sender)


def pass_on(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        while piece := source.recv(1 << 16):
            target.sendall(piece)
        target.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, path: Path) -> None:
    while True:
        near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
        far.connect(str(path))
        in_background(pass_on, near, far)
        in_background(pass_on, far, near)


def make_network(folder: Path, kept: ExitStack) -> None:
    assert socket.if_nameindex()[0][1] == "lo"
    assert os.readlink("/proc/self/ns/mnt") != os.environ["OUTER_MOUNTS"]
    fcntl.ioctl(kept.enter_context(socket.socket()), SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    settings = folder / "resolv.conf"
    settings.write_text(f"nameserver {SILENT_NAME_SERVER}\nnameserver {NAME_SERVER}\n")
    subprocess.run(["mount", "--bind", settings, "/etc/resolv.conf"], check=True)
    for address in SILENT_NAME_SERVER, NAME_SERVER:
        server = kept.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        server.bind((address, 53))
    in_background(answer_queries, server)
    # A listener whose queue is full drops every further attempt in silence.
    for port in DATABASE_PORT, STORE_PORT, *(first + it for first in NODE_PORTS for it in range(3)):
        kept.enter_context(socket.create_server((DEAD, port), backlog=0))
        kept.enter_context(socket.create_connection((DEAD, port)))
    for port, name in (DATABASE_PORT, "database"), (STORE_PORT, "store"):
        in_background(relay, socket.create_server((LIVE, port)), folder / name)


def is_ready(port: int) -> bool:
    with suppress(httpx.TransportError):
        return httpx.get(f"http://{LIVE}:{port + 1}/ready").is_success
    return False


async def use_python_client() -> None:
    async with AsyncFreshet(f"http://node.test:{NODE_PORTS[1]}", patience=20, direct=False) as client:
        # Each of these takes a connection of its own.
        await asyncio.gather(*(client.append(it, [1], create=True) for it in STREAMS))
        began = monotonic()
        pages = await asyncio.gather(*map(client.page, STREAMS))
        assert [len(it.records) for it in pages] == [1] * len(STREAMS)
        assert monotonic() - began < 5, "a known name was waited for"


def main(freshet: str, folder: Path, kept: ExitStack) -> None:
    def run(*arguments: str, text: str = "") -> None:
        subprocess.run([freshet, *arguments], input=text, text=True, check=True, timeout=60)

    make_network(folder, kept)
    run("init")
    for port in NODE_PORTS:
        flags = [f"--{it}listen={LIVE}:{port + n}" for n, it in enumerate(["", "admin-", "peer-"])]
        flags += [f"--advertise=node.test:{port + 2}", "--allow-hosts=node.test", "--threads=1", "--writer-load=0"]
        kept.callback(subprocess.Popen([freshet, "serve", *flags]).kill)
    give_up_at = monotonic() + 60
    while not all(map(is_ready, NODE_PORTS)):
        assert monotonic() < give_up_at, "a node has not become ready"
        sleep(0.2)
    server, admin = (f"http://node.test:{NODE_PORTS[0] + it}" for it in range(2))
    node = ["node", "--input-type=module", "--eval", USE_TYPESCRIPT_CLIENT]
    with ThreadPoolExecutor() as pool:
        commands = [
            pool.submit(run, "append", "command", "--create", f"--server={server}", text="1\n"),
            pool.submit(run, "cluster", "status", f"--admin={admin}"),
            pool.submit(subprocess.run, [*node, TYPESCRIPT_CLIENT, server], check=True, timeout=60),
        ]
        asyncio.run(use_python_client())
        for command in commands:
            command.result()
    # Some of these are relayed, whichever node owns what.
    for port in NODE_PORTS:
        for stream in STREAMS:
            httpx.post(f"http://{LIVE}:{port}/v1/stream/{stream}", json=2, timeout=15).raise_for_status()


with ExitStack() as stack:
    main(sys.argv[1], Path(sys.argv[2]), stack)
