"""Who may be refused, and when, by "Overload" in docs/protocol.md. An event with a `reason` is a 429, or `overloaded` in a batch."""

from outages.safety import NO_EFFECT
from rig.clients import REASONS
from rig.record import grouped, middle, unless

WAIT = 7  # The documents' 8 s, less one for "about to".


def gives_up(event):
    return "impatient" in event["stream"]


def may_be_refused_sooner(refusal, through_its_node):
    """The two listed cases that these clients can meet: a body on a shared connection, and a change that was overtaken."""
    if "multiplexed" in refusal["stream"] and refusal["reason"] == "memory":
        return True
    place = refusal["t0"], refusal.get("item", 0)
    # Requests that are sent within a moment of each other, on different connections, may arrive in either order.
    rivals = [a for a in through_its_node if a is not refusal and a["t0"] < refusal["t1"] and refusal["t0"] < a["t1"]]
    later = [a for a in rivals if a["t0"] != place[0] or a.get("item", 0) > place[1]]
    plain = refusal["kind"] == "append" and not refusal["producer"]
    return plain and any(a["result"] not in NO_EFFECT or a["result"] == "not_next" for a in later)


def a_client_that_waits_is_refused_only_after_8_s(h):
    lanes = {(lane[0]["stream"], lane[0]["node"]): lane for lane in grouped(h.append, "stream", "node")}
    for e in h.append + h.read:
        if not gives_up(e):
            early = "reason" in e and e["t1"] - e["t0"] < WAIT
            yield unless(not early or may_be_refused_sooner(e, lanes.get((e["stream"], e["node"]), [])), f"{e['t1'] - e['t0']:.2f} s", e)


def a_refusal_names_its_reason(h):
    """Where a connection has one request at a time, that is never the processors."""
    for e in h.append + h.read:
        yield unless("reason" not in e or e["reason"] in REASONS and (e["reason"] != "cpu" or "multiplexed" in e["stream"]), e)


FORGERIES = {
    a_client_that_waits_is_refused_only_after_8_s: lambda h: middle(h.reads).update(reason="log", t0=middle(h.reads)["t1"]),
    a_refusal_names_its_reason: lambda h: middle(h.append).update(reason=None),
}
