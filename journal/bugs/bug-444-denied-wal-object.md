# Bug 444: one denied WAL object seemed to hang `backup` and `verify`

**Found by** an independent test of the fixes of bugs 308, 356 and 419.

**How it showed.** While the store answered 403 for one WAL object, or for all, both commands were still retrying when the script ended them after 45 s. Release 0.2.0 ends in 2 s.

**They do not hang.** Every one-off command gives up once its stores have answered nothing but failures for a minute.
With the script's limit raised to 130 s, and no change to the code of `26afb2f7`, both commands exited with 1 after about a minute, in both cases, and named the key and the 403.
The test of that limit is `a_command_gives_up_only_after_a_long_time_of_nothing_but_failures`. No test runs the whole commands so, since it would take a minute.

**What stays is a cost of those fixes.** A denial no longer counts as an absence, since the denied object may be the only one that shows how far the WAL went.
So a backup fails although the batch may have a second copy. If the denied object is a dead node's last, its shards answer 503 until the key can be read or is deleted. Nothing is lost.
