"""Runs of an agent as AG-UI events, which any device can follow from where it left off.

Each run has a stream. Its worker holds the stream's claim, and stores a beat every few seconds,
so that a reader can tell a slow model from a dead worker.
"""

import asyncio
import json
import time
from collections.abc import AsyncGenerator, AsyncIterable, Iterable, Mapping
from contextlib import aclosing, suppress
from typing import Any, Protocol, Unpack

from . import _timing
from ._client import AsyncClaim, AsyncFreshet
from ._error import FreshetError
from ._records import Record, StreamSettings
from ._tail import Start

__all__ = ["WORKER_LOST", "follow_run", "store_run"]

WORKER_LOST = "worker_lost"
"""The `code` of the `RUN_ERROR` with which a reader is told that the run's worker has gone silent."""

_BEAT = {"type": "CUSTOM", "name": "freshet.beat", "value": None}
_LAST_TYPES = ("RUN_FINISHED", "RUN_ERROR")
# For each event that opens something: the type of the event that ends it, and the field that names it.
_ENDINGS = {
    "TEXT_MESSAGE_START": ("TEXT_MESSAGE_END", "messageId"),
    "TOOL_CALL_START": ("TOOL_CALL_END", "toolCallId"),
    "REASONING_START": ("REASONING_END", "messageId"),
    "REASONING_MESSAGE_START": ("REASONING_MESSAGE_END", "messageId"),
    "STEP_STARTED": ("STEP_FINISHED", "stepName"),
    "SUBAGENT_STARTED": ("SUBAGENT_FINISHED", "subagentRunId"),
}


class _Model(Protocol):
    def model_dump_json(self, *, by_alias: bool) -> str: ...


async def store_run(
    client: AsyncFreshet,
    stream: str,
    events: AsyncIterable[_Model | Mapping[str, Any]],
    **settings: Unpack[StreamSettings],
) -> None:
    """Stores a run's events, up to its `RUN_FINISHED` or `RUN_ERROR`, and returns once all are durable.

    An event is one of `ag_ui.core`, or its JSON as a dict. If an earlier worker has begun the run, this
    call goes on with it: that worker's call fails with `stale_producer`, and what it left open is ended.
    `events` is iterated only after that, and not at all if the run has ended.
    """
    claim = await client.claim(stream, create=True, **settings)
    before = [it.value async for it in client.read(stream, before=claim.info.next_offset)]
    if any(event["type"] in _LAST_TYPES for event in before):
        return
    has_started = any(event["type"] == "RUN_STARTED" for event in before)
    for ending in _endings(before):
        await claim.append(ending)

    async def values() -> AsyncGenerator[Any, None]:
        async for event in events:
            value = (
                event
                if isinstance(event, Mapping)
                else json.loads(event.model_dump_json(by_alias=True))
            )
            if value["type"] != "RUN_STARTED" or not has_started:
                yield value
            if value["type"] in _LAST_TYPES:
                return
        raise ValueError("end the run's events with RUN_FINISHED or RUN_ERROR")

    storing = asyncio.create_task(claim.append_all(values()))
    try:
        await _beat_until(storing, claim)
    except FreshetError:
        # This marks the failure as reported, so that closing the client does not raise it again.
        with suppress(FreshetError):
            await claim.flush()
        raise
    finally:
        storing.cancel()


async def _beat_until(storing: asyncio.Task[None], claim: AsyncClaim) -> None:
    """A beat that is refused ends the run at once, even while its model is silent."""
    while not storing.done():
        await (await claim.append(_BEAT))
        await asyncio.wait([storing], timeout=_timing.RUN_BEAT_INTERVAL)
    storing.result()


def _endings(events: Iterable[Mapping[str, Any]]) -> list[dict[str, Any]]:
    """The events that end what these have left open, the innermost first."""
    endings: dict[tuple[str, str], dict[str, Any]] = {}
    fields = {kind: name for kind, name in _ENDINGS.values()}
    for event in events:
        kind = event["type"].replace("SUBAGENT_ERROR", "SUBAGENT_FINISHED")
        if kind in _ENDINGS:
            kind, name = _ENDINGS[kind]
            own = {it: event[it] for it in (name, "subagentRunId") if it in event}
            endings[kind, event[name]] = {"type": kind, **own}
        elif kind in fields:
            endings.pop((kind, event[fields[kind]]), None)
    return list(reversed(endings.values()))


async def follow_run(
    client: AsyncFreshet, stream: str, last_event_id: str | None = None
) -> AsyncGenerator[str, None]:
    """Yields a run's events as the text of server-sent events, up to its end. Each has an `id` to resume from.

    If the worker is silent, or the run has not begun, for about 7 s, the last is a `RUN_ERROR` with the code
    `worker_lost`. That one is not stored, so another worker can go on with the run.
    """
    start = Start(from_offset=last_event_id) if last_event_id else Start()
    if last_event_id and await _has_ended_before(client, stream, last_event_id):
        return
    async with aclosing(_tail_once_created(client, stream, start)) as records:
        while True:
            arriving = asyncio.ensure_future(anext(records, None))
            try:
                has_arrived = await _arrives(arriving, client, stream)
            finally:
                if not arriving.done():
                    arriving.cancel()
                    await asyncio.wait([arriving])
            if not has_arrived:
                lost = {"type": "RUN_ERROR", "code": WORKER_LOST, "message": "the worker is silent"}
                yield f"data: {json.dumps(lost)}\n\n"
                return
            if not (record := arriving.result()):
                return
            if record.value == _BEAT:
                yield ":\n\n"
                continue
            yield f"id: {record.next_offset}\ndata: {json.dumps(record.value)}\n\n"
            if record.value["type"] in _LAST_TYPES:
                return


async def _has_ended_before(client: AsyncFreshet, stream: str, offset: str) -> bool:
    page = await client.page(stream, before=offset, limit=1, backwards=True)
    return any(record.value["type"] in _LAST_TYPES for record in page.records)


async def _tail_once_created(
    client: AsyncFreshet, stream: str, start: Start
) -> AsyncGenerator[Record, None]:
    while not start and await _end_of(client, stream) is None:
        await asyncio.sleep(_timing.RUN_CREATION_POLL)
    async with aclosing(client.tail(stream, **start)) as records:
        async for record in records:
            yield record


async def _arrives(arriving: asyncio.Future[Any], client: AsyncFreshet, stream: str) -> bool:
    """Waits for a record. Silence may be the tail's fault, or a failover's.

    So it shows a dead worker only if the stream's owner names the same end twice in a row, and promptly.
    """
    prompt_ends: list[int | None] = []
    while not (await asyncio.wait([arriving], timeout=_timing.RUN_BEAT_INTERVAL + 1))[0]:
        asked = time.monotonic()
        end = await _end_of(client, stream)
        prompt_ends = [*prompt_ends[-1:], end] if time.monotonic() - asked < 1 else []
        if prompt_ends == [end, end]:
            return arriving.done()
    return True


async def _end_of(client: AsyncFreshet, stream: str) -> int | None:
    try:
        return (await client.info(stream)).next
    except FreshetError as error:
        if error.code != "not_found":
            raise
        return None
