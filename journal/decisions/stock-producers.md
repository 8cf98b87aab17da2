# Retries for the protocol's own producers

**Status:** in use.

**Problem.** The README sent writers to npm's `IdempotentProducer`, which never retries. After one 429 or 503 it drops
that batch, and every later one fails on the gap in its counters. `flush()` resolves all the same, or hangs if a later
batch waits for one that the producer has forgotten. Our advice was to give it the package's `createFetchWithBackoff`,
and a test with `kill -9` passed. That advice lost records too.

**Why the test missed it.** The producer has five batches in flight. While one waits out a `Retry-After`, the next
arrives early. A node holds such a batch for 2 s, which covers a retry after a kill, and then answers 409. The producer
knows what to do with that 409, but never sees it: `createFetchWithBackoff` throws every 4xx except 429. So the loss
needs a wait of over 2 s, and no test had one.

With `@durable-streams/client` 0.2.7, 200 records, and a proxy that answers one batch with 429 and `Retry-After: 3`:

| The producer's `fetch` | Outcome |
|---|---|
| The plain one | Nothing is stored from that batch on. |
| `createFetchWithBackoff` | That batch is stored. The next fails with 409, and nothing is stored from there on. |
| **Retry 429, 5xx and broken connections, and return all else** | All 200, once and in order, also with seven more faults, and through a kill. |

Holding early batches for longer would only move the limit, and a node that seldom refuses still dies. So the cure is in
the client: [one file](../../examples/producers/retrying-fetch.mjs). The tests cut the
code that uses it out of `docs/protocol.md` and run that, because it was the page's code that was wrong.
`testing/conformance/clients/refusals.js` keeps the first two rows as tests, so it will say when the package no longer needs this.

**What is retried.**

- Only requests with producer headers. Plain appends could also go again after `Freshet-Outcome: refused`, but that
  covers half of the failures and would make them look safe.
- A 500 as well, although it names damage that only an operator can mend. Returning it would make the producer drop all
  that it holds, where waiting keeps it, and proxies send 500 for passing troubles. The price is a queue without
  bound, so every retry is reported, and the caller has a signal to stop with.
- A final error aborts the producer's signal, in the page's code. Otherwise `flush()` could still hang or resolve.

**What no wrapper cures.** When a known ID begins a new epoch and its second batch arrives first, the protocol's answer
is 400 and not 409, and the producer takes that as final. A new random ID avoids it, and a test keeps the warning true.

**Python.** PyPI's `durable-streams` 0.1.0 has no producer. It raises at the first refusal, so nothing is lost silently, but
its caller cannot retry safely either. Our advice was to repeat `Stream-Seq` and take a conflict for success, which is wrong
with a second writer, and the package reports a closed stream as the same conflict.
[A transport](../../examples/producers/producer_transport.py) now adds producer headers and retries. As in
[the Rust client](client-producer.md), a new epoch saves it from keeping counters, here for every append. Its first version
would have shared its ID with a forked process, whose appends would then have passed for retries. It covers neither the
package's asynchronous client nor the producer that the protocol's repository has and PyPI does not.
