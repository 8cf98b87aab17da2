"""An agent whose runs outlast their workers: FastAPI, LangGraph and a scripted model, on Freshet."""

import asyncio
import operator
import os
import uuid
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Annotated, TypedDict

from ag_ui.core import (
    BaseEvent,
    RunFinishedEvent,
    RunStartedEvent,
    TextMessageContentEvent,
    TextMessageEndEvent,
    TextMessageStartEvent,
)
from fastapi import Body, FastAPI, Header
from fastapi.responses import StreamingResponse
from freshet import AsyncFreshet
from freshet.agui import follow_run, store_run
from freshet.langgraph import FreshetSaver
from langchain_core.runnables import RunnableConfig
from langgraph.config import get_stream_writer
from langgraph.graph import START, StateGraph

servers = os.environ.get("FRESHET_SERVER", "http://localhost:4437").split(",")
client = AsyncFreshet(servers, token=os.environ.get("FRESHET_TOKEN"))
workers: set[asyncio.Task[None]] = set()


class Chat(TypedDict, total=False):
    run_id: str
    messages: Annotated[list[str], operator.add]


async def say(text: str) -> Chat:
    """Stands in for a model, which gives a word every 50 ms."""
    write, message_id = get_stream_writer(), str(uuid.uuid4())
    write(TextMessageStartEvent(message_id=message_id))
    for word in text.split():
        await asyncio.sleep(0.05)
        write(TextMessageContentEvent(message_id=message_id, delta=f"{word} "))
    write(TextMessageEndEvent(message_id=message_id))
    return {"messages": [text]}


async def plan(state: Chat) -> Chat:
    return await say(f"I will {state['messages'][-1]}")


async def answer(state: Chat) -> Chat:
    return await say(" ".join(map(str, range(1, 61))))


steps = StateGraph(Chat).add_sequence([plan, answer]).add_edge(START, "plan")
graph = steps.compile(FreshetSaver(client, "agent/threads/"))


async def events_of(thread_id: str, run_id: str, question: str) -> AsyncIterator[BaseEvent]:
    yield RunStartedEvent(thread_id=thread_id, run_id=run_id)
    thread: RunnableConfig = {"configurable": {"thread_id": thread_id}}
    # A run that an earlier worker has begun goes on from its last checkpoint.
    has_begun = (await graph.aget_state(thread)).values.get("run_id") == run_id
    news: Chat | None = None if has_begun else {"run_id": run_id, "messages": [question]}
    async for event in graph.astream(news, thread, stream_mode="custom", durability="sync"):
        assert isinstance(event, BaseEvent)
        yield event
    yield RunFinishedEvent(thread_id=thread_id, run_id=run_id)


@asynccontextmanager
async def lifespan(_: FastAPI) -> AsyncIterator[None]:
    async with client:
        yield


app = FastAPI(lifespan=lifespan)


@app.put("/threads/{thread_id}/runs/{run_id}", status_code=202)
async def run(thread_id: str, run_id: str, question: Annotated[str, Body(embed=True)]) -> None:
    """Begins a run, or goes on with one whose worker is lost. It outlives this request."""
    events = events_of(thread_id, run_id, question)
    worker = asyncio.create_task(store_run(client, f"agent/runs/{thread_id}/{run_id}", events, ttl=86_400))
    workers.add(worker)
    worker.add_done_callback(workers.discard)


@app.get("/threads/{thread_id}/runs/{run_id}")
async def follow(
    thread_id: str, run_id: str, last_event_id: Annotated[str | None, Header()] = None
) -> StreamingResponse:
    events = follow_run(client, f"agent/runs/{thread_id}/{run_id}", last_event_id)
    return StreamingResponse(events, media_type="text/event-stream")
