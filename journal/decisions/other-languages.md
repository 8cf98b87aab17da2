# Clients for TypeScript and Python

**Status:** in use.

**Problem.** Only Rust had a client for the batch calls. The protocol's npm client makes a request for each stream, can store a
record twice, and throws when its node dies ([the details](stock-producers.md)).

## The design

Both clients follow [the Rust client](client-producer.md): a queue with a new producer epoch for each stream that has records, a window
of calls, a retry budget, and the same timers. These are the differences.

| Choice | Why | Price |
|---|---|---|
| JSON, not the binary encoding | Both languages parse it natively, and it does not change with Freshet's versions. | Other records travel in base64. |
| No cluster map | Browsers and most back ends reach only a load balancer, and a tenant's token may not read the map. | Most items are relayed once. |
| A token is renewed when a node refuses it | The client need not parse tokens, or trust its own clock. | A round trip at each expiry. |
| Plain Python runs the asyncio client on a thread | One implementation of the hard parts. | Half as long again, below. |
| A feed's repeats are filtered, in two generations of 100,000 streams | The server's feed is at least once, and a page that tails a prefix should show no token twice. An exact filter would grow with the streams. | Up to 200,000 names in memory. |
| A worker is an iterator, not a callback | Asking for the next change acknowledges the last, so there is nothing to call and nothing to forget. | One change at a time for each worker. |
| A worker commits in the background, as the Rust one does | A commit takes as long as an append, and one each second would hold the work up for a tenth of its time. | A change of shares takes a commit more. |
| A chat's route responds with a position, and the page tails Freshet | A first reading and a resumed one are then the same code. | The first token waits for the store. |

## Writing to 10,000 conversations

`node testing/clients/bench.js conversations` writes one record to each of 10,000 new streams, and then one more, through one of three
nodes with tokens. It checks that every stream has both. These are five rounds with the `dev` build and the stand-in store, on 32 cores
that had a load of 70 from other work.

| Seconds, median and range | To new streams | Again |
|---|---|---|
| TypeScript | 0.35 (0.32 to 0.57) | 0.31 (0.25 to 0.55) |
| Python, asyncio | 0.55 (0.52 to 0.62) | 0.50 (0.41 to 0.59) |
| Plain Python | 0.81 (0.73 to 1.10) | 0.75 (0.59 to 0.85) |
| `@durable-streams/client` | 5.7 (4.9 to 6.4) | 12.0 (11.0 to 13.4) |

## As a new user

Both packages were installed into empty projects as [their page](../../docs/clients.md) says. Its route and its page were type-checked, and run
with React's `useChat` in Chromium through HAProxy, under versions 6 and 7 of the AI SDK, with and without strict mode. Each answer came
whole through a reload and the kill of a node. That trial is not in the tests, which would need React for it. The page's Python worker is: three
processes share `orders/`, and one of them and a node are killed.

## What went wrong

- **One renewal for each request was too few.** With tokens of 4 s, on an overloaded machine, a write that a failover had held up
  was refused twice, and failed. A request now gets up to three new tokens.
- **The test of the kill could not tell whether the client's own node had died.** It counted broken responses after the client had already
  aborted them, and often found none. Counted in the right place, about 20 of 60 tails break, but one run in about twenty still found none. We did not
  find out why: the tails may have been between tokens, or HAProxy may have taken the busy node for dead. The tests now ask the balancer which node
  carries one tail, whose token does not expire, and kill that one.
- **Resending every append that had overtaken was slow.** Those behind an append that was still being retried overtook again, and a node holds
  such a call for 2 s. The test with many faults took 10 to 15 s. Resending only up to the first append in flight made that 4.4 s.
- **httpx splits lines at U+2028,** which a JSON string may hold unescaped. The Python client splits bytes itself.
