"""TCP proxies that can be cut, as a process that takes JSON orders on its standard input.
It opens the links whose names begin with its first argument, and records its own stalls in the folder that is its second, if any.

A cut link holds its bytes and delivers them when it is mended, so writes also arrive very late.
Cutting `store0` holds both directions, `store0>` only what is sent to it, and `store0<` only its answers.
`bytes_per_s` limits what is sent to each link that it names.

Once `buckets` is set, the links to the store read each request's bucket. `buckets` maps it to the bucket that really gets
the request, so a new name empties it at one instant. Requests wait while their bucket is in `silent`, and have their
connection reset while it is in `refusing`. Either list may name a bucket for one link alone, as `log-a@store0`.
"""

import asyncio
import json
import os
import re
import socket
import struct
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic as now

TICK = 0.05
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
state, busy_until = {"cut": [], "pids": [], "bytes_per_s": {}, "buckets": {}, "silent": [], "refusing": []}, {}


def inode(port, far_port):
    """Of a loopback socket, by sock_diag(7): /proc/net/tcp takes seconds on a busy machine."""
    address = socket.inet_aton("127.0.0.1").ljust(16, b"\0")
    which = struct.pack("!HH", port, far_port) + address * 2 + struct.pack("Iii", 0, -1, -1)
    request = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + which
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        answer = kernel.recv(4096)
        return struct.unpack_from("I", answer, 84)[0] if len(answer) >= 88 else 0


def dialler(port, proxy_port):
    """The node that owns a connection. All dial from loopback, so only the kernel knows."""
    if not (number := inode(port, proxy_port)):
        return None  # It has hung up. A search in vain is the dearest, and would make more nodes give up and dial again.
    wanted = f"socket:[{number}]"
    for node, pid in enumerate(state["pids"]):
        with suppress(OSError):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    if os.readlink(f"/proc/{pid}/fd/{descriptor}") == wanted:
                        return node
    return None


async def mended(names):
    while names.intersection(state["cut"]):
        await asyncio.sleep(0.02)


async def pump(names, reader, writer, link=None):
    with suppress(OSError):
        while data := await reader.read(1 << 14 if link in state["bytes_per_s"] else 1 << 18):
            if rate := state["bytes_per_s"].get(link):
                busy_until[link] = max(now(), busy_until.get(link, 0)) + len(data) / rate
                await asyncio.sleep(busy_until[link] - now())
            await mended(names)
            writer.write(data)
            await writer.drain()
    await mended(names)
    writer.close()


async def pump_requests(names, reader, writer, link):
    with suppress(OSError, EOFError):
        while True:
            head = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"(?i)\ncontent-length: *(\d+)", head)
            body = await reader.readexactly(int(length[1]) if length else 0)
            bucket = re.match(rb"\w+ /([^/? ]*)", head)[1].decode()
            routes = {bucket, f"{bucket}@{link}"}
            if routes.intersection(state["refusing"]):
                break
            while routes.intersection(state["silent"]) or names.intersection(state["cut"]):
                await asyncio.sleep(0.02)
            writer.write(head.replace(bucket.encode(), state["buckets"].get(bucket, bucket).encode(), 1) + body)
            await writer.drain()
    await mended(names)
    writer.close()


async def carry(name, port, target, reader, writer):
    names = {name}
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
    except OSError:
        await mended(names)
        writer.transport.abort()
        return
    if name.startswith("peers"):
        names.add(f"peers{dialler(writer.get_extra_info('peername')[1], port)}")
    there, back = (names | {f"{name}{way}"} for way in "><")
    forward = pump_requests if state["buckets"] and name.startswith("store") else pump
    await asyncio.gather(forward(there, reader, far_writer, name), pump(back, far_reader, writer))


async def record_stalls(out, kind):
    """To the nodes, a proxy that is short of CPU is a partition that the check did not order."""
    from rig.record import Recorder  # Without a folder, this file runs by itself.

    recorder = Recorder(Path(out) / f"links-{kind}.jsonl")
    while True:
        t0 = now()
        await asyncio.sleep(TICK)
        if (lag := now() - t0 - TICK) > TICK:
            recorder.note("proxy_stall", t0=t0, links=kind, lag=lag)


async def main(kind, out=None):
    servers = {}
    _recording = out and asyncio.create_task(record_stalls(out, kind))
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        state.update(order)
        for name, (port, target) in order.get("open", {}).items():
            if name.startswith(kind) and name not in servers:
                servers[name] = await asyncio.start_server(partial(carry, name, port, target), "127.0.0.1", port)
        for name in servers.keys() & order.get("close", []):
            servers.pop(name).close()
        print(flush=True)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
