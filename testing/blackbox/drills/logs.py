"""What "Damaged logs" in docs/recovering.md says of a dead node's log that has a gap."""

import asyncio
import re
import shutil
import sqlite3
from contextlib import closing

from drills.solo import ON_S3, aws, stand_in_store
from drills.storage import flip_bits, lose, restore
from rig.script import BYTES
from rig.wire import call, until


async def killed_after(node, appends):
    records = []
    for _ in range(appends):
        records.append(await node.noise("s", 100))
        await asyncio.sleep(0.03)
    node.kill()
    return records


async def a_restored_log_loses_nothing(node):
    """By itself it is read again after 1 s, and then half as often each time."""
    async def whole():
        return (await node.replay("s"))[0] == b"".join(records)

    await node.start("--checkpoint-every=1h")
    records = await killed_after(node, 12)
    sound = shutil.copytree(node.data, node.folder / "sound")
    for harm, order, within in ((lose, None, 15), (flip_bits, ["retry"], 3), (lose, ["resume", 1], 3)):
        restore(node, sound)
        says, log = f"{harm.__name__}, then {order}:", {file: file.read_bytes() for file in node.objects("log")}
        blank = min(log.values(), key=len)  # Fences may replace those.
        log = {file: body for file, body in log.items() if len(body) > len(blank)}
        for file in (harmed := [file for file in log if records[4] in log[file]]):
            harm(file)
        await node.start("--sweep-every=1s")
        node.claim(f"{says} the status names the object", await node.status_says("stopped", "log/1-"))
        await asyncio.sleep(5)
        node.kill()
        await node.start("--sweep-every=1s")
        await asyncio.sleep(4)
        await node.expect(f"{says} retries and a restart leave it stopped", [500], "GET", "s")
        node.claim(f"{says} nothing of the log is deleted", [str(f) for f in log if f not in harmed and not (f.exists() and f.read_bytes() == log[f])], [])
        for file in reversed(harmed):
            file.write_bytes(log[file])
        if order:
            node.claim(f"{says} the order succeeds", (await node.command("cluster", *order)).code, 0)
        node.claim(f"{says} every record is back", await until(whole, within))
        await node.expect(f"{says} no number is used again", [204, len(records)], "POST", "s", b"x", BYTES, show=["freshet-first-seq"])
        node.claim(f"{says} verify passes", (await node.command("verify")).code, 0)
        node.kill()


async def meet_a_long_gap(node, reports, is_forgotten=False):
    """Listings take 3 s, longer than a recovery waits. The database is locked, so that no heartbeat tells of the log's end.

    The progress `reports` are "kept", "lost", or "wound back" to those from before the lock.
    The gap's keys are missing, or hold blanks again if it `is_forgotten`."""
    async def keys(prefix="log/1-"):
        return re.findall(r"<Key>(.*?)</Key>", (await call(store, "GET", f"/freshet?list-type=2&prefix={prefix}")).body.decode())

    async def contents(prefix="log/1-"):
        return {key: (await call(store, "GET", f"/freshet/{key}")).body for key in await keys(prefix)}

    async def answers(status):
        statuses.append((await node.send("HEAD", "s")).status)
        return statuses[-1] == status

    store, statuses = await stand_in_store("--latency=uniform:2-5", "--put-failure-rate=0", "--list-delay-ms=3000"), []
    await node.start(*ON_S3, "--checkpoint-every=1h", **aws(store))
    first = await node.noise("s", 100)
    await asyncio.sleep(1)
    earlier = await contents("progress/")
    with closing(sqlite3.connect(node.folder / "meta.db", isolation_level=None)) as database:
        database.execute("begin exclusive")
        records = [first, *await killed_after(node, 100)]
    ring = await contents()
    blank, log = min(ring.values(), key=len), [key for key, body in ring.items() if any(record in body for record in records)]
    gap = [key for key in ring if log[40] <= key < log[-10]]
    assert len(gap) > 70
    for key in gap + ([] if reports == "kept" else await keys("progress/")):
        assert (await call(store, "DELETE", f"/freshet/{key}")).status == 204
    put_back = (dict.fromkeys(gap, blank) if is_forgotten else {}) | (earlier if reports == "wound back" else {})
    for key, body in put_back.items():
        assert (await call(store, "PUT", f"/freshet/{key}", body)).status == 200
    await node.start(*ON_S3, "--checkpoint-every=200ms", "--sweep-every=1s", **aws(store))
    node.claim("it is stopped", await until(lambda: answers(500), 20))
    node.claim("it is not served first", 200 in statuses, False)
    node.claim("the status names the log", await node.status_says("log/1-"))
    node.claim("and does not say that the streams have gone on", "gone on" in node.status, False)
    await node.command("cluster", "retry")
    node.kill()
    await node.start(*ON_S3, "--sweep-every=1s", **aws(store))
    node.claim("what is left of the log is kept", sorted(set(log[-10:]) - set(await keys())), [])
    await node.expect("a retry and a restart leave it stopped", [500], "POST", "s", b"x", BYTES)
    node.claim("resume succeeds", (await node.command("cluster", "resume", 1)).code, 0)
    await until(lambda: answers(200), 10)
    kept = (await node.replay("s"))[0]
    node.claim("the stream has what came before the gap", [len(kept) >= 100 * 10, b"".join(records).startswith(kept)], [True, True])
    number = (await node.send("POST", "s", b"x", BYTES)).number("freshet-first-seq")
    node.claim("no number is used again", number >= len(records) or number)


async def a_long_gap_is_found_before_the_failover(node):
    await meet_a_long_gap(node, reports="kept", is_forgotten=True)


async def a_long_gap_is_found_before_the_failover_though_the_progress_reports_are_lost(node):
    await meet_a_long_gap(node, reports="lost")


async def a_long_gap_is_found_before_the_failover_though_the_progress_reports_are_wound_back(node):
    await meet_a_long_gap(node, reports="wound back")


async def a_long_gap_is_found_before_the_failover_though_the_store_forgets_it_and_the_reports(node):
    await meet_a_long_gap(node, reports="wound back", is_forgotten=True)


DRILLS = [
    a_restored_log_loses_nothing, a_long_gap_is_found_before_the_failover,
    a_long_gap_is_found_before_the_failover_though_the_progress_reports_are_lost,
    a_long_gap_is_found_before_the_failover_though_the_progress_reports_are_wound_back,
    a_long_gap_is_found_before_the_failover_though_the_store_forgets_it_and_the_reports,
]
