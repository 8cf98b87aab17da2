"""State that must not cross a `fork()`: producer IDs, connections, locks and threads."""

import os
import threading
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

# How many forks lie between the first process and this one.
_fork_depth = 0


def _count_fork() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def current_process() -> tuple[int, int]:
    """Tells this process from those that it was forked from.

    A process ID alone can be a dead ancestor's, and a server that forks in C runs no hooks.
    """
    return os.getpid(), _fork_depth


class ProcessLocal(Generic[T]):
    """A value that each process makes for itself, as `threading.local` is for threads.

    A child keeps its ancestors' values untouched. Their finalizers would act on shared sockets.
    """

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._values = {current_process(): make()}
        self._locks: dict[tuple[int, int], threading.Lock] = {}

    def get(self) -> T:
        process = os.getpid(), _fork_depth
        if process not in self._values:
            with self._locks.setdefault(process, threading.Lock()):
                if process not in self._values:
                    self._values[process] = self._make()
        return self._values[process]

    def is_made(self) -> bool:
        """Whether this process has its value yet."""
        return current_process() in self._values
