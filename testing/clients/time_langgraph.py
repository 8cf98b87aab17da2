"""Times the LangGraph saver's steps and loads, and prints the medians in ms. usage: time_langgraph.py URL

Put the client to be timed on PYTHONPATH. The cluster must ask for no token.
"""

import asyncio
import statistics
import sys
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable
from itertools import pairwise
from typing import Any, TypedDict

from freshet import AsyncFreshet
from freshet.agui import store_run
from freshet.langgraph import FreshetSaver
from langgraph.config import get_stream_writer
from langgraph.graph import START, StateGraph
from langgraph.types import Send

STEPS = 20
LONG_TURNS = 20
CALLS_IN_A_TURN = 50


class State(TypedDict, total=False):
    document: str
    calls: int


def thread(name: object) -> Any:
    return {"configurable": {"thread_id": str(name)}}


def show(name: str, seconds: list[float]) -> None:
    print(f"{name}: {statistics.median(seconds) * 1000:.1f}", flush=True)


async def time_calls(name: str, call: Callable[[], Awaitable[object]], count: int = 15) -> None:
    seconds = []
    for _ in range(count):
        began = time.perf_counter()
        await call()
        seconds.append(time.perf_counter() - began)
    show(name, seconds)


async def time_steps(client: AsyncFreshet, saver: FreshetSaver) -> None:
    times: list[float] = []

    async def node(_: State) -> None:
        times.append(time.perf_counter())
        get_stream_writer()({"type": "CUSTOM", "name": "word", "value": None})

    steps = StateGraph(State).add_sequence([(str(it), node) for it in range(STEPS)])
    graph = steps.add_edge(START, "0").compile(saver)

    async def events() -> AsyncIterator[Any]:
        async for event in graph.astream({}, thread("run"), stream_mode="custom", durability="sync"):
            yield event
        yield {"type": "RUN_FINISHED"}

    await graph.ainvoke({"document": "x" * 10_000}, thread("run"), durability="sync")
    show("a step", [later - earlier for earlier, later in pairwise(times)])
    times.clear()
    await store_run(client, f"runs/{uuid.uuid4()}", events())
    show("a step within store_run", [later - earlier for earlier, later in pairwise(times)])

    turn = StateGraph(State).add_node("0", node).add_edge(START, "0").compile(saver)
    for name, choose in ("a first turn", uuid.uuid4), ("a later turn", lambda: "turns"):
        await time_calls(name, lambda choose=choose: turn.ainvoke({"calls": 0}, thread(choose())))


async def time_loads(saver: FreshetSaver) -> None:
    async def idle(_: State) -> None:
        pass

    inner = StateGraph(State).add_node(idle).add_edge(START, "idle").compile()
    steps = StateGraph(State).add_node("inner", inner)
    steps.add_conditional_edges(START, lambda state: [Send("inner", {})] * state["calls"])
    graph = steps.compile(saver)
    for name, turns, calls in ("short", 1, 1), ("long", LONG_TURNS, CALLS_IN_A_TURN):
        for _ in range(turns):
            await graph.ainvoke({"document": "x" * 10_000, "calls": calls}, thread(name))
        for kind, namespace in ("thread", ""), ("thread's new subgraph", "inner:new"):
            config = {"configurable": {"thread_id": name, "checkpoint_ns": namespace}}
            await time_calls(f"a {name} {kind}", lambda it=config: saver.aget_tuple(it), 51)


async def main() -> None:
    async with AsyncFreshet(sys.argv[1]) as client:
        saver = FreshetSaver(client, f"{uuid.uuid4()}/")
        await time_steps(client, saver)
        await time_loads(saver)


asyncio.run(main())
