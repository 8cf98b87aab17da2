"""Carries operations out: one call looks their streams up, and the next has their items.

A stream's operations go one after another, so each can be retried by its own rules, and none passes
another. All other streams' share the calls of each round.
"""

import asyncio
import secrets
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from typing import Any, TypeVar, cast

from ._batch import CALL_BYTES, CALL_ITEMS, Item, look_up, not_looked_up, send_batch
from ._cluster import NO_DELETION, Cluster
from ._error import DeletedSince, FreshetError, after_doubt, stream_deleted
from ._operations import Appended, AtomicAppend, Operation
from ._records import offset_at

R = TypeVar("R")

# The most reads that a node takes in one call.
_CALL_READS = 64


@dataclass(slots=True)
class _Step:
    """An operation, and the places of the results that it stands for."""

    operation: Operation[Any]
    parts: list[tuple[int, int]]
    """A place and a count of records. An append has a further part for each that it has absorbed."""
    last_deletion: str = NO_DELETION
    error: FreshetError | None = None
    result: Any = None


@dataclass(slots=True)
class _Call:
    owner: str | None
    items: list[Item] = field(default_factory=list)
    size: int = 0
    reads: int = 0

    def has_room_for(self, item: Item) -> bool:
        is_full = len(self.items) == CALL_ITEMS or self.reads == _CALL_READS
        return not is_full and self.size + len(item.json) <= CALL_BYTES


class Executor:
    """Each process needs its own, for the producer IDs."""

    def __init__(
        self, cluster: Cluster, on_deletion: Callable[[str], None] = lambda _: None
    ) -> None:
        self._cluster = cluster
        self._on_deletion = on_deletion
        self._id = secrets.token_hex(10)
        self._epochs = count(1)
        # The streams with appends in flight, with the numbers of the producer IDs that those use. A
        # stream remembers every ID for good, so each append takes the lowest that is free.
        self._ids_in_use: set[tuple[str, int]] = set()
        self._taking_id = threading.Lock()

    async def one(self, operation: Operation[R]) -> R:
        """Carries one operation out, and raises if it fails."""
        [result] = await self.all([operation])
        if isinstance(result, FreshetError):
            raise result
        return cast(R, result)

    async def all(self, operations: Sequence[Operation[Any]]) -> list[Any]:
        """Returns each operation's result or its error, in order."""
        return await self._run(operations, set())

    async def _run(self, operations: Sequence[Operation[Any]], doubted: set[str]) -> list[Any]:
        """Nothing is sent to a `doubted` stream: its change in doubt could be done after that."""
        results: list[Any] = [None] * len(operations)

        async def send_apart(step: _Step) -> None:
            """Joined appends are refused for one's fault, such as its size. Halving finds that one."""
            cast(AtomicAppend, step.operation).keep_only(step.parts[0][1])
            middle = len(step.parts) // 2
            for half in step.parts[:middle], step.parts[middle:]:
                found = await self._run([operations[place] for place, _ in half], doubted)
                for (place, _), result in zip(half, found):
                    results[place] = result

        for steps in _plan_rounds(operations):
            for step in steps:
                if step.operation.stream in doubted:
                    message = "it was not sent, since an earlier change to its stream is in doubt"
                    step.error = FreshetError("unavailable", message)
            await self._look_up([it for it in steps if not it.error and it.operation.looks_up])
            await self._perform([it for it in steps if not it.error], doubted)
            for step in steps:
                _distribute(step, results)
            refused = [it for it in steps if it.error and it.error.code == "invalid"]
            await asyncio.gather(*(send_apart(it) for it in refused if len(it.parts) > 1))
        return results

    async def _look_up(self, steps: list[_Step]) -> None:
        items = [look_up(it.operation.stream, it.operation.looks_up == "name") for it in steps]
        await self._send(items)
        for step, item in zip(steps, items):
            if not isinstance(item.last, FreshetError):
                step.last_deletion = item.last["last_deletion"]
            else:
                step.error = not_looked_up(item.last)

    async def _perform(self, steps: list[_Step], doubted: set[str]) -> None:
        taken: list[tuple[str, int]] = []
        take_stamp = partial(self._take_stamp, taken)
        try:
            items = [it.operation.item(it.last_deletion, take_stamp) for it in steps]
            await self._send(items)
        finally:
            self._ids_in_use.difference_update(taken)
        for step, item in zip(steps, items):
            if not isinstance(item.last, FreshetError):
                step.result = step.operation.decode(item.last, step.last_deletion)
                if step.operation.deletes:
                    self._on_deletion(item.stream)
            elif item.in_doubt and not step.operation.ends_doubt(item.last):
                step.error = after_doubt(item.last)
                doubted.add(item.stream)
            else:
                step.error = stream_deleted() if isinstance(item.last, DeletedSince) else item.last

    def _take_stamp(self, taken: list[tuple[str, int]], stream: str) -> str:
        with self._taking_id:
            number = next(it for it in count() if (stream, it) not in self._ids_in_use)
            self._ids_in_use.add((stream, number))
        taken.append((stream, number))
        return f'{{"id":"{self._id}.{number}","epoch":{next(self._epochs)},"seq":0}}'

    async def _send(self, items: list[Item]) -> None:
        """Sends each owner its items, in as many calls as that takes."""
        router = self._cluster.router
        calls: list[_Call] = []
        latest: dict[str | None, _Call] = {}
        for item in items:
            owner = router.owner_of(item.stream)
            call = latest.get(owner)
            if call is None or not call.has_room_for(item):
                call = latest[owner] = _Call(owner)
                calls.append(call)
            call.items.append(item)
            call.size += len(item.json)
            call.reads += item.is_read
        await asyncio.gather(*(send_batch(self._cluster, it.items, it.owner) for it in calls))


def _plan_rounds(operations: Sequence[Operation[Any]]) -> list[list[_Step]]:
    """Puts each stream's first operation in the first round, and so on.

    Plain appends in a row become one.
    """
    rounds: list[list[_Step]] = []
    by_stream: dict[str, list[_Step]] = {}
    for place, operation in enumerate(operations):
        steps = by_stream.setdefault(operation.stream, [])
        part = (place, 0)
        if isinstance(operation, AtomicAppend):
            part = (place, len(operation.records))
            previous = steps[-1].operation if steps else None
            if isinstance(previous, AtomicAppend) and previous.absorb(operation):
                steps[-1].parts.append(part)
                continue
        if len(steps) == len(rounds):
            rounds.append([])
        steps.append(_Step(operation, [part]))
        rounds[len(steps) - 1].append(steps[-1])
    return rounds


def _distribute(step: _Step, results: list[Any]) -> None:
    if step.error:
        for place, _ in step.parts:
            results[place] = None if step.error.code in step.operation.tolerated else step.error
    elif len(step.parts) == 1:
        results[step.parts[0][0]] = step.result
    else:
        first = step.result.first
        for place, records in step.parts:
            next_offset = offset_at(first + records, step.result.next_offset)
            results[place] = Appended(first, first + records, next_offset)
            first += records
