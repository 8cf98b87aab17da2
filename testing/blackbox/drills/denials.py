"""What the documents say of objects that the store denies, or fails to give. A proxy answers in the store's place."""

import asyncio
import re
import time
from contextlib import suppress
from time import monotonic as now

from drills.quarantine import STREAMS, Poisoned
from drills.solo import Reply
from rig.script import BYTES
from rig.tokens import Key
from rig.wire import BROKEN, bearer, lines, path, until

CODES = {403: b"AccessDenied", 500: b"InternalError"}


class Denied(Poisoned):
    """Requests that begin with `poison` get `status`. A run whose PUT fails gets a new key, so the last of `runs` is the one in use."""

    def __init__(self, node):
        super().__init__(node)
        self.runs = []

    def meddle(self, data):
        if not (self.poison and data.startswith(self.poison)):
            self.runs += re.findall(rb"^PUT /freshet/(runs/[\d.]+)", data)
            return data
        body = b"<Error><Code>%s</Code></Error>" % CODES[self.status]
        return Reply(b"HTTP/1.1 %d No\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%s" % (self.status, len(body), body))

    async def restart(self, poison, status):
        """Nothing is in memory afterwards."""
        self.node.kill()
        self.poison, self.status = poison, status
        await self.start()

    async def statuses(self):
        return sorted({answer.status for _, answer in await asyncio.gather(*map(self.node.replay, STREAMS))})


async def a_run_that_the_store_denies_is_damage_until_it_can_be_read(node):
    victim = await Denied(node).set_up()
    name, newer = victim.runs[-1], {f"newer/{n}": b"" for n in range(20)}
    for stream in newer:
        newer[stream] = await node.noise(stream, 100)
    await node.stop()
    await victim.restart(b"GET /freshet/%s " % name, 403)
    for stream, (_, answer) in zip(STREAMS, await asyncio.gather(*map(node.replay, STREAMS))):
        node.claim(f"{stream} gets a 500 that names it", answer.status == 500 and name in answer.body or str(answer))
    for stream, record in newer.items():
        body, answer = await node.replay(stream)
        node.claim(f"{stream} is served as ever", body == record or str(answer))
        await node.expect("and takes appends", [204, 1], "POST", stream, b"x", BYTES, show=["freshet-first-seq"])
    await node.expect("no older stream is made anew", [500], "PUT", STREAMS[0], b"", BYTES)
    node.claim("the status names it, and the error", await node.status_says(name.decode(), "403"))
    node.claim("so does the log", "a read has met damage" in node.log() or "compacting around damage" in node.log())
    victim.poison = None
    node.claim("it is used at once when it can be read", await victim.whole())


async def a_store_that_denies_everything_or_fails_damages_nothing(node):
    async def keep_reading():
        return await victim.statuses() + await victim.statuses()

    victim = await Denied(node).set_up()
    for poison, status in ((b"GET ", 403), (b"GET /freshet/%s " % victim.runs[-1], 500)):
        await victim.restart(None, status)
        await asyncio.sleep(2)
        victim.poison = poison
        reading = asyncio.create_task(keep_reading())
        node.claim(f"{status}: the status names a failing object, and the error", await node.status_says(str(status), within=15))
        node.claim(f"{status}: reads get 503", await reading, [503, 503])
        node.claim(f"{status}: nothing counts as damaged", "damage" in (await node.command("cluster", "status")).text + node.log(), False)
        victim.poison = None
        node.claim(f"{status}: every record is there afterwards", await until(victim.whole, 20))


async def a_log_that_the_store_denies_is_stopped_and_one_that_fails_is_overdue(node):
    victim = await Denied(node).set_up()
    for status, word, answer, seconds in ((403, "stopped", 500, (0, 15)), (500, "is overdue", 503, (14, 20))):
        await victim.write()
        log = await victim.reading_its_log()
        await victim.restart(log, status)
        t0 = now()
        node.claim(f"{status}: the status says `{word}`, with the object and the error", await node.status_says(word, log[13:].decode(), str(status), within=seconds[1]))
        node.claim(f"{status}: and not too soon", now() - t0 > seconds[0] or now() - t0)
        node.claim(f"{status}: its streams get {answer}", await victim.statuses(), [answer])
        victim.poison = None
        node.claim(f"{status}: every record is there within a minute", await until(victim.whole, 60))


async def a_tail_that_is_still_opening_ends_with_its_token(node):
    """Its first read waits for a store that fails, and is let go after the token has expired."""
    async def lasts(*request):
        got = []
        with suppress(*BROKEN):
            async for line in lines(node.port, *request, brief):
                got += [line] * bool(line)
        node.claim(f"{request[1]} ends within a second, and tells nothing", [time.time() < expiry + 1, [line for line in got if "error" not in line]], [True, []])

    victim, key = await Denied(node).set_up(), await Key(node.folder / "key.pem", node.folder / "keys.json").make()
    victim.store["FRESHET_AUTH_KEYS"] = str(key.key_set)
    await victim.restart(None, 500)
    await asyncio.sleep(2)
    victim.poison, brief = b"GET /freshet/runs/", bearer(await key.sign({"read": ["*"]}, exp=(expiry := int(time.time()) + 3)))
    asyncio.get_running_loop().call_later(5, setattr, victim, "poison", None)
    requests = [("GET", path(STREAMS[0], f"offset=-1&live={live}"), b"") for live in ("sse", "long-poll")]
    await asyncio.gather(*(lasts(*request) for request in (*requests, ("POST", "/v1/tail", [{"stream": STREAMS[0]}]))))


DRILLS = [
    a_log_that_the_store_denies_is_stopped_and_one_that_fails_is_overdue, a_store_that_denies_everything_or_fails_damages_nothing,
    a_run_that_the_store_denies_is_damage_until_it_can_be_read, a_tail_that_is_still_opening_ends_with_its_token,
]
