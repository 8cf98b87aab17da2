# Bug 176: calls that waited their turn outlasted their patience

**How it showed.** Found by a tester. With a paused node and a patience of 5 s, the last of 400 calls failed after 105 s, in TypeScript and in Python.

**The cause.** A call waited for one of 64 places without a deadline, and then made a full attempt, of 15 s.

**The fix.** A call that had to wait fails unsent, with `unavailable`, if neither it nor any other has succeeded for its patience, or for a second if that is less. So a backlog that moves loses no call.
In TypeScript a `signal` ends the wait too.

Rust had the same wait, beyond 1,024 requests to one node. There an attempt that had to wait fails unsent if the node has stopped answering, and its call is retried as usual.
A node that goes on refusing slowly still holds that queue up.

**The tests** are "calls that wait their turn at a silent node end with their patience" in each client, which fail without the fix, and "calls wait their turn beyond their patience while others succeed".

**The cost.** None. A call can still outlast its patience by the attempt that it waits for, and by its own last one.
