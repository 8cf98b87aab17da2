"""`POST /v1/batch`: sends items, and retries those that are safe to retry."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from json.encoder import encode_basestring_ascii as quote
from time import monotonic
from typing import Any

from . import _timing
from ._cluster import LARGE_UPLOAD_BYTES, Cluster, Effect, Request
from ._error import FreshetError, TooLarge, foreign_answer, parse_error
from ._records import check_name
from ._retry import Backoff

# The items and the bytes at which a call is full. Several small calls use more of a node's cores.
CALL_ITEMS = 1024
CALL_BYTES = 1 << 20

Result = dict[str, Any] | FreshetError

# The kinds of result, other than `error`, that a node gives an item, with the most frequent first.
_REPLY_KINDS = ("appended", "looked_up", "read", "created", "found", "deleted", "claimed")
_UNSENT = FreshetError("unavailable", "the item was not sent")


@dataclass(slots=True, eq=False)
class Item:
    """An item of a call, and what has come of all attempts at it."""

    stream: str
    effect: Effect
    json: str
    """What the next attempt sends."""
    is_read: bool = False
    """Whether it returns records."""
    correct: Callable[[FreshetError, bool], str | None] | None = None
    """Takes a refusal and `in_doubt`. If that tells the right condition, gives the JSON with it."""
    last: Result = _UNSENT
    in_doubt: bool = False
    """Whether some attempt may have changed the stream."""


def look_up(stream: str, for_creation: bool) -> Item:
    """The item that tells a name's last deletion. Unless for a creation, the stream must exist."""
    create = ',"create":true' if for_creation else ""
    return Item(stream, "none", f'{{"look_up":{{"stream":{quote(stream)}{create}}}}}')


async def last_deletion_of(cluster: Cluster, stream: str) -> str:
    """The last deletion of a name as of now, whether or not a stream has that name."""
    check_name(stream)
    item = look_up(stream, for_creation=True)
    await send_batch(cluster, [item], cluster.router.owner_of(stream))
    if isinstance(item.last, FreshetError):
        raise not_looked_up(item.last)
    return str(item.last["last_deletion"])


def not_looked_up(cause: FreshetError) -> FreshetError:
    """The error for a failed look-up. That changes nothing, so its lost answer leaves no doubt."""
    if cause.code != "unknown":
        return cause
    return FreshetError("unavailable", cause.message)._in_place_of(cause)


async def send_batch(cluster: Cluster, items: Sequence[Item], owner: str | None) -> None:
    """Sends items, first to `owner`, and notes in each what came of it.

    Items for one stream must be appends of one producer, whose counters keep them in order. A node
    rejects a whole call for one name. Then each stream gets a call of its own.
    """
    cluster.router.note_call()
    await _send_in_halves(cluster, items, owner)
    rejected: dict[str, list[Item]] = {}
    for item in items:
        last = item.last
        if isinstance(last, TooLarge):
            continue
        if isinstance(last, FreshetError) and last.code in ("invalid", "forbidden"):
            rejected.setdefault(item.stream, []).append(item)
    if len(rejected) > 1:
        await asyncio.gather(*(_send_in_halves(cluster, it, owner) for it in rejected.values()))


async def _send_in_halves(cluster: Cluster, items: Sequence[Item], owner: str | None) -> None:
    """Halves a call that is too large for a proxy, or has a record that is too large for the node."""
    await _send_with_retries(cluster, items, owner)
    refused = [item for item in items if isinstance(item.last, TooLarge)]
    if middle := len(refused) // 2:
        halves = refused[:middle], refused[middle:]
        await asyncio.gather(*(_send_in_halves(cluster, it, owner) for it in halves))


async def _send_with_retries(cluster: Cluster, items: Sequence[Item], owner: str | None) -> None:
    backoff = cluster.backoff()
    router = cluster.router
    is_small = not any(item.is_read for item in items)
    has_given_up = False
    takes_turn = False
    while True:
        route = router.route(owner)
        body = f"[{','.join([item.json for item in items])}]"
        request = Request("POST", "/v1/batch", body, route=route, has_small_answer=is_small)
        if any(item.effect == "destructive" for item in items):
            request.effect = "destructive"
        sent_at = monotonic()
        async with cluster.upload_turn if takes_turn else nullcontext():
            if takes_turn and backoff.is_stalled:
                return
            outcomes = await _attempt(cluster, request, backoff, len(items))
        to_send = []
        needs_pause = False
        for item, outcome in zip(items, outcomes):
            item.last = outcome
            if not isinstance(outcome, FreshetError):
                continue
            router.move_on_after(outcome, route)
            item.in_doubt |= outcome.code == "unknown" and item.effect != "none"
            corrected = item.correct(outcome, item.in_doubt) if item.correct else None
            if corrected and corrected != item.json:
                item.json = corrected
                # This is the result if the call's patience runs out.
                item.last = FreshetError("unavailable", outcome.message)
                to_send.append(item)
            elif outcome.is_transient and item.in_doubt and item.effect == "destructive":
                has_given_up = True
            elif outcome.is_transient:
                to_send.append(item)
                needs_pause = True
        if not (items := to_send):
            break
        if not takes_turn and len(body) >= LARGE_UPLOAD_BYTES:
            takes_turn = monotonic() - sent_at >= _timing.RESPONSE_TIMEOUT
            # A random pause would put a stream's appends out of order.
            if takes_turn and not backoff.has_run_out:
                continue
        if not (await backoff.pause() if needs_pause else backoff.allows_correction()):
            return
    if not has_given_up:
        backoff.succeed()


async def _attempt(
    cluster: Cluster, request: Request, backoff: Backoff, count: int
) -> list[Result]:
    headers: list[Mapping[str, str]] = []
    request.on_response = headers.append
    try:
        results = await cluster.call(request, backoff)
    except FreshetError as error:
        return [error] * count
    if not isinstance(results, list) or len(results) != count:
        return [foreign_answer()] * count
    return [_parse_result(result, headers[-1]) for result in results]


def _parse_result(result: Any, headers: Mapping[str, str]) -> Result:
    if isinstance(result, dict) and len(result) == 1:
        kind, fields = result.popitem()
        if isinstance(fields, dict) and kind in _REPLY_KINDS:
            return fields
        if isinstance(fields, dict) and kind == "error" and fields.keys() >= {"code", "message"}:
            return parse_error(fields)._in_response(headers)
    return foreign_answer()
