"""What docs/recovering.md says of a damaged run whose loss is accepted: records may be gone, but no answer is false."""

import asyncio
import base64
import json
import os
import random
import shutil
from contextlib import suppress

from drills.storage import cut_short, flip_a_bit, flip_bits, lose, restore
from rig.script import CREATE
from rig.wire import BROKEN, call, fork_of, offset, path, producer_headers, server_sent_events, until

FLAGS = ("--checkpoint-every=300ms", "--stream-object-size=32KiB")
STREAMS, ROUNDS = 240, 10
RUNS_FOR_A_COMPACTION = 24  # Only a compaction makes stream objects, and it merges 20 runs.
HARMS = [("runs", harm) for harm in (flip_a_bit, flip_a_bit, flip_a_bit, flip_bits, cut_short, lose, lose, lose)]
HARMS += [("streams", flip_a_bit), ("streams", lose)]


class Ledger:
    """What was acknowledged, for streams that are written, trimmed, deleted and made again over many runs."""

    def __init__(self, node):
        self.node, self.records, self.former = node, {}, {}
        self.meanwhile = {}  # For each stream, the number and record of each append after the damage.

    async def write(self):
        for _ in range(RUNS_FOR_A_COMPACTION):
            await asyncio.gather(*(self.change(f"s/{n}", 20_000) for n in range(6)))
            await asyncio.sleep(0.4)
        for round in range(ROUNDS):
            chosen = [n for n in range(STREAMS) if n < 6 or random.random() < 0.35]
            await asyncio.gather(*(self.change(f"s/{n}", 20_000 if n < 6 else 400) for n in chosen))
            sources = random.sample([s for s in self.records if s.startswith("s/")], 4)
            await asyncio.gather(*(self.fork(f"fork/{round}/{n}", source) for n, source in enumerate(sources)))
            await asyncio.sleep(0.4)

    async def change(self, stream, size):
        records, chance = self.records.get(stream), random.random()
        if records and chance < 0.08:
            assert (await self.node.send("DELETE", stream)).status == 204
            self.former.setdefault(stream, []).append(self.records.pop(stream))
        elif records and chance < 0.16:
            assert (await self.node.send("DELETE", stream, query=f"before={offset(len(records) - 1)}")).status == 204
        else:
            record = os.urandom(size // 2).hex()
            answer = await self.node.send("POST", stream, [record], CREATE | producer_headers(os.urandom(8).hex(), 0, 0))
            if answer.status == 200:  # Or else the name is kept for its forks.
                self.records.setdefault(stream, []).append(record)

    async def write_meanwhile(self, streams, done):
        while not done.is_set():
            stream, record = random.choice(streams), f"meanwhile {os.urandom(8).hex()}"
            answer = await self.node.send("POST", stream, [record])
            if answer.status == 204:
                self.meanwhile.setdefault(stream, []).append([answer.number("freshet-first-seq"), record])
            await asyncio.sleep(0.03)

    async def fork(self, fork, source):
        assert (await self.node.send("PUT", fork, b"", fork_of(source))).status == 201
        self.records[fork] = list(self.records[source])


def text_of(record):
    """A stream whose creation is lost becomes one of bytes."""
    return record["json"] if "json" in record else json.loads(base64.b64decode(record["base64"]))


async def survey(node, stream):
    """The records that it gives by number, the ranges that it says are lost or trimmed, and its end or its error."""
    records, gone, at = {}, [], 0
    while True:
        answer = await node.send("GET", stream, query=f"format=records&offset={offset(at)}")
        if answer.status == 410 and (answer.number("freshet-first-offset") or 0) > at:
            gone.append(range(at, at := answer.number("freshet-first-offset")))
        elif answer.status != 200:
            return records, gone, f"{answer.status} {answer.body.decode()}"
        else:
            records |= {record["seq"]: text_of(record) for record in answer.json()}
            at = answer.number("stream-next-offset")
            if "stream-up-to-date" in answer.headers:
                return records, gone, at


def outline(surveyed):
    records, gone, end = surveyed
    return f"has {sorted(records)}, lacks {gone}, ends with {end}"


async def tailed_numbers(node, stream, start):
    """The numbers that one SSE response gives in its first second."""
    numbers = []
    with suppress(*BROKEN):
        async with asyncio.timeout(1):
            async for kind, data in server_sent_events(node.port, path(stream, f"format=records&offset={offset(start)}&live=sse")):
                numbers += [record["seq"] for record in json.loads(data)] if kind == "data" else []
    return numbers


async def audit(node, ledger, says, stream):
    """Claims that a stream's answers are true, and returns them."""
    records, gone, end = found = await survey(node, stream)
    late = ledger.meanwhile.get(stream, [])
    node.claim(f"{says} {stream} keeps what it took meanwhile", [[n, records.get(n)] for n, _ in late], late)
    records = {n: record for n, record in records.items() if not record.startswith("meanwhile")}
    lives = ledger.former.get(stream, []) + ([ledger.records[stream]] if stream in ledger.records else [])
    if isinstance(end, str):
        absent = end.startswith("404") or (end.startswith("410") and stream not in ledger.records)
        node.claim(f"{says} {stream} can be read to its end, or is gone", (absent and not records) or end)
        return found
    honest = [life for life in lives if all(life[n : n + 1] == [record] for n, record in records.items())]
    node.claim(f"{says} each record of {stream} is the one that had that number", bool(honest) or sorted(records))
    # Of an earlier stream of that name, which the lost part deleted, nothing more is promised.
    if stream in ledger.records and ledger.records[stream] in honest:
        unaccounted = [n for n in range(len(ledger.records[stream])) if n not in records and not any(n in r for r in gone)]
        node.claim(f"{says} no record of {stream} is missing without a 410", unaccounted, [])
    if records and gone:
        numbers = await tailed_numbers(node, stream, min(records))
        node.claim(f"{says} a tail of {stream} skips nothing", numbers, list(range(min(records), min(records) + len(numbers))))
    return found


async def append_afterwards(node, says, stream, end):
    """A name that is gone gets a new stream, whose records no fork of the old one may show."""
    content_type = (await node.send("HEAD", stream)).headers.get("content-type")
    if isinstance(end, int):
        answer = await node.send("POST", stream, "later", {"Content-Type": content_type})
        node.claim(f"{says} {stream} goes on at its end", [answer.status, answer.number("freshet-first-seq")], [204, end])
    elif end.startswith("404"):
        answer = await node.send("POST", stream, ["anew"] * ROUNDS, CREATE)
        node.claim(f"{says} a new {stream} begins at 0", [answer.status, answer.number("freshet-first-seq")], [204, 0])


async def an_accepted_loss_gives_no_false_answer(node):
    async def shards():
        return (await call(node.admin, "GET", "/cluster")).json()["shards"]

    async def sound():
        return (await node.command("verify")).code == 0

    async def audit_all(says):
        return dict(zip(names, await asyncio.gather(*(audit(node, ledger, says, stream) for stream in names))))

    ledger = Ledger(node)
    await node.start(*FLAGS)
    await ledger.write()
    await node.stop()
    names, unreferenced = sorted(ledger.records | ledger.former), (await node.command("verify")).text
    copy, losses = shutil.copytree(node.data, node.folder / "sound"), 0
    for turn, (folder, harm) in enumerate(HARMS):
        restore(node, copy)
        file = random.choice([f for f in node.objects(folder) if f"{folder}/{f.name}" not in unreferenced])
        says, running = f"{harm.__name__} in {folder}/{file.name}:", turn % 2
        if not running:
            harm(file)
        await node.start(*FLAGS)
        # These are in memory, and so may know more than the damaged run can tell.
        await asyncio.gather(*(node.send("HEAD", stream) for stream in random.sample(names, len(names) // 2)))
        if running and file.exists():
            harm(file)
        ledger.meanwhile, accepted = {}, asyncio.Event()
        writers = asyncio.gather(*(ledger.write_meanwhile(names[::2], accepted) for _ in range(3)))
        for shard in await shards():
            ran = await node.command("cluster", "accept-loss", "--shard", shard["start"])
            node.claim(f"{says} accept-loss succeeds", ran.code and ran.error, 0)
        accepted.set()
        await writers
        node.claim(f"{says} verify then passes", await until(sound, 10))
        found = await audit_all(says)
        losses += "salvage:" in node.log()
        node.kill()
        await node.start(*FLAGS)
        again = await audit_all(f"{says} after a kill,")
        # A deleted source whose forks were lost turns from 410 to 404 in its own time.
        changed = [s for s in names if found[s] != again[s] and not (s not in ledger.records and str(found[s][2]).startswith("410 "))]
        node.claim(f"{says} a kill changes no answer", [[s, outline(found[s]), outline(again[s])] for s in changed], [])
        await asyncio.gather(*(append_afterwards(node, says, stream, end) for stream, (_, _, end) in found.items()))
        for fork in (name for name in names if name.startswith("fork") and found[name][0]):
            records = (await survey(node, fork))[0]
            node.claim(f"{says} {fork} has only gained its own record", [r for n, r in records.items() if found[fork][0].get(n) != r], ["later"])
        node.kill()
    node.claim("some damage cost records, and the log says so", losses > 0)


DRILLS = [an_accepted_loss_gives_no_false_answer]
