# Bug 412: `configure --ttl 0` deleted the stream at once

**How it showed.** Found by the review of `72a49042`. In many programs a TTL of zero means none, and here it had run out already.

**The fix.** `--ttl` refuses zero, and names `--no-expiry`, as `--expires-at` refuses the past. The HTTP API and the clients still take a TTL of zero as it is given.

**The test** is `a_ttl_of_zero_is_refused_and_deletes_nothing`, which fails without the fix.

**A later independent check.** A TTL of zero was refused for configure, create and a fork, and so was a retention of zero. Fractions of a second round up.

**A later independent check.** `create` and `configure` refused zero in four spellings, and a retention of zero too. One millisecond became one second. It held.
