"""Erasure: the deletion of streams together with every fork that could still read their records."""

import json
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlencode

from ._cluster import Cluster, Effect, Request
from ._error import FreshetError, after_doubt, foreign_answer
from ._records import check_name


@dataclass(frozen=True, slots=True)
class Erased:
    deleted: int
    """How many streams were deleted, forks included. An attempt whose answer was lost is left out."""
    kept: list[str]
    """The streams whose records stay readable, through a fork that the token may not delete."""
    untraced: list[str] = field(default_factory=list[str])
    """Forks that are left and may descend from an erased stream: a loss has destroyed their ancestry."""


async def erase(cluster: Cluster, stream: str) -> Erased:
    """Logs and fences the name, and then erases its stream by its ID.

    So a late copy of any request harms no later stream. A restore may replace the stream just before
    its deletion, which then deletes nothing, and the name is looked up again. That is right only if
    no earlier attempt has deleted it, so none in doubt is repeated.
    """
    check_name(stream)
    get_plan = Request("GET", f"/v1/erase?{urlencode({'stream': stream})}")
    reply = await _fence(cluster, await _call(cluster, get_plan, "streams"))
    missed = None
    while not reply["deleted"]:
        plan = await _call(cluster, get_plan, "streams")
        if not plan["streams"] or plan["streams"] == missed:
            break
        missed = plan["streams"]
        reply = await _erase_planned(cluster, plan, "destructive")
    return Erased(reply["deleted"], reply["kept"], reply.get("untraced", []))


async def erase_prefix(cluster: Cluster, prefix: str) -> Erased:
    """Finds each page of streams, and then erases them by their IDs.

    So a request can be sent again until it is done, and a late copy of it harms no later stream.
    """
    if not isinstance(prefix, str):
        raise TypeError("give a prefix, such as users/42/")
    deleted = 0
    kept: list[str] = []
    untraced: list[str] = []
    after = ""
    may_have_deleted = False
    try:
        while after is not None:
            get_plan = Request("GET", f"/v1/erase?{urlencode({'prefix': prefix, 'after': after})}")
            plan = await _call(cluster, get_plan, "streams")
            if plan["planned"]:
                await _fence(cluster, plan)
                plan = await _call(cluster, get_plan, "streams")
            reply = await _erase_planned(cluster, plan, "idempotent")
            deleted += reply["deleted"]
            kept += reply["kept"]
            untraced = reply.get("untraced", [])
            after = plan["next_after"]
            may_have_deleted |= bool(plan["streams"])
    except FreshetError as error:
        raise after_doubt(error) if may_have_deleted else error
    return Erased(deleted, kept, untraced)


async def _fence(cluster: Cluster, plan: dict[str, Any]) -> dict[str, Any]:
    """Logs and fences the plan's name or prefix, before its streams are found.

    So a late first record or a restore's import is either refused, or is in time for the next plan.
    """
    return await _erase_planned(cluster, plan | {"streams": []}, "idempotent")


async def _erase_planned(cluster: Cluster, plan: dict[str, Any], effect: Effect) -> dict[str, Any]:
    path = f"/v1/erase?{urlencode({'planned': plan['planned'] or ''})}"
    request = Request("POST", path, json.dumps(plan["streams"]), effect=effect)
    return await _call(cluster, request, "kept")


async def _call(cluster: Cluster, request: Request, expected_field: str) -> dict[str, Any]:
    reply = await cluster.call_with_retries(request)
    if not isinstance(reply, dict) or expected_field not in reply:
        raise foreign_answer()
    return reply
