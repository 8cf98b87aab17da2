# Outwaiting a backlog

**Status:** in use.

## The problem

[After a kill of all 80 nodes](../measurements/where-the-time-goes.md), stock producers dropped 111,000 records. npm's producer gives up on its unacknowledged records at any 429 or 503.

**We first blamed the door's full queue, which was wrong.** The generators had counted the reasons: 38,698 answers of 503, 32,475 of 429 for `link`, 3,819 for `log`, and none for `memory` or `cpu`.
The nodes' logs showed each at about 9.5 s after its arrival, and the owners that they name were three starved machines.

| From the kill | At the worst of them, which had lost 2.5 of its 4 cores |
|---|---|
| 7.5 s | The map shows its shards, and 80 relays send all that they hold. |
| 10 s | It has adopted them, and begins to load 33,000 cold streams, beside its own clients' requests. |
| 14 to 20 s | It refuses 64,000 calls, most likely because their leases had ended in its links. The relays defer them. |
| From 14 s | Their deadlines end: 429 for a deferred call, and 503 for one in flight. |

That owner was alive throughout, and wrote batches in every second. A refused append that is sent again only joins the same backlog, at its end.

## The choice

| Option | Verdict |
|---|---|
| A longer deadline for all calls | A client would learn late of a dead owner or store. A replayed record's retention also counts on an answer within 10 s of its logging. |
| The door submits a refused append again | It keeps each body for that, on the hot path, and the append loses its place at the pacer. |
| No limit for a producer's append | Proxies answer 504 after about a minute, which loses the records too. |
| **The relay renews the deadline of a producer's single append, while its owner's WAL advances** | Chosen, for up to 50 s. A sending still ends within 9.5 s, so nothing that rests on that changes. |

Other calls are refused as before: their clients retry, or cannot safely be kept. So is an append that has been sent to an earlier owner, whose WAL may hold it.
Each renewal counts for the stream's TTL as a refusal does.

`a_producers_append_outwaits_a_backlog_of_over_ten_seconds` sends 12 s of appends to a store with 0.4 of the bandwidth that they need. Without the renewal, the first refusal comes after 8.0 s. With it there is none.

## What is left

A call that spends over 9.5 s inside one link still gets 503. Nothing bounds what 80 relays send at once to a new owner, before their pacers have seen a slow round.
