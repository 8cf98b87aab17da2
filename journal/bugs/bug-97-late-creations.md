# Bug 97: a late copy of a fork or a create brought a deleted stream back

**How it showed.** Found by a trial, with a node that was frozen behind HAProxy. `fork()` timed out and succeeded at another node, and `delete()` succeeded.
The first node woke and ran the first attempt, so the fork was back with its records. Creates, a producer's too, were repeated in the same way.

**The cause.** As in [bug 77](bug-77-late-settings.md) and [bug 96](bug-96-late-erasure.md), a call succeeded while a copy of its request could still run.
A relay already guards its own repeats with the logical time of the first attempt, but a node cannot know how long a request has lain in its socket.

**The fix** is a fencing token for each name: the logical time of its last deletion, which heads and tombstones hold already. A creation names the last deletion
that the client knows of, which is none at first. The owner refuses it if there has been a later one, and tells that time once it is durable. The client sends it again at once.
So every attempt of a call names a time before the call's success, and every deletion after that success refuses them all. No clock is involved.

The Rust client also does so for an import, and for a stamped append that creates. The later items of that stream in the batch get the same condition, so they are
refused together and keep their order. A deadline in the request was the alternative. It needs clocks, and a success would have to wait for it to pass.

**The tests** deliver each request of a call once more after a deletion: `testing/e2e/tests/interfaces/late_copies.rs`, and "a late copy of a creation brings no deleted stream back" in
TypeScript and Python. `what_a_released_client_sends_keeps_its_meaning` covers older clients.

**Its cost.** One more round trip, without a write, for a create or a fork of a name that has been deleted. Once a shard has dropped a tombstone, that holds for all of its unused
names and all streams that are created there afterwards, so for most creates in an old cluster. It was not measured. Binary batches have version 3, and nodes read 2 as well. The peer protocol has a new
version. A new client needs new nodes. A request without the condition, such as a stock client's PUT, is as it was.

**Attempts to break it.** A trial's run with kills, pauses, splits, purges and expiry replayed 19,246 late requests of Python and TypeScript, and none brought a stream back.
Frozen nodes behind HAProxy and nginx, narrow tokens, the previous release's Python client and command line, an upgrade, a rebuild and both kinds of restore also held.
A review judged the tests that the fix changed as strict as before.

**A regression** was found by that trial: the attempts that follow `deleted_since` never consulted the patience. While others created and deleted the name five times a second, a create with a patience
of 2 s had not returned after 30 s and 99 calls. Now only the first correction is free, in all three clients. Later ones go until the patience has run out, and then the call fails with `unavailable`.
The test is "a creation ends within its patience though its name is deleted again and again" in each client, and it failed in each before. The trial's create now ends after 2.8 s and 7 calls.
