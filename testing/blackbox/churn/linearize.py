"""Looks for one order of a family's operations that respects real time and in which the model gives every answer."""

from heapq import heappop, heappush
from math import inf

from churn.model import outcomes

CHANGES = ("create", "fork", "append", "trim", "delete")
BUDGET = 300_000  # States to try. A search that runs out has not passed.


def changed(step):
    return step["op"]["do"] == "trim" or step["got"]["result"] in ("created", "deleted", "appended")


def prepare(steps):
    """A refused change must have no effect. An unknown one may have it at any later time, or never."""
    for step in sorted(steps, key=lambda step: step["t0"]):
        result, do = step["got"]["result"], step["op"]["do"]
        if result == "refused" or result == "unknown" and do not in CHANGES:
            continue
        step = step | {"t1": inf} if result == "unknown" else step
        if result == "found" and do in ("create", "trim"):  # Its answer may show a later moment, but no earlier one.
            yield step | {"got": {"result": result}}
            yield {"t0": step["t0"], "t1": step["t1"], "op": step["op"] | {"do": "inspect"}, "got": step["got"], "sequel": True}
        else:
            yield step
        if do == "fork" and result in ("created", "unknown"):
            yield step | {"op": step["op"] | {"do": "bear"}}


def successors(step, family):
    got = step["got"]
    for said, after in outcomes(step["op"], family):
        if after != family if got["result"] == "unknown" else all(got.get(k, v) == v for k, v in said.items()):
            yield after


def precedes(a, b):
    """A batch's changes to one stream are done in order."""
    return "item" in a and "item" in b and a["t0"] == b["t0"] and a["item"] < b["item"]


def moves(steps, left, family):
    """Each step that can go next, with the family and the steps after it. A look that fits now spoils nothing."""
    horizon, found = inf, []
    for index in left:
        step = steps[index]
        if step["t0"] > horizon:
            break
        horizon = min(horizon, step["t1"])
        ahead = [other for other in left if precedes(steps[other], step)] if "item" in step else []
        if any(steps[other]["t1"] < inf for other in ahead) or "sequel" in step and index - 1 in left:
            continue
        rest = [other for other in left if other != index and other not in ahead]
        for after in successors(step, family):
            if after == family and not changed(step) and not ahead:
                return [(step, after, rest)]
            found.append((step, after, rest))
    return sorted(found, key=lambda move: -move[0]["t1"])


def objection(steps):
    """As `search`. If that is undecided, it is repeated without the unknown changes whose records no read has shown.

    Any unknown change may have had no effect, so an order without some is an order of the whole history.
    """
    found = search(steps)
    if not found or found[0] != "undecided":
        return found
    shown = {record for step in steps for record in step["got"].get("records", [])}
    unshown = [s for s in steps if s["got"]["result"] == "unknown" and "records" in s["op"] and shown.isdisjoint(s["op"]["records"])]
    return search([step for step in steps if step not in unshown]) and found


def search(steps):
    """None if there is such an order. Otherwise the step that no order gets past, and the family just before it.

    Orders in which fewer unknown changes take effect are tried first, since most have none and their subsets are many.
    Among equals the search goes depth first.
    """
    steps = list(prepare(steps))
    queue = [(0, 0, list(range(len(steps))), {})]
    seen, furthest = set(), ({"t1": -inf}, None)
    while queue and len(seen) < BUDGET:
        unknowns, _, left, family = heappop(queue)
        due = min((steps[index] for index in left), key=lambda step: step["t1"], default={"t1": inf})
        if due["t1"] == inf:
            return None
        if due["t1"] > furthest[0]["t1"]:
            furthest = due, family
        for step, after, rest in moves(steps, left, family):
            if (key := (tuple(rest), frozenset(after.items()))) not in seen:
                seen.add(key)
                heappush(queue, (unknowns + (step["t1"] == inf), -len(seen), rest, after))
    return ("undecided" if queue else "impossible", *furthest)


def story(steps):
    """A short history, as evidence."""
    told = [(s["op"]["do"], s["got"]["result"], *(s["got"][k] for k in ("first", "next") if k in s["got"])) for s in steps]
    return steps[0]["stream"], steps[0]["t0"], [" ".join(map(str, words)) for words in told]
