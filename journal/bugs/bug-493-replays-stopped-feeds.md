# Bug 493: slow replays stopped feeds and webhooks

**How it showed.** An independent test of the server found it. While 20 readers replayed a stream at 250 kB/s each, their tenant's feeds gave no change and its webhooks were not called.

**Cause.** Feeds and dispatchers got memory only while their tenant held under a third of the pool for responses. That was meant to bound their own memory, but it counted the replays' too, as in [bug 491](bug-491-replays-starved-new-tails.md).
An erasure's fan-out had the same mistake.

**Fix.** For those three, [responses on their way to clients do not count](../../crates/admission/src/pool.rs) towards that fraction. They still stop before the pool is too full for tails.

**Cost.** A response or upload of 16 KiB or more is counted twice, which takes four more atomic operations.

**Tests.** `slow_replays_do_not_stop_a_feed` and `work_beside_transfers_is_bounded_by_its_own_fraction_and_by_the_pool`. Webhooks and erasures have none of their own.
The finder's script gives `harm: 0` with 60 readers. The longest silence of the feed and of the webhook fell from 33 s to 0.7 s.
