# Bug 188: a pull-wake subscription fell silent

**How it showed.** A trial kept the workers away for longer than the wake stream's retention. No later append gave a wake.

**The cause.** A wake that was delivered stayed open until it was claimed, and no other begins while one is open. By reading, a worker that
failed between reading a wake and claiming it had the same effect.

**The fix.** An unclaimed wake ends after 60 s, and the next one is appended. One that an older release left open ends at once.

**The test** is `a_pull_wake_that_nobody_claims_is_sent_again`, which fails without the fix.

**The cost.** While its workers are away, a subscription adds a record a minute to its wake stream.
