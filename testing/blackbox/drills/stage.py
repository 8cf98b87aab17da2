"""Drills, each on a node of its own, for what needs a special set-up or would ruin a cluster."""

import asyncio
import os
import re
import shutil
import traceback
from types import SimpleNamespace

from drills import backups, buckets, clocks, commands, denials, doors, extensions, logs, operating, overload, pressure, producers
from drills import connections, quarantine, rebuilding, restores, salvage, storage, stores, tails
from drills.solo import Solo, started
from rig.record import Recorder, middle, unless

SUBJECTS = (
    pressure, salvage, quarantine, denials, logs, overload, storage, clocks, extensions, commands, doors, operating, backups, buckets, producers,
    rebuilding, stores, connections, restores, tails,
)
DRILLS = [drill for subject in SUBJECTS for drill in subject.DRILLS if re.search(os.environ.get("PROMISE_CHECK_DRILLS", ""), drill.__name__)]


async def conduct(drill, out, turns):
    node = Solo(out / drill.__name__, Recorder(out / f"{drill.__name__}.jsonl"))
    async with turns:
        try:
            await asyncio.wait_for(drill(node), 240)
        except Exception:
            node.claim("the drill runs to its end", traceback.format_exc(limit=-3))
        node.kill()
    if drill in pressure.DRILLS:
        await asyncio.to_thread(shutil.rmtree, node.data, ignore_errors=True)
    for ballast in list(node.folder.rglob(".freshet")):  # 64 MiB in each bucket, and in each copy of one.
        await asyncio.to_thread(shutil.rmtree, ballast)


async def observe(out):
    turns = asyncio.Semaphore(6)
    try:
        await asyncio.gather(*(conduct(drill, out, turns) for drill in DRILLS))
    finally:
        for process in started:
            process.kill()


def History(record):
    return SimpleNamespace(claim=record["claim"])


def trial(name):
    """A drill's check is that each of its claims got what the documents say, and its forgery adds one that did not."""
    def check(h):
        return (unless(claim["got"] == claim["expected"], claim) for claim in h.claim if claim["topic"] == name)

    def forge(h):
        h.claim.append(middle(h.claim, topic=name) | {"got": "forged"})

    check.__name__ = name
    return check, forge


FORGERIES = dict(trial(drill.__name__) for drill in DRILLS)


def describe(h):
    print(f"{len(h.claim)} claims in {len(DRILLS)} drills")
