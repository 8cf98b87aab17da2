# Eight limits that became assumptions

**Status:** in use.

**The problem.** The known issues listed 33 losses and wrong answers side by side, each with a test that was expected to fail. The review of `68a9f1c4` found that eight cannot be fixed.
An expected failure says that a fix is owed, and it passes for any wrong answer with the right words in its message.

**The choice.** Each proof was read again, looking for an input that tells its two histories apart. All eight held. They are now [assumptions](../../docs/promises.md#what-no-node-can-tell-apart).
Each expected failure became a test that runs both histories, and demands the answer that is right in the likelier one. Where the harm has a bound, the test demands that too.

| Bug | The input that was looked for | Test |
|---|---|---|
| [5](../bugs/bug-05-stale-roots.md) | The database has one, and `--sql` uses it. A command without it reads only the bucket. | `without_the_database_a_bucket_that_has_lost_its_last_writes_looks_like_an_earlier_death` |
| [26](../bugs/bug-26-appends-to-a-swapped-bucket.md) | An ETag or a time of writing. A replica keeps both. The witness tells a later recovery, which reports the loss. | `a_current_replica_looks_like_its_original_and_a_recovery_reports_what_went_astray` |
| [12](../bugs/bug-12-copies-that-pass-for-the-original.md) | The database's incarnation. A power loss changes that too. | `a_clone_of_the_database_at_its_address_looks_like_the_original` |
| [1](../bugs/bug-01-wrong-clocks.md) | The uptime. It shows that the clocks have jumped, but not whether they were right before or after. | `a_jump_of_every_clock_looks_like_their_correction`, `a_jump_of_every_clock_across_a_reboot_looks_like_a_long_stop` |
| [211](../bugs/bug-211-records-outlast-their-retention.md) | A majority of the clocks. Two may be wrong. | `one_slow_clock_after_a_stop_looks_like_two_fast_ones` |
| [526](../bugs/bug-526-tokens-on-one-slow-clock.md) | The token's `iat`. Its holder only has to wait until the slow clock has passed that. | None |
| [27](../bugs/bug-27-tailed-stream-behind-a-broken-link.md) | The connection, which the proxy has closed. | `a_stalled_client_behind_a_proxy_that_has_taken_its_tails_end_looks_like_one_that_has_left` |
| [367](../bugs/bug-367-records-after-a-failover-outlast-their-retention.md) | Whether the old owner sent its acknowledgement. It may have been lost on its way. | `a_record_waits_behind_a_replayed_one_whose_retry_may_come_but_for_at_most_ten_seconds` |

**What failed.** A test for bug 526 gave the rig a slow clock, and the token was refused: tokens are judged by the real machine's clock too. With that one clock as the only input, both histories are the same call, so a test would assert nothing.
A first test for bug 12 compared the clone's rows with the original's. They differ in the incarnation, which is why the original is now restarted as well.
