//! The restoring of one stream, an op at a time.
//!
//! To overwrite, it looks the live stream up *before* it learns that this is not its own copy, and
//! replaces only the stream that it has looked up. So however late that op is sent or arrives, it
//! deletes nothing that another run has restored meanwhile.

use std::collections::VecDeque;
use std::ops::Range;

use freshet_core::batch::{self, ConditionalItem, Invalid, Item};
use freshet_core::stream::fork::{StreamAncestry, copy_id};
use freshet_core::stream::{
    Answer, Append, FencePage, OffsetTerm, Op, Outcome, ProducerId, Refusal, SavedHead, Stamp,
};
use freshet_core::{
    Bodies, Era, Headers, LogicalTime, Offset, Record, Seq, StreamId, StreamName, StreamTag,
};
use freshet_storage::ReadError;
use freshet_storage::backup::{
    BackupReader, SavedStream, Spool, SpoolError, SpooledCopy, SpooledOp,
};

use super::fences;
use super::survey::StreamSurvey;

/// An append is ended before it passes this size, unless it has no record yet.
const APPEND_BYTES: usize = 1 << 20;

/// The header that a restore adds to a subscription's states, so that the subscription is paused.
pub const RESTORED_HEADER: &str = "freshet-restored";

/// What became of one stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamOutcome {
    Restored,
    /// An earlier run has restored all of it.
    RestoredBefore,
    /// Another stream has the name, and is left as it is.
    NameTaken,
    /// A stream with the name has been created since the restore began, and is left as it is.
    CreatedSince,
    /// Its fixed time of expiry has passed, or its TTL had run out before the backup.
    Expired,
    /// It has been erased since the backup, by its name or with an ancestor.
    Erased,
    /// Only its new name or an ancestor's has been erased since the backup. That may have been meant for an
    /// earlier copy of this stream.
    NewNameErased,
    Failed(String),
}

/// What came of one item of a batch call.
pub type ItemOutcome = Result<Outcome, Rejection>;

/// Why a node has let an item reach no stream, for its size or the token's rights.
pub struct Rejection(pub String);

/// Why a saved stream cannot be copied.
#[derive(Debug, thiserror::Error)]
pub(super) enum CopyError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("the live stream is left as it is, since the backup is not held and {0}")]
    Spool(#[from] SpoolError),
}

pub(super) struct StreamCopy {
    pub saved: SavedStream,
    pub name: StreamName,
    /// The first record that the backup's retention had not removed.
    first: Seq,
    producer: ProducerId,
    /// Whether the first append has no records. A fork gets none until an erasure of its ancestors can find it.
    begins_empty: bool,
    /// What the import takes over of the saved head, once its ancestors are known.
    saved_head: Option<SavedHead>,
    live: LiveStream,
    /// What the latest look-up has given. The import is conditional on it, so that it outlasts no erasure.
    last_deletion: LogicalTime,
    step: CopyStep,
    written: CopyPosition,
    /// What is left to send of the ops that show whether the cluster will take the copy.
    probes: Vec<Op>,
    /// Where its ops are kept, if the backup is not held.
    spooled: Option<SpooledCopy>,
    has_spooled: bool,
}

/// What is known of a stream that may be in the copy's way.
#[derive(Clone, Copy, PartialEq)]
enum LiveStream {
    /// It is not to be replaced.
    Kept,
    /// The look-up found none, or one that is newer than the restore.
    Newer,
    Found {
        last_deletion: LogicalTime,
    },
    /// It has been replaced or deleted, or that is in doubt.
    Replaced,
}

#[derive(Clone, Copy, PartialEq)]
enum CopyStep {
    /// Asking which stream has the name.
    LookUp,
    /// Asking for the import's condition, whether or not a stream has the name.
    LookUpName,
    /// Appending the records, and skipping the numbers that are lost.
    Write,
    /// Asking whether the live stream is older than the restore.
    Inspect,
    /// Going through all of the copy without sending it.
    Rehearse,
    /// Sending the probes, and then the first append in place of the live stream.
    Probe,
    /// Waiting for the answer to that append.
    Replace,
}

/// How far the writing has got.
#[derive(Default)]
struct CopyPosition {
    /// The counter of the next append.
    counter: u64,
    /// The first number of the next op.
    next: Seq,
    /// What has been read from `next` on.
    ahead: VecDeque<SavedPart>,
    /// The highest counter that the cluster is known to have stored.
    stored: Option<u64>,
    /// Whether the append with the stream's last `Stream-Seq` has been made.
    has_writer_seq: bool,
    has_closed: bool,
    /// The last producer in the pages of fences so far.
    last_fenced: Option<ProducerId>,
    has_last_fences: bool,
    has_new_appends: bool,
}

impl CopyPosition {
    fn at(first: Seq) -> Self {
        Self { next: first, ..Self::default() }
    }
}

enum SavedPart {
    Record(Bodies),
    Lost(Range<Seq>),
}

impl SavedPart {
    /// Adds the header to a subscription's state, which has none of its own. What is too large for it is no state.
    fn mark_as_restored(&mut self) {
        let Self::Record(state) = self else { return };
        let headers = Headers::new([(RESTORED_HEADER, "1")]).expect("it is short");
        let marked =
            state.records().map(|it| Record { headers: headers.borrowed(), body: it.body });
        if let Ok(marked) = Bodies::from_records(marked) {
            *state = marked;
        }
    }
}

impl StreamCopy {
    pub fn new(
        saved: SavedStream,
        name: StreamName,
        first: Seq,
        producer: ProducerId,
        begins_empty: bool,
        overwrite: bool,
        spool: Option<&Spool>,
    ) -> Self {
        let written = CopyPosition::at(first);
        let step = if overwrite { CopyStep::LookUp } else { CopyStep::LookUpName };
        let live = LiveStream::Kept;
        let spooled = spool.map(|spool| spool.copy_of(&name, &producer));
        let probes = Vec::new();
        Self {
            saved,
            name,
            first,
            producer,
            begins_empty,
            saved_head: None,
            live,
            last_deletion: LogicalTime::default(),
            step,
            written,
            probes,
            spooled,
            has_spooled: false,
        }
    }

    /// Has the copy take over the saved head, which is of this `era`. An erasure of any of the `ancestors` deletes it.
    pub fn import_head(&mut self, era: Era, ancestors: Vec<StreamName>) {
        let (head, fences) = (&self.saved.head, fences::of_head(&self.saved));
        self.saved_head = Some(SavedHead {
            originals: self.originals(era),
            ancestors,
            end: head.next,
            closed: head.closed,
            annotations: head.activity().annotations,
            has_more_fences: fences.is_none(),
            fences: fences.unwrap_or_default(),
        });
    }

    fn originals(&self, era: Era) -> Vec<Offset> {
        let mut originals = self.saved.head.originals_of_copy(era);
        originals.truncate(StreamAncestry::MAX_ORIGINALS);
        originals
    }

    /// Whether the stream has taken one of its appends, from this run or an earlier one.
    pub fn is_begun(&self) -> bool {
        self.written.stored.is_some()
    }

    /// Whether its name has just been looked up, so that its next op may create the stream.
    pub fn is_about_to_begin(&self) -> bool {
        self.step == CopyStep::Write && self.written.counter == 0
    }

    /// Whether it has found a live stream that it is to replace, and has not touched that yet.
    pub fn is_about_to_replace(&self) -> bool {
        self.step == CopyStep::Rehearse
    }

    /// The ID under which its ancestors' names are to refer to it. The `era` is the saved stream's.
    pub fn link_id(&self, era: Era) -> StreamId {
        let condition = (!self.is_begun()).then_some(self.last_deletion);
        copy_id(StreamTag::in_era(self.saved.head.id, era), &self.name, condition)
    }

    pub fn has_new_appends(&self) -> bool {
        self.written.has_new_appends
    }

    /// An append that changes nothing. Only the stream that this copy has begun takes it, as a duplicate.
    pub fn proof(&self) -> Op {
        let stamp = Some(Stamp { producer: self.producer.clone(), epoch: 0, counter: 0 });
        let bodies = Bodies::one(b"0").expect("it is short");
        Op::Append(Append { bodies, stamp, if_next: Some(Seq(u64::MAX)), ..Append::default() })
    }

    /// Removes what it has spooled, unless that may be needed to finish the stream.
    pub async fn end(&self, outcome: &StreamOutcome) {
        let is_unfinished =
            matches!(outcome, StreamOutcome::Failed(_)) && self.live == LiveStream::Replaced;
        if let Some(spooled) = self.spooled.as_ref().filter(|_| self.has_spooled && !is_unfinished)
        {
            spooled.remove().await;
        }
    }

    pub async fn next_item(&mut self, reader: &BackupReader) -> Result<ConditionalItem, CopyError> {
        if self.step == CopyStep::Rehearse {
            self.probes = self.rehearse(reader).await?;
            self.step = CopyStep::Probe;
        }
        let op = match self.step {
            CopyStep::LookUp => Op::LookUpToReplace,
            CopyStep::LookUpName => Op::LookUpName,
            CopyStep::Write => self.next_write(reader).await?,
            CopyStep::Inspect => Op::Inspect,
            CopyStep::Rehearse | CopyStep::Probe | CopyStep::Replace => match self.probes.pop() {
                Some(probe) => probe,
                None => {
                    self.step = CopyStep::Replace;
                    Op::Replace(self.next_append(reader).await?)
                }
            },
        };
        let last_deletion = match (self.step, self.live) {
            (CopyStep::Replace, LiveStream::Found { last_deletion }) => Some(last_deletion),
            _ => matches!(op, Op::Import(_)).then_some(self.last_deletion),
        };
        let era = reader.era_of(&self.saved.name);
        let offsets = matches!(op, Op::Import(_) | Op::Replace(_)).then(|| {
            Box::new(match &self.saved_head {
                Some(saved) => OffsetTerm::Restores(saved.clone()),
                None => OffsetTerm::CopyOf(self.originals(era)),
            })
        });
        Ok(ConditionalItem {
            item: Item { name: self.name.clone(), op },
            last_deletion,
            offsets,
            annotate: None,
        })
    }

    /// Takes in the answer to the last item. Returns the stream's outcome, unless items remain.
    pub fn note_answer(
        &mut self,
        answer: ItemOutcome,
        surveys: &[StreamSurvey],
    ) -> Option<StreamOutcome> {
        use CopyStep::{Inspect, LookUp, LookUpName, Probe, Rehearse, Replace, Write};
        use Refusal::{Closed, DeletedSince, Exists, NotFound, NotNext, Unknown, WrongContentType};
        let answer = match answer {
            Ok(answer) => answer,
            Err(Rejection(why)) => return Some(StreamOutcome::Failed(why)),
        };
        let mut surveys = surveys.iter().filter(|survey| survey.covers(&self.name));
        let failure = match (self.step, answer) {
            (LookUp, Ok(Answer::LookedUp { last_deletion })) => {
                self.live = LiveStream::Found { last_deletion };
                self.last_deletion = last_deletion;
                return self.go_to(Write);
            }
            (LookUp, Err(NotFound)) => {
                self.live = LiveStream::Newer;
                return self.go_to(LookUpName);
            }
            (LookUpName, Ok(Answer::LookedUp { last_deletion })) => {
                self.last_deletion = last_deletion;
                self.written = CopyPosition::at(self.first);
                return self.go_to(Write);
            }
            // The import's condition has failed.
            (Write, Err(NotFound | DeletedSince { .. })) if !self.is_begun() => {
                return self.go_to(LookUpName);
            }
            (Write | Replace, Ok(Answer::Appended(ack))) => {
                if self.step == Replace {
                    self.live = LiveStream::Replaced;
                }
                self.written.stored = ack.highest_counter;
                self.written.has_new_appends |= !ack.duplicate;
                self.step = Write;
                return self.after_write();
            }
            (Write, Ok(Answer::Found(_))) => return self.after_write(),
            (Write, Err(Exists)) => match self.live {
                LiveStream::Kept => return Some(StreamOutcome::NameTaken),
                LiveStream::Newer => return Some(StreamOutcome::CreatedSince),
                LiveStream::Found { .. } if surveys.next().is_some() => return self.go_to(Inspect),
                LiveStream::Found { .. } => return self.go_to(Rehearse),
                LiveStream::Replaced => "the name is still in use; run this again".into(),
            },
            (Inspect, Ok(Answer::Found(live))) => {
                if surveys.any(|survey| survey.precedes(live.id)) {
                    // It may be this very copy, begun by another run since the import was refused.
                    self.live = LiveStream::Newer;
                    self.written = CopyPosition::at(self.first);
                    return self.go_to(Write);
                }
                return self.go_to(Rehearse);
            }
            // These are a stream's answers, so the node has let the probe through.
            (Probe, Ok(_) | Err(NotNext { .. } | Closed { .. } | WrongContentType { .. })) => {
                return None;
            }
            // The next write shows what has the name now.
            (Inspect | Probe | Replace, Err(NotFound | DeletedSince { .. }))
            | (Replace, Err(Unknown)) => {
                self.live = LiveStream::Replaced;
                return self.go_to(LookUpName);
            }
            (Replace, Ok(Answer::Found(_))) => {
                "the live stream is left as it is, since its forks would keep its name; delete \
                 those if they still exist and run this again, or use --as"
                    .into()
            }
            (_, Err(Refusal::Gone)) => {
                "the name is kept for the forks of a deleted stream; delete those, or use --as"
                    .into()
            }
            (_, Err(NotNext { .. } | Closed { .. })) => {
                "another client wrote to it before it was complete; delete it, and run this again"
                    .into()
            }
            (_, Err(refusal)) => refusal.to_string(),
            (_, Ok(other)) => format!("the cluster answered with {other:?}"),
        };
        Some(StreamOutcome::Failed(failure))
    }

    fn go_to(&mut self, step: CopyStep) -> Option<StreamOutcome> {
        self.step = step;
        None
    }

    fn after_write(&self) -> Option<StreamOutcome> {
        let is_new = self.written.has_new_appends || self.live == LiveStream::Replaced;
        self.is_complete().then_some(match is_new {
            true => StreamOutcome::Restored,
            false => StreamOutcome::RestoredBefore,
        })
    }

    fn is_complete(&self) -> bool {
        let head = &self.saved.head;
        self.written.next == head.next
            && self.written.has_closed == head.closed
            && !self.lacks_fences()
    }

    fn lacks_fences(&self) -> bool {
        self.saved_head.as_ref().is_some_and(|it| it.has_more_fences)
            && !self.written.has_last_fences
    }

    async fn next_fences(&mut self, reader: &BackupReader) -> Result<Op, ReadError> {
        let after = self.written.last_fenced.as_ref();
        let (fences, is_last) = fences::page(reader, &self.saved, after).await?;
        self.written.last_fenced = fences.last().map(|it| it.producer.clone());
        self.written.has_last_fences = is_last;
        Ok(Op::FenceProducers(FencePage { restore: self.producer.clone(), fences, is_last }))
    }

    /// The next write that is not known to be stored, or else the last.
    async fn next_write(&mut self, reader: &BackupReader) -> Result<Op, ReadError> {
        if self.written.counter > 0 && self.lacks_fences() {
            return self.next_fences(reader).await;
        }
        loop {
            // Only an append can create the stream.
            let is_lost = |part: &mut SavedPart| matches!(part, SavedPart::Lost(_));
            if self.written.counter > 0
                && let Some(SavedPart::Lost(numbers)) = self.written.ahead.pop_front_if(is_lost)
            {
                self.written.next = numbers.end;
                return Ok(Op::Skip(numbers));
            }
            let counter = self.written.counter;
            let append = self.next_append(reader).await?;
            if Some(counter) > self.written.stored || self.is_complete() {
                return Ok(if counter == 0 { Op::Import(append) } else { Op::Append(append) });
            }
        }
    }

    async fn next_append(&mut self, reader: &BackupReader) -> Result<Append, ReadError> {
        let first = self.written.next;
        let bodies = self.take_records(reader).await?;
        let Self { saved: SavedStream { head, .. }, written, .. } = self;
        let settings = head.settings().expect("only live streams are listed");
        let has_more_records = match written.ahead.front() {
            Some(SavedPart::Lost(numbers)) => numbers.end < head.next,
            part => part.is_some(),
        };
        let takes_writer_seq = !has_more_records && !written.has_writer_seq;
        written.has_writer_seq |= takes_writer_seq;
        written.has_closed = head.closed && written.next == head.next;
        let stamp = Stamp { producer: self.producer.clone(), epoch: 0, counter: written.counter };
        written.counter += 1;
        Ok(Append {
            content_type: settings.content_type.clone(),
            bodies,
            or_create: (stamp.counter == 0).then_some(settings.expiry),
            retention: settings.retention.filter(|_| stamp.counter == 0),
            stamp: Some(stamp),
            writer_seq: head.writer_seq.as_deref().filter(|_| takes_writer_seq).cloned(),
            if_next: Some(first),
            trim: false,
            close: written.has_closed,
        })
    }

    /// The records of one append. Where it ends depends on nothing but the records' sizes and the lost
    /// numbers. Afterwards, what follows it has been read ahead.
    async fn take_records(&mut self, reader: &BackupReader) -> Result<Bodies, ReadError> {
        let is_empty = self.begins_empty && self.written.counter == 0;
        let max_records = if is_empty { 0 } else { Bodies::MAX_APPEND_RECORDS };
        let CopyPosition { next, ahead, .. } = &mut self.written;
        let mut taken = Vec::new();
        let mut bytes = 0;
        loop {
            if ahead.is_empty() {
                *ahead = read_parts(reader, &self.saved, *next).await?;
                if self.name.as_str().starts_with(StreamName::SUBSCRIPTION_PREFIX) {
                    ahead.iter_mut().for_each(SavedPart::mark_as_restored);
                }
            }
            let fits = |part: &mut SavedPart| match part {
                SavedPart::Record(_) if taken.len() == max_records => false,
                SavedPart::Record(record) => {
                    taken.is_empty() || bytes + record.packed().len() <= APPEND_BYTES
                }
                SavedPart::Lost(_) => false,
            };
            let Some(SavedPart::Record(record)) = ahead.pop_front_if(fits) else { break };
            bytes += record.packed().len();
            taken.push(record);
            *next = *next + 1;
        }
        let records = taken.iter().flat_map(Bodies::records);
        Ok(Bodies::from_records(records).expect("each was a record before"))
    }

    /// Makes and spools every op of the copy, so that no live stream is deleted for one that cannot be made.
    /// Returns probes: ops that change nothing, and that a node rejects if it would reject the copy, for
    /// the size of a record or for the token's rights.
    async fn rehearse(&mut self, reader: &BackupReader) -> Result<Vec<Op>, CopyError> {
        self.written = CopyPosition::at(self.first);
        let (mut skip, mut fence) = (None, None);
        let mut largest = Bodies::default();
        let mut import = None;
        let mut index = 0;
        while !self.is_complete() {
            let op = self.next_write(reader).await?;
            batch::check_op(&op)?;
            if !matches!(op, Op::Import(_)) {
                index += 1;
                self.spool(index, || op.clone()).await?;
            }
            match op {
                Op::Skip(_) => skip = Some(Op::Skip(Seq(0)..Seq(0))),
                // The first append needs no probe, since it goes with the deletion.
                Op::Import(append) => import = Some(append),
                Op::FenceProducers(page) => {
                    fence = Some(Op::FenceProducers(FencePage {
                        fences: Vec::new(),
                        is_last: false,
                        ..page
                    }));
                }
                Op::Append(Append { bodies, .. }) => {
                    let size = |one: &Bodies| one.records().map(|record| record.size()).max();
                    largest = bodies.split().chain([largest]).max_by_key(size).unwrap_or_default();
                }
                _ => {}
            }
        }
        if let Some(import) = import.filter(|_| index > 0) {
            self.spool(0, || Op::Import(import)).await?;
        }
        self.written = CopyPosition::at(self.first);
        let never_next = Some(Seq(u64::MAX));
        let append = (!largest.is_empty()).then(|| {
            Op::Append(Append { bodies: largest, if_next: never_next, ..Append::default() })
        });
        Ok(skip.into_iter().chain(fence).chain(append).collect())
    }

    async fn spool(&mut self, index: u64, op: impl FnOnce() -> Op) -> Result<(), SpoolError> {
        let Some(spooled) = &self.spooled else { return Ok(()) };
        self.has_spooled = true;
        spooled.write(index, &SpooledOp { name: self.name.clone(), op: op() }).await
    }
}

/// The stream's next parts: all lost numbers that begin at `from`, and then some records. There are
/// none only at its end.
async fn read_parts(
    reader: &BackupReader,
    saved: &SavedStream,
    from: Seq,
) -> Result<VecDeque<SavedPart>, ReadError> {
    let mut lost = from..from;
    let mut spans = Vec::new();
    while spans.is_empty() && lost.end < saved.head.next {
        match reader.read(saved, lost.end..saved.head.next, APPEND_BYTES).await {
            Err(ReadError::Lost(more)) => lost.end = more.end,
            read => spans = read?,
        }
    }
    let lost = (!lost.is_empty()).then_some(SavedPart::Lost(lost));
    let records = spans.iter().flat_map(|span| span.bodies.split()).map(SavedPart::Record);
    Ok(lost.into_iter().chain(records).collect())
}
