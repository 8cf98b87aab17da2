"""What docs/security.md says of listening, keys, TLS, browsers and secrets."""

import asyncio
import base64
import ssl
import time
from contextlib import suppress

from rig.command import freshet
from rig.script import CREATE, TEXT
from rig.tokens import Key
from rig.wire import BROKEN, bearer, call, curl, exchange, fork_of, offset, path, until


async def keys_and_secrets_are_handled_as_described(node):
    for port in ("listen", "admin-listen"):
        node.claim(f"--{port} does not go beyond loopback without keys", await node.start(f"--{port}=0.0.0.0:0"), False)
        node.kill()
    key = await Key(node.folder / "key.pem", node.folder / "keys.json").make()
    reader, writer, forker = await key.token(read="a/"), await key.token(write="a/"), await key.token(read="b/", write="b/")
    await node.start("--auth-keys", key.key_set, FRESHET_LOG="trace")
    for port, target in ((node.port, "/openapi.json"), (node.admin, "/health"), (node.admin, "/ready"), (node.admin, "/")):
        node.claim(f"{target} needs no token", (await call(port, "GET", target)).status, 200)
    for says, status, method, body, query in (
        ("create", 201, "PUT", [0, 1], ""), ("trim", 204, "DELETE", b"", f"before={offset(1)}"), ("delete", 204, "DELETE", b"", ""),
        ("create again", 201, "PUT", ["secret"], ""),
    ):
        await node.expect(f"a token that only writes may {says}", [status], method, "a/1", body, bearer(writer), query=query)
    for scope in ("", "/", "a*", "a/*", "**", "*/", "A/", "b/../a/"):
        odd = bearer(await key.sign({"read": [scope]}))
        statuses = [(await node.get(target, odd)).status for target in (path("a/1"), "/v1/streams?prefix=a/", "/v1/map")]
        node.claim(f"the scope `{scope}` does not cover a/1", set(statuses) <= {401, 403} or statuses)
    for source in (*map(path, ("b/../a/1", "b/%2e%2e/a/1", "b%2F..%2Fa/1", "/a/1")), "a/1", f"http://b/{path('a/1')}"):
        answer = await node.send("PUT", "b/1", b"", bearer(forker) | {"Stream-Forked-From": source})
        node.claim(f"a fork of {source} is refused", answer.status in (400, 403) or answer.status)
    await node.expect("a fork needs to read its source", [403], "PUT", "a/2", b"", bearer(writer) | fork_of("a/1"))
    await node.expect("and to fork it", [403], "PUT", "b/1", b"", bearer(await key.token(read="a/", write="b/")) | fork_of("a/1"))
    await node.expect("with both it is made", [201], "PUT", "b/1", b"", bearer(await key.token(read="a/", write="b/", fork="a/")) | fork_of("a/1"))
    await node.expect("its reader sees what it inherits", [200, '["secret"]'], "GET", "b/1", b"", bearer(forker), show=["body"])
    for line, token, code in (("read a/1", None, 5), ("read a/1", writer, 5), ("read a/1", reader, 0), ("cluster status", reader, 5)):
        node.claim(f"`{line}` exits with {code}", (await node.command(*line.split(), *["--token", token] * bool(token))).code, code)
    for harm in (lambda: key.key_set.write_text("{"), key.key_set.unlink):
        harm()
        await asyncio.sleep(2)
        await node.expect("without a good file, the last keys stay in force", [200], "GET", "a/1", query=f"access_token={reader}")
        await node.expect("and a token is still needed", [401], "GET", "a/1")
    node.claim("no token is in the log", [token.split(".")[2] in node.log() for token in (reader, writer, forker)], [False] * 3)
    node.kill()
    secrets = {"FRESHET_SQL": "postgres://u:hunter2@127.0.0.1:1/db", "FRESHET_TOKEN": "hunter2", "FRESHET_LOG": "trace"}
    for line in ("serve --help", "read --help", "verify", "read a --patience 1s --server http://127.0.0.1:1"):
        ran = await freshet(*line.split(), env=secrets, cwd=node.folder, patience=5)
        node.claim(f"`{line}` shows no secret", "hunter2" in ran.text + ran.error, False)


async def a_reader_that_lags_does_not_outstay_its_token(node):
    """It always has records waiting, so the node is never idle when the token expires."""
    async def lag(method, target, body):
        reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
        answer, got = await exchange(reader, writer, method, target, body, brief), b""
        await late.wait()
        with suppress(*BROKEN):
            while not got.endswith(b"0\r\n\r\n") and (more := await asyncio.wait_for(reader.read(1 << 20), 3)):
                got += more
        seen = [text in got or base64.b64encode(text) in got for text in (b"early ", b"too late!")]
        node.claim(f"{target} has the early records, and not the late one", [answer.status, *seen], [200, True, False])

    key, late = await Key(node.folder / "key.pem", node.folder / "keys.json").make(), asyncio.Event()
    writing = TEXT | bearer(await key.token(write="s")) | {"Freshet-Create": "true"}
    await node.start("--auth-keys", key.key_set)
    for _ in range(24):
        await node.send("POST", "s", b"early ".ljust(1 << 20), writing)
    brief = bearer(await key.sign({"read": ["s"]}, exp=int(time.time()) + 4))
    lagging = asyncio.gather(lag("GET", path("s", "offset=-1&live=sse"), b""), lag("POST", "/v1/tail", [{"stream": "s"}]))
    await node.expect("a long-poll ends with 401", [401], "GET", "s", b"", brief, query="offset=now&live=long-poll")
    await asyncio.sleep(0.5)
    await node.send("POST", "s", b"too late!", writing)
    late.set()
    await lagging


async def pages_of_other_origins_are_kept_out(node):
    listed, other = {"Origin": "https://app.example.com"}, {"Origin": "https://app.example.com.evil.example"}
    rebound = {"Origin": "http://evil.example", "Host": "evil.example"}
    for origins, expected in (
        ("*", [200, 200, False, False]),
        (listed["Origin"], [200, 403, True, False]),
        ("none", [403, 403, False, False]),
    ):
        await node.start(f"--allow-origins={origins}")
        await node.send("PUT", "s")
        reads = [await node.get(path("s"), origin) for origin in (listed, other)]
        *orders, rebinding = [await call(node.admin, "POST", f"/unpin/{0:016}", headers=h) for h in (listed, other, rebound)]
        node.claim(f"with {origins}: reads and orders", [a.status for a in reads] + [a.status != 403 for a in orders], expected)
        cors = ["access-control-allow-origin" in answer.headers for answer in (reads[0], *orders)]
        node.claim(f"with {origins}: CORS", cors, [origins != "none", False, False])
        node.claim("a rebound name gives no orders", rebinding.status, 403)
        node.kill()


async def without_tokens_only_loopback_pages_and_known_hosts_get_in(node):
    async def statuses(headers):
        requests = ((node.port, path("s")), (node.admin, "/cluster"), (node.admin, "/health"), (node.admin, "/ready"))
        return [(await call(port, "GET", target, headers=headers)).status for port, target in requests]

    await node.start("--allow-hosts=listed.example")
    await node.send("PUT", "s", b"<script></script>", {"Content-Type": "text/html"})
    for host, status in (
        ("localhost:1", 200), ("10.0.0.1", 200), ("[::1]:80", 200), ("listed.example:80", 200),
        ("evil.example", 403), ("localhost.evil.example", 403), ("127.0.0.1.evil.example", 403), ("a.listed.example", 403),
    ):
        node.claim(f"under the name {host}", await statuses({"Host": host}), [status, status, 200, 200])
    for origin, status in (
        ("http://localhost:3000", 204), ("http://127.0.0.1", 204), ("http://[::1]:8080", 204),
        ("https://evil.example", 403), ("http://localhost.evil.example", 403), ("http://localhost@evil.example", 403), ("null", 403),
    ):
        await node.expect(f"a plain POST from {origin}", [status], "POST", f"from/{status}", b"x", TEXT | CREATE | {"Origin": origin})
    await node.expect("those that were refused did nothing", [404], "HEAD", "from/403")
    order = await call(node.admin, "POST", f"/unpin/{0:016}", headers={"Origin": "http://localhost:3000"})
    node.claim("another page on loopback gives no orders", order.status, 403)
    for target in (path("s"), path("s", "offset=-1&live=long-poll"), path("absent"), "/v1/streams"):
        got = [(await node.get(target)).headers.get(name) for name in ("content-security-policy", "x-content-type-options")]
        node.claim(f"{target} runs no script", got, ["sandbox; default-src 'none'", "nosniff"])
    await node.expect("a content type that could be two", [400], "PUT", "two", b"", {"Content-Type": "application/json;,text/html"})


async def a_body_that_outlasts_its_token_does_nothing(node):
    key = await Key(node.folder / "key.pem", node.folder / "keys.json").make()
    lasting = bearer(await key.token(read="*", write="*"))
    await node.start("--auth-keys", key.key_set)
    await node.send("PUT", "s", [0], lasting)
    node.claim("a read varies with its token", "authorization" in (await node.get(path("s"), lasting)).headers.get("vary", "").lower())
    for target, body in ((path("s"), b"[1]"), ("/v1/batch", b'[{"append": {"stream": "s", "records": [1]}}]')):
        brief = bearer(await key.sign({"write": ["s"]}, exp=int(time.time()) + 3))
        reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
        asyncio.get_running_loop().call_later(4, writer.write, body[-1:])
        answer = await exchange(reader, writer, "POST", target, body[:-1], brief | {"Content-Length": len(body)})
        node.claim(f"{target} answers 401", answer.status, 401)
    await node.expect("and nothing is stored", [200, "[0]"], "GET", "s", b"", lasting, show=["body"])


async def tls_covers_every_port_and_follows_its_files(node):
    async def certify():
        line = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=localhost"
        extensions = "-addext subjectAltName=DNS:localhost,IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        await freshet(*line.split(), *extensions.split(), program="openssl", cwd=node.folder)

    async def handshake(port=node.port, protocol="http/1.1", newest=ssl.TLSVersion.TLSv1_3):
        context = ssl.create_default_context(cafile=node.folder / "cert.pem")
        context.maximum_version = newest
        context.set_alpn_protocols([protocol])
        with suppress(OSError):
            _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
            session = writer.get_extra_info("ssl_object")
            agreed = [session.version(), session.selected_alpn_protocol()]
            writer.transport.abort()
            return agreed

    await certify()
    await node.start("--tls-cert=cert.pem", "--tls-key=key.pem", "--peer-ca=cert.pem")
    node.claim("HTTP/2 over TLS 1.3", await handshake(protocol="h2"), ["TLSv1.3", "h2"])
    node.claim("HTTP/1.1 over TLS 1.2", await handshake(newest=ssl.TLSVersion.TLSv1_2), ["TLSv1.2", "http/1.1"])
    for name, port in (("clients'", node.port), ("admin", node.admin), ("peer", node.peer)):
        plain = await curl(port, "GET", "/health")
        node.claim(f"the {name} port speaks TLS, and nothing plain", [bool(await handshake(port)), plain.status], [True, 0])
    server = f"--server=https://localhost:{node.port}"
    codes = [(await node.command("ls", server, "--patience=2s", *trust)).code for trust in (["--ca=cert.pem"], [])]
    node.claim("the command line trusts only what it is told to", [code == 0 for code in codes], [True, False])
    await certify()
    node.claim("a new certificate is taken up", await until(handshake, 15))


DRILLS = [
    keys_and_secrets_are_handled_as_described, a_reader_that_lags_does_not_outstay_its_token,
    pages_of_other_origins_are_kept_out, tls_covers_every_port_and_follows_its_files,
    without_tokens_only_loopback_pages_and_known_hosts_get_in, a_body_that_outlasts_its_token_does_nothing,
]
