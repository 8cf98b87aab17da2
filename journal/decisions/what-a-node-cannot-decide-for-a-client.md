# What a node cannot decide for a client

**Status:** in force.

Five known issues lie in a client, or in what a request does not say. Each was tried again, or has two histories that look the same and need different answers. The trials used `@durable-streams/client` as the conformance suite pins it.

## npm's producer drops its records at a refusal

A stand-in server refused a first append, and took any later one.

| The refusal | Requests | Stored |
|---|---|---|
| 429 or 503, with `Retry-After` | 1 | No |
| A closed connection | 1 | No |
| 409, as for a gap | 1 | No. It retries only behind an earlier append. |
| 307 to the same URL, five times | 6, in 15 ms | Yes |
| The same, 25 times | 21, in 27 ms | No |

Only a redirect makes it send again, and then without a pause. That would turn each refusal of an overloaded node into 21 requests. It would also fail Freshet's own clients, which follow no redirect.
A node that is killed cannot answer at all. So the node [holds such an append as long as it can](outwaiting-a-backlog.md), and the rest needs [a `fetch` that retries](stock-producers.md).

## A stock client stores a record twice

| The request | History A | History B |
|---|---|---|
| `r` without producer headers, after an `r` has been stored | The first answer was lost. | The program appends `r` again. |
| `r` with a new epoch and the counter 0, after a fence | `autoClaim` sends an append again that the old epoch has stored. | A restarted producer appends `r` again. |
| It must be | Dropped | Stored |

On a real node, `autoClaim` gave `[1,2,1]`. To compare the bytes would lose acknowledged records in history B. To hide the epoch from the 403 would break the protocol, and `autoClaim` then counts up by itself.

## An append with `create` fails after another client's deletion

A record waits behind another producer's, whose stream turns out to be deleted. If it was given after the deletion it should begin a new stream, and if before, it must not bring an erased one back.
The client gets the same answers in both. They are two shared cases: [bug 334's](../bugs/bug-334-new-append-says-not-found.md) and [bug 439's](../bugs/bug-439-reopened-queue-undoes-an-erasure.md). The fix of the first was built, and caused the second. The refusal is true, and stores nothing.

## A record comes again under a new key

| Case | Why the key cannot be the old one |
|---|---|
| `restore --as`, or a restored fork's inherited records | A mailer wants the original's key. A mirror that follows both names by their keys would then drop the copy's records. Both send the same request, and a repeat is the safe mistake. Keys that consumers have saved for such copies would change too. |
| A restored stream is deleted for good before the feed has asked its owner | Its head is gone, and its entries are like those of a stream that was never restored. To leave them out would lose the events of every short-lived stream. |

The Rust client gives no keys, and so no wrong ones. [Bug 537](../bugs/bug-537-outbox-after-a-restore.md) has the other options.

## The TypeScript and Python clients of 0.3.0

[Their offsets](what-earlier-releases-did-not-store.md#the-offsets-that-030s-typescript-and-python-clients-make) lack the salt that would decide them.
Their feeds drop every change with an ID that they have seen deleted, or report a rollback. A stream that is brought back would reach them only under a new ID, but it keeps its ID so that its offsets and keys stay valid.
The upgrade to 0.4.0 has the step to replace those clients first.
