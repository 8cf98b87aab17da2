# Bug 249: a frozen tab reported a finished answer as failed

**The cause.** When the tab woke, the timer for a silent writer fired before the tail could deliver. The same held for every client's patience: a call that slept through it failed at its first error, without a retry.

**The fix.** The page gives up only after a read that reaches the stream's end and finds nothing more. And patience runs by a clock that is read twice a second, and counts at most 1.5 s between two readings. In TypeScript the timeouts do too.
In Python and Rust a timeout may still fire on waking, which costs a retry, or makes a deletion in flight `unknown`. A worker's lease is the cluster's to judge, and does run out.

Excusing any attempt that outlasts its timeouts would need no ticks. But a call that waits its turn at a silent node looks the same, and would outlast its patience.

**The tests** are "a page whose tail has been silent reads once more…", and one in each client whose name ends in "takes none of a call's patience".

**The cost.** Two timers a second for each open request, or in Rust for each client. Where a browser runs a hidden tab's timers once a minute, its timeouts take up to 40 times as long.

**An independent check.** `freshet append --patience 3s` was stopped three times for 12 s, over HTTP/2 and over HTTP/1.1, and stored each record once.
