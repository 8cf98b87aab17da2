# Fitting in

**Status:** in use.

Three small things stopped a team that put Freshet among its other programs.

## Load balancers

**Problem.** Through HAProxy with its defaults, each token of a chat arrived 125 ms later.

`node testing/clients/bench.js balancers` appends a token every 30 ms, straight to a node, and times it to readers on every route
at once. These are the ranges over three rounds of 300 tokens, for SSE and for `/v1/tail`. The build was `dev`, the store the stand-in,
and the machine's 32 cores had a load of 70 from other work.

| From append to reader | p50 | p99 |
|---|---|---|
| No balancer | 91 to 97 ms | 147 to 160 ms |
| HAProxy 2.6 without `option http-no-delay` | 211 to 219 | 350 to 356 |
| **[haproxy.cfg](../../deploy/haproxy.cfg)** | 90 to 97 | 146 to 161 |
| nginx 1.22 with its defaults, buffering and HTTP/1.0 | 546 to 715 | 1,097 to 1,330 |
| nginx with buffering and HTTP/1.1 | 90 to 96 | 147 to 160 |
| **[nginx.conf](../../deploy/nginx.conf)** | 89 to 97 | 147 to 159 |

HAProxy's manual gives the cause: it tells the kernel that more of an unfinished response will follow, and the kernel holds a
small piece for up to 200 ms. For nginx we had blamed buffering alone, and the fifth row shows that this was wrong: it passes each whole
chunk on, and only an HTTP/1.0 response has no chunks. The file turns buffering off all the same, as nginx's manual asks for live responses.

`scripts/clients` runs both files, but asserts no latency.

## The protocol's proxy

`@durable-streams/proxy` builds its URLs from `/v1/streams/{id}`, and has no setting for that. The protocol leaves the path to the
server, so Freshet now serves each stream at both paths. A redirect would have cost each append a round trip. `/v1/streams` without a name is still the listing.

The package is not on npm, so no test here installs it. It was tried once, by hand: version 0.1.6 from the protocol's repository
at `82f9963a`, with its own test suite, whose reference server was replaced by one Freshet node without tokens. All 97 tests passed.
The file about its list of allowed hosts, which uses no stream, was left out. The runner also reported two unhandled rejections, from the
tests' own connections to the proxy being closed. A test in `testing/e2e` makes each kind of request that the package makes.

## One default content type

The command line made text streams and the batch calls JSON streams, so a stream that was made by one refused the other's records.
JSON won: the clients and every example use it, and text that is sent to a JSON stream fails at once, with advice, where JSON that is
sent to a text stream would be stored with other boundaries between its records. A `PUT` without a type still gets the protocol's `application/octet-stream`.
