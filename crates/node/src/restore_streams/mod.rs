//! `freshet restore --prefix`: writes streams from a backup into a running cluster, as any client could.
//!
//! Each stream is written by an idempotent producer that is named after the backup, the stream and the
//! restore, in appends that are cut at the same records every time. So a second run skips what the first has
//! stored, and can tell a stream that it has begun from one that belongs to somebody else.

mod copy;
mod redo;
mod survey;

use std::collections::VecDeque;

use freshet_core::batch::{ConditionalItem, Item, MAX_ITEMS};
use freshet_core::listing::NameRange;
use freshet_core::stream::{
    Answer, Change, Context, Expiry, Op, ProducerId, StreamUsage, due_expiry_change,
    due_retention_trim,
};
use freshet_core::{Record, StreamName, Timestamp};
use freshet_storage::backup::{Backup, BackupError, BackupReader, SavedStream, Spool};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use self::copy::StreamCopy;
pub use self::copy::{ItemOutcome, RESTORED_HEADER, Rejection, StreamOutcome};
pub use self::redo::finish_spooled;
pub use self::survey::StreamSurvey;

/// The most shards whose streams are restored at once.
const PARALLEL_SHARDS: usize = 16;
/// The streams of a shard are restored in groups, with one batch call for an append of each. A group
/// has at most this many records of its streams' next appends, so many small streams or few large ones.
const GROUP_BYTES: usize = 8 << 20;
/// The most streams of a shard whose records are being read at once.
const PARALLEL_READS: usize = 16;

/// Which streams to restore, and how.
#[derive(Default)]
pub struct StreamSelection {
    pub prefix: String,
    /// What replaces the prefix in their names.
    pub new_prefix: String,
    /// Whether to delete a live stream that has one of those names.
    pub overwrite: bool,
    /// Tells this restore from earlier ones of the same backup, whose streams then count as live ones.
    /// Every run of one restore has the same, and leaves alone what the others have restored.
    pub restore_id: Option<u64>,
    /// What the runs of this restore have found. A stream that has been created since is not deleted.
    pub surveys: Vec<StreamSurvey>,
    /// The streams in which this restore is noted. No stream is restored under one of their names.
    pub notes: Vec<StreamName>,
    /// Where to keep the copy of a live stream before that is replaced, if a prune may take the backup.
    pub spool: Option<Spool>,
}

impl StreamSelection {
    /// The end of the name of the stream in which a restore notes that it is unfinished.
    pub const NOTE_SUFFIX: &str = ".unfinished-restore";

    /// The header of a note's records. Its value is the version of their format.
    pub const NOTE_HEADER: (&str, &str) = ("freshet-restore-note", "2");

    /// Whether a stream whose name ends like a note's is one, and not a user's. The backups of release
    /// 0.1.0 can have notes among the users' streams.
    fn is_note(name: &StreamName, first_record: &Record) -> bool {
        name.as_str().starts_with(StreamName::SYSTEM_PREFIX)
            || first_record.headers.get(Self::NOTE_HEADER.0).is_some()
    }

    /// The cluster's own streams are restored only by name. Otherwise restoring all streams would undo
    /// the revocations and the usage since the backup.
    fn wants(&self, name: &StreamName) -> bool {
        let is_system = |text: &str| text.starts_with(StreamName::SYSTEM_PREFIX);
        !is_system(name.as_str()) || is_system(&self.prefix)
    }

    /// The old or the new name of a selected stream, if its prefix ends inside one of that name's segments.
    pub async fn find_neighbour(
        &self,
        reader: &BackupReader,
    ) -> Result<Option<StreamName>, BackupError> {
        if [&self.prefix, &self.new_prefix].iter().all(|it| it.is_empty() || it.ends_with('/')) {
            return Ok(None);
        }
        for shard in reader.shards() {
            let mut names = NameRange { prefix: self.prefix.clone(), after: None };
            loop {
                let (page, through) = reader.page(shard, &names).await?;
                for old in page.into_iter().map(|it| it.name).filter(|it| self.wants(it)) {
                    let new = self.new_name(&old).ok().filter(|it| !it.is_within(&self.new_prefix));
                    if let Some(found) = (!old.is_within(&self.prefix)).then_some(old).or(new) {
                        return Ok(Some(found));
                    }
                }
                let Some(last) = through else { break };
                names.after = Some(last);
            }
        }
        Ok(None)
    }

    fn new_name(&self, saved: &StreamName) -> Result<StreamName, StreamOutcome> {
        let name = format!("{}{}", self.new_prefix, &saved.as_str()[self.prefix.len()..]);
        let invalid = |error| StreamOutcome::Failed(format!("its new name is not valid: {error}"));
        let name = StreamName::new(&name).map_err(invalid)?;
        if self.notes.contains(&name) {
            let why = "this restore's note has its name; use --as";
            return Err(StreamOutcome::Failed(why.into()));
        }
        Ok(name)
    }
}

/// The restoring of some streams. `send` makes a batch call, and fails only if no call can succeed.
pub struct StreamRestore<'a, Send> {
    /// The time of day, by the cluster's clock if that is known.
    pub now: Timestamp,
    pub backup: &'a Backup,
    pub reader: BackupReader,
    pub selection: StreamSelection,
    pub send: Send,
}

impl<Send, Sent, Error> StreamRestore<'_, Send>
where
    Send: Fn(Vec<ConditionalItem>) -> Sent,
    Sent: Future<Output = Result<Vec<ItemOutcome>, Error>>,
    Error: From<BackupError>,
{
    /// Finds the live streams that have the names of those to be restored, unless an earlier run has,
    /// or the token may not.
    pub async fn survey(&self) -> Result<Option<StreamSurvey>, Error> {
        let StreamSelection { new_prefix, surveys, .. } = &self.selection;
        if surveys.iter().any(|survey| new_prefix.starts_with(&survey.prefix)) {
            return Ok(None);
        }
        let survey = Mutex::new(Some(StreamSurvey::new(new_prefix.clone())));
        self.for_each_page(async |streams| {
            let names = streams.iter().flat_map(|saved| self.selection.new_name(&saved.name));
            let items = Vec::from_iter(names.map(|name| Item { name, op: Op::Inspect }.into()));
            for items in items.chunks(MAX_ITEMS) {
                for outcome in (self.send)(items.to_vec()).await? {
                    match (outcome, &mut *survey.lock()) {
                        (Ok(Ok(Answer::Found(info))), Some(survey)) => survey.add(info.id),
                        (Err(Rejection(_)), survey) => *survey = None,
                        _ => {}
                    }
                }
            }
            Ok(())
        })
        .await?;
        Ok(survey.into_inner())
    }

    /// Restores the streams, and tells `report` of each by its name in the backup.
    pub async fn run(&self, report: impl Fn(&StreamName, StreamOutcome)) -> Result<(), Error> {
        // The cluster's time may have been behind the clocks that dated the backup.
        let lead = self.backup.time_setting.largest_lead().as_millis() as u64;
        let taken = Timestamp(self.reader.earliest_time().await.0.saturating_sub(lead));
        let taken = taken.min(self.now);
        self.for_each_page(async |streams| {
            let mut waiting = VecDeque::new();
            for saved in streams {
                let name = saved.name.clone();
                match self.begin(saved, taken) {
                    Ok(copy) => waiting.push_back(copy),
                    Err(outcome) => report(&name, outcome),
                }
            }
            while !waiting.is_empty() {
                self.step_group(&mut waiting, &report).await?;
            }
            Ok(())
        })
        .await
    }

    /// Goes through the selected streams of the backup, in several shards at once.
    async fn for_each_page(
        &self,
        visit: impl AsyncFn(Vec<SavedStream>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let visit_shard = async |shard| {
            let mut names = NameRange { prefix: self.selection.prefix.clone(), after: None };
            loop {
                let (page, through) = self.reader.page(shard, &names).await?;
                let mut streams = Vec::new();
                for saved in page {
                    if self.selection.wants(&saved.name) && !self.is_note(&saved).await {
                        streams.push(saved);
                    }
                }
                visit(streams).await?;
                let Some(last) = through else { return Ok(()) };
                names.after = Some(last);
            }
        };
        let shards = stream::iter(self.reader.shards()).map(visit_shard);
        shards.buffer_unordered(PARALLEL_SHARDS).try_collect().await
    }

    /// Whether this is the note of a restore, which is never restored itself.
    async fn is_note(&self, saved: &SavedStream) -> bool {
        let records = saved.head.first..saved.head.next;
        if !saved.name.as_str().ends_with(StreamSelection::NOTE_SUFFIX) || records.is_empty() {
            return false;
        }
        let spans = self.reader.read(saved, records, GROUP_BYTES).await.unwrap_or_default();
        let first = spans.iter().flat_map(|span| span.bodies.records()).next();
        first.is_some_and(|first| StreamSelection::is_note(&saved.name, &first))
    }

    /// Begins the copy of a stream from the backup, which was `taken` at that time.
    fn begin(&self, saved: SavedStream, taken: Timestamp) -> Result<StreamCopy, StreamOutcome> {
        let StreamSelection { overwrite, restore_id, spool, .. } = &self.selection;
        // An expiry or a trim is logged only once somebody looks, so the backup may lack one that was due.
        let head = &saved.head;
        let is_fixed = head.settings().is_some_and(|it| matches!(it.expiry, Expiry::At(_)));
        let skipped = self.backup.time_setting.skipped;
        let at = |now| Context { now, skipped, ..Context::default() };
        let as_of = at(if is_fixed { self.now } else { taken });
        let is_in_use = head.is_tailed() && head.ttl().is_some();
        if !is_in_use && due_expiry_change(head, StreamUsage::default(), &as_of).is_some() {
            return Err(StreamOutcome::Expired);
        }
        let first = match due_retention_trim(head, head.next, &at(taken)) {
            Some(Change::Trim { before, .. }) => before.max(head.first),
            _ => head.first,
        };
        let name = self.selection.new_name(&saved.name)?;
        let Timestamp(time) = self.backup.time;
        let suffix = restore_id.map(|id| format!("-{id}")).unwrap_or_default();
        // A run that began at another record has cut its appends elsewhere, so they are no duplicates of these.
        let start = if first == head.first { String::new() } else { format!("-from-{}", first.0) };
        let producer = format!("restore-{time}-{}{suffix}{start}", head.id);
        let producer = ProducerId::new(&producer).expect("it is short");
        Ok(StreamCopy::new(saved, name, first, producer, *overwrite, spool.as_ref()))
    }

    /// Sends the next op of the first few streams, and puts back those that have more.
    async fn step_group(
        &self,
        waiting: &mut VecDeque<StreamCopy>,
        report: &impl Fn(&StreamName, StreamOutcome),
    ) -> Result<(), Error> {
        let mut group = Vec::new();
        let mut items = Vec::new();
        let mut bytes = 0;
        while bytes < GROUP_BYTES && !waiting.is_empty() {
            let copies = waiting.drain(..waiting.len().min(PARALLEL_READS));
            let reads = copies.map(async |mut copy| (copy.next_item(&self.reader).await, copy));
            for (item, copy) in futures::future::join_all(reads).await {
                match item {
                    Ok(item) => {
                        bytes += item.item.op.bytes();
                        items.push(item);
                        group.push(copy);
                    }
                    Err(error) => {
                        let outcome = StreamOutcome::Failed(error.to_string());
                        copy.end(&outcome).await;
                        report(&copy.saved.name, outcome);
                    }
                }
            }
        }
        for (mut copy, outcome) in group.into_iter().zip((self.send)(items).await?) {
            match copy.note_answer(outcome, &self.selection.surveys) {
                Some(outcome) => {
                    copy.end(&outcome).await;
                    report(&copy.saved.name, outcome);
                }
                None => waiting.push_front(copy),
            }
        }
        Ok(())
    }
}
