//! The layout of the bucket. Numbers that are listed in order are padded.
//!
//! ```text
//! claims/{generation}                                 whose bucket this is
//! log/{node epoch}-{window}/r{ring}-{index}           write-ahead objects, blanks and fences
//! progress/{node epoch}-{turn}                        progress reports
//! progress/{node epoch}-end-copies                    the copies of a sealed WAL's last batches, or a fence
//! seals/{node epoch}                                  notices of seals
//! runs/{object}                                       checkpoints and parts of runs
//! streams/{name hash}-{stream}-{object}               stream objects
//! packs/{first hash}-{last hash}-{object}             packs, by the shard that they were written for
//! marks/{generation}-{node epoch}-{serial}-{shards}-{commits}-{position}-{fingerprint}
//!                                                     progress markers
//! receipts/{the same}                                 their receipts
//! sorted/{era}-{first hash}-{last hash}               notes that a shard's tables have been found sorted
//! ```
//!
//! A WAL of an earlier release has `log/{node epoch}-{window}/{slot}` for its objects and fences, and
//! `acks/{node epoch}/{batch}` for its receipts.
//!
//! A log bucket has only `log/`, `acks/`, `cookies/` and `epochs/`, below [a folder](log_bucket_folder) of the cluster's own.
//!
//! A place for backups has `runs/`, `streams/` and `packs/` too, and these:
//!
//! ```text
//! backups/{time}                                      the list: one object for each backup
//! backup-claim                                        the cluster's last claim that a backup has seen
//! backup-cuts/{nonce}                                 a backup has read roots, and is not listed yet
//! backup-holds/{time}-{restore}-{prefix}              a restore needs this backup
//! backup-pending                                      the last backup that was about to enter it
//! backup-pruning                                      the last prune that has begun
//! backup-source                                       the cluster that the backups are of
//! ```

use std::ops::Range;

use freshet_core::cluster::RingKey;
use freshet_core::{
    BatchNo, ClusterLife, Era, Generation, HashRange, HashSeed, NameHash, NodeEpoch, ObjectId,
    StreamId, Timestamp,
};
use sha2::{Digest, Sha256};

pub const CLAIMS: &str = "claims/";
pub const COOKIES: &str = "cookies/";
pub const EPOCHS: &str = "epochs/";
pub const LOG: &str = "log/";
pub(crate) const OLD_LOGS: &str = "old-logs/";
pub const PACKS: &str = "packs/";
pub const PROGRESS: &str = "progress/";
pub const RUNS: &str = "runs/";
pub const SEALS: &str = "seals/";
pub(crate) const SORTED: &str = "sorted/";
pub const STREAMS: &str = "streams/";
/// The folders whose objects can hold records. In [`PROGRESS`] those are the copies of WALs' last batches.
pub const FOLDERS_WITH_RECORDS: [&str; 5] = [LOG, PROGRESS, RUNS, STREAMS, PACKS];
pub const MARKERS: &str = "marks/";
pub const RECEIPTS: &str = "receipts/";
/// It sorts before [`LOG`], so a copy in the order of the keys has no receipt without its batch.
pub const WAL_RECEIPTS: &str = "acks/";
pub const BACKUPS: &str = "backups/";
pub(crate) const BACKUP_SOURCE: &str = "backup-source";
pub(crate) const BACKUP_CLAIM: &str = "backup-claim";
pub(crate) const BACKUP_CUTS: &str = "backup-cuts/";
pub(crate) const BACKUP_ERAS: &str = "backup-eras/";
pub(crate) const BACKUP_HOLDS: &str = "backup-holds/";
pub(crate) const BACKUP_PENDING: &str = "backup-pending";
pub(crate) const BACKUP_PRUNING: &str = "backup-pruning";
/// What the keys of the backups' notes of restores begin with. Operators let a restore write in this one folder.
pub(crate) const BACKUP_RESTORES: &str = "backup-eras/restore-";
/// The folder of those notes in a cluster's bucket.
pub(crate) const RESTORES: &str = "restores/";
/// The folder of the notes of which settings a restored cluster has inherited.
pub(crate) const INHERITED: &str = "inherited/";
pub(crate) const RESTORE_ID: &str = "restore-id";
pub(crate) const TIME_SETTING: &str = "clock/setting";
pub(crate) const JUMPS: &str = "clock/jumps";
pub(crate) const STOPS: &str = "clock/stops";
pub(crate) const UPGRADE_TIME: &str = "clock/upgraded";
pub(crate) const CHECKS: &str = "checks/";
/// The folder in which the tests of [the contract](crate::contract) write.
pub const CONTRACT: &str = "checks/contract/";

/// The key of an empty object that is written to test whether the store works. It is one of many,
/// chosen at random, since some stores take only one write a second for a key.
pub(crate) fn probe(random: u64) -> String {
    format!("probes/{}", random % 1024)
}

/// The same for a reading of the store's clock.
pub(crate) fn clock(random: u64) -> String {
    format!("clock/{}", random % 1024)
}

/// Where the nodes of one boot of a machine note its time. Boots share keys, so that these do not pile up.
pub(crate) fn boot_time(boot_id: u128) -> String {
    format!("clock/boots/{:04x}", boot_id as u16)
}

/// A key that is read to test whether the folder of runs answers. It is never written.
pub(crate) fn absent_run(random: u64) -> String {
    format!("{RUNS}probe-{}", random % 1024)
}

/// A key for a test of the store's bandwidth. It lies beside the WALs, since a store may throttle
/// one folder alone.
pub(crate) fn large_probe(random: u64) -> String {
    format!("{LOG}probe-{}", random % 16)
}

/// The key of an empty object that a node tries to overwrite, to test conditional writes. Few nodes
/// share one, for the same reason.
pub(crate) fn condition_check(node: NodeEpoch) -> String {
    format!("{CHECKS}{}", node.0 % 1024)
}

/// A key without an object, which a node tries to replace. It is new each time, since an unsound store
/// creates the object.
pub(crate) fn missing_check(random: u64) -> String {
    format!("{CHECKS}missing-{random:016x}")
}

/// What the keys of one run of the contract's tests begin with.
pub(crate) fn contract_prefix(random: u64) -> String {
    format!("{CONTRACT}{random:016x}-")
}

/// A string that sorts after every key.
pub const END: &str = "~";

/// The keys of one node epoch's write-ahead log. They include the window, because garbage
/// collection must know how many slots to keep long after the cluster map has forgotten the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WalKeys {
    pub node: NodeEpoch,
    pub window: u16,
}

impl WalKeys {
    /// How many slots the writer may start beyond the durable prefix that it has told a
    /// [witness](crate::wal::ProgressReport), and so how many a recovery must read. A heartbeat's worth
    /// of batches fits beside a whole window.
    pub fn reach(self) -> u64 {
        u64::from(self.window) + 32
    }

    pub fn folder(self) -> String {
        format!("{}{}/", log_prefix(self.node), self.window)
    }

    pub fn key(self, RingKey { ring, index }: RingKey) -> String {
        format!("{}r{:012}-{index:05}", self.folder(), ring.0)
    }

    /// Sorts after the keys of the `ring` that begins at this slot, and before those of all later rings.
    pub(crate) fn after_ring(self, ring: BatchNo) -> String {
        format!("{}r{:012}", self.folder(), ring.0 + 1)
    }

    pub fn parse_key(key: &str) -> Option<(Self, RingKey)> {
        let (log, name) = Self::parse_folder(key)?;
        let (ring, index) = name.strip_prefix('r')?.split_once('-')?;
        Some((log, RingKey { ring: BatchNo(ring.parse().ok()?), index: index.parse().ok()? }))
    }

    /// The key of a slot in a WAL of an earlier release.
    pub fn slot(self, slot: BatchNo) -> String {
        format!("{}{:012}", self.folder(), slot.0)
    }

    pub fn parse_slot(key: &str) -> Option<(Self, BatchNo)> {
        let (log, slot) = Self::parse_folder(key)?;
        Some((log, BatchNo(slot.parse().ok()?)))
    }

    fn parse_folder(key: &str) -> Option<(Self, &str)> {
        let (log, name) = key.strip_prefix(LOG)?.split_once('/')?;
        let (node, window) = log.split_once('-')?;
        Some((Self { node: NodeEpoch(node.parse().ok()?), window: window.parse().ok()? }, name))
    }
}

/// What the keys of this node epoch's log begin with.
pub fn log_prefix(node: NodeEpoch) -> String {
    format!("{LOG}{node}-")
}

/// The folder of this node epoch's WAL receipts, which release 0.1.0 wrote.
pub(crate) fn wal_receipts(node: NodeEpoch) -> String {
    format!("{WAL_RECEIPTS}{node}/")
}

pub fn wal_receipt(node: NodeEpoch, batch: BatchNo) -> String {
    format!("{}{:012}", wal_receipts(node), batch.0)
}

pub(crate) fn parse_wal_receipt(key: &str) -> Option<(NodeEpoch, BatchNo)> {
    let (node, batch) = key.strip_prefix(WAL_RECEIPTS)?.split_once('/')?;
    Some((NodeEpoch(node.parse().ok()?), BatchNo(batch.parse().ok()?)))
}

/// What the keys of a node's reports and end copies begin with.
pub fn progress_prefix(node: NodeEpoch) -> String {
    format!("{PROGRESS}{node}-")
}

pub(crate) fn progress_report(node: NodeEpoch, turn: u64) -> String {
    format!("{PROGRESS}{node}-{turn}")
}

/// It lies among the node's progress reports, and is swept with them.
pub(crate) fn gap_report(node: NodeEpoch) -> String {
    format!("{PROGRESS}{node}-gap")
}

pub(crate) fn parse_gap_report(key: &str) -> Option<NodeEpoch> {
    parse_progress_report(key).filter(|&node| key == gap_report(node))
}

/// The copies of the last batches of the node's WAL. The sweep of its progress reports empties this object.
pub fn end_copies(node: NodeEpoch) -> String {
    format!("{PROGRESS}{node}-end-copies")
}

/// One such copy, from before the cluster's version 3. It is swept with the progress reports.
pub(crate) fn earlier_end_copy(node: NodeEpoch, batches: &Range<BatchNo>) -> String {
    format!("{PROGRESS}{node}-end-{}-{}", batches.start.0, batches.end.0)
}

pub(crate) fn is_end_copy(key: &str) -> bool {
    key.starts_with(PROGRESS) && key.contains("-end-")
}

pub(crate) fn parse_progress_report(key: &str) -> Option<NodeEpoch> {
    Some(NodeEpoch(key.strip_prefix(PROGRESS)?.split_once('-')?.0.parse().ok()?))
}

pub(crate) fn seal_notice(node: NodeEpoch) -> String {
    format!("{SEALS}{node}")
}

/// The folder of a log bucket that a cluster uses. A copy or a restore of the cluster has its seed and
/// its node epochs, but another life, so it never meets another's WALs. The name of the main bucket
/// keeps out a copy that has yet to begin its own life.
pub fn log_bucket_folder(
    seed: HashSeed,
    main_bucket_name: &str,
    life: Option<ClusterLife>,
) -> String {
    let mut digest = Sha256::new_with_prefix(seed.0.to_le_bytes()).chain_update(main_bucket_name);
    if let Some(life) = life {
        digest.update(life.to_bytes());
    }
    digest.finalize()[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The URL of that `folder` in the log bucket at `bucket`, as an operator is told it.
pub fn log_folder_url(bucket: &str, folder: &str) -> String {
    format!("{}/{folder}/", bucket.trim_end_matches('/'))
}

pub fn cookie(number: u64) -> String {
    format!("{COOKIES}{number:016x}")
}

pub(crate) fn used_epoch(node: NodeEpoch) -> String {
    format!("{EPOCHS}{:012}", node.0)
}

pub fn claim(generation: Generation) -> String {
    format!("{CLAIMS}{:012}", generation.0)
}

pub(crate) fn backup(time: Timestamp) -> String {
    format!("{BACKUPS}{:015}", time.0)
}

pub(crate) fn backup_hold(time: Timestamp, restore_id: u64, prefix: &str) -> String {
    let prefix = xxhash_rust::xxh3::xxh3_64(prefix.as_bytes());
    format!("{BACKUP_HOLDS}{:015}-{restore_id:016x}-{prefix:016x}", time.0)
}

/// Whether the key can be that of a backup, a hold or a cut note. Each of their names begins with a long number, unlike
/// those of the files that a file manager or a file server leaves in every folder.
pub(crate) fn is_of_backups(key: &str) -> bool {
    let is_number = |text: &str, digits, radix| {
        text.len() == digits && text.chars().all(|digit| digit.is_digit(radix))
    };
    let hold = key.strip_prefix(BACKUP_HOLDS).and_then(|name| name.split('-').next());
    key.strip_prefix(BACKUPS).or(hold).is_some_and(|time| is_number(time, 15, 10))
        || key.strip_prefix(BACKUP_CUTS).is_some_and(|nonce| is_number(nonce, 16, 16))
}

pub(crate) fn backup_era(era: Era) -> String {
    format!("{BACKUP_ERAS}{}", era.0)
}

/// The key of a backup whose time is a millisecond before that of the backup at `key`.
pub(crate) fn backup_before(key: &str) -> Option<String> {
    let millis: u64 = key.strip_prefix(BACKUPS)?.parse().ok()?;
    Some(backup(Timestamp(millis.checked_sub(1)?)))
}

pub fn run_object(object: ObjectId) -> String {
    format!("{RUNS}{object}")
}

pub fn parse_run_object(key: &str) -> Option<ObjectId> {
    ObjectId::parse(key.strip_prefix(RUNS)?)
}

/// Keys begin with the name's hash, so that a shard's stream objects can be listed.
pub fn stream_object(hash: NameHash, stream: StreamId, object: ObjectId) -> String {
    format!("{STREAMS}{hash}-{stream}-{object}")
}

/// The hash of the name of the stream that a stream object belongs to.
pub fn parse_stream_hash(key: &str) -> Option<NameHash> {
    let (hash, _) = key.strip_prefix(STREAMS)?.split_once('-')?;
    u64::from_str_radix(hash, 16).ok().map(NameHash)
}

pub fn parse_stream_object(key: &str) -> Option<ObjectId> {
    ObjectId::parse(key.strip_prefix(STREAMS)?.rsplit_once('-')?.1)
}

pub(crate) fn sorted_note(era: Era, shard: HashRange) -> String {
    format!("{SORTED}{}-{}-{}", era.0, shard.start, shard.last)
}

/// What the keys of the packs begin with that were written for the shard with this range.
pub(crate) fn pack_prefix(shard: HashRange) -> String {
    format!("{PACKS}{}-{}-", shard.start, shard.last)
}

pub fn pack(shard: HashRange, object: ObjectId) -> String {
    format!("{}{object}", pack_prefix(shard))
}

pub fn parse_pack(key: &str) -> Option<(HashRange, ObjectId)> {
    let mut parts = key.strip_prefix(PACKS)?.splitn(3, '-');
    let mut hash = || u64::from_str_radix(parts.next()?, 16).ok().map(NameHash);
    let shard = HashRange { start: hash()?, last: hash()? };
    Some((shard, ObjectId::parse(parts.next()?)?)).filter(|_| shard.start <= shard.last)
}
