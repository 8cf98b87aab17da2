"""Tokens with one narrow right each, and tokens that have been revoked, tried on any node while nodes fail."""

import asyncio
import itertools
import random
from contextlib import suppress
from time import monotonic as now

from churn.workload import Workload
from rig.command import freshet
from rig.record import middle, unless
from rig.wire import BROKEN, bearer, call, fork_of, lines, offset, path, producer_headers, until

UNANSWERED = (0, 429, 503)
GRANTS = ("read", "append", "trim", "delete", "fork", "write", "read fork", "read append", "read delete", "read write")


def requests(stream):
    """Each kind of request to a stream under `own/`, with the rights that docs/security.md and its neighbours ask for."""
    def batch(do, **fields):
        return "POST", "/v1/batch", [{do: {"stream": stream, **fields}}], {}

    commit = {"group": f"{stream}-group", "prefix": "own/", "worker": "w"}
    return {
        "read": ("read", ("GET", path(stream), b"", {})),
        "append": ("append", ("POST", path(stream), [3], {})),
        "close": ("append", ("POST", path(stream), b"", {"Stream-Closed": "true"})),
        "trim": ("trim", ("DELETE", path(stream, f"before={offset(1)}"), b"", {})),
        "delete": ("delete", ("DELETE", path(stream), b"", {})),
        "fork": ("read fork", ("PUT", path(f"{stream}-fork"), b"", fork_of(stream))),
        "batch append": ("append", batch("append", records=[3])),
        "batch trim": ("trim", batch("trim", before=1)),
        "batch delete": ("delete", batch("delete")),
        "batch inspect": ("read", batch("inspect")),
        "forks": ("read", ("GET", f"/v1/forks?stream={stream}", b"", {})),
        "erase": ("delete", ("POST", f"/v1/erase?stream={stream}", b"", {})),
        "erase a prefix": ("read delete", ("POST", f"/v1/erase?prefix={stream}/", b"", {})),
        "feed": ("read", ("POST", "/v1/feed", {"prefix": f"{stream}/", "from": "now", "live": False}, {})),
        "commit": ("read write", ("POST", "/v1/feed/commit", commit, {})),
        "feed of a wider prefix": ("nobody", ("POST", "/v1/feed", {"prefix": "own", "live": False}, {})),
        "erase a wider prefix": ("nobody", ("POST", "/v1/erase?prefix=own", b"", {})),
        "commit to another's group": ("nobody", ("POST", "/v1/feed/commit", commit | {"group": "groups/checked"}, {})),
        "fork another's stream": ("nobody", ("PUT", path(f"{stream}-fork"), b"", fork_of("hot/0/0"))),
    }


def allows(grant, needed):
    held = set(grant.split()) | ({"append", "trim", "delete", "fork"} if "write" in grant else set())
    return held.issuperset(needed.split())


class Rights(Workload):
    async def prepare(self, key):
        self.key = key
        self.numbers = itertools.count()
        self.tokens = {grant: await self.mint(*(f"--{right}=own/" for right in grant.split())) for grant in GRANTS}
        self.revoked = []

    async def mint(self, *flags):
        return (await freshet("token", "--signing-key", self.key.file, *flags)).text

    async def run(self):
        await self.in_calm()
        pairs = list(itertools.product(GRANTS, requests("")))
        turns = itertools.cycle(random.sample(pairs, len(pairs)))
        await asyncio.gather(self.every(0.15, lambda: self.attempt(*next(turns))), self.every(4, self.revoke), self.every(0.1, self.use_a_revoked_token))

    async def in_calm(self):
        port = self.cluster.ports[0]
        statuses = []
        for subject in ("alice", "bob", "alice"):
            headers = bearer(await self.mint("--append=own/", f"--subject={subject}")) | producer_headers("p", 0, 0)
            statuses.append((await call(port, "POST", path("own/produced"), [subject], headers | {"Freshet-Create": "true"})).status)
        self.claim("with --append, a producer's ID is its subject's own", statuses, [200, 200, 204])
        everything = bearer(await self.mint("--read=*", "--write=*"))
        commit = {"group": "_freshet/group", "worker": "w"}
        for method, target, body, headers in (
            ("POST", path("_freshet/tenants"), [1], {}), ("POST", path("%5Ffreshet/tenants"), [1], {}), ("DELETE", path("_freshet/tenants"), b"", {}),
            ("PUT", path("_freshet/fork"), b"", fork_of("own/produced")), ("POST", "/v1/batch", [{"delete": {"stream": "_freshet/tenants"}}], {}),
            ("POST", "/v1/erase?stream=_freshet/tenants", b"", {}), ("POST", "/v1/erase?prefix=_fresh", b"", {}), ("POST", "/v1/feed/commit", commit, {}),
        ):
            self.claim(f"{method} {target} {body} needs --admin", (await call(port, method, target, body, everything | headers)).status, 403)

    async def attempt(self, grant, name):
        stream = f"own/{next(self.numbers)}"
        if (await call(self.any_port(), "PUT", path(stream), [1, 2])).status != 201:
            return
        needed, (method, target, body, headers) = requests(stream)[name]
        answer = await call(self.any_port(), method, target, body, headers | bearer(self.tokens[grant]))
        after = await call(self.any_port(), "GET", path(stream, f"offset={offset(0)}"))
        is_harmed = after.status not in UNANSWERED and (after.body != b"[1,2]" or "stream-closed" in after.headers)
        if answer.status not in UNANSWERED:
            self.note("attempt", grant=grant, request=name, allowed=allows(grant, needed), status=answer.status, harmed=is_harmed)

    async def revoke(self):
        """Through the node on which the subject has a tail and a feed. Then a record is sent that neither may get."""
        subject = f"subject-{next(self.numbers)}"
        stream = f"revoked/{subject}/stream"
        node = random.randrange(len(self.cluster.ports))
        token = await self.mint("--read=revoked/", f"--subject={subject}")
        heard = []

        async def listen(target, body):
            with suppress(*BROKEN):
                async with asyncio.timeout(15):
                    async for line in lines(self.cluster.ports[node], "POST", target, body, bearer(token)):
                        heard.append(line)

        await call(self.any_port(), "PUT", path(stream), ["before"])
        feed = {"prefix": f"revoked/{subject}/", "records": True}
        listening = asyncio.gather(listen("/v1/tail", [{"stream": stream, "from": 0}]), listen("/v1/feed", feed))
        await asyncio.sleep(1.5)
        order = random.choice(("revoke", "suspend"))
        if (await call(self.cluster.admins[node], "POST", f"/tenants/{subject}/{order}")).status in (200, 204):
            self.revoked.append((subject, node, token))
            await call(self.any_port(), "POST", path(stream), ["secret"])
            await listening
            if any('"before"' in line for line in heard):
                self.note("revoked_tail", subject=subject, node=node, heard=[line for line in heard if "secret" in line])
            renewed = await self.mint("--read=revoked/", f"--subject={subject}")
            status = (await call(self.cluster.ports[node], "GET", path("hot/0/0"), headers=bearer(renewed))).status
            if status not in UNANSWERED:  # The stream is beyond its scope, so a valid token gets 403.
                self.claim(f"a token that is issued after `tenant {order}`", status, 403 if order == "revoke" else 401)
        await listening

    async def use(self, subject, node, token):
        answer = await call(self.cluster.ports[node], "GET", path(f"revoked/{subject}/stream"), headers=bearer(token))
        if answer.status not in UNANSWERED:
            self.note("revoked_use", subject=subject, node=node, status=answer.status)
        return answer.status not in UNANSWERED

    async def use_a_revoked_token(self):
        """On the node that revoked it, which may have restarted since. Another may be cut off, and not know yet."""
        if self.revoked:
            await self.use(*random.choice(self.revoked))

    async def conclude(self):
        for subject, _, token in self.revoked:
            for node in range(len(self.cluster.ports)):
                await until(lambda: self.use(subject, node, token), 5)


def a_narrow_right_allows_just_what_its_table_says(h):
    return (unless(a["status"] < 300 if a["allowed"] else a["status"] == 403, a) for a in h.attempt)


def what_a_right_forbids_has_no_effect(h):
    return (unless(not a["harmed"], a) for a in h.attempt if not a["allowed"])


def a_revoked_token_never_works_again(h):
    return (unless(use["status"] == 401, use) for use in h.revoked_use)


def a_revoked_tokens_tail_and_feed_get_no_later_record(h):
    return (unless(not tail["heard"], tail) for tail in h.revoked_tail)


FORGERIES = {
    a_narrow_right_allows_just_what_its_table_says: lambda h: middle(h.attempt, grant="append", request="trim").update(status=204),
    what_a_right_forbids_has_no_effect: lambda h: middle(h.attempt, allowed=False).update(harmed=True),
    a_revoked_token_never_works_again: lambda h: middle(h.revoked_use).update(status=200),
    a_revoked_tokens_tail_and_feed_get_no_later_record: lambda h: middle(h.revoked_tail).update(heard=["secret"]),
}
