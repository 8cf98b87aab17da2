# Bug 145: `freshet read --last` hung if a trim removed its records

**How it showed.** Found by a review. A replay learnt its start and its end, and a trim then removed all the records between. It waited for the next append.

**Cause.** The node said so with an empty chunk at the end, and the Rust client dropped every empty chunk but the first.

**Fix.** It drops only those that leave the position where it was.

**Test.** `a_replay_ends_though_a_trim_has_removed_all_of_its_records`.

**Cost.** None.
