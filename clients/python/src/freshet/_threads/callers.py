"""Tells from a config who is calling the checkpointer, and what that caller has seen.

LangGraph's interface has no word for a run, and `get_state` loads as a run does. But only a run's config
has LangGraph's runtime. That config is the run's own copy, which LangGraph passes on to each of the run's
writes, tasks and subgraphs. So the run's first load leaves a `Run` in it.
"""

from typing import Any
from weakref import WeakValueDictionary

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import get_checkpoint_id

from .._client import AsyncFreshet
from .._event_gate import CURRENT_GATE
from .._records import StreamSettings
from .codec import namespace_of
from .writers import Run, Seen

_RUNTIME_KEY = "__pregel_runtime"
_TASK_KEY = "__pregel_task_id"
# LangGraph leaves the keys with this beginning out of the configs that it shows to its users.
_RUN_KEY = "__pregel_freshet_run"
# Keys with two underscores stay out of a checkpoint's metadata. The value is JSON.
_SEEN_KEY = "__freshet_latest"


def is_nested(config: RunnableConfig) -> bool:
    """Whether the config is a task's, or that of a subgraph which a task has called."""
    return _TASK_KEY in config["configurable"]


def mark_seen(config: RunnableConfig, stream: str, latest_id: str) -> None:
    """`update_state` passes the config of the checkpoint that it has loaded on to its writes."""
    config["configurable"][_SEEN_KEY] = {stream + namespace_of(config): latest_id}


def seen_by(config: RunnableConfig, stream: str) -> Seen:
    """What a caller outside of any run has loaded."""
    namespace = namespace_of(config)
    if latest_id := config["configurable"].get(_SEEN_KEY, {}).get(stream + namespace):
        return {namespace: latest_id}
    # A graph's methods fill this key in. They name no checkpoint only if they have found none.
    has_found_nothing = "recursion_limit" in config and not get_checkpoint_id(config)
    return {namespace: None} if has_found_nothing else {}


class Callers:
    def __init__(self, client: AsyncFreshet, settings: StreamSettings) -> None:
        self._client = client
        self._settings = settings
        # A run loads with a copy of its config if its thread's ID is no `str`, or if it goes back into a
        # subgraph. Its subgraphs then find it here, by the `RunControl` that they share with it.
        self._by_control: WeakValueDictionary[tuple[str, Any], Run] = WeakValueDictionary()

    def run_of(self, config: RunnableConfig, stream: str) -> Run | None:
        names = config["configurable"]
        runtime = names.get(_RUNTIME_KEY)
        if not hasattr(runtime, "stream_writer"):
            return None
        run: Run | None = names.get(_RUN_KEY)
        if not run or run.stream != stream or run.client is not self._client:
            key = stream, getattr(runtime, "control", None)
            run = self._by_control.get(key) if is_nested(config) else None
            run = run or Run(self._client, stream, self._settings, CURRENT_GATE.get())
            self._by_control[key] = names[_RUN_KEY] = run
        return run
