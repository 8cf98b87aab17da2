"""Erasure: the deletion of streams together with every fork that could still read their records."""

import json
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

from ._cluster import Cluster, Request
from ._error import foreign_answer
from ._records import check_name


@dataclass(frozen=True, slots=True)
class Erased:
    deleted: int
    """How many streams were deleted, forks included. An attempt whose answer was lost is left out."""
    kept: list[str]
    """The streams whose records stay readable, through a fork that the token may not delete."""


async def erase(cluster: Cluster, stream: str) -> Erased:
    """An erasure that may have been done is not sent again: the name may be a later stream's by then."""
    check_name(stream)
    request = Request("POST", f"/v1/erase?{urlencode({'stream': stream})}", effect="destructive")
    reply = await _call(cluster, request, "kept")
    return Erased(reply["deleted"], reply["kept"])


async def erase_prefix(cluster: Cluster, prefix: str) -> Erased:
    """Finds each page of streams, and then erases them by their IDs.

    So a request can be sent again until it is done, and a late copy of it harms no later stream.
    """
    if not isinstance(prefix, str):
        raise TypeError("give a prefix, such as users/42/")
    deleted = 0
    kept: list[str] = []
    after = ""
    while after is not None:
        get_plan = Request("GET", f"/v1/erase?{urlencode({'prefix': prefix, 'after': after})}")
        plan = await _call(cluster, get_plan, "streams")
        if plan["planned"]:
            # The prefix is logged before the page is found. So a running restore either sees that
            # record, or has written its stream in time for the page.
            await _erase_planned(cluster, plan | {"streams": []})
            plan = await _call(cluster, get_plan, "streams")
        reply = await _erase_planned(cluster, plan)
        deleted += reply["deleted"]
        kept += reply["kept"]
        after = plan["next_after"]
    return Erased(deleted, kept)


async def _erase_planned(cluster: Cluster, plan: dict[str, Any]) -> dict[str, Any]:
    path = f"/v1/erase?{urlencode({'planned': plan['planned'] or ''})}"
    request = Request("POST", path, json.dumps(plan["streams"]), effect="idempotent")
    return await _call(cluster, request, "kept")


async def _call(cluster: Cluster, request: Request, expected_field: str) -> dict[str, Any]:
    reply = await cluster.call_with_retries(request)
    if not isinstance(reply, dict) or expected_field not in reply:
        raise foreign_answer()
    return reply
