"""That a stream remembers any number of producers for as long as it lives, and no longer."""

import asyncio
from collections import Counter

from rig.wire import call, fork_of, offset

FLAGS = ("--checkpoint-every=200ms", "--reclaim-within=3s", "--idle-after=1s")
PRODUCERS = 4000


async def many_producers_live_and_die_with_their_stream(node):
    async def everyone(says, due, stream, seq, epoch=0):
        """Each sends that append, a few hundred at a time so that they are spread over several runs."""
        results = Counter()
        for start in range(0, PRODUCERS, 500):
            producers = ({"id": f"p{n}", "epoch": epoch, "seq": seq} for n in range(start, start + 500))
            items = [{"append": {"stream": stream, "records": [0], "create": True, "producer": p}} for p in producers]
            for got in (await call(node.port, "POST", "/v1/batch", items)).json():
                results[got["error"]["code"] if "error" in got else "duplicate" if got["appended"]["duplicate"] else "stored"] += 1
            await asyncio.sleep(0.05)
        node.claim(says, results, {due: PRODUCERS})

    async def restart(after):
        await asyncio.sleep(after)
        node.kill()
        await node.start(*FLAGS)

    await node.start(*FLAGS)
    for life, wait in enumerate((0, 0.5, 4)):  # The deletion is in the log, in a newer run, or compacted.
        await everyone(f"life {life}: they are new", "stored", "s", 0)
        await everyone(f"life {life}: they go on", "stored", "s", 1)
        await restart(wait)
        await everyone(f"life {life}: they outlive a kill", "duplicate", "s", 1)
        await everyone(f"life {life}: they take a later epoch", "stored", "s", 0, epoch=life + 1)
        await node.expect("the stream has each append once", [200, 3 * PRODUCERS], "HEAD", "s", show=["stream-next-offset"])
        await node.send("DELETE", "s", query=f"before={offset(3 * PRODUCERS)}")
        await restart(wait)
        await everyone(f"life {life}: they outlive their records", "duplicate", "s", 0, epoch=life + 1)
        await everyone(f"life {life}: the earlier epoch is fenced", "stale_producer", "s", 2)
        await node.send("DELETE", "s")
        if life:
            await restart(wait)
    await everyone("a source's are new", "stored", "source", 0)
    await node.send("PUT", "fork", b"", fork_of("source"))
    await restart(0.5)
    await everyone("its fork knows none of them", "stored", "fork", 0)
    await node.send("POST", "source", b"", {"Stream-Closed": "true"})
    await restart(0.5)
    await everyone("the fork keeps its own", "duplicate", "fork", 0)
    await node.stop()
    node.claim("verify passes", (await node.command("verify")).code, 0)


DRILLS = [many_producers_live_and_die_with_their_stream]
