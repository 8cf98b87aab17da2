"""Lets several event loops run under gevent, where threads are greenlets of one real thread.

asyncio keeps the running loop, and the hooks of asynchronous generators, for each real thread. So a
loop's greenlet takes those along whenever it is switched out.
"""

import asyncio
import sys
from functools import cache
from typing import Any


def keep_loops_to_their_greenlets(kind: type) -> None:
    """Does nothing unless gevent has replaced threads. It leaves loops of another `kind` alone."""
    monkey = sys.modules.get("gevent.monkey")
    if monkey and monkey.is_module_patched("threading"):
        _trace_switches(kind, monkey.get_original("_thread", "get_ident")())


@cache
def _trace_switches(kind: type, _real_thread: int) -> None:
    def on_switch(event: str, greenlets: tuple[Any, Any]) -> None:
        origin, target = greenlets
        if isinstance(loop := asyncio._get_running_loop(), kind):
            origin.freshet_loop = loop, sys.get_asyncgen_hooks()
            asyncio._set_running_loop(None)
            sys.set_asyncgen_hooks(None, None)
        if kept := vars(target).pop("freshet_loop", None):
            asyncio._set_running_loop(kept[0])
            sys.set_asyncgen_hooks(*kept[1])
        if earlier_tracer:
            earlier_tracer(event, greenlets)

    earlier_tracer = sys.modules["greenlet"].settrace(on_switch)
