"""What "Rebuilding the database" in docs/recovering.md says of a WAL with a gap, of the old database, and of deletions."""

import asyncio
import json

from drills.logs import killed_after
from drills.storage import lose
from rig.wire import call


def places(node, database):
    return f"--sql=sqlite:{node.data}/{database}.db", f"--store={node.bucket}"


async def a_rebuild_stops_at_a_gap_unless_the_loss_is_accepted(node):
    await node.start("--checkpoint-every=1h")
    records = await killed_after(node, 12)
    harmed = [file for file in node.objects("log") if records[4] in file.read_bytes()]
    for file in harmed:
        lose(file)
    stopped = await node.command("rebuild", *places(node, "new"))
    node.claim("it stops, and names the object", [stopped.code, any(file.name in stopped.error for file in harmed) or stopped.error], [1, True])
    node.claim("--accept-loss goes on", (await node.command("rebuild", *places(node, "new"), "--accept-loss")).code, 0)
    node.claim("a node starts on the new database", await node.start(*places(node, "new")))
    node.claim("the stream has just what came before the gap", (await node.replay("s"))[0] == b"".join(records[:4]))


async def after_a_rebuild_the_old_database_is_refused(node):
    await node.start()
    records = await killed_after(node, 12)
    node.claim("with the node stopped, it does not give way", (await node.command("rebuild", *places(node, "new"))).code, 0)
    node.claim("a node refuses the old database", await node.start(*places(node, "meta")), False)
    node.kill()
    node.claim("a node starts on the new one", await node.start(*places(node, "new")))
    node.claim("with every record", (await node.replay("s"))[0] == b"".join(records))
    await node.stop()
    node.claim("verify passes", (await node.command("verify", *places(node, "new"))).code, 0)


async def a_feed_remembers_deletions_across_a_rebuild(node):
    """A restart on the same database is the control. Nobody asks for the feed until a purge has compacted the deletion."""
    async def feed(start):
        answer = await call(node.port, "POST", "/v1/feed", {"from": start, "live": False})
        return [json.loads(line) for line in answer.body.splitlines()]

    await node.start()
    for event, database in (("restart", "meta"), ("rebuild", "new")):
        await node.send("PUT", event)
        await asyncio.sleep(2)
        position = (await feed("start"))[-1]["position"]
        await node.send("DELETE", event)
        node.kill()
        if event == "rebuild":
            node.claim("the database is rebuilt", (await node.command("rebuild", *places(node, database))).code, 0)
        await node.start(*places(node, database))
        node.claim("a purge completes", (await node.command("cluster", "purge")).code, 0)
        lines = await feed(position)
        deleted = [line["change"]["stream"] for line in lines if line.get("change", {}).get("deleted")]
        warnings = [line["warning"]["code"] for line in lines if "warning" in line]
        node.claim(f"after a {event} the feed reports the deletion, with no warning", [event in deleted, warnings], [True, []])


DRILLS = [
    a_rebuild_stops_at_a_gap_unless_the_loss_is_accepted, after_a_rebuild_the_old_database_is_refused,
    a_feed_remembers_deletions_across_a_rebuild,
]
