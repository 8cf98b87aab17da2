"""The cluster that testing/clients/python.test.js has started, and faults on the way to it."""

import asyncio
import json
import os

import httpx

URL = os.environ["FRESHET_URL"]
NODES = json.loads(os.environ["FRESHET_NODES"])


def mint(**claims):
    """A token with these `read` and `write` scopes and `seconds`: by default for all, and an hour."""
    return httpx.post(os.environ["ISSUER_URL"], json=claims, verify=False).text


def end_at(seq):
    """The fields with which a made-up page or change ends."""
    return {"next": seq, "next_offset": f"{seq:016}_{0:016}"}


async def no_fault(forward):
    return await forward()


async def refuse(_):
    return httpx.Response(429)


async def forbid(_):
    return httpx.Response(403)


async def lose_request(_):
    raise httpx.ReadError("lost")


async def lose_response(forward):
    await (await forward()).aread()
    raise httpx.ReadError("lost")


async def cut_response(forward):
    return httpx.Response(200, content=(await (await forward()).aread())[:9])


async def hold_request(forward):
    # A node holds an append for 2 s for its predecessor, and then refuses it.
    await asyncio.sleep(2.5)
    return await forward()


class FaultyTransport(httpx.AsyncHTTPTransport):
    """Meets each request with the next fault of `plan`, and keeps the bodies of all requests.

    A request that has only look-ups meets `look_up_plan` instead. One for the map, which is made in
    the background, meets no fault and is not kept.
    """

    def __init__(self):
        super().__init__(limits=httpx.Limits(max_connections=None))
        self.plan = []
        self.look_up_plan = []
        self.requests = []

    async def handle_async_request(self, request):
        if request.url.path == "/v1/map":
            return await super().handle_async_request(request)
        self.requests.append(request.content)
        items = json.loads(request.content) if b"look_up" in request.content else [{}]
        plan = self.look_up_plan if all("look_up" in item for item in items) else self.plan
        fault = plan.pop(0) if plan else no_fault
        forward = super().handle_async_request
        return await fault(lambda: forward(request))
