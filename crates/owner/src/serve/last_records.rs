//! Finding a stream's last records when counting back from its end has led into [skipped numbers](skips).
//!
//! The head does not say where a skip lies, so the read tries each place at which those records could begin.

use freshet_core::stream::{Info, Read, Selection, Start, StreamHead, skips};
use freshet_core::{Seq, Span};
use freshet_storage::ReadError;
use freshet_storage::lsm::{RecordReader, RunReader};

use super::stream::ResidentStream;

/// What a read of the last records asks for.
#[derive(Clone, Copy)]
pub(super) struct LastRecords {
    count: u64,
    end: Seq,
    /// The runs have no earlier record under the stream's name.
    fork_point: Seq,
}

impl LastRecords {
    pub fn of(read: &Read, selection: &Selection, head: &StreamHead) -> Option<Self> {
        let Start::Last(count) = read.from else { return None };
        let last = Self { count, end: selection.records.end, fork_point: head.fork_point() };
        (!selection.is_backwards()).then_some(last)
    }

    /// Whether a fork has inherited some of the records. The relay then finds their start.
    pub fn are_inherited(self, info: &Info) -> bool {
        let inherited_end = self.fork_point.min(self.end);
        self.count > 0
            && skips::start_of_last(info.first..self.end, self.count, [inherited_end])
                < inherited_end
    }

    /// Moves the start of the `selection` back over the skips that are still in the stream's memory.
    pub fn pass_recent_skips(
        self,
        stream: &ResidentStream,
        info: &Info,
        selection: &mut Selection,
    ) {
        let records = &mut selection.records;
        while let Some(earlier) = self.start_before_skip(records.start, info)
            && let passed = stream.recent_before(records.start, selection.since)
            && passed < stream.recent.len()
            && stream
                .skipped_at(passed, records.clone())
                .is_some_and(|it| it.contains(&records.start))
        {
            records.start = earlier;
        }
    }

    /// Repeats a read that has begun at a lost number. Returns where the records begin, and what the runs have there.
    /// That is a loss only if no earlier place is left to try. Returns `None` if there was none to begin with.
    pub async fn read_before_skip(
        self,
        run_reader: &RunReader,
        mut reader: RecordReader<'_>,
        mut in_runs: Selection,
        info: &Info,
    ) -> Option<(Seq, Result<Vec<Span>, ReadError>)> {
        let mut found = None;
        while matches!(found, None | Some((_, Err(ReadError::Lost(_)))))
            && let Some(start) = self.start_before_skip(in_runs.records.start, info)
        {
            (reader.records.start, in_runs.records.start) = (start, start);
            let read = match in_runs.paging {
                None => reader.read(run_reader).await,
                Some(_) => reader.read_page(run_reader, &in_runs).await,
            };
            found = Some((start, read));
        }
        found
    }

    fn start_before_skip(self, start: Seq, info: &Info) -> Option<Seq> {
        let earlier = skips::start_before_skip(start, info.first..self.end, self.count);
        earlier.filter(|&earlier| earlier >= self.fork_point)
    }
}
