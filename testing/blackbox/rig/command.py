"""The `freshet` command, as a script would run it."""

import asyncio
import os
import random
import subprocess
import sys
from asyncio.subprocess import PIPE
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PREBUILT = os.environ.get("FRESHET_BIN")  # A `freshet` to check in place of a new build, with `freshet-lab` beside it.
BINARIES = Path(PREBUILT).resolve().parent if PREBUILT else ROOT / "target/release"
HOGS = 7


@dataclass
class Ran:
    code: int
    output: bytes
    error: str

    @property
    def text(self):
        return self.output.decode().strip()


async def begin(*arguments, program=BINARIES / "freshet", **options):
    return await asyncio.create_subprocess_exec(program, *map(str, arguments), stdin=PIPE, stdout=PIPE, stderr=PIPE, **options)


async def finish(process, given=b"", patience=90):
    """A command that outlasts our patience is killed, and so has the code -9."""
    alarm = asyncio.get_running_loop().call_later(patience, process.kill)
    try:
        output, error = await process.communicate(given)
    finally:
        alarm.cancel()
    return Ran(process.returncode, output, error.decode())


async def freshet(*arguments, given=b"", patience=90, **options):
    return await finish(await begin(*arguments, **options), given, patience)


async def wrong_clock(folder, days):
    """The environment of a process whose wall clock is that many days ahead."""
    shim, source = folder / f"clock{days:+}.so", Path(__file__).with_name("wrong_clock.c")
    await asyncio.to_thread(subprocess.run, ["cc", "-shared", "-fPIC", f"-DDAYS={days}", "-o", shim, source], check=True)
    return {"LD_PRELOAD": str(shim)}


@contextmanager
def sharing_a_core(pid):
    """Confines a process to one core, beside some busy loops."""
    def confine(cores):
        subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(pid)], capture_output=True)

    cores = sorted(os.sched_getaffinity(0))
    core = random.choice(cores)
    hogs = [subprocess.Popen(["taskset", "-c", str(core), sys.executable, "-c", "while True: pass"]) for _ in range(HOGS)]
    confine([core])
    try:
        yield
    finally:
        confine(cores)
        for hog in hogs:
            hog.kill()
            hog.wait()
