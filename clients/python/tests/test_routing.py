"""Which addresses from a cluster's map the client is willing to call."""

import asyncio
import unittest

import httpx

from freshet import AsyncFreshet

OTHER = "https://other:4437"


async def is_called(url, owner):
    """The map names `owner` beside a node that the client may always use."""
    shards = [{"start": "0", "url": owner}, {"start": "8" + "0" * 15, "url": OTHER}]
    called = set()

    def answer(request):
        called.add(request.url.netloc)
        if request.url.path != "/v1/map":
            return httpx.Response(200, json=[{"error": {"code": "not_found", "message": ""}}])
        return httpx.Response(
            200, json={"cluster": "c", "position": 1, "seed": "0", "shards": shards}
        )

    async with (
        asyncio.timeout(60),
        AsyncFreshet(url, transport=httpx.MockTransport(answer)) as client,
    ):
        while httpx.URL(OTHER).netloc not in called:
            await client.delete("a")
        await client.delete("a")
    return httpx.URL(owner).netloc in called


class Routing(unittest.IsolatedAsyncioTestCase):
    async def test_it_goes_neither_from_tls_to_a_plain_url_nor_from_afar_to_its_own_machine(self):
        own_hosts = ["127.0.0.1", "[::1]", "0.0.0.0", "a.localhost", "[::ffff:127.0.0.1]"]
        for url, owner, expected in [
            ("https://balancer", "https://node:4437", True),
            ("https://balancer", "http://node:4437", False),
            ("http://balancer", "http://node:4437", True),
            ("http://balancer", "http://node:4437/elsewhere", False),
            ("http://localhost:1", "http://127.0.0.1:4437", True),
            *[("http://balancer", f"http://{host}:4437", False) for host in own_hosts],
        ]:
            self.assertEqual(await is_called(url, owner), expected, owner)
