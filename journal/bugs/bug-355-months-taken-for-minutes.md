# Bug 355: `prune --keep-within 6m` kept six minutes

**How it showed.** The review of `72a49042` found it. An operator who meant months, as in other backup tools, lost every backup but the latest.

**The cause.** The command line reads `m` as minutes everywhere.

**The fix.** This flag refuses a bare `m`, and names `min` and `months`. The other flags have no namesake in other tools, and stay as they are.

**The cost.** A script that did mean minutes must say `min`.

**The test** is `a_prune_refuses_an_age_that_could_be_minutes_or_months`. The review's script finds no harm.

**An independent trial** of the first fix. Read the fix and reran the script, which finds no harm.
