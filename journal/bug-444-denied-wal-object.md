# Bug 444: one denied WAL object hangs `backup` and `verify`

**Found by** an independent test of the fixes of bugs 308, 356 and 419, which caused it. It is open. Release 0.2.0 does not have it.

**How it shows.** If the store answers 403 for one WAL object, both commands retry for ever and name the key, although the batch has a second copy. With wrong credentials, a scheduled backup therefore hangs, and does not fail.
If the denied object is a dead node's last, its shards answer 503 until the key can be read or is deleted. Nothing is lost.

**Cause.** A denial no longer counts as an absence, so `get_front` retries it, in the tools too.

**What a fix needs.** The tools should fail once a key has been denied for some seconds. The earlier fixes stay, since they prevent losses. It has no test yet.
