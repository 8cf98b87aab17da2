"""Runs as AG-UI events, and the example of an agent, while workers and nodes die."""

import asyncio
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from unittest import IsolatedAsyncioTestCase

import httpx
from ag_ui.core import Event
from pydantic import TypeAdapter
from rig import NODES, URL, mint

from freshet import AsyncFreshet, FreshetError
from freshet.agui import follow_run, store_run

EXAMPLE = Path(__file__).parents[3] / "examples/agent"
STARTED = {"type": "RUN_STARTED", "threadId": "t", "runId": "r"}
FINISHED = STARTED | {"type": "RUN_FINISHED"}


async def parse(lines):
    """Yields each event with its ID, once AG-UI's own types have accepted it."""
    event_id = None
    async for line in lines:
        if line.startswith("id: "):
            event_id = line[4:]
        elif line.startswith("data: "):
            TypeAdapter(Event).validate_json(line[6:])
            yield event_id, json.loads(line[6:])


async def read_run(client, stream, last_event_id=None):
    texts = [text async for text in follow_run(client, stream, last_event_id)]
    return [it async for it in parse(iterate("".join(texts).splitlines()))]


async def iterate(values):
    for value in values:
        if callable(value):
            await value()
        else:
            yield value


class Runs(IsolatedAsyncioTestCase):
    async def client(self):
        return await self.enterAsyncContext(AsyncFreshet(URL, token=mint))

    async def test_a_slow_worker_is_not_lost_and_a_device_resumes_where_it_left_off(self):
        client = await self.client()
        reading = asyncio.create_task(read_run(client, "slow"))
        await store_run(client, "slow", iterate([STARTED, lambda: asyncio.sleep(9), FINISHED]))
        [(first_id, first), (last_id, last)] = await reading
        self.assertEqual([first, last], [STARTED, FINISHED])
        self.assertEqual(await read_run(client, "slow", first_id), [(last_id, FINISHED)])
        self.assertEqual(await read_run(client, "slow", last_id), [])
        await store_run(client, "slow", iterate([self.fail]))

    async def test_a_reader_whose_tail_is_frozen_does_not_take_the_worker_for_lost(self):
        class FrozenTails(httpx.AsyncHTTPTransport):
            async def handle_async_request(self, request):
                await asyncio.sleep(8.5 if request.url.path == "/v1/tail" else 0)
                return await super().handle_async_request(request)

        reader = AsyncFreshet(URL, token=mint, transport=FrozenTails())
        reading = asyncio.create_task(read_run(await self.enterAsyncContext(reader), "frozen"))
        events = iterate([STARTED, lambda: asyncio.sleep(8), FINISHED])
        await store_run(await self.client(), "frozen", events)
        self.assertEqual([event for _, event in await reading], [STARTED, FINISHED])

    async def test_a_successor_fences_the_worker_and_ends_what_that_has_left_open(self):
        client, has_begun = await self.client(), asyncio.Event()
        opened = [
            {"type": "STEP_STARTED", "stepName": "done"},
            {"type": "STEP_FINISHED", "stepName": "done"},
            {"type": "STEP_STARTED", "stepName": "s"},
            {"type": "TOOL_CALL_START", "toolCallId": "c", "toolCallName": "n"},
        ]

        async def hang():
            while len([it async for it in client.read("taken") if it.value in opened]) < len(
                opened
            ):
                await asyncio.sleep(0.05)
            has_begun.set()
            await asyncio.Future()

        stale = asyncio.create_task(
            store_run(await self.client(), "taken", iterate([STARTED, *opened, hang]))
        )
        await has_begun.wait()
        await store_run(client, "taken", iterate([STARTED, FINISHED]))
        with self.assertRaises(FreshetError) as raised:
            await stale
        self.assertEqual(raised.exception.code, "stale_producer")
        ended = [
            {"type": "TOOL_CALL_END", "toolCallId": "c"},
            {"type": "STEP_FINISHED", "stepName": "s"},
        ]
        events = [event for _, event in await read_run(client, "taken")]
        self.assertEqual(events, [STARTED, *opened, *ended, FINISHED])


class TheExample(IsolatedAsyncioTestCase):
    """It kills a node, so its name makes it run last."""

    def start_worker(self):
        with socket.create_server(("127.0.0.1", 0)) as port:
            token = mint(read=["agent/"], write=["agent/"])
            command = [sys.executable, "-m", "uvicorn", "app:app", "--fd", str(port.fileno())]
            env = os.environ | {"FRESHET_SERVER": URL, "FRESHET_TOKEN": token}
            command += ["--log-level", "warning"]
            worker = self.enterContext(
                subprocess.Popen(command, cwd=EXAMPLE, env=env, pass_fds=[port.fileno()])
            )
            self.addCleanup(worker.kill)
            return worker, f"http://127.0.0.1:{port.getsockname()[1]}/threads/1/runs/1"

    async def test_a_run_outlasts_its_worker_and_its_streams_owner(self):
        (worker, first_url), (_, url) = self.start_worker(), self.start_worker()
        page = await self.enterAsyncContext(httpx.AsyncClient(timeout=60))
        events, last_id, killed_at = [], None, None

        async def follow():
            headers = {"last-event-id": last_id} if last_id else {}
            async with page.stream("GET", url, headers=headers) as response:
                async for it in parse(response.aiter_lines()):
                    yield it

        await page.put(first_url, json={"question": "count"})
        async for last_id, event in follow():
            events.append(event)
            if event.get("delta") == "5 ":
                worker.kill()
                killed_at = time.monotonic()
        self.assertEqual(events.pop().get("code"), "worker_lost")
        self.assertLess(time.monotonic() - killed_at, 10)

        await page.put(url, json={"question": "count"})
        admin = {"authorization": f"Bearer {mint(admin=True)}"}
        owner = (
            await page.get(f"{NODES[0]['admin_url']}/owner/agent/runs/1/1", headers=admin)
        ).json()
        async for _, event in follow():
            events.append(event)
            if event.get("delta") == "1 ":
                os.kill(
                    next(it["pid"] for it in NODES if it["url"] == owner["url"]), signal.SIGKILL
                )

        kinds = [it["type"] for it in events if "delta" not in it]
        self.assertEqual(
            kinds, ["RUN_STARTED", *["TEXT_MESSAGE_START", "TEXT_MESSAGE_END"] * 3, "RUN_FINISHED"]
        )
        texts = {}
        for event in (it for it in events if "delta" in it):
            texts[event["messageId"]] = texts.get(event["messageId"], "") + event["delta"]
        plan, cut_off, answer = texts.values()
        self.assertEqual(
            (plan, answer), ("I will count ", "".join(f"{it} " for it in range(1, 61)))
        )
        self.assertTrue(answer.startswith(cut_off) and cut_off != answer)
