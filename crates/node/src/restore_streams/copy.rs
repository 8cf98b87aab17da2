//! The restoring of one stream, an op at a time.

use std::collections::VecDeque;
use std::ops::Range;

use freshet_core::batch::Item;
use freshet_core::stream::{Answer, Append, Op, Outcome, ProducerId, Refusal, Stamp};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_storage::ReadError;
use freshet_storage::backup::{BackupReader, SavedStream};

use super::StreamSurvey;

/// An append is ended before it passes this size, unless it has no record yet.
const APPEND_BYTES: usize = 1 << 20;

/// What became of one stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamOutcome {
    Restored,
    /// An earlier run has restored all of it.
    RestoredBefore,
    /// Another stream has the name, and is left as it is.
    NameTaken,
    /// A stream with the name has been created since an earlier run began, and is left as it is.
    CreatedSince,
    /// Its fixed time of expiry has passed, or its TTL had run out before the backup.
    Expired,
    Failed(String),
}

pub(super) struct StreamCopy {
    pub saved: SavedStream,
    name: StreamName,
    /// The first record that the backup's retention had not removed.
    first: Seq,
    producer: ProducerId,
    /// Whether a live stream that is in the way may still be deleted.
    may_delete: bool,
    has_deleted: bool,
    step: CopyStep,
    written: CopyPosition,
}

#[derive(Clone, Copy, PartialEq)]
enum CopyStep {
    /// Appending the records, and skipping the numbers that are lost.
    Write,
    /// Asking whether the live stream is older than the restore.
    Inspect,
    /// Deleting the live stream, after which the writing begins again.
    Delete,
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
    has_new_appends: bool,
}

enum SavedPart {
    Record(Bodies),
    Lost(Range<Seq>),
}

impl StreamCopy {
    pub fn new(
        saved: SavedStream,
        name: StreamName,
        first: Seq,
        producer: ProducerId,
        may_delete: bool,
    ) -> Self {
        let written = CopyPosition { next: first, ..CopyPosition::default() };
        let step = CopyStep::Write;
        Self { saved, name, first, producer, may_delete, has_deleted: false, step, written }
    }

    pub async fn next_item(&mut self, reader: &BackupReader) -> Result<Item, ReadError> {
        let op = match self.step {
            CopyStep::Write => self.next_write(reader).await?,
            CopyStep::Inspect => Op::Inspect,
            CopyStep::Delete => {
                self.check_is_readable(reader).await?;
                Op::DeleteUnlessForked
            }
        };
        Ok(Item { name: self.name.clone(), op })
    }

    /// Takes in the answer to the last item. Returns the stream's outcome, unless items remain.
    pub fn note_answer(
        &mut self,
        answer: Outcome,
        earlier_surveys: &[StreamSurvey],
    ) -> Option<StreamOutcome> {
        use CopyStep::{Delete, Inspect, Write};
        let mut surveys = earlier_surveys.iter().filter(|survey| survey.covers(&self.name));
        let failure = match (self.step, answer) {
            (Write, Ok(Answer::Appended(ack))) => {
                self.written.stored = ack.highest_counter;
                self.written.has_new_appends |= !ack.duplicate;
                return self.after_write();
            }
            (Write, Ok(Answer::Found(_))) => return self.after_write(),
            (Write, Err(Refusal::Exists)) if self.may_delete => {
                let step = if surveys.next().is_some() { Inspect } else { Delete };
                return self.go_to(step);
            }
            (Inspect, Ok(Answer::Found(live))) => {
                if surveys.any(|survey| survey.precedes(live.id)) {
                    return Some(StreamOutcome::CreatedSince);
                }
                return self.go_to(Delete);
            }
            // A deletion whose outcome is unknown shows in the next write.
            (Delete, Ok(Answer::Deleted) | Err(Refusal::NotFound | Refusal::Unknown))
            | (Inspect, Err(Refusal::NotFound)) => {
                self.may_delete = false;
                self.has_deleted = true;
                self.written = CopyPosition { next: self.first, ..CopyPosition::default() };
                return self.go_to(Write);
            }
            (Delete, Ok(Answer::Found(_))) => {
                "the live stream is left as it is, since its forks would keep its name; delete \
                 those, or use --as"
                    .into()
            }
            (Write, Err(Refusal::Exists)) if !self.has_deleted => {
                return Some(StreamOutcome::NameTaken);
            }
            (_, Err(Refusal::Exists)) => "the name is still in use; run this again".into(),
            (_, Err(Refusal::Gone)) => {
                "the name is kept for the forks of a deleted stream; delete those, or use --as"
                    .into()
            }
            (_, Err(Refusal::NotNext { .. } | Refusal::Closed { .. })) => {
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
        self.is_complete().then_some(match self.written.has_new_appends || self.has_deleted {
            true => StreamOutcome::Restored,
            false => StreamOutcome::RestoredBefore,
        })
    }

    fn is_complete(&self) -> bool {
        let head = &self.saved.head;
        self.written.next == head.next && self.written.has_closed == head.closed
    }

    /// The next write that is not known to be stored, or else the last.
    async fn next_write(&mut self, reader: &BackupReader) -> Result<Op, ReadError> {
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
            stamp: Some(stamp),
            writer_seq: head.writer_seq.clone().filter(|_| takes_writer_seq),
            if_next: Some(first),
            retention: settings.retention,
            close: written.has_closed,
        })
    }

    /// The records of one append. Where it ends depends on nothing but the records' sizes and the lost
    /// numbers. Afterwards, what follows it has been read ahead.
    async fn take_records(&mut self, reader: &BackupReader) -> Result<Bodies, ReadError> {
        let CopyPosition { next, ahead, .. } = &mut self.written;
        let mut taken = Vec::new();
        let mut bytes = 0;
        loop {
            if ahead.is_empty() {
                *ahead = read_parts(reader, &self.saved, *next).await?;
            }
            let fits = |part: &mut SavedPart| match part {
                SavedPart::Record(_) if taken.len() == Bodies::MAX_APPEND_RECORDS => false,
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

    /// Reads all of the saved stream, so that no live one is deleted for a copy that cannot be made.
    async fn check_is_readable(&self, reader: &BackupReader) -> Result<(), ReadError> {
        let mut next = self.first;
        while next < self.saved.head.next {
            for part in read_parts(reader, &self.saved, next).await? {
                next = match part {
                    SavedPart::Record(_) => next + 1,
                    SavedPart::Lost(numbers) => numbers.end,
                };
            }
        }
        Ok(())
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
