# Bug 810: a fifth deletion, and the overwrite of a fork, ended an undo without a word

**Found by** reading, among what [the rule of kept streams](../decisions/what-is-kept.md) had left.

**The cause.** A deletion's answer told only of its own stream, and a replacement's answer is an append's.

**The fix.** A deletion that displaces its name's oldest kept stream gives the reason `oldest`, and `undelete` says when a name's list is full.
`restore --overwrite` lists the kept streams before and after its work, and names each replaced stream that is not kept, and each name that has lost its oldest.
A new answer for a replacement would have been a new format, and a failover can take it.

**The cost.** Two listings of the prefix for an overwrite. A run that is killed says nothing, as a killed `rm` does not.
A Rust program gets `DeletedForGood(Oldest)` for a stream that is kept.

**The test** is `a_fifth_deletion_and_an_overwrite_say_what_can_no_longer_be_brought_back`, which failed without the fix. `streams/undo_model` checks the reason at each deletion.
