//! The owner's timers.

use std::time::Duration;

use freshet_core::timing::CALL_ENDS_WITHIN;

use super::control::DoublingWait;

// The WAL writer.

/// The baseline latency of S3 Standard, for which the next two timers are sized. On a faster store
/// they shrink in proportion.
pub const USUAL_STORE_BASELINE: Duration = Duration::from_millis(40);
/// How long a batch may be in flight on a quiet node before the writer hedges it, by cutting an
/// empty batch to carry it. On a busy node the next batch carries it anyway. This is beyond the
/// latency of a healthy store's PUTs, so that few batches are hedged.
pub const WAL_HEDGE_AFTER: Duration = Duration::from_millis(200);
/// A store with this baseline is a disk or a nearby server. Its PUTs are cheap or free, and the wait for a batch is most
/// of an append's time. So a small load gets no fewer batches there.
pub const QUICK_STORE_BASELINE: Duration = Duration::from_millis(12);
/// How long after its last batch an idle writer cuts an empty one, which states the durable prefix.
pub const WAL_IDLE_BATCH_AFTER: Duration = Duration::from_millis(250);
/// For how long a busy writer has keys chosen beyond its window. Blanks that take longer hold it up.
pub const WAL_KEYS_AHEAD: Duration = Duration::from_secs(2);
/// How long a stored batch waits for its heartbeat before peers are told of it too. It is many round trips of
/// a healthy database.
pub const ASK_PEER_WITNESSES_AFTER: Duration = Duration::from_millis(50);
/// How much longer the batch of a node that is alone waits for the database, before it is acknowledged without a witness.
pub const LONE_WRITER_PATIENCE: Duration = Duration::from_millis(150);
/// About how long the three round trips take that make a key ready.
pub const USUAL_KEY_MAKING: Duration = Duration::from_millis(400);
/// For how long a writer must be idle or stuck before its large trimmed objects are replaced by blanks.
pub const CLEAR_RING_AFTER: Duration = Duration::from_secs(1);
/// The longest that a stored blank waits for others to be confirmed with.
pub const KEY_GROUP_WAIT: Duration = Duration::from_secs(1);
/// How often the requests for new keys are looked at, while there is no hurry.
pub const KEY_MAKING_TICK: Duration = Duration::from_millis(50);
/// The longest time between a record's write and the renewal of its ring, however long
/// `--reclaim-within` is. A renewal costs a busy writer one lap of blanks.
pub const LONGEST_RING_RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
/// How long a purge is given to end after a renewal of the rings, before they are renewed again.
pub const PURGE_RING_RENEWAL_PAUSE: Duration = Duration::from_secs(5);
/// The shortest interval between batches when the store has no room for carry. An append then waits
/// for the slowest of the PUTs ahead of it, so more PUTs would make it no quicker.
pub const WAL_INTERVAL_WITHOUT_CARRY: Duration = Duration::from_millis(35);
/// The interval between batches at the lowest `--log-puts-per-s`, which is 1. Tailing readers are
/// promised their records within 2 s, which matters more than the store's bill.
pub const WAL_MAX_INTERVAL: Duration = Duration::from_secs(1);
/// How long a written WAL object adds its size to the carry budget. It is short, so that the budget
/// follows the store's present bandwidth.
pub const CARRY_CREDIT_LIFETIME: Duration = Duration::from_secs(1);

/// How long a heartbeat or a commit must go unanswered before the owner writes progress reports, and the
/// time between those. Each of their keys then gets one write a second, which all stores allow.
pub const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_millis(250);

// Backpressure from the WAL.

/// How long an accepted append should wait to become durable while the store is the bottleneck. A
/// burst that can be written in this time is queued, and what exceeds it is refused.
pub const WAL_TARGET_LAG: Duration = Duration::from_millis(750);
/// How long a batch must have waited for the store before backpressure begins.
pub const BACKPRESSURE_AFTER_LAG: Duration = Duration::from_millis(500);
/// How long backpressure lasts after the last such lag or refusal. If it ended while it was still
/// refusing appends, the clients' whole backlog would enter the WAL before the lag could show.
pub const BACKPRESSURE_HOLD: Duration = Duration::from_secs(2);
/// How long a lagging WAL goes on refusing after it has had no room for a change. That covers the rest
/// of a relay's window. If a cut made room in the midst of one, a stream's later change would be stored
/// ahead of the refused one, which the relay could then not send again.
pub const LAG_REFUSAL_HOLD: Duration = Duration::from_millis(5);
/// The longest time between updates of the backpressure limit while a batch is in flight.
pub const BACKPRESSURE_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The WAL lag, or the time for which requests have queued without a break, above which a node
/// reports that it is behind.
pub const BEHIND_AFTER_LAG: Duration = Duration::from_millis(500);

// Backpressure must begin before the lag has passed its target, and be updated on the way there.
const _: () = assert!(BACKPRESSURE_AFTER_LAG.as_millis() <= WAL_TARGET_LAG.as_millis());
const _: () =
    assert!(BACKPRESSURE_UPDATE_INTERVAL.as_millis() < BACKPRESSURE_AFTER_LAG.as_millis());
// A batch that is merely slow is hedged before any append is refused on its account.
const _: () = assert!(WAL_HEDGE_AFTER.as_millis() < BACKPRESSURE_AFTER_LAG.as_millis());

// Serving calls.

/// How long an out-of-order append waits for its predecessor. It outlasts the retry of a
/// predecessor that the owner has refused.
pub const REORDER_TIMEOUT: Duration = Duration::from_secs(2);
/// The most by which a node that is short of CPU lengthens that wait. The wait must end within the
/// append's lease, or its relay would take the late refusal for an overload of the owner.
pub const REORDER_MAX_EXTENSION: Duration = Duration::from_secs(4);
/// How long an owner works on one list request. No relay waits longer for the answer.
pub const LIST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a feed's poll waits for a change. An idle owner renews its watermark this often.
pub const FEED_POLL_WAIT: Duration = Duration::from_millis(500);
/// The time within which a poll that was refused is expected back.
pub const FEED_POLL_RETURN: Duration = Duration::from_millis(250);
/// How long an owner works on one poll of a feed.
pub const FEED_POLL_TIMEOUT: Duration = Duration::from_secs(20);
/// How often resident streams are checked against their memory limit, which they can overshoot in
/// between.
pub const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// How long a stream must be unused to drop out of its tenant's fair share of memory, so that one
/// tenant's idle streams are evicted before another's active ones.
pub const STREAM_STALE_AFTER: Duration = Duration::from_secs(300);

// Tailing readers of streams with a TTL.

/// How long readers still count as present after a handoff or a broken link has cut them off from
/// the owner. It is the longest that a handoff is promised to take.
pub const READER_RECONNECT_GRACE: Duration = Duration::from_secs(10);
/// How long a new owner serves a shard before it commits the end of that grace. Relays have
/// subscribed again by then, so their readers lose nothing if the next failover outlasts the grace.
pub const COMMIT_GRACE_AFTER: Duration = Duration::from_secs(2);
/// How often an owner checks whether its shards are in an outage, and whether the database knows of all outages.
pub const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long an owner must have been paused, stalled or saturated for that to be an outage. Calls wait out a shorter one.
pub const SHORTEST_OWN_OUTAGE: Duration = Duration::from_secs(2);
/// The pause after a commit of outages, which bounds the commits of an outage that goes on.
pub const OUTAGE_COMMIT_PAUSE: Duration = Duration::from_secs(1);
/// How often the presence timers are polled, and so how late one can fire.
pub const PRESENCE_POLL_INTERVAL: Duration = Duration::from_millis(250);

// The grace also renews the TTLs of replayed writes, whose calls must have ended by then.
const _: () = assert!(CALL_ENDS_WITHIN.as_millis() <= READER_RECONNECT_GRACE.as_millis());
const _: () = assert!(COMMIT_GRACE_AFTER.as_millis() < READER_RECONNECT_GRACE.as_millis());

// Shards and handoffs.

/// The shortest sample from which a shard's request rate is computed. A shorter one would be noise.
pub const SHARD_LOAD_MIN_SAMPLE: Duration = Duration::from_millis(500);
/// The time constant of the moving average of a shard's request rate. It is long enough that a
/// brief burst moves no shard.
pub const SHARD_LOAD_AVERAGE_WINDOW: Duration = Duration::from_secs(15);
/// The least time in which that average doubles, however high a burst is.
pub const SHARD_LOAD_DOUBLING_TIME: Duration = Duration::from_secs(10);
/// How long a planned move waits for the new owner to fill its caches. After that the shard is
/// released anyway, so that a slow node cannot hold up a drain.
pub const NEW_OWNER_READY_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time an owner releases the rest of its moving shards at once, so that a drain ends in time.
pub const LONGEST_PACED_HANDOFF: Duration = Duration::from_secs(12);
/// How long an adoption waits for a marker or a WAL whose requests keep failing, before its shards go to another
/// node. That leaves the other node time to adopt them within a handoff's 10 s.
pub const ADOPTION_PATIENCE: DoublingWait =
    DoublingWait { first: Duration::from_secs(3), longest: Duration::from_secs(60) };
/// How long the database must have been silent before planned moves and splits are put off. They
/// could not be committed, and would hold up the checkpoints that keep memory free.
pub const DEFER_HANDOFFS_AFTER_SILENCE: Duration = Duration::from_millis(500);
/// How long a checkpoint's batches stay in memory for the listing of its objects. After that, only its
/// commit waits. It is also the pause before a checkpoint that has gone astray is written again.
pub const UPLOAD_PROOF_PATIENCE: Duration = Duration::from_millis(500);

/// How long an upload waits for the read barrier, before it also asks a slow database whether its epoch is live.
pub const UPLOAD_CHECK_PATIENCE: Duration = Duration::from_millis(500);
/// For how long, in all, a replay waits for the listings of the runs that it cannot hold in memory. After that,
/// only its commit waits.
pub const REPLAY_PROOF_PATIENCE: Duration = Duration::from_secs(2);
/// How long a replay's runs stay in memory after their commit, for the calls that were decided before it.
pub const HELD_RUNS_LINGER: Duration = Duration::from_secs(2);
/// A handoff closes its shards only after a proof has come within this time. If their last checkpoint needs another, they wait
/// so much longer than usual for it. After that, their owner ends its epoch.
pub const HANDOFF_PROOF_TIMEOUT: Duration = Duration::from_secs(5);

// An average that is inherited from the last owner is reported at once.
const _: () = assert!(SHARD_LOAD_MIN_SAMPLE.as_millis() <= SHARD_LOAD_AVERAGE_WINDOW.as_millis());

// Background jobs.

/// How often the checkpoint loop looks for due work while the cluster map does not change.
pub const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often an owner looks at how far its shards have got, while a purge or a repair of fork references is running.
pub const PURGE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest that the compactor sleeps. Compactions also fall due by age, which nothing signals.
pub const COMPACTOR_MAX_SLEEP: Duration = Duration::from_secs(10);
/// The longest random delay of a due compaction. A shard gains runs while it waits, so even the
/// work that a long outage left is spread over no more than this.
pub const COMPACTION_MAX_STAGGER: Duration = Duration::from_secs(60);
/// The wait after a shard's second abandoned compaction in a row. It doubles, up to the longest delay above.
pub const COMPACTION_BACKOFF_STEP: Duration = Duration::from_millis(250);
/// How soon compaction drops deleted records while the store is too full to take appends.
pub const RECLAIM_WITHIN_WHEN_FULL: Duration = Duration::from_secs(3);
/// How often a finished compaction looks for room to queue its expiries and fork reference checks.
pub const COMPACTION_FOLLOW_UP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The pause after each group of expiries that a compaction queues, which lets clients' calls in.
pub const EXPIRY_GROUP_PAUSE: Duration = Duration::from_millis(2);
/// How long after damage is found the whole shard is first compacted again, to see whether the
/// damage is still there. It is long because a retry rewrites the shard.
pub const DAMAGE_FIRST_RETRY_AFTER: Duration = Duration::from_secs(60);
/// How soon the adoption of a shard is tried again after damage has held it up.
pub const HELD_UP_ADOPTION_PAUSE: Duration = Duration::from_secs(5);
/// How long records count as hot after they were read again from the runs. A compaction fetches hot
/// records into the cache before its output takes over.
pub const HOT_READ_LIFETIME: Duration = Duration::from_secs(30);

// Progress markers.

/// How often an owner saves a marker while its tables have a deadline that has passed. A stream that lapses within
/// this time before a backup or a loss can come back for one grace.
pub const LAPSE_MARKER_INTERVAL: Duration = Duration::from_secs(60);
/// How often an idle owner looks for such deadlines.
pub const LAPSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long after releasing a shard a node looks for its new owner's marker. A healthy adoption takes
/// less.
pub const HANDOVER_CHECK_DELAY: Duration = Duration::from_millis(500);
/// What that delay doubles up to, while a released shard finds no owner.
pub const LONGEST_HANDOVER_CHECK_DELAY: Duration = Duration::from_secs(16);
