"""Runs of an agent as AG-UI events, which any device can follow from where it left off.

Each run has a stream. Its worker holds the stream's claim, and stores a beat every few seconds,
so that a reader can tell a slow model from a dead worker.
"""

import asyncio
import json
import time
from collections.abc import AsyncGenerator, AsyncIterable, Mapping
from contextlib import aclosing, suppress
from typing import Any, Protocol, Unpack

from . import _timing
from ._batch import Item, send_batch
from ._client import AsyncFreshet
from ._error import FreshetError
from ._event_gate import CURRENT_GATE, EventGate, claim_named_in
from ._records import Record, StreamSettings
from ._run_so_far import LAST_TYPES, WORKER_LOST, RunSoFar
from ._tail import Start

__all__ = ["WORKER_LOST", "follow_run", "store_run"]

_BEAT = {"type": "CUSTOM", "name": "freshet.beat", "value": None}
# The headers of the beat with which a successor begins.
_TAKEOVER = {"takeover": "true"}
# An offset that no stream has given out.
_FOREIGN_OFFSET = "9999999999999999_1000000000000000"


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
    `events` is iterated only after that, and not at all if the run has ended. However its iteration
    ends, it is closed. A `FreshetSaver` that `events` uses stores each step only after the step's events.
    """
    claim = await client.claim(stream, create=True, **settings)
    run = RunSoFar()
    earlier_claims: dict[str, int] = {}
    async for record in client.read(stream, before=claim.info.next_offset):
        if record.headers == _TAKEOVER:
            run.take_over()
        elif record.value == _BEAT:
            earlier_claims |= claim_named_in(record.headers)
        else:
            run.note(record.value)
    if run.has_ended:
        return
    gate = EventGate(claim, _BEAT, earlier_claims)
    work = _store(events, run, gate), _keep_beating(client, stream, gate)
    tasks = [asyncio.create_task(it) for it in work]
    try:
        waited: list[asyncio.Future[Any]] = [*tasks, gate.failure]
        ended, _ = await asyncio.wait(waited, return_when=asyncio.FIRST_COMPLETED)
    finally:
        # Cancelling `events` in the midst of its work stops its graph, even while the model is silent.
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    # This also marks a failure as reported, so that closing the client does not raise it again.
    with suppress(FreshetError):
        await claim.flush()
    if not gate.has_ended:
        if gate.failure.done():
            raise gate.failure.result()
        ended.pop().result()


async def _store(
    events: AsyncIterable[_Model | Mapping[str, Any]], run: RunSoFar, gate: EventGate
) -> None:
    CURRENT_GATE.set(gate)
    iterator = aiter(events)
    try:
        if run.has_begun:
            await gate.queue(_BEAT, _TAKEOVER)
            for ending in run.take_over():
                run.note(ending)
                await gate.queue(ending)
        async for event in iterator:
            value = (
                event
                if isinstance(event, Mapping)
                else json.loads(event.model_dump_json(by_alias=True))
            )
            for admitted in run.admit(value):
                run.note(admitted)
                await gate.queue(admitted)
            if run.has_ended:
                return await gate.finish()
        raise ValueError("end the run's events with RUN_FINISHED or RUN_ERROR")
    finally:
        if close := getattr(iterator, "aclose", None):
            await close()


async def _keep_beating(client: AsyncFreshet, stream: str, gate: EventGate) -> None:
    while True:
        beside = asyncio.create_task(_beat_while_overdue(client, stream))
        try:
            await gate.beat()
        finally:
            beside.cancel()
        await asyncio.sleep(_timing.RUN_BEAT_INTERVAL)


async def _beat_while_overdue(client: AsyncFreshet, stream: str) -> None:
    """The claim's records are in order, so one that waits at a frozen node holds all up. These beats wait for none."""
    while True:
        await asyncio.sleep(_timing.RUN_BEAT_OVERDUE)
        with suppress(FreshetError):
            await client.append(stream, [_BEAT])


async def follow_run(
    client: AsyncFreshet, stream: str, last_event_id: str | None = None
) -> AsyncGenerator[str, None]:
    """Yields a run's events as the text of server-sent events, up to its end. Each has an `id` to resume from.

    If the worker is silent, or the run has not begun, for about 7 s, the last is a `RUN_ERROR` with the code
    `worker_lost`. That one is not stored, so another worker can go on with the run.
    """
    if last_event_id and await _has_ended_before(client, stream, last_event_id):
        return
    async with aclosing(_records(client, stream, last_event_id)) as records:
        async for record in records:
            if not record:
                lost = {"type": "RUN_ERROR", "code": WORKER_LOST, "message": "the worker is silent"}
                yield f"data: {json.dumps(lost)}\n\n"
            elif record.value == _BEAT:
                yield ":\n\n"
            else:
                yield f"id: {record.next_offset}\ndata: {json.dumps(record.value)}\n\n"
                if record.value["type"] in LAST_TYPES:
                    return


async def _has_ended_before(client: AsyncFreshet, stream: str, offset: str) -> bool:
    page = await client.page(stream, before=offset, limit=1, backwards=True)
    return any(record.value["type"] in LAST_TYPES for record in page.records)


async def _records(
    client: AsyncFreshet, stream: str, position: str | None
) -> AsyncGenerator[Record | None, None]:
    """Yields the records after `position` as they come, and `None` at last if the worker is lost."""
    while True:
        async with aclosing(_tail_once_created(client, stream, position)) as tail:
            while True:
                arriving = asyncio.ensure_future(anext(tail, None))
                asking = asyncio.ensure_future(_ask_in_silence(client, stream, position))
                racing: list[asyncio.Future[Any]] = [arriving, asking]
                try:
                    done, _ = await asyncio.wait(racing, return_when=asyncio.FIRST_COMPLETED)
                finally:
                    for task in racing:
                        task.cancel()
                    await asyncio.gather(*racing, return_exceptions=True)
                if arriving not in done:
                    break
                if not (record := arriving.result()):
                    return
                position = record.next_offset
                yield record
        if not (missed := asking.result()):
            yield None
            return
        for record in missed:
            position = record.next_offset
            yield record


def _start_at(position: str | None) -> Start:
    return Start(from_offset=position) if position else Start()


async def _tail_once_created(
    client: AsyncFreshet, stream: str, position: str | None
) -> AsyncGenerator[Record, None]:
    while not position and not await _exists(client, stream):
        await asyncio.sleep(_timing.RUN_CREATION_POLL)
    async with aclosing(client.tail(stream, **_start_at(position))) as records:
        async for record in records:
            yield record


async def _exists(client: AsyncFreshet, stream: str) -> bool:
    try:
        await client.info(stream)
    except FreshetError as error:
        if error.code != "not_found":
            raise
        return False
    return True


async def _ask_in_silence(client: AsyncFreshet, stream: str, position: str | None) -> list[Record]:
    """Gives the records that a silent tail has missed, or none if the worker is lost.

    Silence may be the tail's fault, a failover's or the store's. So the worker is lost only if the
    stream's owner says promptly, and twice in a row, that it has nothing after the reader's position.
    """
    prompt_answers = 0
    while prompt_answers < 2:
        await asyncio.sleep(_timing.RUN_BEAT_INTERVAL + 1)
        asked = time.monotonic()
        await _wait_for_accepted_records(client, stream)
        try:
            if missed := (await client.page(stream, **_start_at(position))).records:
                return missed
        except FreshetError as error:
            if error.code != "not_found" or position:
                raise
        prompt_answers = prompt_answers + 1 if time.monotonic() - asked < 1 else 0
    return []


async def _wait_for_accepted_records(client: AsyncFreshet, stream: str) -> None:
    """A read shows only what is durable, but its refusal waits for what the owner has accepted."""
    read = Item(stream, "none", json.dumps({"read": {"stream": stream, "from": _FOREIGN_OFFSET}}))
    await send_batch(client._cluster, [read], client._cluster.router.owner_of(stream))
