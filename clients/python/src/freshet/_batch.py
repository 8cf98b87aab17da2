"""`POST /v1/batch`: sends items, and retries those that are safe to retry."""

import json
from dataclasses import dataclass
from typing import Any, Literal

from ._cluster import NO_DELETION, Cluster, Request
from ._error import (
    DeletedSince,
    FreshetError,
    after_doubt,
    foreign_answer,
    parse_error,
    stream_deleted,
)
from ._retry import Backoff

# What an item does, which decides what follows an attempt whose outcome is unknown. A close, a trim
# or a deletion is destructive: it is not sent again, since the name may be a later stream's by then.
Effect = Literal["none", "idempotent", "destructive"]

# An item in JSON, a look-up, or a create, to which each attempt adds the name's last deletion.
Item = str | dict[str, Any]

Result = dict[str, Any] | FreshetError

# The kinds of result, other than `error`, that a node gives an item.
_REPLY_KINDS = ("created", "found", "appended", "read", "deleted", "looked_up")


@dataclass(frozen=True, slots=True)
class Attempts:
    """What came of all attempts at an item."""

    last: Result
    in_doubt: bool
    """Whether some attempt may have changed the stream."""
    last_deletion: str = NO_DELETION
    """For a create or a look-up, the last deletion of the name that its last attempt knew of."""


async def send_batch(cluster: Cluster, items: list[Item], effect: Effect) -> list[Attempts]:
    """Sends items, and returns what came of them, in order.

    Items for one stream must be appends of one producer, whose counters keep them in order.
    """
    results: dict[int, Result] = {}
    in_doubt: set[int] = set()
    deletions = [NO_DELETION] * len(items)
    backoff = cluster.backoff()
    to_send = list(range(len(items)))
    while True:
        turn = cluster.url_turn
        encoded = [_encode(items[it], deletions[it]) for it in to_send]
        outcomes = await _attempt(cluster, backoff, encoded)
        sent, to_send = to_send, []
        needs_pause = False
        for index, outcome in zip(sent, outcomes):
            results[index] = outcome
            if not isinstance(outcome, FreshetError):
                deletions[index] = outcome.get("last_deletion", deletions[index])
                continue
            if (
                isinstance(outcome, DeletedSince)
                and not isinstance(items[index], str)
                and outcome.last_deletion != deletions[index]
            ):
                deletions[index] = outcome.last_deletion
                # This is the result if the call's patience runs out.
                results[index] = FreshetError("unavailable", outcome.message)
                to_send.append(index)
                continue
            cluster.move_on_after(outcome, turn)
            if outcome.code == "unknown" and effect != "none" and not _is_look_up(items[index]):
                in_doubt.add(index)
            if outcome.is_transient and not (index in in_doubt and effect == "destructive"):
                to_send.append(index)
                needs_pause = True
        if not to_send or not (
            await backoff.pause() if needs_pause else backoff.allows_correction()
        ):
            break
    if not any(isinstance(it, FreshetError) and it.is_transient for it in results.values()):
        backoff.succeed()
    return [Attempts(last, it in in_doubt, deletions[it]) for it, last in results.items()]


async def send_item(cluster: Cluster, item: dict[str, Any], effect: Effect) -> dict[str, Any]:
    """Sends one item, and raises if it fails."""
    [attempts] = await send_batch(cluster, [item if "create" in item else json.dumps(item)], effect)
    if isinstance(attempts.last, FreshetError):
        raise after_doubt(attempts.last) if attempts.in_doubt else attempts.last
    return attempts.last


async def send_destructive(cluster: Cluster, kind: str, stream: str, **fields: int | str) -> None:
    """Closes, trims or deletes the stream that has the name now.

    That is looked up first, so that a copy of the request harms no later stream.
    """
    found = await send_item(cluster, {"look_up": {"stream": stream}}, "none")
    item = {kind: {"stream": stream, "last_deletion": found["last_deletion"], **fields}}
    try:
        await send_item(cluster, item, "destructive")
    except DeletedSince:
        raise stream_deleted() from None


def _encode(item: Item, last_deletion: str) -> str:
    if isinstance(item, str):
        return item
    if _is_look_up(item):
        return json.dumps(item)
    return json.dumps({"create": {**item["create"], "last_deletion": last_deletion}})


def _is_look_up(item: Item) -> bool:
    return not isinstance(item, str) and "look_up" in item


async def _attempt(cluster: Cluster, backoff: Backoff, items: list[str]) -> list[Result]:
    try:
        results = await cluster.call(Request("POST", "/v1/batch", f"[{','.join(items)}]"), backoff)
    except FreshetError as error:
        return [error] * len(items)
    if not isinstance(results, list) or len(results) != len(items):
        return [foreign_answer()] * len(items)
    return [_parse_result(result) for result in results]


def _parse_result(result: Any) -> Result:
    match list(result.items()) if isinstance(result, dict) else None:
        case [("error", {"code": _, "message": _} as fields)]:
            return parse_error(fields)
        case [(kind, dict() as reply)] if kind in _REPLY_KINDS:
            return reply
    return foreign_answer()
