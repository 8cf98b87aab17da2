# Bug 277: batches had one copy for seconds after a slow spell

**How it showed.** PUTs took 700 ms for 6 s, on a store with bandwidth to spare. For the next 6 to 8 s no batch of over 2 KiB was carried. The loss of one would have been reported, but a second copy would have prevented it.

**The cause.** A slow store delays requests just as a narrow one does. So carry was halved in every round, and then grew back as slowly as a narrow store needs.

| Option | |
|---|---|
| Always send the second copy | It halves what a narrow store can take. |
| Raise the 2 KiB | That only moves the line. |
| Undo the cuts once PUTs are prompt, but only once between two calms of 18 s | A store with four times the records' bandwidth got a late second bout of congestion. Its p99 was 432 to 538 ms in 6 of 12 seeds, where 425 at most is allowed. |
| **The same, but only if PUTs stayed late for two more cuts after all carry had stopped** | Built. None of 12 seeds failed on that store. Second copies are back within 1.3 s of the spell's end, in 10 seeds. |

**The test** is `every_batch_has_two_copies_again_two_seconds_after_a_slow_spell`.

**The same from another side.** With only the PUTs of `runs/` stuck, 119 of 275 batches had one copy, since any class's congestion cuts carry. Now only cuts at which the WAL's own PUTs were late can take the second copy.
That left 1 of 266: a PUT that had failed was given up once its batch was durable. That too now depends on the WAL's own PUTs alone. The test is `every_batch_gets_two_copies_while_only_the_uploads_of_runs_are_stuck`.

**What is left.** While carry is limited, a batch can be acknowledged with its copies still on their way: 1 of 150 seeds caught that. Its loss in that moment would be reported.
During the spell, after one so short that it brings only three or four cuts, and after a second one within 18 s, the store counts as short of bandwidth.

[Bug 307](bug-307-batches-with-one-copy.md) has replaced all of this: the second copy is always sent.
