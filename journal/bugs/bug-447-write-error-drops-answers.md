# Bug 447: a write to a closed connection makes the Rust client drop answers that have arrived

**Found by** CI.

**How it showed.** `a_request_that_crosses_a_goaway_neither_fails_nor_arrives_twice` failed once with "connection error". It then passed 717 runs. With some of its writes delayed by `strace -e inject=writev:delay_enter=…`, it failed 28 of 118.

**The cause.** A server closes the connection after its `GOAWAY` and its last response. The client was still writing, and got `EPIPE`. hyper then failed every open request, though their answers lay unread in the socket. A caller got a needless `unknown`.

**The fix.** The client's socket drops a write whose far end has closed. hyper learns of the end by reading up to it. With the same delays, the test then passed all 73 runs.

**Its cost.** None.

**The test** is `writes_to_a_closed_connection_cost_no_answer_that_has_arrived`, beside the one above.

**A later independent check.** One append command stored 11,181 records once and in order, while its stream's owner was stopped four times and killed once.

**A later independent check.** `freshet append` and `freshet tail` ran through 48 cuts of their connections, four stops and two kills. All 4,800 records were stored and read once, in order. The exact race was not forced.
