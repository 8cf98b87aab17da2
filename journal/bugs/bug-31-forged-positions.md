# Bug 31: a forged feed position aborted a node

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Two hundred feeds, each with a position whose scan had a key of 700 kB, took a node past three times its `--memory`.

**The cause.** The signature's only key was the hash seed, which `/v1/map` gives out. Nothing bounded a position, and each poll copies its parts.

**The fix.** A position is signed with [a secret](bug-21-positions-after-a-restore.md), and is refused unless it has at most 16 parts and keys of
at most 1,024 bytes. The bounds are needed by themselves: an older cluster has no such secret, and whoever knows the seed can still put a position
into a group's records, and have the node sign it.

**Its cost.** A worker that takes over the shares of many others gets a summary of their positions, and so may see more repeats.

**The tests** are `a_position_that_is_larger_than_any_node_makes_is_refused_whatever_its_signature` and
`a_position_is_read_only_in_its_own_life_and_the_seed_does_not_sign_one`.

**Attempts to break it.** A group's records had no bound. A forged snapshot of 500,000 parts was copied by each of the 250 commits after it, in
one turn on the CPU, and another tenant's appends timed out after 10 s. Now a group's position has at most 8,192 parts, and a commit changes it
in place: `a_groups_position_is_bounded_whatever_its_records_hold`.
