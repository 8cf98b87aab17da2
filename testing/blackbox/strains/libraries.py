"""The TypeScript and Python clients, as docs/clients.md shows them: a producer, a tail and a feed of each.

Each user is given a prefix and the nodes' URLs, writes until its standard input closes, and prints its part of the record.
"""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

from rig.clients import Client
from rig.cluster import NODES
from rig.command import ROOT
from rig.record import grouped, middle, unless

HERE = Path(__file__).parent
USERS = {"python": [sys.executable, "-B", HERE / "user.py"], "typescript": ["node", HERE / "user.mjs"]}
PYTHON_PATH = f"{ROOT}/clients/python/src:{ROOT}/target/tools/python-client"


class Libraries:
    def __init__(self, cluster, recorder, programs=USERS):
        """A client stays with its first node until that fails, so each node is the first of one user of each library."""
        self.cluster, self.recorder, self.users = cluster, recorder, {}
        for library, program in programs.items():
            for node in NODES:
                prefix, urls = f"{library}/{node}/", cluster.urls(cluster.ports[node:] + cluster.ports[:node])
                with open(cluster.out / f"{library}{node}.jsonl", "w") as record:
                    options = {"stdin": subprocess.PIPE, "stdout": record, "env": os.environ | {"PYTHONPATH": PYTHON_PATH}}
                    self.users[prefix] = subprocess.Popen([*program, prefix, urls], **options)
        cluster.loads += self.users.values()

    async def conclude(self):
        for user in self.users.values():
            user.stdin.close()
        client = Client(self.cluster.ports, self.recorder)
        client.note = lambda _, **fields: self.recorder.note("library_final", **fields)
        for prefix, user in self.users.items():
            self.recorder.claim(f"the user of {prefix} meets no error", await asyncio.to_thread(user.wait, 90), 0)
            await asyncio.gather(*(client.replay(0, f"{prefix}{n}") for n in range(8)))


def stored(h):
    return {final["stream"]: final["values"] for final in h.library_final}


def a_librarys_producer_stores_each_record_once_and_in_order(h):
    """The values that it is given for a stream count up from 0, so each must equal its number."""
    streams = stored(h)
    yield from (unless(a["seq"] == a["value"] < len(streams[a["stream"]]), a) for a in h.library_append)
    yield from (unless(values and values == list(range(len(values))), stream, values[:50]) for stream, values in streams.items())


def a_librarys_tail_and_feed_repeat_and_miss_nothing(h):
    readers = {(got[0]["stream"], got[0]["how"]): got for got in grouped(h.library_record, "stream", "how")}
    for stream, values in stored(h).items():
        for how in ("sse", "long-poll") if stream.startswith("stock/") else ("tail", "feed"):
            got = [(record["seq"], record["value"]) for record in readers.get((stream, how), [])]
            yield unless(got == list(enumerate(values)), stream, how, len(got), len(values))


FORGERIES = {
    a_librarys_producer_stores_each_record_once_and_in_order: lambda h: middle(h.library_final)["values"].append(0),
    a_librarys_tail_and_feed_repeat_and_miss_nothing: lambda h: h.library_record.append(middle(h.library_record)),
}
