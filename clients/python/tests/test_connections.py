"""The client's connections: the answers that they may get from a proxy, and callers who leave."""

import asyncio
import json
import re
import unittest
from contextlib import aclosing, suppress
from time import monotonic

import httpx

from freshet import AsyncFreshet, FreshetError

BODY = b'[{"deleted":{}}]'
FOUND = b'[{"looked_up":{"last_deletion":"0.0"}}]'


def whole(body):
    return b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body)


async def outcome(to_look_up, to_deletion, hangs_up):
    """What comes of a deletion, whose two requests get these bytes."""

    async def serve(reader, writer):
        try:
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                body = await reader.readexactly(int(re.search(rb"length: (\d+)", head)[1]))
                writer.write(to_look_up if b"look_up" in body else to_deletion)
                if hangs_up and b"look_up" not in body:
                    return
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with AsyncFreshet(url, patience=0) as client:
            try:
                return await client.delete("a")
            except FreshetError as error:
                return error.code


async def connections_left_open(begin_call, turns):
    """Cancels a call after so many turns of the loop, and at each later one, as Starlette does."""
    still_open = set()

    async def serve(reader, writer):
        still_open.add(writer)
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 1\r\n\r\n\n")
            await reader.read()
        still_open.remove(writer)
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        transport = httpx.AsyncHTTPTransport(verify=False)
        async with AsyncFreshet(url, patience=0, direct=False, transport=transport) as client:
            call = asyncio.ensure_future(begin_call(client))
            for _ in range(turns):
                await asyncio.sleep(0)
            while call.cancel():
                await asyncio.sleep(0)
            await asyncio.gather(call, return_exceptions=True)
            # On a busy machine, seconds can pass between any two turns.
            loop = asyncio.get_running_loop()
            ahead = loop.time() - monotonic() + 1.5
            loop.time = lambda: monotonic() + ahead
            for _ in range(100):
                await asyncio.sleep(0)
            deadline = loop.time() + 5
            while still_open and loop.time() < deadline:
                await asyncio.sleep(0.01)
            return len(still_open)


class Connections(unittest.IsolatedAsyncioTestCase):
    async def test_only_a_whole_answer_counts_however_it_is_framed(self):
        chunked = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n" % (
            len(BODY),
            BODY,
        )
        for answer, hangs_up, expected in [
            (chunked + b"0\r\n\r\n", False, None),
            (b"HTTP/1.0 200 OK\r\n\r\n" + BODY, True, None),
            (b"HTTP/1.1 100 Continue\r\n\r\n" + whole(BODY), False, None),
            (chunked, True, "unknown"),
            (whole(BODY)[:-1], True, "unknown"),
            (b"HTTP/1.0 200 OK\r\n\r\n" + BODY[:-1], True, "unknown"),
            (b"SSH-2.0\r\n", False, "unknown"),
            (b"", True, "unknown"),
        ]:
            self.assertEqual(await outcome(whole(FOUND), answer, hangs_up), expected, answer)

    async def test_an_answer_that_nobody_asked_for_is_not_taken_for_the_next(self):
        refusal = b"HTTP/1.1 403 Forbidden\r\ncontent-length: 0\r\n\r\n"
        self.assertEqual(await outcome(whole(FOUND) + whole(BODY), refusal, False), "forbidden")

    async def test_a_read_leaks_no_connection_whenever_it_is_cancelled(self):
        await self.check_every_turn(lambda client: client.page("a"))

    async def test_a_tail_leaks_no_connection_whenever_it_is_cancelled(self):
        await self.check_every_turn(lambda client: anext(client.tail("a")))

    async def check_every_turn(self, begin_call):
        asyncio.get_running_loop().set_debug(False)
        for turns in range(60):
            self.assertEqual(await connections_left_open(begin_call, turns), 0, turns)

    async def test_a_feed_that_gets_further_between_two_failures_has_its_patience_anew(self):
        lines = []

        def answer(_):
            state = {"id": "1.1", "next": 0, "next_offset": "", "closed": False, "deleted": False}
            lines.append(json.dumps({"change": {"stream": str(len(lines)), **state}}) + "\n")
            return httpx.Response(200, text="".join(lines))

        options = {"patience": 0.3, "direct": False, "transport": httpx.MockTransport(answer)}
        async with (
            AsyncFreshet("http://127.0.0.1", **options) as client,
            aclosing(client.feed("")) as changes,
        ):
            for number, pause in enumerate([0, 0, 0.6]):
                await asyncio.sleep(pause)
                self.assertEqual((await anext(changes)).stream, str(number))
