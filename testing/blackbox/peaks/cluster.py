"""Three writers of one thread, each on a core of its own, so that a small machine can keep them busy.

The fourth node has no weight. It only relays for the recorded clients, on the core of its zone's writer.
"""

import asyncio
import os
import re
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from statistics import mean
from time import monotonic as now

from rig.cluster import ZONES, Cluster

WRITERS, RELAY = range(3), 3
MEMORY = 2 << 30
LOADS_NICENESS = 10
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def idle_seconds():
    cores = re.findall(r"(?m)^cpu(\d+) \d+ \d+ \d+ (\d+) (\d+)", Path("/proc/stat").read_text())
    return {int(core): (int(idle) + int(waiting)) / TICKS_PER_S for core, idle, waiting in cores}


class PinnedCluster(Cluster):
    def __init__(self, out, lowest_port, flags):
        super().__init__(out, lowest_port)
        self.flags = ["--threads=1", f"--memory={MEMORY >> 20}MiB", *flags]
        cores = sorted(os.sched_getaffinity(0))
        assert len(cores) >= 6, "this stage needs six cores"
        self.other_cores, self.core_of_zone = cores[:-3], dict(zip(ZONES, cores[-3:]))
        os.sched_setaffinity(0, self.other_cores)

    def put_loads_last(self):
        """The links, the store and the database come first for their cores, since a starved link is a fault that nobody ordered."""
        for process in self.loads:
            if process.poll() is None:
                os.setpriority(os.PRIO_PROCESS, process.pid, os.nice(0) + LOADS_NICENESS)

    def freshet(self, command, node, *flags, **options):
        if command != "serve":
            return super().freshet(command, node, *flags, **options)
        os.sched_setaffinity(0, [self.core_of_zone[ZONES[node]]])  # The node inherits it.
        try:
            return super().freshet(command, node, *flags, *["--weight=0"] * (node == RELAY), **options)
        finally:
            os.sched_setaffinity(0, self.other_cores)

    def cpu_seconds(self):
        """By process, since a node that is restarted counts from 0 again."""
        used = {}
        for process in self.nodes.values():
            with suppress(OSError):
                fields = Path(f"/proc/{process.pid}/stat").read_text().split()
                used[process.pid] = (int(fields[13]) + int(fields[14])) / TICKS_PER_S
        return used

    async def cpu_share(self, seconds):
        """Waits that long, and gives the share of their three cores that the nodes took."""
        t0, before = now(), self.cpu_seconds()
        await asyncio.sleep(seconds)
        used = sum(total - before.get(pid, 0) for pid, total in self.cpu_seconds().items())
        return used / len(WRITERS) / (now() - t0)

    async def record_usage(self, recorder):
        while True:
            t0, before = now(), idle_seconds()
            share = await self.cpu_share(1)
            busy = {core: 1 - (idle - before[core]) / (now() - t0) for core, idle in idle_seconds().items()}
            strangers = mean(busy[core] for core in self.core_of_zone.values()) - share
            recorder.note("cpu", share=share, strangers=strangers, tools=mean(busy[core] for core in self.other_cores))
            for node, process in self.nodes.items():
                with suppress(OSError):
                    if peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
                        recorder.note("peak_memory", node=node, bytes=int(peak[1]) << 10)

    def record_seals(self, recorder):
        logs = self.logs()
        nodes = {epoch: n for n, log in enumerate(logs) for epoch in re.findall(r"joined the cluster epoch=(\d+)", log)}
        for stamp, epoch, cause in re.findall(r"(?m)^(\S+) .*sealed a node node=(\d+) cause=(\w+)", "".join(logs)):
            if epoch in nodes:  # Any other was killed as it joined.
                t1 = datetime.fromisoformat(stamp).timestamp() - time.time() + now()
                recorder.note("seal", t1=t1, node=nodes[epoch], cause=cause)
