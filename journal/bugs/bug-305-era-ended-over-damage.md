# Bug 305: a run that reached a moved bucket late cost its streams their offsets

**How it showed.** The review of `72a49042` found it. A moved bucket lacked one run at its first start. Its streams refused their saved offsets for good, though the run was put back.

**The cause.** The owner ended the era without a row for the streams in doubt. Once those take appends, nothing can tell how far they had got.

**The fix.** The owner reports the damage, leaves the shard closed, and tries again every 5 s. `accept-loss` ends the era without the run. A rebuild fails, unless it has `--accept-loss`.

**The cost.** Until then all of that shard answers 503, where only the damaged run's streams got 500. That includes a run that was damaged before the move.

**The test** is `a_copy_whose_runs_arrive_late_keeps_its_offsets`, with `a_copy_that_lacks_its_runs_is_served_once_their_loss_is_accepted`. The review's script finds no harm.

**An independent trial** of the first fix. The script finds no harm. A run that was missing during a repair kept its shards closed, and they were whole once it was back. Accepting the loss opened them too.
