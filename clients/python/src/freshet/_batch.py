"""`POST /v1/batch`: sends items, and retries those that are safe to retry."""

import json
from typing import Any, Literal

from ._cluster import Cluster, Request
from ._error import FreshetError, after_doubt, parse_error

# What an item does, which decides what follows an attempt whose outcome is unknown. A close, a trim
# or a deletion is destructive: it is not sent again, since the name may be a later stream's by then.
Effect = Literal["none", "idempotent", "destructive"]

Result = dict[str, Any] | FreshetError


async def send_batch(cluster: Cluster, items: list[str], effect: Effect) -> list[Result]:
    """Sends items, each in JSON, and returns their results in order.

    Items for one stream must be appends of one producer, whose counters keep them in order.
    """
    results: dict[int, Result] = {}
    in_doubt: set[int] = set()
    backoff = cluster.backoff()
    to_send = list(range(len(items)))
    while True:
        outcomes = await _attempt(cluster, [items[index] for index in to_send])
        sent, to_send = to_send, []
        for index, outcome in zip(sent, outcomes):
            results[index] = outcome
            if not isinstance(outcome, FreshetError):
                continue
            if outcome.code == "unknown" and effect != "none":
                in_doubt.add(index)
            if index in in_doubt:
                results[index] = after_doubt(outcome)
            if outcome.is_transient and not (index in in_doubt and effect == "destructive"):
                to_send.append(index)
        if not to_send or not await backoff.pause():
            break
    if not any(isinstance(it, FreshetError) and it.is_transient for it in results.values()):
        backoff.succeed()
    return list(results.values())


async def send_item(cluster: Cluster, item: dict[str, Any], effect: Effect) -> dict[str, Any]:
    """Sends one item, and raises if it fails."""
    [result] = await send_batch(cluster, [json.dumps(item)], effect)
    if isinstance(result, FreshetError):
        raise result
    return result


async def _attempt(cluster: Cluster, items: list[str]) -> list[Result]:
    try:
        results = await cluster.call(Request("POST", "/v1/batch", f"[{','.join(items)}]"))
    except FreshetError as error:
        return [error] * len(items)
    if len(results) != len(items):
        return [FreshetError("unknown", "results are missing")] * len(items)
    return [parse_error(it["error"]) if "error" in it else it.popitem()[1] for it in results]
