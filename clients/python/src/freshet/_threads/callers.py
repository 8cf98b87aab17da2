"""Tells from a config who is calling the checkpointer, and what that caller has seen.

LangGraph's interface has no word for a run, and `get_state` loads as a run does. But only a run's config
has LangGraph's runtime. That config is the run's own copy, which LangGraph passes on to each of the run's
writes, tasks and subgraphs. So the run's first load leaves a `Run` in it.
"""

from dataclasses import replace
from inspect import getclosurevars, isfunction
from weakref import WeakValueDictionary

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import get_checkpoint_id

from .._client import AsyncFreshet
from .._event_gate import Passage
from .._records import StreamSettings
from .codec import namespace_of
from .keep_alive import KeepAlive
from .stack import nearest_call
from .writers import Run, Seen, Write

_RUNTIME_KEY = "__pregel_runtime"
_TASK_KEY = "__pregel_task_id"
_CALL_KEY = "__pregel_call"
# LangGraph leaves the keys with this beginning out of the configs that it shows to its users.
_RUN_KEY = "__pregel_freshet_run"
# Keys with two underscores stay out of a checkpoint's metadata. The value is JSON.
_SEEN_KEY = "__freshet_latest"
_HELD_KEY = "__freshet_held_writes"
# The path of each task that `update_state` makes up begins so.
_UPDATE_PATH = "~__interrupt__, "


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


def hold_if_updates(config: RunnableConfig, write: Write, task_path: str) -> bool:
    """Keeps a write of `update_state` for its checkpoint, which comes next with the same config.

    Unless it names that checkpoint, the write passes for its node's output even if the checkpoint is refused.
    """
    names = config["configurable"]
    is_updates = _SEEN_KEY in names and task_path.startswith(_UPDATE_PATH)
    if is_updates:
        names.setdefault(_HELD_KEY, []).append(write)
    return is_updates


def take_held(config: RunnableConfig, checkpoint_id: str) -> list[Write]:
    held: list[Write] = config["configurable"].pop(_HELD_KEY, [])
    return [Write(replace(it.content, needs=checkpoint_id)) for it in held]


def _outermost_runtime(config: RunnableConfig) -> object:
    """A task's config leads to the loop that runs the task. Each call of a graph has its own runtime."""
    while is_nested(config) and (call := config["configurable"].get(_CALL_KEY)):
        # LangGraph wraps the call of a task that has a timeout.
        while isfunction(call):
            call = getclosurevars(call).nonlocals["call"]
        config = call.keywords["schedule_task"].__self__.config
    return config["configurable"][_RUNTIME_KEY]


def _make_calling_graph_eager() -> None:
    """A graph that is not eager yields a lone task's update only after the step is stored, when it is too late to wait for it."""
    frame = nearest_call("astream")
    graph = frame.f_locals.get("self") if frame else None
    if graph is not None and hasattr(graph, "stream_eager"):
        graph.stream_eager = True


class Callers:
    def __init__(self, client: AsyncFreshet, settings: StreamSettings) -> None:
        self._client = client
        self._settings = settings
        # A run loads with a copy of its config if its thread's ID is no `str`, or if it goes back into a
        # subgraph. Its subgraphs then find it here, by the identity of the outermost graph's runtime.
        self._by_outermost: WeakValueDictionary[tuple[str, int], Run] = WeakValueDictionary()

    def run_of(self, config: RunnableConfig, stream: str, is_awaited: bool) -> Run | None:
        names = config["configurable"]
        if not hasattr(names.get(_RUNTIME_KEY), "stream_writer"):
            return None
        run: Run | None = names.get(_RUN_KEY)
        if not run or run.stream != stream or run.client is not self._client:
            outermost = _outermost_runtime(config)
            key = stream, id(outermost)
            run = self._by_outermost.get(key) if is_nested(config) else None
            if not run:
                passage = Passage.of_caller() if is_awaited else None
                if passage:
                    _make_calling_graph_eager()
                keep_alive = KeepAlive.of_calling_graph(is_awaited)
                run = Run(self._client, stream, self._settings, passage, outermost, keep_alive)
            self._by_outermost[key] = names[_RUN_KEY] = run
        return run
