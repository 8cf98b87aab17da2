"""What "Overload" in docs/protocol.md says of a node's processors, and of memory that clients leave idle."""

import asyncio
import os
import socket
from contextlib import closing, suppress

from drills.pressure import GIVES_UP, MIB, signal_of, timed
from floods.patience import WAIT
from rig.command import sharing_a_core
from rig.multiplexed import Multiplexed
from rig.script import BYTES, CREATE
from rig.tokens import Key
from rig.wire import BROKEN, bearer, call, exchange, path

CRLF = "\r\n"
EVERYTHING = {"read": ["*"], "write": ["*"]}
LOOKS = b"[%s]" % b",".join(b'{"inspect":{"stream":"absent/%d"}}' % n for n in range(100))


async def only_a_client_that_gives_up_is_refused_for_want_of_processors(node):
    """Each flood is one burst on one connection, of as many calls as take the node about 4 s."""
    async def burst(count, headers, cancels=False):
        connection = await Multiplexed().open(node.port)
        if cancels:
            appends = (connection.call("POST", path("s"), b"[0]", CREATE | headers, 0.02) for _ in range(200))
            node.claim("it does cancel", [a.status for a in await asyncio.gather(*appends)].count(0) > 100)
        calls = asyncio.gather(*(timed(connection.call("POST", "/v1/batch", LOOKS, headers, 60)) for _ in range(count)))
        await asyncio.sleep(0.5)
        node.claim("a connection's only request is served", (await call(node.port, "POST", "/v1/batch", LOOKS, headers)).status, 200)
        answers = await calls
        connection.writer.close()
        return answers

    await node.start("--memory=4GiB", "--log-puts-per-s=2")
    with sharing_a_core(node.process.pid):
        count = min(4000, int(4 * 300 / (await timed(burst(300, {})))[1]))
        for says, waits, *client in (
            ("says nothing", True, {}),
            ("has cancelled, but says that it waits", True, {"Prefer": "wait=30"}, True),
            ("has cancelled", False, {}, True),
            ("says that it gives up", False, GIVES_UP),
        ):
            answers = await burst(count, *client)
            early = [answer for answer, seconds in answers if answer.status != 200 and seconds < WAIT]
            reasons = {(*signal_of(answer), answer.headers.get("freshet-refusal-reason")) for answer in early}
            node.claim(f"a client that {says}", [*map(list, reasons)], [] if waits else [[429, True, "refused", "cpu"]])
    node.claim("it is not sealed for being busy", "sealed" not in node.log())


async def no_tenant_locks_another_out_with_what_it_leaves_idle(node):
    """One tenant, and then forty, take more than there is of each share of 256 MiB, and do nothing with it."""
    async def hold(token, method, target, body=b""):
        """It sends a request, or the most of one, and reads nothing."""
        (link := socket.socket()).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        link.setblocking(False)
        await asyncio.get_running_loop().sock_connect(link, ("127.0.0.1", node.port))
        reader, writer = await asyncio.open_connection(sock=link, limit=4096)
        held.append((reader, writer))
        fields = {"Host": "localhost", **BYTES, **token, "Content-Length": len(body) and len(body) + 1}
        writer.write(f"{method} {target} HTTP/1.1\r\n{''.join(f'{name}: {value}{CRLF}' for name, value in fields.items())}\r\n".encode() + body)

    async def newcomer():
        """It needs some of each: a connection, a large body, a large response and a tail."""
        (reader, writer), record = await asyncio.open_connection("127.0.0.1", node.port), os.urandom(MIB)
        with suppress(*BROKEN), closing(writer):
            async with asyncio.timeout(WAIT):
                appended = await exchange(reader, writer, "POST", path("own"), record, BYTES | CREATE | guest)
                read = await node.send("GET", "own", b"", guest, query="last=1")
                tail = await exchange(reader, writer, "GET", path("own", "offset=now&live=sse"), b"", guest)
                return [appended.status, read.body == record, tail.status]

    async def given_up(reader):
        """Returns once the node has closed it, or refused its request."""
        with suppress(ConnectionError):
            while (data := await reader.read(1 << 16)) and not data.startswith(b"HTTP/1.1 429"):
                pass

    async def any_given_up():
        """The control, which shows that the share was full."""
        done, pending = await asyncio.wait([asyncio.create_task(given_up(r)) for r, _ in held], timeout=10, return_when="FIRST_COMPLETED")
        for task in pending:
            task.cancel()
        return bool(done)

    key = await Key(node.folder / "key.pem", node.folder / "keys.json").make()
    guest, *hogs = [bearer(await key.sign(EVERYTHING, sub=f"tenant {n}")) for n in range(41)]
    await node.start("--memory=256MiB", "--auth-keys", key.key_set)
    await node.noise("large", 8 * MIB, guest)
    for tenants in (hogs[:1], hogs):
        for what, count, request in (
            ("idle connections", 1300, ("HEAD", path("large"))),
            ("tails", 3000, ("GET", path("large", "offset=now&live=sse"))),
            ("stalled uploads", 80, ("POST", path("large"), bytes(MIB // 2))),
            ("responses", 40, ("GET", path("large"))),
        ):
            says, held = f"{len(tenants)} with {count} {what}:", []
            for n in range(count):
                await hold(tenants[n % len(tenants)], *request)
            await asyncio.sleep(2)
            node.claim(f"{says} another tenant is served", await newcomer(), [204, True, 200])
            node.claim(f"{says} some were refused or taken back", await any_given_up())
            for _, writer in held:
                writer.transport.abort()


DRILLS = [only_a_client_that_gives_up_is_refused_for_want_of_processors, no_tenant_locks_another_out_with_what_it_leaves_idle]
