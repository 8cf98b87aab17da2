"""The `freshet` command, as a script would run it."""

import asyncio
import os
from asyncio.subprocess import PIPE
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PREBUILT = os.environ.get("FRESHET_BIN")  # A `freshet` to check in place of a new build, with `freshet-lab` beside it.
BINARIES = Path(PREBUILT).resolve().parent if PREBUILT else ROOT / "target/release"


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
