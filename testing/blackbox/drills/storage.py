"""What docs/promises.md says of a bucket or a database that is damaged, old or unfit, and of deleted data."""

import asyncio
import random
import shutil
from contextlib import suppress

from drills.solo import ON_S3, aws, meddling_proxy, stand_in_store
from rig.script import BYTES
from rig.wire import fork_of, offset, until


def flip_bits(file):
    """One in every 200 bytes, so that no block is spared."""
    data = bytearray(file.read_bytes())
    for at in range(0, len(data), 200):
        data[at] ^= 1
    file.write_bytes(data)


def flip_a_bit(file):
    data = bytearray(file.read_bytes())
    data[random.randrange(len(data))] ^= 1 << random.randrange(8)
    file.write_bytes(data)


def cut_short(file):
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])


def lose(file):
    file.unlink()


def restore(node, copy):
    shutil.rmtree(node.data)
    shutil.copytree(copy, node.data)


async def damaged_objects_are_named_and_never_served(node):
    await node.start("--checkpoint-every=200ms", "--stream-object-size=32KiB")
    streams = {f"s/{n}": b"" for n in range(24)}
    while not node.objects("streams"):
        for n, stream in enumerate(streams):
            streams[stream] += await node.noise(stream, 20_000 if n < 2 else 100)
    await node.stop()
    unreferenced = (await node.command("verify")).text
    sound = shutil.copytree(node.data, node.folder / "sound")
    for folder in ("runs", "streams"):
        for harm in (flip_a_bit, flip_a_bit, flip_a_bit, flip_bits, cut_short, lose):
            restore(node, sound)
            file = random.choice([f for f in node.objects(folder) if f"{folder}/{f.name}" not in unreferenced])
            name, original = f"{folder}/{file.name}", file.read_bytes()
            harm(file)
            says, verified = f"{harm.__name__} in {name}:", await node.command("verify")
            await node.start()
            replays = dict(zip(streams, await asyncio.gather(*map(node.replay, streams))))
            # A checkpoint keeps the tables that compactions have replaced, and damage to those is none.
            if folder == "streams" or harm in (flip_bits, lose) or any(a.status != 200 for _, a in replays.values()):
                node.claim(f"{says} verify fails and names it", [verified.code, name in verified.text + verified.error], [1, True])
            for stream, (body, answer) in replays.items():
                whole = answer.status == 200 and body == streams[stream]
                named = answer.status == 500 and name in answer.body.decode() and streams[stream].startswith(body)
                node.claim(f"{says} {stream} is whole, or a 500 names it", whole or named or str(answer)[:400])
            file.write_bytes(original)

            async def mended():
                return [(await node.replay(stream))[0] for stream in streams] == list(streams.values())

            node.claim(f"{says} all can be read once it is restored", await until(mended, 10))
            node.kill()


async def a_lost_log_batch_stops_its_shards_until_resumed(node):
    await node.start("--checkpoint-every=1h")
    records = []
    for _ in range(8):
        records.append(await node.noise("s", 100))
        await asyncio.sleep(0.1)
    node.kill()
    sound = shutil.copytree(node.data, node.folder / "sound")
    for harm in (lose, flip_bits, cut_short):
        restore(node, sound)
        for file in [file for file in node.objects("log") if records[4] in file.read_bytes()]:
            harm(file)
        await node.start()
        says, answer = harm.__name__, (await node.replay("s"))[1]
        node.claim(f"{says}: a read gets a 500 that names the object", [answer.status, b"log/" in answer.body], [500, True])
        await node.expect(f"{says}: so does an append", [500], "POST", "s", b"x", BYTES)
        node.claim(f"{says}: the log says so", "stopped a sealed node's shards" in node.log())
        node.claim(f"{says}: verify fails", (await node.command("verify")).code, 1)
        node.claim(f"{says}: resume succeeds", (await node.command("cluster", "resume", 1)).code, 0)
        node.claim(f"{says}: the stream goes on from the last sound batch", (await node.replay("s"))[0] == b"".join(records[:4]))
        await node.expect(f"{says}: it reuses no number", [204, 4 + 2**40], "POST", "s", b"x", BYTES, show=["freshet-first-seq"])
        node.kill()


async def an_old_backup_is_refused_and_nothing_is_deleted(node):
    def put_back(copy):
        for file in node.data.glob("meta.db*"):
            file.unlink()
        for file in copy.glob("meta.db*"):
            shutil.copy(file, node.data)

    records, copies = b"", []
    for n in range(2):
        await node.start()
        records += await node.noise("s", 100)
        await node.stop()
        copies.append(shutil.copytree(node.data, node.folder / f"copy{n}"))
    before = node.objects()
    for copy, words in ((copies[0], "the database is behind the bucket"), (node.folder, "belongs to another cluster")):
        put_back(copy)
        node.claim(f"it exits, saying `{words}`", [await node.start("--sweep-every=1s"), words in node.log()], [False, True])
        node.claim("nothing is deleted", set(before) <= set(node.objects()))
        node.kill()
    put_back(copies[1])
    node.claim("the latest state passes verify", (await node.command("verify")).code, 0)
    node.claim("and has every record", await node.start() and (await node.replay("s"))[0] == records)


async def a_store_that_overwrites_is_refused(node):
    store = await stand_in_store("--put-failure-rate=0")
    proxy = await meddling_proxy(store, lambda data: data.replace(b"if-none-match:", b"xx-none-match:"))
    for port, serves in ((proxy, False), (store, True)):
        got = await node.start(*ON_S3, **aws(port))
        blamed = "if-none-match" in node.log().lower() or "overwrit" in node.log()
        node.claim(f"a store that {'honours' if serves else 'ignores'} If-None-Match", [got, blamed], [serves, not serves])
        node.kill()


async def deleted_records_leave_the_bucket_in_time(node):
    """Nobody touches the streams again, and the node is killed meanwhile."""
    def in_bucket():
        contents = b""
        for file in node.objects():
            with suppress(FileNotFoundError):
                contents += file.read_bytes()
        return {name: any(r[at : at + 16] in contents for at in range(0, len(r), 512)) for name, r in records.items()}

    within, flags = 20, ("--checkpoint-every=1s", "--reclaim-within=20s", "--sweep-every=5s", "--stream-object-size=32KiB")
    await node.start(*flags)
    records, terms = {}, {"expired": {"Stream-TTL": 8}, "retained": {"Freshet-Retention": 8}}
    for size in (2_000, 100_000):
        for fate in ("deleted", "trimmed", "expired", "retained", "inherited", "released", "kept"):
            records[f"{fate}/{size}"] = await node.noise(f"{fate}/{size}", size, terms.get(fate))
        records[f"kept past a trim/{size}"] = await node.noise(f"trimmed/{size}", size)
        records[f"not inherited/{size}"] = await node.noise(f"inherited/{size}", size)
        for source in ("inherited", "released"):
            await node.send("PUT", f"fork/{source}/{size}", b"", BYTES | fork_of(f"{source}/{size}", 1))
    await asyncio.sleep(4)
    node.claim("at first every record can be found", in_bucket(), dict.fromkeys(records, True))
    await asyncio.sleep(4.5)
    for size in (2_000, 100_000):
        await node.send("DELETE", f"trimmed/{size}", query=f"before={offset(1)}")
        for stream in ("deleted", "inherited", "released", "fork/released"):
            await node.send("DELETE", f"{stream}/{size}")
    deadline = asyncio.create_task(asyncio.sleep(within))
    node.kill()
    await node.start(*flags)
    await deadline
    for name, there in in_bucket().items():
        node.claim(f"{name} is in the bucket after {within} s", there, name.startswith(("kept", "inherited")))
    for size in (2_000, 100_000):
        node.claim("the fork is whole", (await node.replay(f"fork/inherited/{size}"))[0] == records[f"inherited/{size}"])


DRILLS = [
    damaged_objects_are_named_and_never_served, a_lost_log_batch_stops_its_shards_until_resumed,
    an_old_backup_is_refused_and_nothing_is_deleted, a_store_that_overwrites_is_refused,
    deleted_records_leave_the_bucket_in_time,
]
