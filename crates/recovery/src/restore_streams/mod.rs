//! `freshet restore --prefix`: writes streams from a backup into a running cluster, as any client could.
//!
//! Each stream is written by an idempotent producer that is named after the backup, the stream and the
//! restore, in appends that are cut at the same records every time. So a second run skips what the first has
//! stored, and can tell a stream that it has begun from one that belongs to somebody else.
//!
//! An erasure may come at any time, and the restore may be killed at any time. Their steps have these orders:
//!
//! | Erasure | Restore of a stream |
//! |---|---|
//! | Logs the name or prefix | Looks the name up |
//! | Fences it | Links a fork to its ancestors' names |
//! | Finds the streams and links | Reads the erasure log |
//! | Deletes them, or fences a link's free name | Imports, on condition that the name has not been fenced since the look-up |
//!
//! So the restore learns of the erasure in time, or its import is refused, or the erasure finds the stream.

mod copy;
mod erasures;
mod fences;
mod own_copies;
mod redo;
mod survey;

use std::collections::{BTreeSet, VecDeque};

use freshet_core::batch::{ConditionalItem, Item, MAX_ITEMS};
use freshet_core::erasure::RestoredFork;
use freshet_core::listing::NameRange;
use freshet_core::stream::fork::AncestorNames;
use freshet_core::stream::{
    Answer, Change, ClockSteps, Context, NotKept, OffsetTerm, Op, ProducerId, SavedHead,
    StreamUsage, due_expiry_change, due_retention_trim,
};
use freshet_core::{HashSeed, Record, StreamId, StreamName, Timestamp, erasure_log};
use freshet_storage::backup::{
    Ancestry, Backup, BackupError, BackupReader, BackupSource, BackupStore, ErasedStreams,
    SavedStream, Spool,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use self::copy::StreamCopy;
pub use self::copy::{ItemOutcome, RESTORED_HEADER, Rejection, StreamOutcome};
use self::erasures::ErasureWatch;
pub use self::redo::finish_spooled;
pub use self::survey::StreamSurvey;

/// The most shards whose streams are restored at once.
const PARALLEL_SHARDS: usize = 16;
/// The streams of a shard are restored in groups, with one batch call for an append of each. A group
/// has at most this many records of its streams' next appends, so many small streams or few large ones.
const GROUP_BYTES: usize = 8 << 20;
/// The most streams of a shard whose records are being read at once.
const PARALLEL_READS: usize = 16;

const NOT_FINALISED: &str = "the live stream is left as it is, since a node of 0.4.0 would not keep it for an undo. \
    Finalise the upgrade, or delete the stream with `freshet rm`, which keeps it, and run this again";

/// Which streams to restore, and how.
#[derive(Default)]
pub struct StreamSelection {
    pub prefix: String,
    /// What replaces the prefix in their names.
    pub new_prefix: String,
    /// Whether to delete a live stream that has one of those names.
    pub overwrite: bool,
    /// Whether an owner may be of release 0.4.0, which keeps no stream that it replaces. No stream is replaced then.
    pub has_old_owners: bool,
    pub erased: ErasedStreams,
    /// The bucket of the cluster that served last, which knows the latest erasures. `None` if that is the cluster that
    /// is written to, or is lost.
    pub original: Option<BackupSource>,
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
    /// the revocations and the usage since the backup. The erasure log never goes back.
    fn wants(&self, name: &StreamName) -> bool {
        let is_system = |text: &str| text.starts_with(StreamName::SYSTEM_PREFIX);
        name.as_str() != erasure_log::NAME && (!is_system(name.as_str()) || is_system(&self.prefix))
    }

    /// The old or the new name of a selected stream, if its prefix ends inside one of that name's segments.
    pub async fn find_neighbour(
        &self,
        reader: &BackupReader,
    ) -> Result<Option<StreamName>, BackupError> {
        if [&self.prefix, &self.new_prefix].iter().all(|it| it.is_empty() || it.ends_with('/')) {
            return Ok(None);
        }
        let mut heads = reader.all_heads(&self.prefix);
        while let Some(SavedStream { name: old, head }) = heads.try_next().await? {
            if head.settings().is_none() || !self.wants(&old) {
                continue;
            }
            let new = self.new_name(&old).ok().filter(|it| !it.is_within(&self.new_prefix));
            if let Some(found) = (!old.is_within(&self.prefix)).then_some(old).or(new) {
                return Ok(Some(found));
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

/// A stream that is being restored.
struct RestoringStream {
    copy: StreamCopy,
    /// Its ancestors, whose erasure covers it, each with its ID in the backup.
    ancestors: BTreeSet<(StreamName, StreamId)>,
    /// The same under their new names, and the stream itself under its own.
    new_names: BTreeSet<(StreamName, StreamId)>,
    /// Its old name, and the old and new names of its ancestors, until it has been linked to them with its stream in place.
    unlinked: BTreeSet<StreamName>,
}

impl RestoringStream {
    fn is_erased(&self, erasures: Option<&ErasureWatch>) -> bool {
        self.erased_outcome(erasures).is_some()
    }

    /// The outcome of a stream that an erasure keeps out.
    fn erased_outcome(&self, erasures: Option<&ErasureWatch>) -> Option<StreamOutcome> {
        let (known, saved) = (&erasures?.known, &self.copy.saved);
        if known.cover(saved, &self.ancestors) {
            return Some(StreamOutcome::Erased);
        }
        known.cover_new_names(&self.new_names).then_some(StreamOutcome::NewNameErased)
    }
}

/// A stream whose latest op has been answered, with its outcome if that was its last.
type Stepped = (RestoringStream, Option<StreamOutcome>);

/// The restoring of some streams. `send` makes a batch call, and fails only if no call can succeed. `link` tells
/// the cluster of restored forks.
pub struct StreamRestore<'a, Send, Link> {
    /// The time of day, by the cluster's clock if that is known.
    pub now: Timestamp,
    /// The cluster's, which need not be that of the backup.
    pub seed: HashSeed,
    pub backups: &'a BackupStore,
    pub backup: &'a Backup,
    pub reader: BackupReader,
    pub selection: StreamSelection,
    pub send: Send,
    pub link: Link,
}

impl<Send, Link, Error> StreamRestore<'_, Send, Link>
where
    Send: AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, Error>,
    Link: AsyncFn(Vec<RestoredFork>) -> Result<(), Error>,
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
        let taken = self.reader.earliest_time().await.min(self.now);
        let ancestry = Ancestry::read(&self.reader).await;
        let (ancestry, erasures) = match self.selection.erased {
            ErasedStreams::LeaveOut => {
                let ancestry =
                    ancestry.map_err(|it| BackupError::UnknownErasures(it.to_string()))?;
                let (from, original) =
                    ((self.backups, self.backup), self.selection.original.as_ref());
                let watch =
                    ErasureWatch::begin(from, original, &self.reader, self.seed, &self.send);
                (ancestry, Some(watch.await?))
            }
            ErasedStreams::Include => (ancestry.unwrap_or_default(), None),
        };
        let erasures = erasures.as_ref();
        self.for_each_page(async |streams| {
            let begin = async |saved: SavedStream| {
                let name = saved.name.clone();
                Ok::<_, Error>(match self.has_expired(&saved, taken).await? {
                    true => (name, Err(StreamOutcome::Expired)),
                    false => (name, self.begin_with_ancestors(saved, taken, &ancestry).await),
                })
            };
            let mut begun = stream::iter(streams).map(begin).buffered(PARALLEL_READS);
            let mut waiting = VecDeque::new();
            let mut erased = Vec::new();
            while let Some((name, stream)) = begun.try_next().await? {
                match stream {
                    Ok(stream) if stream.is_erased(erasures) => erased.push((stream, None)),
                    Ok(stream) => waiting.push_back(stream),
                    Err(outcome) => report(&name, outcome),
                }
            }
            for group in erased.chunks_mut(MAX_ITEMS) {
                self.report_erased(group, erasures, &report).await?;
            }
            while !waiting.is_empty() {
                let mut group = self.step_group(&mut waiting, erasures).await?;
                self.link_forks(&mut group).await?;
                self.withdraw_erased(&mut group, erasures).await?;
                for (stream, outcome) in group {
                    match outcome {
                        Some(outcome) => {
                            stream.copy.end(&outcome).await;
                            report(&stream.copy.saved.name, outcome);
                        }
                        None => waiting.push_front(stream),
                    }
                }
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

    /// An expiry is logged only once somebody looks, so the backup may lack one that was due when it was `taken`.
    async fn has_expired(&self, saved: &SavedStream, taken: Timestamp) -> Result<bool, Error> {
        let SavedStream { name, head } = saved;
        let outages = self.backup.outages_of(name);
        let knows_last_service = outages.is_open_ended();
        let usage = StreamUsage { outages, ..StreamUsage::default() };
        let is_due = |now| due_expiry_change(head, usage, &self.context_at(now)).is_some();
        if head.ttl().is_none() {
            return Ok(is_due(self.now));
        } else if head.is_tailed() || !is_due(taken) {
            return Ok(false);
        } else if knows_last_service {
            return Ok(true);
        }
        // A backup of release 0.3.0 or earlier does not tell whether any node was running when it was taken.
        let item = Item { name: name.clone(), op: Op::Inspect };
        let live = (self.send)(vec![item.into()]).await?.remove(0);
        Ok(!matches!(live, Ok(Ok(Answer::Found(info))) if info.id == head.id))
    }

    fn context_at(&self, now: Timestamp) -> Context<'static> {
        let steps =
            ClockSteps { skipped: self.backup.time_setting.skipped, ..ClockSteps::default() };
        let clock_lag = self.backup.time_setting.largest_lag();
        Context { now, steps, clock_lag, ..Context::default() }
    }

    async fn begin_with_ancestors(
        &self,
        saved: SavedStream,
        taken: Timestamp,
        ancestry: &Ancestry,
    ) -> Result<RestoringStream, StreamOutcome> {
        let ancestors = ancestry.ancestors_of(&self.reader, &saved).await;
        // To an erasure, a copy under another name is a fork of its original. Only an overwrite can lose its
        // first link, and so must begin that copy empty too.
        let StreamSelection { prefix, new_prefix, restore_id, .. } = &self.selection;
        let is_fork = prefix != new_prefix && restore_id.is_some()
            || ancestors.as_ref().is_ok_and(|it| !it.is_empty());
        let mut copy = self.begin(saved, taken, is_fork)?;
        let ancestors = ancestors.map_err(|error| StreamOutcome::Failed(error.to_string()))?;
        let renamed = |name: &StreamName| {
            let selected = Some(name).filter(|it| it.as_str().starts_with(&self.selection.prefix));
            selected.and_then(|it| self.selection.new_name(it).ok()).unwrap_or_else(|| name.clone())
        };
        let mut new_names = Vec::from_iter(ancestors.iter().map(|(name, id)| (renamed(name), *id)));
        let linked = new_names.iter().chain(&ancestors).map(|(name, _)| name);
        let linked = linked.chain([&copy.saved.name]).filter(|name| **name != copy.name);
        let unlinked = BTreeSet::from_iter(linked.cloned());
        let bytes: usize = unlinked.iter().map(AncestorNames::bytes_of).sum();
        if bytes > SavedHead::MAX_ANCESTOR_BYTES {
            let why = "its ancestors have had too many names; restore a new cluster instead";
            return Err(StreamOutcome::Failed(why.to_owned()));
        }
        let era = self.reader.era_of(&copy.saved.name);
        copy.import_head(era, unlinked.iter().cloned().collect());
        new_names.push((copy.name.clone(), copy.saved.head.id));
        Ok(RestoringStream {
            copy,
            ancestors,
            new_names: new_names.into_iter().collect(),
            unlinked,
        })
    }

    /// Begins the copy of a stream from the backup, which was `taken` at that time.
    fn begin(
        &self,
        saved: SavedStream,
        taken: Timestamp,
        is_fork: bool,
    ) -> Result<StreamCopy, StreamOutcome> {
        let StreamSelection { overwrite, restore_id, spool, .. } = &self.selection;
        let head = &saved.head;
        if head.unfinished_restore(self.reader.era_of(&saved.name)).is_some() {
            let why = "this backup has only a part of it, since it was being restored then; use an earlier or a later backup";
            return Err(StreamOutcome::Failed(why.to_owned()));
        }
        // Like an expiry, a trim may have been due and not logged.
        let first = match due_retention_trim(head, head.next, &self.context_at(taken)) {
            Some(Change::Trim { before, .. }) => before.max(head.first),
            _ => head.first,
        };
        let name = self.selection.new_name(&saved.name)?;
        let Timestamp(time) = self.backup.time;
        let suffix = restore_id.map(|id| format!("-{id}")).unwrap_or_default();
        // A run that began at another record has cut its appends elsewhere, so they are no duplicates of these.
        let start = if first == head.first { String::new() } else { format!("-from-{}", first.0) };
        // Release 0.1.0 has cut a fork's appends elsewhere too.
        let kind = if is_fork { "-fork" } else { "" };
        let producer = format!("restore-{time}-{}{suffix}{start}{kind}", head.id);
        let producer = ProducerId::new(&producer).expect("it is short");
        Ok(StreamCopy::new(saved, name, first, producer, is_fork, *overwrite, spool.as_ref()))
    }

    /// Takes the first few streams, and sends the next op of each that is not known to be erased.
    async fn step_group(
        &self,
        waiting: &mut VecDeque<RestoringStream>,
        erasures: Option<&ErasureWatch<'_>>,
    ) -> Result<Vec<Stepped>, Error> {
        let mut group = Vec::new();
        let mut sent = Vec::new();
        let mut items = Vec::new();
        let mut bytes = 0;
        while bytes < GROUP_BYTES && !waiting.is_empty() {
            let streams = waiting.drain(..waiting.len().min(PARALLEL_READS));
            let reads = streams.map(async |mut it| (it.copy.next_item(&self.reader).await, it));
            for (item, stream) in futures::future::join_all(reads).await {
                match item {
                    _ if stream.is_erased(erasures) => group.push((stream, None)),
                    Ok(item) => {
                        bytes += item.item.op.bytes();
                        if let Some(OffsetTerm::Restores(saved)) = item.offsets.as_deref() {
                            bytes += saved.bytes();
                        }
                        items.push(item);
                        sent.push(stream);
                    }
                    Err(error) => {
                        group.push((stream, Some(StreamOutcome::Failed(error.to_string()))))
                    }
                }
            }
        }
        for (mut stream, answer) in sent.into_iter().zip((self.send)(items).await?) {
            let outcome = stream.copy.note_answer(answer, &self.selection.surveys);
            let is_refused = self.selection.has_old_owners && stream.copy.is_about_to_replace();
            let refusal = || StreamOutcome::Failed(NOT_FINALISED.to_owned());
            let outcome = outcome.or_else(|| is_refused.then(refusal));
            group.push((stream, outcome));
        }
        Ok(group)
    }

    /// Reports streams that were erased before this run came to them. An earlier run's copy is left as it is: the
    /// erasure is unfinished or may not delete that copy, or somebody wanted it back.
    async fn report_erased(
        &self,
        group: &mut [Stepped],
        erasures: Option<&ErasureWatch<'_>>,
        report: &impl Fn(&StreamName, StreamOutcome),
    ) -> Result<(), Error> {
        let group = Vec::from_iter(group);
        let found = self.send_to_own_copies(&group, Op::Inspect).await?;
        for ((stream, _), found) in group.into_iter().zip(found) {
            let outcome = match found {
                Ok(None) => stream.erased_outcome(erasures).expect("no erasure is forgotten"),
                Ok(Some(_)) => {
                    tracing::warn!(
                        "{} has been erased since the backup, yet an earlier run's copy is live. \
                         Unless that is wanted, repeat the erasure",
                        stream.copy.name
                    );
                    StreamOutcome::NameTaken
                }
                Err(why) => StreamOutcome::Failed(why),
            };
            report(&stream.copy.saved.name, outcome);
        }
        Ok(())
    }

    /// Links forks to their ancestors' names, before their imports and once more before their first records. While
    /// the stream that a fork is to replace has the name, a check can drop the link without fencing that name.
    async fn link_forks(&self, group: &mut [Stepped]) -> Result<(), Error> {
        let mut forks = Vec::new();
        for (RestoringStream { copy, unlinked, .. }, _) in group {
            let ancestors = match copy.is_begun() {
                true => std::mem::take(unlinked),
                false if copy.is_about_to_begin() => unlinked.clone(),
                false => continue,
            };
            let id = copy.link_id(self.reader.era_of(&copy.saved.name));
            let fork_of = |ancestor| RestoredFork { name: copy.name.clone(), id, ancestor };
            forks.extend(ancestors.into_iter().map(fork_of));
        }
        if forks.is_empty() { Ok(()) } else { (self.link)(forks).await }
    }

    /// Ends the streams that have been erased by now, and deletes those to which this run has written.
    async fn withdraw_erased(
        &self,
        group: &mut [Stepped],
        erasures: Option<&ErasureWatch<'_>>,
    ) -> Result<(), Error> {
        let Some(watch) = erasures else { return Ok(()) };
        watch.catch_up(&self.send).await?;
        let mut erased = Vec::from_iter(group.iter_mut().filter(|(it, _)| it.is_erased(erasures)));
        erased.iter_mut().for_each(|(stream, outcome)| *outcome = stream.erased_outcome(erasures));
        erased.retain(|(stream, _)| stream.copy.has_new_appends());
        // Unlike a plain deletion, this one cannot be undone. Nor can that of a stream with forks, which it leaves.
        let unforked = self.send_to_own_copies(&erased, Op::DeleteUnlessForked).await?;
        let was_forked = unforked.iter().any(|it| matches!(it, Ok(Some(Answer::Found(_)))));
        let deleted = match was_forked {
            true => self.send_to_own_copies(&erased, Op::Delete).await?,
            false => unforked,
        };
        for ((_, outcome), deleted) in erased.into_iter().zip(deleted) {
            // Its last fork may have gone between the two.
            let is_kept = was_forked
                && matches!(
                    deleted,
                    Ok(Some(Answer::Deleted | Answer::DeletedForGood(NotKept::Oldest)))
                );
            if let Some(why) =
                deleted.err().or(is_kept.then(|| "its deletion can be undone".into()))
            {
                let advice =
                    format!("it was erased while it was being restored; erase it again: {why}");
                *outcome = Some(StreamOutcome::Failed(advice));
            }
        }
        Ok(())
    }

    /// Sends `op` to the stream that each copy has begun, and to no other of its name. An answer is `None` if that
    /// stream is gone.
    async fn send_to_own_copies(
        &self,
        streams: &[&mut Stepped],
        op: Op,
    ) -> Result<Vec<Result<Option<Answer>, String>>, Error> {
        let copies = Vec::from_iter(streams.iter().map(|(stream, _)| &stream.copy));
        own_copies::send_to(&copies, op, &self.send).await
    }
}
