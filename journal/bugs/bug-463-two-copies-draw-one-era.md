# Bug 463: two copies draw one era, and accept each other's offsets

**How it showed.** [The test of whole lives](../decisions/whole-lives.md) gave a move and a restore of one cluster the same era. An offset of one was then accepted by the other, whose records differed.

**The cause.** Each draws one of 4,096 eras at random, and knows nothing of the others.

**The fix,** for whole restores. A restore draws its era after the last that the latest backup or the original's bucket shows. It reserves that era with a conditional write under `backup-eras/`, and avoids those that are reserved.
So a restore cannot meet an earlier move of its original, or another restore from its place. That costs one listing and one PUT.

**What is left.** Copies that share no store still have the chance of 1 in 4,096: two copies of one folder, a move after a restore, two upgrades of one backup of 0.1.0, or a restore that may not write to its backups.

| Option | What stands against it |
|---|---|
| More eras | An era is the high bits of every epoch, and epochs are numbers in JSON, which must stay below 2^53. |
| An era from the clock | There are too few eras for a fine clock, and copies that start together would always meet. |
| A random salt in the tag | It would work. But Rust clients compute tags from the ID and the epoch, so it changes the binary protocol, and 0.2.0's clients would need their unsalted tags accepted too. It has not been built. |

**The tests** are `a_restore_begins_an_era_that_no_other_from_its_place_has` and `a_restore_begins_a_later_era_than_its_original_has_reached_by_moves`. `no_two_copies_of_one_original_begin_the_same_era` is expected to fail.

**Why no choice of era can fix the rest.** Two copies that share no store have the same inputs but for chance and the time, and there are only 2^17 eras. So some pairs must meet, and a longer step only trades that chance against the length of a chain of copies. The salt is the one fix that is left to try.

**The fix for the rest** is [that salt](../decisions/offsets-name-their-history.md). Copies still meet in one era, but no longer accept each other's offsets or positions.
So the test that no two draw the same era has given way to `two_copies_that_draw_the_same_era_refuse_each_others_offsets_and_positions`.
