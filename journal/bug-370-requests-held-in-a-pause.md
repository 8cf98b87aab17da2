# Bug 370, at the server: a node that wakes carries out the requests that it held

**Found by** the review of `72a49042`. A node behind HAProxy paused for 20 s with a deletion in its socket. The client repeated that elsewhere, and used the name again. The node woke, and deleted the new stream.

**The cause.** A request's age counts from when the node reads it, and HAProxy does not pass on that a client has hung up.

**The fix.** After a pause of 8 s or more, a node refuses every request but a GET or a HEAD that it has received by 2 s after waking. The answer is 503, with nothing done.

**The cost.** For those 2 s, new changes are refused too. Each change takes two more uncontended locks.

**What is left.** A plain request without `Freshet-Last-Deletion` is still carried out late after a shorter pause, if the node had begun it before the pause, if a proxy holds it, or if the machine's uptime stood still.

**The test** is `a_change_that_may_have_waited_out_a_long_pause_is_refused`.
