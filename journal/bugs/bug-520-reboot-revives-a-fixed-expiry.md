# Bug 520: in a directory, a reboot revives a stream past its fixed expiry

**Found by** an independent test of the fix of [bug 1](bug-01-wrong-clocks.md), which has caused it.

**How it showed.** A stream's expiry passed while its machine was off. It was then served again, so an append that was meant to begin the name anew went into it, and was deleted with it. A whole restore into a directory does the same.

**Cause.** A stop that only one clock has seen counts as a step of that clock, and a step puts fixed expiries off.

**Fix.** Once every clock has passed a stream's fixed expiry, the stream refuses appends with 503. If the clock is right, no append is lost with it. If the clock is wrong, its records are still there after the correction.
A retry of a stored append still succeeds, and so do a deletion, a change of the expiry, and the appends of an unfinished restore. It costs one comparison for each append.

| Not built | Why |
|---|---|
| No delay, or none across a reboot | A machine that boots with a wrong clock would delete these streams again, as with 0.2.0. |
| An append that may create the stream ends the delay | With a wrong clock, a producer's next append would delete its stream. |
| The refusal also while one slow clock delays the expiry | That clock may be the only right one, and then the stream is promised to work until its time. |

**Tests.** `a_stream_whose_fixed_expiry_the_clock_has_jumped_over_takes_no_append`, which was expected to fail, and `a_deletion_a_new_expiry_or_a_corrected_clock_ends_the_doubt_about_a_fixed_expiry`.

## What the first fix left

With a right clock, the stream can still be read for up to a day, and its name cannot begin anew unless it is deleted. Release 0.2.0 freed the name at once.
The node sees the same after a reboot in which its only clock has jumped, and to free the name would then destroy a live stream.
`a_name_is_free_at_once_if_its_fixed_expiry_has_passed_during_a_stop` was expected to fail.

## The second fix, and bug 533

No node can be right in both histories. A machine that was off with a right clock is plain use, and one whose every clock is wrong breaks an assumption of docs/promises.md. So we now serve the first.

The review of `68a9f1c4` also found bug 533. After an earlier step of 12 h, a step of 7 s brought back a stream that had expired unseen. `put_off` knew only the sum of the steps, and added all of it to any deadline before the last.

**The rule.** Only a jump that an uptime has seen puts a fixed expiry off, and only if it jumps over that very time. `clock/jumps` in the bucket lists the jumps, and a step back takes them off again.

| Option | Why not |
|---|---|
| No delay at all | It removes the most code, but one mistyped `date` on a lone machine would delete streams, though the node has seen the jump. |
| An entry in the list of stops for each step | TTLs use that list. A node that is late for a step could then end them early. |
| The jumps in `TimeSetting` | It changes the command log, the map and backups, and works only once an upgrade is finalised. |
| The jumps in memory | A restart while the clock is wrong would delete the streams. |

**The cost.** A machine that *boots* with its only clock ahead deletes the streams whose fixed expiry that clock has passed, as release 0.2.0 did. TTLs and retentions are still safe from that.
A jump that a node of 0.3.0 has led is not listed, and a restore by prefix knows of no jumps. Each step costs a GET on every node and a PUT on one, and right clocks cost nothing.

**Tests.** Three tests had demanded the delay across a reboot, and now demand it across a restart within one boot. `only_a_jump_within_one_boot_puts_a_fixed_expiry_off` checks random jumps, restarts and reboots against a model.
Its first version failed with the seed 1. The seed is also the time of day, and a time before the machine's boot cannot be set, so it now uses the seeds of the model of TTLs.
