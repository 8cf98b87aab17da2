# Bug 412: `configure --ttl 0` deleted the stream at once

**How it showed.** Found by the review of `72a49042`. In many programs a TTL of zero means none, and here it had run out already.

**The fix.** `--ttl` refuses zero, and names `--no-expiry`, as `--expires-at` refuses the past. The HTTP API and the clients still take a TTL of zero as it is given.

**The test** is `a_ttl_of_zero_is_refused_and_deletes_nothing`, which fails without the fix.
