# Bug 350: deep forks refused their offsets after three moves

**How it showed.** The review of `72a49042` found it. After three moves of the bucket, forks from depth 42 on refused their ancestors' offsets.

**The cause.** Each era adds an original for the stream and for each ancestor, and a head kept only 128.

**The fix.** The end of an era and a new fork keep all of them. Release 0.2.0 reads any number in a head, so no format changes. Storing each era once would be smaller, but needs a new format.

**The cost.** About ten bytes in a fork's row for each ancestor and era.

**A restore by prefix** gave a copy only the nearest 128 too. An import may now bring 4,096, which is 60 eras of the deepest fork. A node of 0.2.0 cannot decode more than 128, so a relay cuts them to that until the cluster's version is 2.
`the_deepest_fork_keeps_those_offsets_when_it_is_restored_by_prefix` shows it.

**The test** is `the_deepest_fork_accepts_its_ancestors_offsets_after_three_moves`. The review's script finds no harm.

**An independent trial** of the first fix. Read the fix and reran the script, which finds no harm. It was not tried beside 0.2.0.
