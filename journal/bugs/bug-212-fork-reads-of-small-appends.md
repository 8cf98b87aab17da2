# Bug 212: reads of a fork of small appends took a node past its memory

**How it showed.** Found by a trial that attacked the fix of [bug 198](bug-198-plain-reads-of-small-appends.md). A source had 24,000 appends of one record, and its fork one record of 8 MB.
Batched reads of a fork of that fork took a node with `--memory 256MiB` to 318 MiB, and those of four tenants to 459. It is at `070fa5e` too.

**The cause.** A read keeps one ancestor's records while it waits for the next, and was charged only for their bytes. Each append also takes 56 in its list.

**The fix.** That read, and the limit on a prefetch from an ancestor, count the list too. A read that finds no room answers with what it has.

**The test** is `reads_of_a_fork_are_charged_for_the_inherited_appends_that_they_wait_with`, which fails without the fix.

**The cost.** An ancestor with some hundreds of tiny appends is no longer prefetched, and so takes a round trip of its own.
