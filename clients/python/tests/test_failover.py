"""Chats through HAProxy, while a node that carries them is killed and tokens expire."""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from unittest import IsolatedAsyncioTestCase

import httpx
from rig import NODES, URL, mint

from freshet import AsyncFreshet, Freshet

TOKENS = list(range(200))


def short_lived_token():
    return mint(read=["chats/"], write=["chats/"], seconds=4)


class CountingTransport(httpx.AsyncHTTPTransport):
    """Counts the requests that fail, and the responses that break off."""

    failures = 0

    async def handle_async_request(self, request):
        response = await super().handle_async_request(request)
        self.failures += response.status_code >= 500

        async def pieces():
            try:
                async for piece in response.stream:
                    yield piece
            except httpx.TransportError:
                self.failures += 1
                raise
            finally:
                await response.aclose()

        return httpx.Response(response.status_code, headers=response.headers, content=pieces())


def chat_in_threads(chats, transport):
    def speak():
        for token in TOKENS:
            time.sleep(0.03)
            yield token

    def listen(chat):
        return [record.value for record in islice(client.tail(chat), len(TOKENS))]

    with (
        Freshet(URL, token=short_lived_token, transport=transport) as client,
        ThreadPoolExecutor(2 * len(chats)) as threads,
    ):
        producer = client.producer()
        heard = threads.map(listen, chats)
        list(threads.map(lambda chat: producer.append_all(chat, speak()), chats))
        return list(heard)


async def chat_in_tasks(chats, transport):
    async def speak():
        for token in TOKENS:
            await asyncio.sleep(0.03)
            yield token

    async def listen(chat):
        heard = []
        async for record in client.tail(chat):
            heard.append(record.value)
            if chat == chats[0] and len(heard) == len(TOKENS) // 4:
                os.kill(NODES[0]["pid"], signal.SIGKILL)
            if len(heard) == len(TOKENS):
                return heard

    async with AsyncFreshet(URL, token=short_lived_token, transport=transport) as client:
        producer = client.producer()
        heard = asyncio.gather(*map(listen, chats))
        await asyncio.gather(*(producer.append_all(chat, speak()) for chat in chats))
        return await heard


class Failover(IsolatedAsyncioTestCase):
    async def test_no_chat_has_a_repeated_or_missing_token(self):
        asyncio.get_running_loop().set_debug(False)
        chats = [f"chats/{number}" for number in range(40)]
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        await asyncio.gather(*map(client.create, chats))

        transports = [CountingTransport(), CountingTransport()]
        in_tasks, in_threads = await asyncio.gather(
            chat_in_tasks(chats[:20], transports[0]),
            asyncio.to_thread(chat_in_threads, chats[20:], transports[1]),
        )
        for transport in transports:
            self.assertGreater(transport.failures, 0, "the killed node carried some requests")
        for chat, heard in zip(chats, in_tasks + in_threads, strict=True):
            self.assertEqual(heard, TOKENS, chat)
            self.assertEqual([record.value async for record in client.read(chat)], TOKENS, chat)
