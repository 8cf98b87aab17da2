"""The load that keeps the nodes busy. It comes from `freshet-lab`, since Python cannot send enough.

It is an open loop of impatient clients, the Rust client's producers and npm's. It checks its own answers.
"""

import asyncio
import json
import os
import signal
import subprocess
import time
from time import monotonic as now

from peaks.cluster import LOADS_NICENESS, WRITERS
from rig.command import BINARIES, ROOT

IDLE_STREAMS = 1_500_000
SECONDS_TO_OPEN_STREAMS = 12
STEADY = ["steady", "--zipf=0.6", "--workers=2", "--warm-up=0s", "--json"]
MIXED = ["--clients=mix", "--streams=60000", "--tailers=9000"]


class ProcessGroup(subprocess.Popen):
    """Is killed with its children, since npm's producers would go on retrying for ever."""

    def kill(self):
        if self.poll() is None:
            os.killpg(self.pid, signal.SIGKILL)


class Background:
    def __init__(self, cluster, recorder, tokens):
        self.cluster, self.recorder = cluster, recorder
        self.environment = os.environ | {
            "FRESHET_TOKENS": ",".join(tokens),
            "FRESHET_ADMIN_TOKEN": os.environ["FRESHET_TOKEN"],
            "FRESHET_NPM_DIR": str(ROOT / "testing/conformance"),
        }

    def bench(self, *arguments):
        cluster, count = self.cluster, len(WRITERS)
        places = ["--urls", cluster.urls(cluster.ports[:count]), "--admin-urls", cluster.urls(cluster.admins[:count])]
        log = cluster.out / f"bench-{now():.2f}.log"
        with open(log, "w") as file:
            line = ["nice", f"-n{LOADS_NICENESS + 2}", BINARIES / "freshet-lab", "bench", *arguments, *places]
            process = ProcessGroup(line, stdout=file, stderr=file, env=self.environment, process_group=0)
        cluster.loads.append(process)
        return process, log

    async def create_idle_streams(self):
        process, log = self.bench("bulk", f"--streams={IDLE_STREAMS}", "--appends=0")
        assert not await asyncio.to_thread(process.wait), log.read_text()

    async def begin(self, rate, seconds, clients=MIXED):
        """Returns once the appends have begun, with a task that records the report at their end."""
        start = int(time.time()) + SECONDS_TO_OPEN_STREAMS
        timing = [time.strftime("--begin-at=%Y-%m-%dT%H:%M:%SZ", time.gmtime(start)), f"--duration={seconds}s"]
        process, log = self.bench(*STEADY, *clients, f"--rate={rate:.0f}", *timing)
        await asyncio.sleep(start - time.time())
        assert "streams are open" in log.read_text(), log.read_text()
        return asyncio.create_task(self.conclude(process, log, rate, seconds))

    async def conclude(self, process, log, rate, seconds):
        t0 = now()
        try:
            await asyncio.to_thread(process.wait, seconds + 120)
        except subprocess.TimeoutExpired:
            process.kill()
        text = log.read_text()
        report = next((json.loads(line) for line in text.splitlines() if line.startswith("{")), {})
        for second in report.pop("timeline", []):
            self.recorder.note("background_second", t1=second["unix_second"] - time.time() + now(), **second)
        self.recorder.note("background", t0=t0, rate=rate, code=process.poll(), said="" if report else text[-600:], report=report)
