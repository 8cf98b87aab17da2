"""An agent's run while the store is frozen. Reads stay prompt then, and the worker's beats wait."""

import asyncio
import json
import os
import signal
from unittest import IsolatedAsyncioTestCase

from rig import URL, mint

from freshet import AsyncFreshet
from freshet.agui import follow_run, store_run

STORE_PID = int(os.environ["STORE_PID"])


class StalledStore(IsolatedAsyncioTestCase):
    async def test_a_store_that_stalls_does_not_make_a_worker_lost(self):
        is_well, have_begun = asyncio.Event(), asyncio.Barrier(3)

        async def events():
            yield {"type": "RUN_STARTED"}
            await is_well.wait()
            yield {"type": "RUN_FINISHED"}

        async def read(token):
            kinds = []
            async with AsyncFreshet(URL, token=token) as reader:
                async for text in follow_run(reader, "stalled"):
                    if "data: " in text:
                        kinds.append(json.loads(text.split("data: ")[1])["type"])
                        if len(kinds) == 1:
                            await have_begun.wait()
            return kinds

        worker = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        working = asyncio.create_task(store_run(worker, "stalled", events()))
        readers = [asyncio.create_task(read(it)) for it in (mint(), mint(write=[]))]
        await have_begun.wait()
        os.kill(STORE_PID, signal.SIGSTOP)
        try:
            await asyncio.wait(readers, timeout=12)
        finally:
            os.kill(STORE_PID, signal.SIGCONT)
        is_well.set()
        await working
        self.assertEqual(await asyncio.gather(*readers), [["RUN_STARTED", "RUN_FINISHED"]] * 2)
