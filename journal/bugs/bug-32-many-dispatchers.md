# Bug 32: each repeated PUT started another dispatcher

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** While a webhook was being answered, three repeated PUTs gave four workers the same wake, and none was fenced. Thousands of
PUTs, with a receiver that never answered, took the node past `--memory`.

**The cause.** A PUT always started a dispatcher, in case it was the retry of a creation whose dispatcher had given up. A dispatcher sent
any wake that was not yet delivered, whoever had begun it, and noticed that it had been replaced only once its webhook had returned.

**The fix.** A node has a table of its dispatchers, with one for each subscription. A new state names no dispatcher until one has saved it, so a
PUT can tell a creation that is unfinished from one that works. Only the step that began a wake sends it, and any other begins a new one, also
after a takeover. A dispatcher watches its state while it waits for a receiver, and hangs up once it is deleted or replaced. Otherwise creating
and deleting would pile them up too.

**Its cost.** One more save at a creation, and a tail during each delivery. A repeated PUT no longer moves a subscription to its node.

**The test** is `a_repeated_put_starts_no_second_worker_and_a_deletion_hangs_up_on_the_first`.

**Attempts to break it.** A node of the last release wrote two subscriptions, one with a claimed wake. After the upgrade the webhook came once,
and the claim's token still worked. A test now reads such a state. Racing PUTs of one ID found a fault in
[the limit on subscriptions](bug-33-subscriptions-outside-admission.md).
