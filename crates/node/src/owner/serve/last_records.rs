//! Finding a stream's last records when counting back from its end has led into [skipped numbers](skips).
//!
//! Only the runs know where a skip lies, so the read tries each place at which those records could begin.

use freshet_core::stream::{Info, Read, Selection, Start, StreamHead, skips};
use freshet_core::{Seq, Span};
use freshet_storage::ReadError;
use freshet_storage::lsm::{RecordReader, RunReader};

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

    /// Repeats a read that has begun at a lost number. Returns where the records begin, and what the runs have there.
    /// Returns `None` if the first of the records is itself lost or inherited.
    pub async fn read_before_skip(
        self,
        run_reader: &RunReader,
        mut reader: RecordReader<'_>,
        mut in_runs: Selection,
        info: &Info,
    ) -> Option<(Seq, Result<Vec<Span>, ReadError>)> {
        loop {
            let start =
                skips::start_before_skip(in_runs.records.start, info.first..self.end, self.count)
                    .filter(|&start| start >= self.fork_point)?;
            (reader.records.start, in_runs.records.start) = (start, start);
            let read = match in_runs.paging {
                None => reader.read(run_reader).await,
                Some(_) => reader.read_page(run_reader, &in_runs).await,
            };
            if !matches!(read, Err(ReadError::Lost(_))) {
                return Some((start, read));
            }
        }
    }
}
