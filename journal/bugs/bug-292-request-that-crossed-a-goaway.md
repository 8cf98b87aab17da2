# Bug 292: the Rust client gave `unknown` for a request that crossed a `GOAWAY`

**How it showed.** Once busy nodes [dismissed clients](../decisions/slow-nodes.md), `freshet-lab chaos failure-at-peak` failed while it aged its cluster: a create with a record ended as `unknown`. A node's shutdown could do the same.

**Cause.** The client took every error of a request for a failure of its node, after which the request may have had its effect.

**Fix.** It sends the request again on a new connection, if the node cannot have acted on it. There are three proofs: hyper returns the request, its stream is beyond the `GOAWAY`'s last, or the client takes back its body before hyper has asked for it.
The third is needed since hyper reports only "canceled" for a stream that it was opening.

**Test.** `a_request_that_crosses_a_goaway_neither_fails_nor_arrives_twice` failed 10 runs of 10 without the second sending, and passed 100 with it. Its first form, on one thread and without bodies, passed either way.

**What is left.** A request without a body that is canceled in that moment still counts as in doubt.
