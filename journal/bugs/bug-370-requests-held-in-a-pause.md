# Bug 370, at the server: a node that wakes carries out the requests that it held

**Found by** the review of `72a49042`. A node behind HAProxy paused for 20 s with a deletion in its socket. The client repeated that elsewhere, and used the name again. The node woke, and deleted the new stream.

**The cause.** A request's age counts from when the node reads it, and HAProxy does not pass on that a client has hung up.

**The fix.** After a pause of 8 s or more, a node refuses every request but a GET or a HEAD that it has received by 2 s after waking. The answer is 503, with nothing done.
A `DELETE` or an erasure, whose late copy destroys records, is refused after any pause that the node notices, which is from 1.8 s. Many HTTP libraries give up within 5 s.

**The cost.** For those 2 s, new changes are refused too. Each change takes two more uncontended locks.

**What is left.** A plain request without `Freshet-Last-Deletion` is still carried out late after a shorter pause, if the node had begun it before the pause, if a proxy holds it, or if the machine's uptime stood still.
No node can close that gap, since a request that a proxy has held is byte for byte a new one. Only its sender can, with that header.

**The tests** are `a_change_that_may_have_waited_out_a_long_pause_is_refused` and `a_deletion_that_may_have_waited_out_a_short_pause_is_refused`.

The refusal for age has since given way to [a check at the owner](../decisions/late-changes.md), and its tests to that check's model.
