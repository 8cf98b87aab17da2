# Bug 443: an `appendAll` of a new name fails if its first value comes late

**Found by** a reading of [bug 320's fix](bug-320-append-all-undoes-an-erasure.md), of which it is a cost.

**How it shows.** An `appendAll` is to create its stream. Its first value comes after a purge, five minutes or 2,000 erasures. It fails with `not_found`, and stores nothing, though the name was never used.

**The cause.** Its first append names the look-up from when the call began. By then the shard may have forgotten whose deletions came after that, so it [must refuse](bug-290-late-first-record.md#refusals-of-other-names).

**The fix.** After a purge, nothing tells an erased name from an unused one: that is the purge's purpose. But a look-up stays good for as long as a stream has the name.
So an `appendAll` that has waited 250 ms creates its stream, under the condition of its look-up. If the stream has a TTL, the creation is repeated three times in each, until the first value comes.

A newer look-up would bring bug 320 back. A look-up that is renewed under a condition would need a new call, and would still fail across a purge.

**Its cost.** One more call for an `appendAll` with `create` whose first value is slow, and a commit if its stream is new. If that value never comes, an empty stream is left.

**What is left.** A purge that both begins and ends between the look-up and the creation still fails the call, with nothing stored.

**The tests** are "an appendAll creates a new stream after a purge" and the shared case "an appendAll that awaits its first value creates its stream, and keeps that beyond its TTL". Both fail without the fix.
Another shared case shows that the creation undoes no erasure, and bug 320's script shows no harm.
