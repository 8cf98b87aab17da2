# Bug 18: a corrupt second copy of a shared object replaced the checked one

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Several shards copied one checkpoint at once. A slow GET had a flipped bit, its conditional PUT was refused, and it overwrote the copy
whose part another shard had checked. The backup or restore exited with 0.

**The cause.** Whole objects were overwritten, though each shard checks only its own part. `--recheck` could likewise bring damage from one part of the
original into a sound part of the copy.

**The fix.** Unchecked bytes replace nothing. A shard that finds its part damaged checks that part in the original, and mends only those bytes. One
object is mended at a time, from reads that came out the same twice.

**The tests** are `a_corrupt_second_copy_of_a_shared_object_does_not_replace_the_checked_one` and
`mending_one_part_of_a_copy_takes_no_damage_from_another_part_of_the_original`.

**The cost.** Mending reads the original three times and the copy twice. It no longer mends, by the way, parts that only older backups use.

**Attempts to break it.** Only the original script was run again, and finds no harm.
