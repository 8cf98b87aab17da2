"""A graph that uses most of LangGraph, the calls that tests make on it, and a worker that serves those."""

import asyncio
import operator
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

from langgraph.channels import DeltaChannel
from langgraph.checkpoint.base import id as checkpoint_ids
from langgraph.graph import START, StateGraph
from langgraph.types import Command, Send, interrupt

from freshet import AsyncFreshet, Freshet
from freshet.langgraph import FreshetSaver


def add_deltas(old, news):
    return old + [it for new in news for it in new]


class Turn(TypedDict, total=False):
    plan: list
    """What this turn does: the subgraphs that it calls, and the nodes that ask or fail."""
    log: Annotated[list, operator.add]
    deltas: Annotated[list, DeltaChannel(add_deltas, snapshot_frequency=7)]


class Task(TypedDict, total=False):
    plan: list
    memory: Annotated[list, operator.add]


def work(name, state, config):
    if hold := config["configurable"].get("hold"):
        hold(name)
    if f"fail {name}" in state["plan"]:
        raise ValueError(name)
    return f"{name}={interrupt(name)}" if f"ask {name}" in state["plan"] else name


def build(saver, is_async=False):
    """Two branches of unequal length, then a subgraph, one with a memory, perhaps a fan of them, and last."""

    def node(name):
        return lambda state, config: {"log": [work(name, state, config)], "deltas": [name]}

    def caller(name, has_memory):
        steps = StateGraph(Task).add_edge(START, "begin").add_edge("begin", "end")
        steps.add_node("begin", lambda _: {"memory": ["begun"]})
        steps.add_node("end", lambda state, config: {"memory": [work(name, state, config)]})
        subgraph = steps.compile(checkpointer=has_memory or None)

        def call(state):
            if name in state["plan"]:
                return {"log": [subgraph.invoke({"plan": state["plan"]})["memory"]]}

        async def call_async(state):
            if name in state["plan"]:
                return {"log": [(await subgraph.ainvoke({"plan": state["plan"]}))["memory"]]}

        return call_async if is_async else call

    def spread(state):
        return [Send("fan", {"plan": ["fan"]})] * 5 if "fan" in state["plan"] else "last"

    graph = StateGraph(Turn)
    for name in "first", "left", "right", "further", "last":
        graph.add_node(name, node(name))
    for name in "helper", "expert", "fan":
        graph.add_node(name, caller(name, has_memory=name == "expert"))
    graph.add_edge(START, "first").add_edge("first", "left").add_edge("first", "right")
    graph.add_edge("right", "further")
    graph.add_edge(["left", "further"], "helper").add_edge("helper", "expert")
    graph.add_conditional_edges("expert", spread).add_edge("fan", "last")
    return graph.compile(saver)


def gist(state):
    """What a snapshot says, without the IDs that differ between two savers."""
    origin = state.metadata and [state.metadata["source"], state.metadata["step"]]
    return [state.values, sorted(state.next), origin, sorted(it.value for it in state.interrupts)]


class Calls:
    """Calls on the graph's threads. Each gives a value that can be compared."""

    def __init__(self, saver, is_async=False):
        self.graph = build(saver, is_async)
        self._is_async = is_async

    async def _call(self, target, method, *args, **options):
        if self._is_async:
            return await getattr(target, f"a{method}")(*args, **options)
        return await asyncio.to_thread(getattr(target, method), *args, **options)

    async def _history(self, thread):
        if self._is_async:
            return [it async for it in self.graph.aget_state_history(thread)]
        return await asyncio.to_thread(lambda: [*self.graph.get_state_history(thread)])

    async def _invoke(self, news, config, durability):
        values = await self._call(self.graph, "invoke", news, config, durability=durability)
        return values | {
            "__interrupt__": sorted(it.value for it in values.get("__interrupt__", []))
        }

    async def history(self, thread):
        return [gist(it) for it in await self._history(thread)]

    async def state(self, thread):
        """The thread's state, and that of each subgraph at work."""
        state = await self._call(self.graph, "get_state", thread, subgraphs=True)
        return [gist(state), *(gist(it.state) for it in state.tasks if it.state and it.interrupts)]

    async def ask(self, thread, text, plan, durability):
        news = {"log": [text], "deltas": [text], "plan": plan}
        return await self._invoke(news, thread, durability)

    async def go_on(self, thread, durability):
        return await self._invoke(None, thread, durability)

    async def answer(self, thread, text, durability):
        if (await self._call(self.graph, "get_state", thread)).interrupts:
            return await self._invoke(Command(resume=text), thread, durability)

    async def update(self, thread, text, plan):
        news = {"log": [text], "deltas": [text], "plan": plan}
        await self._call(self.graph, "update_state", thread, news, as_node="first")

    async def go_back(self, thread, where, how, durability):
        """Runs on from the checkpoint that lies the fraction `where` back."""
        if past := [it for it in await self._history(thread) if "plan" in it.values]:
            config = past[int(where * len(past))].config
            if how == "edit":
                edit = {"log": ["edit"], "deltas": ["edit"], "plan": ["helper", "expert"]}
                config = await self._call(self.graph, "update_state", config, edit, "first")
            elif how == "copy":
                config = await self._call(self.graph, "update_state", config, None, "__copy__")
            return await self._invoke(None, config, durability)

    async def delete(self, thread):
        thread_id = str(thread["configurable"]["thread_id"])
        await self._call(self.graph.checkpointer, "delete_thread", thread_id)


async def outcome_of(call):
    try:
        return await call
    except (Exception, asyncio.CancelledError) as error:  # noqa: BLE001
        return type(error).__name__


def with_hold(thread, hold):
    return {"configurable": thread["configurable"] | {"hold": hold}}


class Worker(Calls):
    """It can also hold one run at a node, while it serves other calls."""

    async def begin(self, thread, node, *question):
        reached, self._released, self._is_stopped = threading.Event(), threading.Event(), False

        def hold(name):
            if name == node:
                reached.set()
                self._released.wait()
                if self._is_stopped:
                    raise InterruptedError

        self._held = asyncio.create_task(self.ask(with_hold(thread, hold), *question))
        self._held.add_done_callback(lambda _: reached.set())
        await asyncio.to_thread(reached.wait)
        return self._held.result() if self._held.done() else "held"

    async def stop(self):
        self._is_stopped = True
        if self._is_async:
            self._held.cancel()
        await outcome_of(self.release())

    async def release(self):
        self._released.set()
        return await self._held


def serve(pipe, url, token, kind, skew):
    """A worker's process. Its clock is `skew` seconds ahead, as far as checkpoints' IDs go."""
    checkpoint_ids.time = types.SimpleNamespace(time_ns=lambda: time.time_ns() + skew * 10**9)

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(16))
        client = (AsyncFreshet if kind == "asyncio" else Freshet)(url, token=token)
        worker = Worker(FreshetSaver(client, ttl=3600), is_async=kind != "plain")
        while True:
            method, args = await asyncio.to_thread(pipe.recv)
            pipe.send(await outcome_of(getattr(worker, method)(*args)))

    asyncio.run(main())
