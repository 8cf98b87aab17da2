"""What docs/promises.md says of a bucket that is not the database's."""

import asyncio
import shutil
from time import monotonic as now

from drills.solo import Solo
from rig.script import BYTES
from rig.wire import until

WRONG_BUCKET = "this is not the bucket of the database's cluster"


def files(folder):
    return {file: file.stat().st_size for file in folder.rglob("*") if file.is_file() and ".freshet" not in file.parts}


async def a_wrong_store_is_refused_and_destroys_nothing(node):
    """The node is killed first, so its records are in a log that only the right bucket has."""
    stranger = Solo(node.folder / "stranger", node)
    for each in (stranger, node):
        await each.start("--checkpoint-every=1h")
        record = await each.noise("s", 100)
        each.kill()
    (empty := node.folder / "unmounted").mkdir()
    for says, store in (("an empty directory", empty), ("an absent one", node.folder / "typo"), ("another cluster's", stranger.bucket)):
        before, places = files(store).items(), (f"--store={store}", f"--sql=sqlite:{node.data}/meta.db")
        started = await node.start(*places, "--sweep-every=1s")
        node.claim(f"{says} is refused", [started, WRONG_BUCKET in node.log() or "another cluster" in node.log()], [False, True])
        node.kill()
        node.claim(f"{says} loses nothing", before <= files(store).items())
        node.claim(f"{says} fails verify", (await node.command("verify", *places)).code, 1)
    node.claim("the right one has the record", await node.start() and (await node.replay("s"))[0] == record)


async def a_node_stops_when_its_bucket_is_swapped(node):
    """The second or so that it may go on is taken as 3 s. What it acknowledges meanwhile is not promised."""
    async def exited():
        await node.send("POST", "s", b"after", BYTES)
        return node.process.poll() is not None

    for every in ("1h", "200ms"):
        await node.start(f"--checkpoint-every={every}")
        before = (await node.replay("s", over_gaps=True))[0] if node.objects("runs") else b""
        for _ in range(5):
            before += await node.noise("s", 100)
        await asyncio.sleep(1)
        right, t0 = node.bucket.rename(node.folder / "right"), now()
        node.bucket.mkdir(exist_ok=True)
        stopped = await until(exited, 20)
        node.claim(f"{every}: it exits, and says why", [stopped, WRONG_BUCKET in node.log()], [True, True])
        node.claim(f"{every}: within 3 s", now() - t0 < 3 or now() - t0)
        node.kill()
        shutil.rmtree(node.bucket)
        right.rename(node.bucket)
        await node.start()
        body, answer = await node.replay("s", over_gaps=True)
        if answer.status == 500:  # A heartbeat has told of a batch that is in the wrong bucket.
            await node.command("cluster", "resume", node.log().split("stopped a sealed node's shards")[1].split("node=")[1].split()[0])
            body, answer = await node.replay("s", over_gaps=True)
        node.claim(f"{every}: the right bucket has all that came before", body == before or str(answer)[:300])
        await node.stop()
        node.claim(f"{every}: and passes verify", (await node.command("verify")).code, 0)


DRILLS = [a_wrong_store_is_refused_and_destroys_nothing, a_node_stops_when_its_bucket_is_swapped]
