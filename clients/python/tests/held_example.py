"""The example of an agent, with a model that falls silent within its answer. So its run never ends."""

import asyncio
import itertools
import types

import app as example

_words = itertools.count()


async def _sleep(seconds):
    await (asyncio.sleep(seconds) if next(_words) < 50 else asyncio.Future())


example.asyncio = types.SimpleNamespace(**vars(asyncio) | {"sleep": _sleep})
app = example.app
