# Bug 369: a token whose `exp` has a fraction gets 401

**Found by** the review of `72a49042`. PyJWT makes such a token of `time.time() + 3600`, and RFC 7519 allows it.

**The cause.** `exp` was read as an integer. **The fix** reads it as the other times are read, and rounds it down. It costs nothing.

**The test** is `a_tokens_expiry_may_have_a_fraction`.
The review's script `token_with_a_fractional_expiry_is_refused.py` gives 0.

**An independent trial** of the first fix. The script gives 0.
