"""An HTTP/1.1 client that never retries, so that the record holds every attempt."""

import asyncio
import json
import os
import socket
from collections import defaultdict
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta, timezone
from time import monotonic as now

BROKEN = (OSError, EOFError)  # Timeouts are OSErrors, and a response cut short is an EOFError.
idle = defaultdict(list)


@dataclass
class Answer:
    status: int = 0  # 0: none came.
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    sent: bool = True  # False: the connection was refused, so the request cannot have had an effect.

    def json(self):
        return json.loads(self.body)

    def number(self, header):
        value = self.headers.get(header)
        return None if value is None else position(value)


def offset(number):
    return f"{number:016}_{0:016}"


def position(text):
    return int(text.split("_")[0])


def path(stream, query=""):
    return f"/v1/stream/{stream}{query and '?'}{query}"


def producer_headers(id, epoch, seq):
    return {"Producer-Id": id, "Producer-Epoch": epoch, "Producer-Seq": seq}


def bearer(token):
    return {"Authorization": token and f"Bearer {token}"}


def fork_of(source, at=None):
    return {"Stream-Forked-From": path(source)} | ({} if at is None else {"Stream-Fork-Offset": offset(at)})


def in_seconds(seconds):
    return (datetime.now(timezone.utc) + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def prepared(body, headers):
    """Anything but bytes goes as JSON. The token is FRESHET_TOKEN, and a header of None is left out."""
    usual = {"Content-Type": "application/json", **bearer(os.environ.get("FRESHET_TOKEN"))}
    headers = {name: value for name, value in (usual | (headers or {})).items() if value is not None}
    return body if isinstance(body, bytes) else json.dumps(body).encode(), headers


def head_of(text):
    """A header that comes on several lines is one list, as in RFC 9110."""
    (first, *rest), headers = text.decode().strip().split("\r\n"), defaultdict(list)
    for name, value in (line.split(":", 1) for line in rest):
        headers[name.lower()].append(value.strip())
    return Answer(int(first.split()[1]), {name: ", ".join(values) for name, values in headers.items()})


async def connect(port):
    while idle[port]:
        reader, writer = idle[port].pop()
        if not reader.at_eof() and not writer.is_closing():
            return reader, writer
        writer.close()
    return await asyncio.open_connection("127.0.0.1", port)


async def exchange(reader, writer, method, target, body, headers):
    """Sends a request, and reads the answer up to its body."""
    body, headers = prepared(body, headers)
    headers = {"Host": "localhost", "Content-Length": len(body), **headers}
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    writer.write(f"{method} {target} HTTP/1.1\r\n{head}\r\n".encode() + body)
    return head_of(await reader.readuntil(b"\r\n\r\n"))


async def chunks(reader, answer):
    if answer.headers.get("transfer-encoding") != "chunked":
        yield await reader.readexactly(int(answer.headers.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
    await reader.readexactly(2)


async def call(port, method, target, body=b"", headers=None, patience=30):
    writer = None
    try:
        async with asyncio.timeout(patience):
            reader, writer = await connect(port)
            answer = await exchange(reader, writer, method, target, body, headers)
            if method != "HEAD":
                answer.body = b"".join([chunk async for chunk in chunks(reader, answer)])
        if answer.status < 400 and answer.headers.get("connection") != "close":
            idle[port].append((reader, writer))
            writer = None
        return answer
    except BROKEN:
        return Answer(sent=writer is not None)
    finally:
        if writer:
            writer.close()


async def curl(port, method, target, body=b"", headers=None, flags=("--http2-prior-knowledge", "--compressed")):
    """As `call`, but over HTTP/2 and with compression, neither of which Python can speak."""
    body, headers = prepared(body, headers)
    line = ["-si", "-m30", "--path-as-is", *flags, *(f"-H{name}: {value}" for name, value in headers.items())]
    line += ["-I"] if method == "HEAD" else [f"-X{method}", *["--data-binary", "@-"] * bool(body)]
    pipes = dict.fromkeys(("stdin", "stdout"), asyncio.subprocess.PIPE)
    process = await asyncio.create_subprocess_exec("curl", *line, f"127.0.0.1:{port}{target}", **pipes)
    head, _, rest = (await process.communicate(body))[0].partition(b"\r\n\r\n")
    return Answer(sent=process.returncode != 7) if process.returncode else replace(head_of(head), body=rest)


async def lines(port, method, target, body=b"", headers=None):
    """The lines of a live response. Raises one of BROKEN unless it is a 200 that ends in good order."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        answer = await exchange(reader, writer, method, target, body, headers)
        if answer.status != 200:
            raise ConnectionError(f"status {answer.status}")
        partial = []
        async for chunk in chunks(reader, answer):
            *ends, rest = chunk.split(b"\n")
            for end in ends:
                yield b"".join([*partial, end]).decode()
                partial = []
            partial.append(rest)
    finally:
        writer.close()


async def server_sent_events(port, target, headers=None):
    kind, data = None, []
    async for line in lines(port, "GET", target, headers=headers):
        if line.startswith("event:"):
            kind = line[6:].strip()
        elif line.startswith("data:"):
            data.append(line[5:].removeprefix(" "))
        elif not line and kind:
            yield kind, "\n".join(data)
            kind, data = None, []


@contextmanager
def stalled_downloads(port, stream, count, encoding="identity"):
    """Clients that ask for a stream and take none of it, so that the node has to hold the responses."""
    request = f"GET {path(stream)} HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: {encoding}\r\n\r\n".encode()
    with ExitStack() as stack:
        for _ in range(count):
            download = stack.enter_context(socket.socket())
            download.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            download.settimeout(1)
            with suppress(OSError):
                download.connect(("127.0.0.1", port))
                download.sendall(request)
        yield


async def until(condition, seconds):
    """Whether the asynchronous condition came true in time."""
    deadline = now() + seconds
    while not await condition():
        if now() > deadline:
            return False
        await asyncio.sleep(0.1)
    return True
