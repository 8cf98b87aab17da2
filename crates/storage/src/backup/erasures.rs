//! What has been erased since a backup, as later copies of the [erasure log](erasure_log) tell.
//!
//! The backup has the log too. A record that a later copy has, and the backup lacks, is of a later erasure, and
//! covers every stream of the backup that has one of its marks. That needs no clock.
//!
//! A record that the backup has is of an earlier erasure, and a stream with its mark has used the name again.
//! The exception is an erasure that ran while the backup was taken, since the stream's shard may have been cut
//! before it and the log's after it. So a record of that time covers the streams that were last changed before it.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::erasure_log::{self, ErasureMark, LoggedMarks};
use freshet_core::{HashSeed, Seq, Span, StreamId, StreamName, Timestamp};
use parking_lot::Mutex;

use super::error::BackupError;
use super::original::Original;
use super::reader::{BackupReader, DamagedBackups, SavedStream};
use super::rounds::BackupSource;
use super::store::{Backup, BackupStore};
use crate::{ReadError, timing};

const READ_BYTES: usize = 1 << 20;
const AFTER_THE_BACKUP: Timestamp = Timestamp(u64::MAX);
/// Later than every record of the backup.
const END_OF_THE_BACKUP: Timestamp = Timestamp(AFTER_THE_BACKUP.0 - 1);

/// What a restore does with the streams that have been erased since its backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ErasedStreams {
    #[default]
    LeaveOut,
    Include,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct LoggedErasure {
    seq: Seq,
    at: Timestamp,
    marks: Vec<ErasureMark>,
}

/// The erasures that cover streams of one backup.
pub struct KnownErasures<'a> {
    own_log: SavedLog<'a>,
    /// The last record of the backup's own log. A copy that has it has the same records before it.
    last: Option<LoggedErasure>,
    /// By the seeds of the clusters that have logged them.
    marks: Mutex<BTreeMap<u64, LoggedMarks>>,
    /// Where the copy of the log that is being added begins.
    later_first: Mutex<Seq>,
}

impl<'a> KnownErasures<'a> {
    /// Reads what the backup itself tells.
    pub async fn read(reader: &'a BackupReader) -> Result<Self, BackupError> {
        let own_log = SavedLog::open(reader).await?;
        let mut this =
            Self { own_log, last: None, marks: Mutex::default(), later_first: Mutex::default() };
        this.add_those_during_the_backup().await?;
        Ok(this)
    }

    /// Adds what the latest backup in the `store` tells, for a cluster that has not seen those erasures.
    pub(super) async fn add_later_backup(
        &self,
        store: &BackupStore,
        damaged: DamagedBackups,
    ) -> Result<(), BackupError> {
        let add = |later| async move { self.add_later(&later).await };
        self.own_log.reader.read_latest(store, damaged, add).await.map(drop)
    }

    /// Adds what a restore into the running cluster with this `seed` must know besides that cluster's own log: what the
    /// latest backup tells, and the `original`. Without an original, a cluster with the backup's seed stands for it.
    pub async fn add_for_running_cluster(
        &self,
        (store, backup): (&BackupStore, &Backup),
        original: Option<&BackupSource>,
        seed: HashSeed,
    ) -> Result<(), BackupError> {
        if let Some(source) = original {
            let original = Original::open(source, store, backup).await?;
            original.succession.check(None)?;
            let add = |later| async move { self.add_later(&later).await };
            original.read(&[erasure_log::name()], add).await?;
        }
        let has_answered = original.is_some() || seed == backup.seed;
        let damaged = if has_answered { DamagedBackups::PassOver } else { DamagedBackups::Refuse };
        self.add_later_backup(store, damaged).await
    }

    /// Adds what a later state of the backup's cluster tells.
    pub(super) async fn add_later(&self, reader: &BackupReader) -> Result<(), BackupError> {
        reader.manifest_with(&erasure_log::name()).await?;
        let log = &SavedLog::open(reader).await?;
        let read = |from| async move {
            self.check_trim(log.stream.head.first)?;
            log.read(from).await
        };
        self.add_log(reader.seed, read).await.map(drop)
    }

    /// Fails if a later copy of the log, which is trimmed before `first`, has lost records that the backup lacks.
    pub fn check_trim(&self, first: Seq) -> Result<(), BackupError> {
        if first > self.own_log.stream.head.next {
            return Err(BackupError::TrimmedErasures);
        }
        *self.later_first.lock() = first;
        Ok(())
    }

    /// Adds the records that a cluster's log has, and the backup lacks. `read` gives the first of them from a
    /// number on, and none only at the log's end, and [checks](Self::check_trim) any trim. Returns that end.
    pub async fn add_log<
        Error: From<BackupError>,
        Read: Future<Output = Result<Vec<Span>, Error>>,
    >(
        &self,
        seed: HashSeed,
        read: impl Fn(Seq) -> Read,
    ) -> Result<Seq, Error> {
        *self.later_first.lock() = Seq(0);
        if let Some(last) = &self.last
            && records(&read(last.seq).await?).first() == Some(last)
        {
            return self.add_log_from(seed, last.seq + 1, read).await;
        }
        // The two logs have parted somewhere, as that of a restored cluster does.
        let mut own = BTreeSet::new();
        visit_from(Seq(0), |from| self.own_log.read(from), |record| _ = own.insert(record)).await?;
        let mut begins_as_own = None;
        let add = |record| {
            let is_own = own.contains(&record);
            begins_as_own.get_or_insert(is_own);
            if !is_own {
                self.add(seed, &record, AFTER_THE_BACKUP);
            }
        };
        let end = visit_from(Seq(0), read, add).await?;
        // What it has trimmed is the backup's own if the two logs part after that. A relative may also have inherited a
        // trim that the backup has, or end its trim where the backup ends.
        let (first, own) = (*self.later_first.lock(), &self.own_log.stream.head);
        let is_relatives =
            seed == self.own_log.reader.seed && (first <= own.first || first == own.next);
        if first > Seq(0) && begins_as_own != Some(true) && !is_relatives {
            return Err(BackupError::TrimmedErasures.into());
        }
        Ok(end)
    }

    /// Goes on from the end that [`Self::add_log`] or an earlier call has returned.
    pub async fn add_log_from<Error, Read: Future<Output = Result<Vec<Span>, Error>>>(
        &self,
        seed: HashSeed,
        from: Seq,
        read: impl Fn(Seq) -> Read,
    ) -> Result<Seq, Error> {
        visit_from(from, read, |record| self.add(seed, &record, AFTER_THE_BACKUP)).await
    }

    /// Whether the stream has been erased, or one of its `ancestors`.
    pub fn cover(&self, saved: &SavedStream, ancestors: &BTreeSet<(StreamName, StreamId)>) -> bool {
        let ancestors = ancestors.iter().map(|(name, id)| (name, *id));
        self.cover_any(ancestors.chain([(&saved.name, saved.head.id)]), saved.head.last_event())
    }

    /// Whether any of the names that a restore gives to streams has been erased since the backup. An erasure that the
    /// backup has is older than every stream that the restore makes, however old that stream's records are.
    pub fn cover_new_names(&self, names: &BTreeSet<(StreamName, StreamId)>) -> bool {
        self.cover_any(names.iter().map(|(name, id)| (name, *id)), END_OF_THE_BACKUP)
    }

    fn cover_any<'n>(
        &self,
        mut streams: impl Iterator<Item = (&'n StreamName, StreamId)>,
        changed: Timestamp,
    ) -> bool {
        let marks = self.marks.lock();
        streams.any(|(name, id)| {
            marks.iter().any(|(&seed, marks)| marks.cover(HashSeed(seed), name, id, changed))
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.marks.lock().is_empty()
    }

    fn add(&self, seed: HashSeed, record: &LoggedErasure, at: Timestamp) {
        self.marks.lock().entry(seed.0).or_default().add(&record.marks, at);
    }

    async fn add_those_during_the_backup(&mut self) -> Result<(), BackupError> {
        let log = &self.own_log;
        let began = log.reader.earliest_time().await;
        let is_earlier = |at| at + timing::BACKUP_CLOCK_ERROR < began;
        // It goes back twice as far each time, until it meets an earlier record.
        let end = log.stream.head.next;
        let mut from = end;
        while from > log.stream.head.first {
            from = Seq(from.0.saturating_sub(end - from + 1));
            if log.read(from).await?.first().is_some_and(|span| is_earlier(span.timestamp)) {
                break;
            }
        }
        let mut last = None;
        let add = |record: LoggedErasure| {
            if !is_earlier(record.at) {
                self.add(log.reader.seed, &record, record.at);
            }
            last = Some(record);
        };
        visit_from(from, |from| log.read(from), add).await?;
        self.last = last;
        Ok(())
    }
}

/// The log as a backup has it.
struct SavedLog<'a> {
    reader: &'a BackupReader,
    stream: SavedStream,
}

impl<'a> SavedLog<'a> {
    async fn open(reader: &'a BackupReader) -> Result<Self, BackupError> {
        let name = erasure_log::name();
        let head = Some(reader.head(&name).await.map_err(unknown)?);
        let head = head.filter(|head| head.settings().is_some()).unwrap_or_default();
        Ok(Self { reader, stream: SavedStream { name, head } })
    }

    /// The first records from this number on. It steps over those that are trimmed, or whose loss an operator
    /// has accepted.
    async fn read(&self, from: Seq) -> Result<Vec<Span>, BackupError> {
        let mut records = from.max(self.stream.head.first)..self.stream.head.next;
        while !records.is_empty() {
            match self.reader.read(&self.stream, records.clone(), READ_BYTES).await {
                Err(ReadError::Lost(lost)) => records.start = lost.end,
                read => return read.map_err(unknown),
            }
        }
        Ok(Vec::new())
    }
}

/// Goes through a log's records, and returns the number after the last.
async fn visit_from<Error, Read: Future<Output = Result<Vec<Span>, Error>>>(
    mut from: Seq,
    read: impl Fn(Seq) -> Read,
    mut visit: impl FnMut(LoggedErasure),
) -> Result<Seq, Error> {
    loop {
        let spans = read(from).await?;
        let Some(last) = spans.last() else { return Ok(from) };
        from = last.end();
        records(&spans).into_iter().for_each(&mut visit);
    }
}

fn records(spans: &[Span]) -> Vec<LoggedErasure> {
    let mut records = Vec::new();
    for span in spans {
        for (body, seq) in span.bodies.iter().zip(span.first.0..) {
            let marks = ErasureMark::in_record(body).collect();
            records.push(LoggedErasure { seq: Seq(seq), at: span.timestamp, marks });
        }
    }
    records
}

fn unknown(error: ReadError) -> BackupError {
    match error {
        ReadError::Unavailable(_) => BackupError::Unavailable(error),
        _ => BackupError::UnknownErasures(error.to_string()),
    }
}
