"""Chats through HAProxy, while nodes that carry them are killed and tokens expire."""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import IsolatedAsyncioTestCase

import httpx
from rig import NODES, URL, mint

from freshet import AsyncFreshet, Freshet

TOKENS = list(range(200))


def short_lived_token():
    return mint(read=["chats/"], write=["chats/"], seconds=4)


class Witness(httpx.AsyncHTTPTransport):
    """Carries the first chat's tail, kills its node, and counts the responses that break off.

    That tail has a token that outlasts the test, so it is certain to be open at the kill.
    """

    failures = 0

    def kill_node(self):
        [node] = [node for node in NODES if node["url"].endswith(self.served_by)]
        # The other witness may have had the same node.
        with suppress(ProcessLookupError):
            os.kill(node["pid"], signal.SIGKILL)

    async def handle_async_request(self, request):
        response = await super().handle_async_request(request)
        self.served_by = response.headers.get("served-by")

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


def chat_in_threads(chats, witness):
    def speak():
        for token in TOKENS:
            time.sleep(0.03)
            yield token

    def listen(chat):
        heard = []
        for record in (watched if chat == chats[0] else client).tail(chat):
            heard.append(record.value)
            if chat == chats[0] and len(heard) == len(TOKENS) // 4:
                witness.kill_node()
            if len(heard) == len(TOKENS):
                return heard

    with (
        Freshet(URL, token=short_lived_token) as client,
        Freshet(URL, token=mint(), transport=witness) as watched,
        ThreadPoolExecutor(2 * len(chats)) as threads,
    ):
        producer = client.producer()
        heard = threads.map(listen, chats)
        list(threads.map(lambda chat: producer.append_all(chat, speak()), chats))
        return list(heard)


async def chat_in_tasks(chats, witness):
    async def speak():
        for token in TOKENS:
            await asyncio.sleep(0.03)
            yield token

    async def listen(chat):
        heard = []
        async for record in (watched if chat == chats[0] else client).tail(chat):
            heard.append(record.value)
            if chat == chats[0] and len(heard) == len(TOKENS) // 4:
                witness.kill_node()
            if len(heard) == len(TOKENS):
                return heard

    async with (
        AsyncFreshet(URL, token=short_lived_token) as client,
        AsyncFreshet(URL, token=mint(), transport=witness) as watched,
    ):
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

        witnesses = [Witness(), Witness()]
        in_tasks, in_threads = await asyncio.gather(
            chat_in_tasks(chats[:20], witnesses[0]),
            asyncio.to_thread(chat_in_threads, chats[20:], witnesses[1]),
        )
        for witness in witnesses:
            self.assertGreater(witness.failures, 0, "the kill broke the first chat's tail")
        for chat, heard in zip(chats, in_tasks + in_threads, strict=True):
            self.assertEqual(heard, TOKENS, chat)
            self.assertEqual([record.value async for record in client.read(chat)], TOKENS, chat)
