# Bug 198: plain reads of many small appends aborted a node

**How it showed.** Found by a trial that attacked the last fix of [bug 187](bug-187-many-readers-of-small-appends.md). After 5,000 appends of one record, 5,000 reads from the stream's start took a node with `--memory 256MiB` past 1 GiB within 2 s.
Any tenant could do that.

**The cause.** A read that begins in the runs waits with a list of the appends that are still in memory, and was charged 1 KiB. That fix had lifted the list's limit for all reads but those of tails.

**The fix.** The read is charged for its list. One that finds no room is refused, and its relay sends it again.

**The test** is `reads_that_wait_for_the_store_are_charged_for_the_recent_appends_that_they_hold`, which fails without the fix. The trial's script now takes the node to 72 MiB.

**The cost.** Fewer such reads wait for the store at a time.
