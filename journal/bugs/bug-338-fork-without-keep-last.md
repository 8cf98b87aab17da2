# Bug 338: `create --fork-of --json` leaves out `keep_last`

**Found by** the review of `72a49042`.

**How it showed.** The command, and Rust's `fork_from`, described a fork without the `keep_last` that it had inherited. The other clients' `fork` returns nothing.

**The cause.** `described` did not read `Freshet-Keep-Last`.

**The fix.** It reads that header.

**Its cost.** None.

**The test** is in `settings_change_one_at_a_time`.
The review's script `fork_command_leaves_out_keep_last.py` now shows no harm.

**An independent trial** of the first fix. The script shows no harm.
