//! Looks up how old a stream's records are, before its retention is shortened. The head knows that only to within a
//! sixteenth of the old retention.

use std::ops::Range;

use freshet_admission::Tenant;
use freshet_core::stream::{AgeBound, Retention, Selection};
use freshet_core::{Seq, Timestamp};
use freshet_storage::ReadError;
use freshet_storage::lsm::{Manifest, RecordReader, RunReader, StreamRef};
use futures::future::try_join_all;

use super::stream::ResidentStream;

/// What a stream in memory tells of its records' ages, and what is left to find in the runs.
pub(super) struct AgeLookup {
    /// Each time, with the end of the records before it, if that is known without the runs.
    steps: Vec<(Timestamp, Option<Seq>)>,
    /// The stream's own records in the runs.
    in_runs: Range<Seq>,
}

impl AgeLookup {
    pub fn begin(stream: &ResidentStream, retention: Retention, now: Timestamp) -> Self {
        let ResidentStream { head, recent, .. } = stream;
        let start_of = |index| recent.get(index).map_or(head.next, |(_, span)| span.first);
        let in_runs = head.first.max(head.fork_point())..start_of(0);
        let end_before = |time| match recent.partition_point(|(_, span)| span.timestamp < time) {
            _ if head.changed < time => Some(head.next),
            0 if !in_runs.is_empty() => None,
            older => Some(start_of(older)),
        };
        let steps = retention.age_steps(now).map(|time| (time, end_before(time))).collect();
        Self { steps, in_runs }
    }

    pub async fn finish(
        self,
        run_reader: &RunReader,
        tenant: Tenant,
        manifest: &Manifest,
        StreamRef { name, hash, id }: StreamRef<'_>,
    ) -> Result<Vec<AgeBound>, ReadError> {
        let records = &self.in_runs;
        let look_up = |(time, known): (Timestamp, Option<Seq>)| async move {
            if let Some(end) = known {
                return Ok(AgeBound { end, time });
            }
            let reader = RecordReader {
                tenant,
                manifest,
                name,
                hash,
                stream: id,
                records: records.clone(),
                since: time,
                bytes: 1,
                is_replay: false,
            };
            let selection = Selection { records: records.clone(), since: time, paging: None };
            let end = match reader.read_page(run_reader, &selection).await {
                Ok(spans) => spans.first().map_or(records.end, |span| span.first),
                Err(ReadError::Lost(lost)) => lost.start,
                Err(error) => return Err(error),
            };
            Ok(AgeBound { end, time })
        };
        // A fork's inherited records precede every bound. Their cohort's beginning tells how old the fork is.
        try_join_all(self.steps.iter().copied().map(look_up)).await
    }
}
