"""Runs a last flush when the program exits, and makes its failure show in the exit status."""

import atexit
import multiprocessing.util
import os
import sys
import threading
import traceback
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


class _CalledWhenDropped:
    def __init__(self, function: Callable[[], None]) -> None:
        self._function = function

    def __del__(self) -> None:
        self._function()


def register_at_exit(flush: Callable[[], None]) -> Callable[..., None]:
    """Has `flush_at_exit` run `flush`. Returns what to give `atexit.unregister`."""

    def handler(*_: object) -> None:
        flush_at_exit(flush)

    if threading.main_thread().is_alive():
        return atexit.register(handler)
    # Python calls no handler that another has registered, but drops it once all the others have run.
    return atexit.register(handler, _CalledWhenDropped(handler))


def register_in_child(flush: Callable[[], None]) -> None:
    """For a child of `multiprocessing`, which ends without `atexit`, but runs its finalizers.

    Older Pythons run those before they wait for other threads, which may still append.
    """

    def finalize() -> None:
        if threading.main_thread().is_alive():
            threading._shutdown()  # type: ignore[attr-defined]
        flush_at_exit(flush)

    if multiprocessing.util.is_exiting():
        _LastFlush(flush).start()
    else:
        multiprocessing.util.Finalize(None, finalize, exitpriority=0)


class _LastFlush(threading.Thread):
    """Takes the place of a finalizer that comes too late. The child waits for this thread too."""

    def __init__(self, flush: Callable[[], None]) -> None:
        super().__init__(name="freshet last flush", daemon=False)
        self._flush = flush

    def run(self) -> None:
        def is_awaited(thread: threading.Thread) -> bool:
            return not (thread.daemon or isinstance(thread, _LastFlush)) and thread.is_alive()

        while other := next(filter(is_awaited, threading.enumerate()), None):
            other.join()
        try:
            self._flush()
        except FreshetError:
            traceback.print_exc()
            _fail_forked_child()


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
    """The last finalizer of a forked child of `multiprocessing`, which has no last flush to fail."""
    multiprocessing.util._flush_std_streams()  # type: ignore[attr-defined]
    os._exit(_UNFLUSHED_STATUS)
