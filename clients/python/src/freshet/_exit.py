"""Makes a flush that fails at exit show in the program's exit status."""

import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable
from typing import Any, NoReturn, TextIO

from ._error import FreshetError

# The status with which Python exits if it cannot flush a standard stream.
_UNFLUSHED_STATUS = 120


class _UnflushableStream:
    """A stream that works as before, until the interpreter's own last flush."""

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if sys.is_finalizing():
            raise OSError("records were not stored")


def flush_at_exit(flush: Callable[[], None]) -> None:
    """Runs `flush` in an exit handler. If it fails, the program's status becomes 120.

    Python ignores what a handler raises, and `os._exit` would skip the other handlers. The one
    failure that still changes the status is that of flushing a standard stream.
    """
    try:
        flush()
    except FreshetError:
        sys.stderr = _UnflushableStream(sys.stderr)
        if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
            multiprocessing.util.Finalize(None, _fail_forked_child, exitpriority=-sys.maxsize)
        raise


def _fail_forked_child() -> NoReturn:
    """The last finalizer of a forked child of `multiprocessing`, which has no last flush to fail.

    Older Pythons run it before they wait for other threads, and heed `SystemExit`. Newer ones run it
    last of all, and do not.
    """
    if threading.main_thread().is_alive():
        sys.exit(_UNFLUSHED_STATUS)
    os._exit(_UNFLUSHED_STATUS)
