# Bug 176: calls that waited their turn outlasted their patience

**How it showed.** Found by a trial. With a paused node and a patience of 5 s, the last of 400 calls failed after 105 s, in TypeScript and in Python.

**The cause.** A call waited for one of 64 places without a deadline, and then made a full attempt, of 15 s.

**The fix.** A call that had to wait fails unsent, with `unavailable`, if neither it nor any other has succeeded for its patience, or for a second if that is less. So a backlog that moves loses no call.
In TypeScript a `signal` ends the wait too.

Rust had the same wait, beyond 1,024 requests to one node. There an attempt that had to wait fails unsent if the node has stopped answering, and its call is retried as usual.

**The tests** are "calls that wait their turn at a silent node end with their patience" in each client, which fail without the fix, and "calls wait their turn beyond their patience while others succeed".

**The cost.** A call can still outlast its patience by the attempt that it waits for, and by its own last one.

## Backlogs that moved

A trial found that both fixes failed calls of a backlog that moved. In Rust one broken connection turned all waiting attempts away, and those that had waited for their patience had no retry: 68,647 of 85,000.
Now the patience of such a call runs from the client's last success. The test is `a_broken_request_fails_no_call_that_has_waited_in_a_moving_backlog`.

In TypeScript a call handed its place over before its success was noted, so 2 of 300 failed. Now a call that seems stalled looks again after a turn of the event loop.
The test is "a call that waits is sent if the one before it has only just succeeded".

## A node that refuses slowly

In Rust such a node counted as answering, so every call in its queue was sent, however long after its patience. Now a request takes its call's backoff to the queue. It fails unsent, with `Unavailable`,
if the node's last answer was a transient refusal, and no answer has settled anything for the call's patience, or for a second if that is less. Each node is judged alone, so that the others' successes do not hide it.
Asking for a refusal keeps TypeScript's race out: a turn is handed on before its answer has been read.

`calls_that_wait_their_turn_at_a_node_that_refuses_slowly…` failed before. Two more tests cover refused items, and a slow node that takes every call.

**The cost.** Each answer takes one more lock. Tails and feeds still wait for their turn without a limit of their own.
