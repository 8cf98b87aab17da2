//! `freshet restore --prefix`: writes streams from a backup into a running cluster, as any client could.
//!
//! Each stream is written by an idempotent producer that is named after the backup and the stream, in
//! appends that are cut at the same records every time. So a second run skips what the first has
//! stored, and can tell a stream that it has begun from one that belongs to somebody else.

use std::collections::VecDeque;

use freshet_core::batch::Item;
use freshet_core::listing::NameRange;
use freshet_core::stream::{Answer, Append, Expiry, Op, Outcome, ProducerId, Refusal, Stamp};
use freshet_core::{Bodies, HashRange, Seq, StreamName, Timestamp};
use freshet_host::Host;
use freshet_storage::ReadError;
use freshet_storage::backup::{Backup, BackupError, BackupReader, SavedStream};
use futures::{StreamExt, TryStreamExt, stream};

/// An append is ended before it passes this size, unless it has no record yet.
const APPEND_BYTES: usize = 1 << 20;
/// The most shards whose streams are restored at once.
const PARALLEL_SHARDS: usize = 16;
/// The streams of a shard are restored in groups, with one batch call for an append of each. A group
/// has at most this many records of its streams' next appends, so many small streams or few large ones.
const GROUP_BYTES: usize = 8 << 20;
/// The most streams of a shard whose records are being read at once.
const PARALLEL_READS: usize = 16;

/// Which streams to restore, and how.
pub struct StreamSelection {
    pub prefix: String,
    /// What replaces the prefix in their names.
    pub new_prefix: String,
    /// Whether to delete a live stream that has one of those names.
    pub overwrite: bool,
}

impl StreamSelection {
    /// The cluster's own streams are restored only by name. Otherwise restoring all streams would undo
    /// the revocations and the usage since the backup.
    fn wants(&self, name: &StreamName) -> bool {
        let is_system = |text: &str| text.starts_with(StreamName::SYSTEM_PREFIX);
        !is_system(name.as_str()) || is_system(&self.prefix)
    }
}

/// What became of one stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamOutcome {
    Restored,
    /// An earlier run has restored all of it.
    RestoredBefore,
    /// Another stream has the name, and is left as it is.
    NameTaken,
    /// Its fixed time of expiry has passed.
    Expired,
    Failed(String),
}

/// The restoring of some streams. `send` makes a batch call, and fails only if no call can succeed.
pub struct StreamRestore<'a, Send> {
    pub host: Host,
    pub backup: &'a Backup,
    pub reader: BackupReader,
    pub selection: StreamSelection,
    pub send: Send,
}

/// A stream whose appends are under way.
struct StreamCopy {
    saved: SavedStream,
    name: StreamName,
    stamp: Stamp,
    /// The first record of the next append.
    next: Seq,
    /// The records from `next` on that have been read.
    records: VecDeque<Bodies>,
    /// The highest counter that the cluster is known to have stored.
    stored: Option<u64>,
    has_written: bool,
}

impl<Send, Sent, Error> StreamRestore<'_, Send>
where
    Send: Fn(Vec<Item>) -> Sent,
    Sent: Future<Output = Result<Vec<Outcome>, Error>>,
    Error: From<BackupError>,
{
    /// Restores the streams, and tells `report` of each by its name in the backup.
    pub async fn run(&self, report: impl Fn(&StreamName, StreamOutcome)) -> Result<(), Error> {
        let shards = stream::iter(self.reader.shards()).map(|it| self.restore_shard(it, &report));
        shards.buffer_unordered(PARALLEL_SHARDS).try_collect().await
    }

    async fn restore_shard(
        &self,
        shard: HashRange,
        report: &impl Fn(&StreamName, StreamOutcome),
    ) -> Result<(), Error> {
        let mut names = NameRange { prefix: self.selection.prefix.clone(), after: None };
        loop {
            let (streams, through) = self.reader.page(shard, &names).await?;
            let mut waiting = VecDeque::new();
            for saved in streams.into_iter().filter(|saved| self.selection.wants(&saved.name)) {
                let name = saved.name.clone();
                match self.begin(saved) {
                    Ok(copy) => waiting.push_back(copy),
                    Err(outcome) => report(&name, outcome),
                }
            }
            while !waiting.is_empty() {
                self.append_to_group(&mut waiting, report).await?;
            }
            let Some(last) = through else { return Ok(()) };
            names.after = Some(last);
        }
    }

    fn begin(&self, saved: SavedStream) -> Result<StreamCopy, StreamOutcome> {
        let StreamSelection { prefix, new_prefix, .. } = &self.selection;
        let expiry = saved.head.settings().map(|settings| settings.expiry);
        if matches!(expiry, Some(Expiry::At(deadline)) if deadline <= self.host.wall()) {
            return Err(StreamOutcome::Expired);
        }
        let name =
            StreamName::new(&format!("{new_prefix}{}", &saved.name.as_str()[prefix.len()..]))
                .map_err(|error| {
                    StreamOutcome::Failed(format!("its new name is not valid: {error}"))
                })?;
        let Timestamp(time) = self.backup.time;
        let producer = ProducerId::new(&format!("restore-{time}-{}", saved.head.id));
        Ok(StreamCopy {
            name,
            stamp: Stamp { producer: producer.expect("it is short"), epoch: 0, counter: 0 },
            next: saved.head.first,
            saved,
            records: VecDeque::new(),
            stored: None,
            has_written: false,
        })
    }

    /// Sends the next append of the first few streams, and puts back those that have more.
    async fn append_to_group(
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
                        bytes += item.op.bytes();
                        items.push(item);
                        group.push(copy);
                    }
                    Err(error) => {
                        report(&copy.saved.name, StreamOutcome::Failed(error.to_string()))
                    }
                }
            }
        }
        for (mut copy, outcome) in group.into_iter().zip(self.send_over_live_streams(items).await?)
        {
            match copy.note_answer(outcome) {
                Some(outcome) => report(&copy.saved.name, outcome),
                None => waiting.push_front(copy),
            }
        }
        Ok(())
    }

    /// Sends the items. If it is allowed, deletes the streams that are in the way, and tries those again.
    async fn send_over_live_streams(&self, items: Vec<Item>) -> Result<Vec<Outcome>, Error> {
        let mut outcomes = (self.send)(items.clone()).await?;
        let is_blocked = |&index: &usize| outcomes[index] == Err(Refusal::Exists);
        let blocked = Vec::from_iter((0..items.len()).filter(is_blocked));
        if self.selection.overwrite && !blocked.is_empty() {
            let again = Vec::from_iter(blocked.iter().map(|&index| items[index].clone()));
            let deletions = again.iter().map(|it| Item { name: it.name.clone(), op: Op::Delete });
            // A deletion that has failed shows in the second attempt.
            (self.send)(deletions.collect()).await?;
            for (index, outcome) in blocked.into_iter().zip((self.send)(again).await?) {
                outcomes[index] = match outcome {
                    Err(Refusal::Exists) => Err(Refusal::Unavailable),
                    outcome => outcome,
                };
            }
        }
        Ok(outcomes)
    }
}

impl StreamCopy {
    fn is_at_end(&self) -> bool {
        self.next == self.saved.head.next
    }

    /// The next append that is not known to be stored, or else the last.
    async fn next_item(&mut self, reader: &BackupReader) -> Result<Item, ReadError> {
        loop {
            let first = self.next;
            let bodies = self.take_records(reader).await?;
            let stamp = self.stamp.clone();
            self.stamp.counter += 1;
            if Some(stamp.counter) <= self.stored && !self.is_at_end() {
                continue;
            }
            let head = &self.saved.head;
            let settings = head.settings().expect("only live streams are listed");
            let is_first = stamp.counter == 0;
            let append = Append {
                content_type: settings.content_type.clone(),
                bodies,
                stamp: Some(stamp),
                writer_seq: head.writer_seq.clone().filter(|_| self.is_at_end()),
                if_next: Some(first),
                or_create: is_first.then_some(settings.expiry),
                retention: settings.retention,
                close: head.closed && self.is_at_end(),
            };
            let op = if is_first { Op::Import(append) } else { Op::Append(append) };
            return Ok(Item { name: self.name.clone(), op });
        }
    }

    /// The records of one append. Where it ends depends on nothing but the records' sizes.
    async fn take_records(&mut self, reader: &BackupReader) -> Result<Bodies, ReadError> {
        let mut taken = Vec::new();
        let mut bytes = 0;
        while !self.is_at_end() && taken.len() < Bodies::MAX_APPEND_RECORDS {
            if self.records.is_empty() {
                let unread = self.next..self.saved.head.next;
                for span in reader.read(&self.saved, unread, APPEND_BYTES).await? {
                    self.records.extend(span.bodies.split());
                }
            }
            let fits = |record: &mut Bodies| {
                taken.is_empty() || bytes + record.packed().len() <= APPEND_BYTES
            };
            let Some(record) = self.records.pop_front_if(fits) else { break };
            bytes += record.packed().len();
            taken.push(record);
            self.next = self.next + 1;
        }
        let records = taken.iter().flat_map(Bodies::records);
        Ok(Bodies::from_records(records).expect("each was a record before"))
    }

    /// Takes in the answer to the last append. Returns the stream's outcome, unless appends remain.
    fn note_answer(&mut self, answer: Outcome) -> Option<StreamOutcome> {
        let failure = match answer {
            Ok(Answer::Appended(ack)) => {
                self.stored = ack.highest_counter;
                self.has_written |= !ack.duplicate;
                return self.is_at_end().then_some(match self.has_written {
                    true => StreamOutcome::Restored,
                    false => StreamOutcome::RestoredBefore,
                });
            }
            Err(Refusal::Exists) => return Some(StreamOutcome::NameTaken),
            Err(Refusal::Gone) => {
                "the name is kept for the forks of a deleted stream; delete those, or use --as"
                    .into()
            }
            Err(Refusal::NotNext { .. } | Refusal::Closed { .. }) => {
                "another client wrote to it before it was complete; delete it, and run this again"
                    .into()
            }
            Err(refusal) => refusal.to_string(),
            Ok(other) => format!("an append was answered with {other:?}"),
        };
        Some(StreamOutcome::Failed(failure))
    }
}
