"""Requests of every kind with tokens of every kind, and what docs/security.md says of each pair."""

import asyncio
import itertools
import random
from time import monotonic as now
from urllib.parse import unquote

from churn.operations import listing
from churn.workload import Workload, fresh
from rig.record import unless
from rig.tokens import Key
from rig.wire import bearer, call, curl, fork_of, offset, path

# As they are sent. The last three are t/1/a, a name beside t/1, and no name at all.
TARGETS = ["t/1", "t/1/a", "t/12", "t/12/a", "t/2/a", "T/1/a", "t/1%2Fa", "t/1%252Fa", "t/1/%2E%2E/2/a"]
PREFIXES = ["", "t", "t/", "t/1", "t/1/", "t/1/a", "t/1/a/", "t/12/", "t/2/"]
SCOPES = [None, "t/1", "t/1/", "t/1/a", "t/2/", "*"]
ADMIN_RIGHTS = ("admin", "metrics")
ADMIN = ["/cluster", "/stats", "/owner/t/1", "/console/overview"]
ORDERS = ["/weigh/999999/0", "/pin/0000000000000000/999999", "/unpin/0000000000000000", "/resume/999999"]


def covers(scope, name):
    return bool(scope) and (scope in ("*", name) or name.startswith(scope.removesuffix("/") + "/"))


def allows(rights, right, name):
    """Asking for `name + "?"` asks for every name that begins so."""
    if right == "map":
        return rights["admin"] or "*" in (rights["read"], rights["write"])
    return rights["admin"] or rights[right] if right in ADMIN_RIGHTS else covers(rights[right], name)


def attempts(value):
    """Each is what it needs, whether it does harm if it is let through, and the request."""
    a, b = random.choices(TARGETS, k=2)
    new, prefix = f"{a}/{value}", random.choice(PREFIXES)
    name, other = unquote(a), unquote(b)
    read, write = ("read", name), ("write", name)

    def batch(*items):
        return "POST", "/v1/batch", [{kind: {"stream": stream, **fields}} for kind, stream, fields in items]

    first = ("append", other, {"records": [value]})
    return [
        ([read], False, "GET", path(a, random.choice(("last=1", "offset=-1&live=long-poll", "last=1&format=records")))),
        ([read], False, "HEAD", path(a)),
        ([("read", unquote(new))], False, "GET", path(new)),
        ([read], True, "GET", path(a, "offset=-1&live=sse")),
        ([read, ("read", other)], True, "POST", "/v1/tail", [{"stream": other}, {"stream": name}]),
        ([("read", prefix + "?")], False, "GET", f"/v1/streams?prefix={prefix}&limit=2&after={random.choice(TARGETS[:-1])}"),
        ([write], False, "POST", path(a), [value]),
        ([("write", unquote(new))], False, "PUT", path(new), [value]),
        ([("write", unquote(new))], False, "POST", path(new), [value], {"Freshet-Create": "true"}),
        ([("write", unquote(new)), ("read", other), ("write", other)], False, "PUT", path(new), [value], fork_of(b, 1)),
        ([write], True, "POST", path(a), [value], {"Stream-Closed": "true"}),
        ([write], True, "DELETE", path(a, random.choice(("", f"before={offset(1)}")))),
        ([("write", other), read], False, *batch(first, random.choice((("read", name, {"last": 1}), ("inspect", name, {}))))),
        ([("write", other), write], False, *batch(first, ("create", name, {}))),
        ([("write", other), write], True, *batch(first, random.choice((("close", name, {}), ("delete", name, {}))))),
        ([write], True, *batch(("trim", name, {"before": 1}))),
        ([("map", "")], False, "GET", "/v1/map"),
        ([("metrics", "")], False, "GET", "/metrics"),
        ([("admin", "")], False, "GET", random.choice(ADMIN)),
        ([("admin", "")], True, "POST", random.choice(ORDERS)),
    ]


class Intruders(Workload):
    async def prepare(self, key):
        stranger = await Key(key.file.with_name("stranger.pem"), key.file.with_name("stranger.json")).make()
        self.invalid = [(why, None, token) for why, token in (await key.invalid_tokens(stranger)).items()]
        self.valid = []
        for read, write, more in itertools.product(SCOPES, SCOPES, (None, *ADMIN_RIGHTS)):
            rights = {"read": read, "write": write, "admin": more == "admin", "metrics": more == "metrics"}
            if not read if more else read or write:
                self.valid.append(("freshet token", rights, await key.token(**rights)))
                if more != "metrics":
                    claims = {"read": [read] * bool(read), "write": [write] * bool(write), "admin": rights["admin"]}
                    self.valid.append(("OpenSSL", rights, await key.sign(claims, aud=["other", "freshet"])))
        for target in TARGETS:
            await call(self.cluster.ports[0], "PUT", path(target), ["secret"])

    async def run(self):
        await self.every(0.015, self.attempt)

    async def attempt(self):
        [value], (why, rights, token) = fresh(), random.choice(random.choice((self.valid, self.valid, self.invalid)))
        needs, harmful, method, target, *rest = random.choice(attempts(value))
        body, headers = [*rest, *[b"", {}][len(rest) :]]
        expected = 401 if not rights else "allowed" if all(allows(rights, *need) for need in needs) else 403
        if any(".." in name for _, name in needs):
            expected = "malformed"
        elif needs[0][0] not in ADMIN_RIGHTS and token and random.random() < 0.1:
            target, token = f"{target}{'&' if '?' in target else '?'}access_token={token}", None
            only_reads = rights and [right for right in rights if rights[right]] == ["read"]
            expected = expected if method == "GET" and only_reads else "refused"
        if harmful and expected == "allowed":
            return
        node, t0, send = random.randrange(len(self.cluster.ports)), now(), curl if random.random() < 0.03 else call
        port = (self.cluster.admins if needs[0][0] in ADMIN_RIGHTS else self.cluster.ports)[node]
        answer = await send(port, method, target, body, headers | bearer(token))
        names = set(answer.headers) - {"freshet-request-id"}  # Every answer has that.
        told = [name for name in sorted(names) if name.startswith(("stream-", "freshet-", "etag"))]
        page = answer.json() if answer.status == 200 and target.startswith("/v1/streams") else {"streams": []}
        self.note(
            "intrusion", t0=t0, node=node, token=why, rights=rights, request=[method, target[:90], body or None, headers],
            value=value, expected=expected, status=answer.status, told=told + ["secret"] * (b"secret" in answer.body),
            listed=[stream["name"] for stream in page["streams"]] + [page.get("next_after")],
            caching=answer.headers.get("cache-control"),
        )

    async def conclude(self):
        async def look(name):
            got = {"next": 0}
            while "next" in got and not got.get("up_to_date"):
                got = await self.do("vault", {"do": "read", "stream": name, "from": got["next"]}, way="batch")

        names = [stream["name"] for prefix in ("t/", "T/") for stream in await listing(self.any_port, prefix, 1000)]
        await asyncio.gather(*(look(name) for name in {*names, *map(unquote, TARGETS[:-1])}))


def answered(h, *expected):
    return [e for e in h.intrusion if e["status"] and e["expected"] in expected]


def an_invalid_token_gets_401_and_learns_nothing(h):
    return (unless(e["status"] == 401 and not e["told"], e) for e in answered(h, 401))


def a_token_beyond_its_scope_gets_403_and_learns_nothing(h):
    return (unless(e["status"] == 403 and not e["told"], e) for e in answered(h, 403))


def path_tricks_and_strong_tokens_in_urls_are_refused(h):
    return (unless(e["status"] in (400, 401, 403) and not e["told"], e) for e in answered(h, "malformed", "refused"))


def a_token_within_its_scope_is_let_in(h):
    return (unless(e["status"] not in (400, 401, 403, 500), e) for e in answered(h, "allowed"))


def a_forbidden_request_has_no_effect(h):
    """Every stream is whole and open, and has nothing that was sent without the right."""
    kept = {value for e in h.vault for value in e["got"].get("records", [])}
    yield from (unless(e["got"]["result"] == "read" and not e["got"]["closed"], e) for e in h.vault)
    yield from (unless(e["value"] not in kept, e) for e in h.intrusion if e["expected"] != "allowed" and e["request"][2])


def a_listing_names_only_what_its_token_may_read(h):
    for e in answered(h, "allowed"):
        yield from (unless(covers(e["rights"]["read"], name), e) for name in e["listed"] if name)


def reads_with_a_token_are_private(h):
    reads = [e for e in answered(h, "allowed") if e["status"] == 200 and e["request"][0] in ("GET", "HEAD")]
    return (unless("private" in (e["caching"] or ""), e) for e in reads if e["request"][1].startswith("/v1/stream"))
