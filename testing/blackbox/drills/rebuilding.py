"""What "Rebuilding the database" in docs/operating.md says of a WAL with a gap, and of the old database."""

from drills.logs import killed_after
from drills.storage import lose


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


DRILLS = [a_rebuild_stops_at_a_gap_unless_the_loss_is_accepted, after_a_rebuild_the_old_database_is_refused]
