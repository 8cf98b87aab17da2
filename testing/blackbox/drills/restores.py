"""What docs/backups.md says of restoring the same backup more than once."""

import asyncio
import re

from drills.solo import aws, stand_in_store
from rig.command import freshet
from rig.wire import call

STORE, BACKUPS = "--store=s3://freshet", "--backups=s3://backups"
LOG_BUCKETS = [f"--log-store=s3://log-{zone}" for zone in "abc"]


async def each_restore_into_one_place_has_only_its_own_records(node):
    """The operator empties the main bucket each time, but the log buckets keep the WALs of the clusters before."""
    async def empty_the_bucket():
        while keys := re.findall(r"<Key>(.*?)</Key>", (await call(store, "GET", "/freshet?list-type=2")).body.decode()):
            await asyncio.gather(*(call(store, "DELETE", f"/freshet/{key}") for key in keys))

    async def command(*arguments):
        ran = await freshet(*arguments, STORE, BACKUPS, cwd=node.folder, env=aws(store))
        node.claim(f"{arguments[0]} succeeds", ran.code and ran.error, 0)

    async def start(database):
        node.claim("a node starts", await node.start(f"--sql=sqlite:{database}.db", STORE, *LOG_BUCKETS, "--checkpoint-every=1h", **aws(store)))

    store = await stand_in_store("--latency=uniform:2-5", "--put-failure-rate=0")
    await start("original")
    await node.send("PUT", "s", ["backed up"])
    await command("backup")
    for life, count in enumerate((50, 10, 10)):
        node.kill()
        await empty_the_bucket()
        await command("restore", "--without-original", f"--sql=sqlite:{life}.db")
        await start(life)
        records = [f"{life}.{n}" for n in range(count)]
        for number, record in enumerate(records, 1):
            await node.expect("its records follow the backup's", [204, number], "POST", "s", [record], show=["freshet-first-seq"])
        node.kill()
        await start(life)
        answer = await node.send("GET", "s")
        node.claim("after a crash it has just those", answer.json() if answer.status == 200 else answer.status, ["backed up", *records])


async def each_restore_with_overwrite_brings_the_stream_back(node):
    backups = f"--backups={node.folder}/backups"
    await node.start()
    await node.send("PUT", "orders/1", [0, 1])
    node.claim("backup succeeds", (await node.command("backup", f"--store={node.bucket}", backups)).code, 0)
    for _ in range(3):
        await node.expect("the stream is spoiled", [204], "POST", "orders/1", ["nonsense"])
        node.claim("restore succeeds", (await node.command("restore", backups, "--prefix=orders/", "--overwrite")).code, 0)
        await node.expect("the stream is as it was", [200, "[0,1]"], "GET", "orders/1", show=["body"])


DRILLS = [each_restore_into_one_place_has_only_its_own_records, each_restore_with_overwrite_brings_the_stream_back]
