//! The timers of requests to the store: timeouts, hedges and congestion control.

use std::time::Duration;

use freshet_admission::Patience;

// Timeouts

/// The base of an attempt's timeout, after which a second attempt is sent beside it. It is several
/// times a healthy store's latency. The transfer time of the body is added.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// A store that answers within this time has no queue that a repeated request would add to.
pub const PROMPT_LATENCY: Duration = Duration::from_millis(500);
/// How long a request that tests whether the store works is given before the next is sent.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How many of those make one test.
pub const PROBE_ATTEMPTS: u32 = 3;
/// How long a command gives its store's address to lead to the right bucket again.
pub const SECOND_LOOK_FOR_LANDMARK_AFTER: Duration = Duration::from_secs(1);
/// The HTTP client's own timeout. It is only a backstop, since [`crate::RetryingStore`] times
/// attempts itself and lets slow ones run on.
pub const LONGEST_STORE_REQUEST: Duration = Duration::from_secs(600);
/// The timeout of a request for a token or a session. Other requests to the store may be waiting for it.
pub const LONGEST_CREDENTIALS_REQUEST: Duration = Duration::from_secs(10);
/// The age at which a session of S3 Express is renewed, which leaves time for many attempts.
pub const RENEW_SESSION_AFTER: Duration = Duration::from_secs(180);
/// How long such a session is used. It lasts 300 s, and the rest is for a request to reach the store.
pub const SESSION_USABLE_FOR: Duration = Duration::from_secs(280);
/// How long a request for a session may go unanswered before another is sent beside it.
pub const SESSION_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// How often `object_store` is asked for its token of Azure or Google Cloud, so that it renews the token in time.
pub const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How long a token is used after `object_store` has given it out. The token then had at least 240 s left.
pub const TOKEN_USABLE_FOR: Duration = Duration::from_secs(200);
/// How long a read that somebody waits for is retried, from its first failure.
pub const READ_PATIENCE: Duration = Duration::from_secs(5);
/// How long an adoption waits for a filter whose object keeps failing. Most streams may not need it.
pub const FAILING_FILTER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a new owner waits for the notes that spare it a check of its shards' order.
pub(crate) const SORTED_NOTES_PATIENCE: Duration = Duration::from_secs(1);
/// How often a salvage or an adoption looks whether an object that it waits for keeps failing.
pub const FAILING_OBJECT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the proof of an upload waits for a look-up of a stream before it lists from further back.
pub const PROOF_LOOKUP_PATIENCE: Duration = Duration::from_secs(1);
/// How long a background read is retried. It is longer because a compaction that gives up wastes
/// all that it has done.
pub const BACKGROUND_READ_PATIENCE: Duration = Duration::from_secs(60);
/// How long a read waits for its turn, or for memory for its blocks. A client that waits is refused no sooner than
/// this. Waiting longer would have the node work through a queue of reads that have timed out.
pub const READ_MEMORY_WAIT: Duration = Patience::Waits.longest_wait();
/// A read that has waited so long for its turn may not end in time. Its owner cannot see how long it queued at its relay.
pub const READ_IS_LATE_AFTER: Duration = Duration::from_secs(6);
/// The waiting reads that have arrived within this time are served shard by shard. A read can be overtaken for as long.
pub const READ_SWEEP: Duration = Duration::from_secs(2);
/// How long a read keeps its turn at most. A healthy store answers its few rounds of GETs well within that.
pub const LONGEST_READ_TURN: Duration = Duration::from_secs(2);
/// The pause before a throttled WAL object is sent again. The few PUTs that the store allows are
/// better spent on later objects, which carry its batch too. One has usually landed by then.
pub const THROTTLED_WAL_PAUSE: Duration = Duration::from_millis(800);

// WAL recovery

/// How long the keys of a node's progress reports are read before a listing is asked whether they exist.
pub const PROGRESS_REPORT_PATIENCE: Duration = Duration::from_millis(200);
/// How much of a bucket's bandwidth the reads of a WAL's earlier batches may ask for at once.
pub const WAL_READS_IN_FLIGHT: Duration = Duration::from_millis(600);
const _: () = assert!(WAL_READS_IN_FLIGHT.as_millis() < ATTEMPT_TIMEOUT.as_millis());
/// How long one of those reads is given before it is repeated, however slow the others are.
pub const LONGEST_WAL_READ_PATIENCE: Duration = Duration::from_millis(2500);
/// How long the fetch of a large object of a WAL is given before another object with its batches is fetched too. The
/// largest usual one takes under half as long.
pub const WAL_FETCH_PATIENCE: Duration = Duration::from_secs(1);
/// How often a read that is overdue is compared with the others.
pub const WAL_STRAGGLER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the stop of a damaged WAL's shards waits for its gap report to be saved.
pub const GAP_REPORT_PATIENCE: Duration = Duration::from_secs(3);
/// How long one key of a WAL is waited for, once all others have answered, before it is taken to fail for
/// good. Several attempts fit in.
pub const SILENT_KEY_PATIENCE: Duration = Duration::from_secs(3);
/// How long a seal gives the listing of its WAL, from the first read on. A healthy store needs less time for
/// the two pages than for the reads and the fences beside them.
pub const WAL_LISTING_PATIENCE: Duration = Duration::from_secs(1);

// Log buckets

/// How long the last log bucket is still waited for, once a majority has answered. It is many times
/// the latency of a healthy one, and a failover waits for it only if something seems to be missing.
pub const LAST_LOG_BUCKET_WAIT: Duration = Duration::from_millis(200);
/// How long the last log bucket is waited for before a WAL's end is fixed, or audited, without it. While
/// a bucket is down, a recovery takes this much longer.
pub const LOG_BUCKET_DOWN_AFTER: Duration = Duration::from_secs(1);
/// How much longer the last log bucket is given to have all of a WAL's keys read, once it has listed them.
pub const SLOW_LOG_BUCKET_WAIT: Duration = Duration::from_secs(10);
/// How long a joining node waits for the last log bucket, if the map has no cookie for that. The node
/// then does without the bucket until it is restarted, so this outlasts a few failed attempts.
pub const FIRST_COOKIE_WAIT: Duration = Duration::from_secs(3);
/// How long a slot's requests go on after a majority has settled it. Cancelling one would close its
/// connection. It is short, since the requests to a bucket that is down hold their objects in memory.
pub const SLOT_REQUEST_LINGER: Duration = Duration::from_millis(200);
/// The same for deletions and other rare requests. What a deletion then leaves is for the sweep.
pub const RARE_REQUEST_LINGER: Duration = Duration::from_secs(10);
/// How long a sweep gives a log bucket to answer, before it leaves the bucket for next time.
pub const LOG_BUCKET_SWEEP_TIMEOUT: Duration = Duration::from_secs(30);

// Hedged GETs

/// The delay before a small GET is hedged, until it has adapted to the store's latency.
pub const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// The least hedge delay, so that a very fast store's jitter causes no hedges.
pub const SHORTEST_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// The greatest hedge delay, so that a hedge still comes well before the timeout.
pub const LONGEST_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The hedge delay added for each byte: 40 MB/s, half of what one request to S3 usually gets.
pub const HEDGE_PER_BYTE: Duration = Duration::from_nanos(25);

// The latency estimate

/// The transfer time allowed for each byte before a request is late: 10 MB/s, an eighth of what one
/// request to S3 usually gets.
pub const TRANSFER_PER_BYTE: Duration = Duration::from_nanos(100);
/// The most transfer time that a timeout allows for each byte on a congested store: 50 KB/s.
pub const LONGEST_TRANSFER_PER_BYTE: Duration = Duration::from_micros(20);
/// What a request may take beyond twice the baseline latency before it is late. It absorbs jitter
/// when the baseline is low.
pub const LATENESS_MARGIN: Duration = Duration::from_millis(30);
/// The least baseline latency, so that a very fast store's jitter is not taken for congestion.
pub const LOWEST_BASELINE: Duration = Duration::from_millis(10);
/// The initial and the greatest baseline latency, so that a lasting overload never looks normal.
pub const HIGHEST_BASELINE: Duration = Duration::from_millis(300);
/// The most by which a measurement above the baseline counts, so that a long queue raises the
/// baseline no faster than a short one.
pub const LARGEST_BASELINE_EXCESS: Duration = Duration::from_millis(50);

// Congestion control

/// The least time between two cuts of a window or a rate, so that one takes effect before the next.
pub const CONGESTION_ROUND: Duration = Duration::from_millis(250);
/// How long after a cut the store still counts as the bottleneck. It spans several rounds, so that
/// hedges do not come back between one cut and the next.
pub const CUT_IS_RECENT_FOR: Duration = Duration::from_secs(2);
/// How often the queues are checked while requests wait and none ends. Pacing is no finer than this.
pub const DISPATCH_EVERY: Duration = Duration::from_millis(20);
/// How long a pacer's unused turns can still be taken, to make up for the coarse dispatch timer.
pub const PACER_BURST: Duration = Duration::from_millis(40);
/// The most queueing delay that one request counts for, so that an outlier cannot skew the average.
pub const LONGEST_DELAY_SAMPLE: Duration = Duration::from_millis(1500);
/// The time in which the carry limit grows from nothing to its usual value. It spans about two
/// checkpoints, so the limit stays low if each checkpoint meets congestion.
pub const CARRY_REGROWTH: Duration = Duration::from_secs(9);

// The contract's tests

/// The timeout of one attempt. It lets 8 MiB be uploaded at 0.3 MB/s.
pub const CONTRACT_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause between attempts. The few of them outlast a limit of one write a second to a key.
pub const CONTRACT_RETRY_PAUSE: Duration = Duration::from_millis(600);
/// How long an object is left alone before writers race to replace it.
pub(crate) const CONTRACT_REWRITE_PAUSE: Duration = Duration::from_secs(1);
/// The highest median latency that passes. Above it, most requests would count as late.
pub const SLOWEST_USABLE_STORE: Duration =
    HIGHEST_BASELINE.saturating_mul(2).saturating_add(LATENESS_MARGIN);

// Backups

/// A backup whose shards were cut within this time of each other needs no further round. It allows
/// for a few shards to be begun again.
pub const NARROW_BACKUP_WINDOW: Duration = Duration::from_secs(10);
/// A restored stream that changed this long before a backup's cuts may still be younger than they are, since the
/// nodes' times differ.
pub const RECENT_COPY_MARGIN: Duration = Duration::from_secs(30);
/// A run that is younger than this is copied as soon as its shard is cut, without waiting for the
/// shard's turn. It covers the lowest two tiers of a busy shard, which are compacted within minutes.
pub const YOUNG_RUN: Duration = Duration::from_secs(180);

// Reports and prefetching

/// How long an object's requests must fail before operators are told, so that blips go unreported.
pub const REPORT_FAILING_AFTER: Duration = Duration::from_secs(10);
/// How long an object's failures are remembered after the last one. By then nobody is retrying.
pub const FORGET_FAILING_AFTER: Duration = Duration::from_secs(30);
/// A shard whose newest run is older than this has no active streams, so nothing is prefetched.
pub const SHARD_ACTIVE_WITHIN: Duration = Duration::from_secs(60);
/// A stream keeps its share of the memory for read-ahead for one or two such periods after its last long read.
pub const LONG_READER_PERIOD: Duration = Duration::from_secs(1);
/// A stream that was written within this time is taken for one that is seldom replayed, such as a model's answer.
pub const LONGEST_BURST: Duration = Duration::from_secs(120);

/// How long prunes spare the backup of a restore that has not finished, from the start of its last run.
/// It is long enough to run that again, and ends so that a restore which was given up keeps no data for ever.
pub const BACKUP_HOLD_LASTS: Duration = Duration::from_secs(7 * 24 * 3600);

// A GET is hedged, and a request is late, before either times out. A read outlasts a lost attempt.
const _: () = assert!(LONGEST_HEDGE_DELAY.as_millis() < ATTEMPT_TIMEOUT.as_millis());
const _: () = assert!(
    2 * HIGHEST_BASELINE.as_millis() + LATENESS_MARGIN.as_millis() < ATTEMPT_TIMEOUT.as_millis()
);
const _: () = assert!(ATTEMPT_TIMEOUT.as_millis() < READ_PATIENCE.as_millis());
// Otherwise the pacer would lose turns between two dispatches.
const _: () = assert!(DISPATCH_EVERY.as_millis() <= PACER_BURST.as_millis());
const _: () = assert!(CONGESTION_ROUND.as_millis() < CUT_IS_RECENT_FOR.as_millis());

/// The time that one request may take to transfer `bytes` before it is worth hedging.
pub fn slow_transfer(bytes: usize) -> Duration {
    transfer(HEDGE_PER_BYTE, bytes as u64)
}

/// The time that `bytes` take at `per_byte` each.
pub fn transfer(per_byte: Duration, bytes: u64) -> Duration {
    Duration::from_nanos((per_byte.as_nanos() as u64).saturating_mul(bytes))
}

/// A store gives the time of an object's write in whole seconds.
pub const STORE_CLOCK_RESOLUTION: Duration = Duration::from_secs(1);

/// How long some stores make a key wait for its next write.
pub(crate) const KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// For how long uploads leave that time after their blanks, once the store has throttled one that did not.
pub(crate) const KEY_LIMIT_MEMORY: Duration = Duration::from_secs(60);

/// By how much a backup's time may be ahead of the cluster's, when a restore looks for the erasures that ran
/// while the backup was taken.
pub const BACKUP_CLOCK_ERROR: Duration = Duration::from_secs(10);
/// How long a restore waits for the first answers of the original cluster's store, which may be in a lost region.
pub const ORIGINAL_ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a salvage's tombstone keeps the names of its fork's ancestors. A repair that comes later cannot trace that
/// fork's own forks, so erasures name them instead of deleting them.
pub(crate) const LOST_FORK_MEMORY: Duration = Duration::from_secs(24 * 3600);
/// A restore gives up on leaving its note with the backups after this long.
pub(crate) const RESTORE_NOTE_TIMEOUT: Duration = Duration::from_secs(15);
