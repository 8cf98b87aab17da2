"""What docs/promises.md says of a backup that is taken, or put back, while a node runs."""

import sqlite3
from contextlib import closing

from rig.wire import until

BEHIND = "the database is behind the bucket"


def copy_database(source, target):
    """In one transaction, so a running node sees the one state or the other."""
    with closing(sqlite3.connect(source)) as old, closing(sqlite3.connect(target)) as new:
        old.backup(new)


async def a_backup_is_refused_once_an_object_has_been_deleted(node):
    """No node joins and no shard moves after the backup, so only the deletion can tell."""
    database, backup, latest = node.data / "meta.db", node.folder / "backup.db", node.folder / "latest.db"
    await node.start("--checkpoint-every=200ms")
    records = [await node.noise("s", 100)]
    copy_database(database, backup)
    records.append(later := await node.noise("s", 100))
    holders = [file for file in node.objects("log") if later in file.read_bytes()]
    assert holders

    async def a_later_object_is_gone():
        for _ in range(50):
            records.append(await node.noise("s", 100))
        return not any(file.exists() and later in file.read_bytes() for file in holders)

    node.claim("the node deletes an object", await until(a_later_object_is_gone, 90))
    node.kill()
    before = node.objects()
    copy_database(database, latest)
    copy_database(backup, database)
    node.claim(f"it exits, saying `{BEHIND}`", [await node.start("--sweep-every=1s"), BEHIND in node.log()], [False, True])
    node.kill()
    node.claim("nothing is deleted", set(before) <= set(node.objects()))
    copy_database(latest, database)
    node.claim("the latest state has every record", await node.start() and (await node.replay("s"))[0] == b"".join(records))


async def a_running_node_exits_when_its_database_goes_back(node):
    """No document says how soon, so it is given 30 s."""
    async def exited():
        return node.process.poll() is not None

    database, backup = node.data / "meta.db", node.folder / "backup.db"
    await node.start()
    await node.noise("s", 100)
    await node.stop()
    copy_database(database, backup)
    await node.start("--checkpoint-every=1h", "--sweep-every=1s")
    await node.noise("s", 100)
    node.claim("it runs on while the database is left alone", await until(exited, 3), False)
    before = node.objects()
    copy_database(backup, database)
    await until(exited, 30)
    node.claim(f"it exits with an error, saying `{BEHIND}`", [bool(node.process.poll()), BEHIND in node.log()], [True, True])
    node.claim("nothing is deleted", set(before) <= set(node.objects()))


DRILLS = [a_backup_is_refused_once_an_object_has_been_deleted, a_running_node_exits_when_its_database_goes_back]
