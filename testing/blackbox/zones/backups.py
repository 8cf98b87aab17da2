"""Backups that are taken while nodes and log buckets fail, some of them killed, and what is restored from them."""

import asyncio
import json
import os
import random
import time
from datetime import datetime

from churn.workload import Workload
from feeds.writers import PREFIX, has_its_headers
from rig import record
from rig.command import begin, freshet
from rig.record import middle, unless
from rig.wire import call, path, producer_headers, until

BACKUPS = "--backups=s3://backups/checked"
RESTORES = 4
READS_IN_A_BATCH = 64


def monotonic(text):
    return datetime.fromisoformat(text).timestamp() - time.time() + time.monotonic()


async def read_streams(port, streams):
    """Each stream's records and their headers. A stream that does not exist has none."""
    found = {stream: {"records": [], "headers": []} for stream in streams}
    left = list(streams)
    deadline = time.monotonic() + 60
    while left and time.monotonic() < deadline:
        asked = left[:READS_IN_A_BATCH]
        answer = await call(port, "POST", "/v1/batch", [{"read": {"stream": s, "from": len(found[s]["records"])}} for s in asked])
        for stream, got in zip(asked, answer.json() if answer.status == 200 else []):
            if read := got.get("read"):
                found[stream]["records"] += read["records"]
                found[stream]["headers"] += read.get("headers") or [None] * len(read["records"])
            if read["up_to_date"] if read else got["error"]["code"] == "not_found":
                left.remove(stream)
    return found


class Backups(Workload):
    def command(self, *arguments, patience=90):
        return freshet(*arguments, BACKUPS, env=self.cluster.environment(0), patience=patience)

    async def run(self):
        while self.running:
            await asyncio.sleep(random.uniform(2, 10))
            ran = await self.command("backup", "--store", self.cluster.store, patience=random.choice((2, 40, 40, 40)))
            self.note("backup_command", code=ran.code, said=ran.error[-300:] if ran.code > 0 else "", progress=ran.error[-3000:])

    async def conclude(self):
        async def listed():
            return [json.loads(line) for line in (await self.command("backup", "list", "--json")).text.splitlines()]

        keep = max(RESTORES, len(await listed()) - 1)
        self.claim("a prune succeeds", (await self.command("backup", "prune", f"--keep={keep}")).code, 0)
        backups = await listed()
        self.claim("several backups were completed during the faults", len(backups) >= RESTORES or len(backups))
        self.events = record.load(self.cluster.out)
        self.streams = sorted({append["stream"] for append in self.events["append"]})
        chosen = random.sample(backups, min(RESTORES, len(backups)))
        await asyncio.gather(*map(self.restore_a_cluster, chosen), self.restore_streams(random.choice(backups)))

    def note_restored(self, backup, prefix, streams):
        # The times are printed in whole milliseconds.
        self.note("restored", time=monotonic(backup["time"]) - 0.002, until=monotonic(backup["until"]) + 0.002, prefix=prefix, streams=streams)

    async def restore_a_cluster(self, backup):
        port, admin, peer = (next(self.cluster.free) for _ in range(3))
        places = [f"--sql=sqlite:{self.cluster.out}/restored-{port}.db", f"--store=s3://restored-{port}"]
        restore = ["restore", "--without-original", *places, "--at", backup["time"]]
        await self.command(*restore, patience=1)
        ran = await self.command(*restore)
        self.note("restore_command", code=ran.code, said=ran.error[-300:] if ran.code else "")
        addresses = [f"--listen=127.0.0.1:{port}", f"--admin-listen=127.0.0.1:{admin}", f"--peer-listen=127.0.0.1:{peer}"]
        node = await begin("serve", "--threads=2", "--memory=1GiB", *places, *addresses, env=self.cluster.environment(1))

        async def is_ready():
            return (await call(admin, "GET", "/ready")).status == 200

        try:
            self.claim("a node starts on a restore that was killed and run again", await until(is_ready, 30) or ran.error)
            self.note_restored(backup, "", await read_streams(port, self.streams))
            taken = monotonic(backup["time"])
            for ack in [a for a in self.events["append"] if a["producer"] and a["result"] == "stored" and a["t1"] < taken - 0.002][-5:]:
                answer = await call(port, "POST", path(ack["stream"]), ack["values"], producer_headers(*ack["producer"]))
                self.claim("a restored cluster remembers producers", answer.status, 204)
        finally:
            node.kill()

    async def restore_streams(self, backup):
        prefix = f"{PREFIX}log/"
        restore = ["restore", BACKUPS, f"--prefix={prefix}", "--as=back/", "--at", backup["time"], "--server", self.cluster.urls(self.cluster.ports)]
        environment = self.cluster.environment(0) | {"FRESHET_TOKEN": os.environ["FRESHET_TOKEN"]}
        await freshet(*restore, env=environment, patience=1.5)
        ran = await freshet(*restore, env=environment)
        self.note("restore_command", code=ran.code, said=ran.error[-300:] if ran.code else "")
        originals = {stream.replace(prefix, "back/"): stream for stream in self.streams if stream.startswith(prefix)}
        found = await read_streams(self.any_port(), originals)
        self.note_restored(backup, prefix, {originals[name]: stream for name, stream in found.items()})


def acknowledged_before(h, restored):
    return [ack for ack in h.numbered if ack["t1"] < restored["time"] and ack["stream"].startswith(restored["prefix"])]


def a_backup_has_every_append_that_was_acknowledged_before_its_time(h):
    for restored in h.restored:
        for ack in acknowledged_before(h, restored):
            yield unless(restored["streams"][ack["stream"]]["records"][ack["first"] : ack["next"]] == ack["values"], restored["time"], ack)


def a_backup_has_nothing_twice_or_from_after_its_window(h):
    sent = {(a["stream"], value): a["t0"] for a in sorted(h.append, key=lambda a: -a["t0"]) for value in a["values"]}
    for restored in h.restored:
        for stream, found in restored["streams"].items():
            late = [value for value in found["records"] if sent.get((stream, value), float("inf")) > restored["until"]]
            yield unless(not late and len(set(found["records"])) == len(found["records"]), restored["until"], stream, late)


def restored_records_keep_their_headers(h):
    for restored in h.restored:
        for stream, found in restored["streams"].items():
            if stream.startswith(PREFIX):
                yield unless(has_its_headers(found), stream, found)


def restore_too_little(h):
    ack = acknowledged_before(h, h.restored[0])[-1]
    del h.restored[0]["streams"][ack["stream"]]["records"][ack["first"] :]


def restore_too_much(h):
    restored = min(h.restored, key=lambda restored: restored["until"])
    restored["streams"][f"{PREFIX}log/0"]["records"].append(h.truth[f"{PREFIX}log/0"]["values"][-1])


FORGERIES = {
    a_backup_has_every_append_that_was_acknowledged_before_its_time: restore_too_little,
    a_backup_has_nothing_twice_or_from_after_its_window: restore_too_much,
    restored_records_keep_their_headers: lambda h: middle(h.restored)["streams"][f"{PREFIX}log/0"]["headers"].insert(0, None),
}
