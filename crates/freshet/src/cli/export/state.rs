//! What a directory remembers from one export to the next.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use freshet_client::{FeedStart, Seq, StreamChange, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

/// Readers of a directory of Parquet files skip the names that begin with an underscore.
const FILE_NAME: &str = "_export.json";
/// The least number of streams whose last exported record is remembered, during an export and for the next.
const REMEMBERED_STREAMS: usize = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct ExportState {
    pub prefix: String,
    pub position: FeedStart,
    /// How many files have been finished.
    pub files: u64,
    #[serde(skip)]
    pub exported: ExportedRecords,
    /// The latest part of `exported`. No time bounds how far back a feed from `position` may repeat records.
    overlap: Vec<(StreamId, LastRecord)>,
}

/// How far the most recently exported streams have got, by which the feed's repeats are recognised.
#[derive(Default)]
pub struct ExportedRecords {
    newer: HashMap<StreamId, LastRecord>,
    older: HashMap<StreamId, LastRecord>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastRecord {
    next: Seq,
    timestamp: Timestamp,
}

impl ExportState {
    pub fn load(directory: &Path, prefix: &str) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let state = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Self { prefix: prefix.to_owned(), ..Self::default() });
            }
            read => read.and_then(|bytes| Ok(serde_json::from_slice::<Self>(&bytes)?)),
        };
        let mut state = state.with_context(|| format!("cannot read {}", path.display()))?;
        state.exported.older.extend(state.overlap.drain(..));
        Ok(state)
    }

    pub fn save(&mut self, directory: &Path) -> Result<()> {
        self.overlap = self.exported.latest(REMEMBERED_STREAMS);
        let unfinished = directory.join(format!("{FILE_NAME}.tmp"));
        let mut file = File::create(&unfinished)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        Ok(fs::rename(unfinished, directory.join(FILE_NAME))?)
    }
}

impl ExportedRecords {
    /// At most `count` streams: those whose last records are the latest.
    fn latest(&self, count: usize) -> Vec<(StreamId, LastRecord)> {
        let only_older = self.older.iter().filter(|(id, _)| !self.newer.contains_key(id));
        let mut streams = Vec::from_iter(only_older.chain(&self.newer).map(|(&id, &it)| (id, it)));
        streams.sort_unstable_by_key(|(_, last)| Reverse(last.timestamp));
        streams.truncate(count);
        streams
    }

    /// Takes the records that are known to have been exported out of `change`, and notes the rest.
    pub fn drop_repeats(&mut self, change: &mut StreamChange) {
        if let Some(last) = self.newer.get(&change.id).or_else(|| self.older.get(&change.id)) {
            change.spans =
                change.spans.drain(..).filter_map(|it| it.starting_at(last.next)).collect();
        }
        let Some(span) = change.spans.last() else { return };
        if self.newer.len() == REMEMBERED_STREAMS {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(change.id, LastRecord { next: span.end(), timestamp: span.timestamp });
    }
}

#[cfg(test)]
mod tests {
    use freshet_client::{Bodies, Span, StreamName};
    use tempfile::TempDir;

    use super::*;

    fn change(serial: u64, timestamp: Timestamp) -> StreamChange {
        StreamChange {
            name: StreamName::new("orders/1").unwrap(),
            id: StreamId { serial, ..StreamId::default() },
            next: Seq(1),
            closed: false,
            deleted: false,
            is_json: true,
            spans: vec![Span { first: Seq(0), timestamp, bodies: Bodies::one(b"1").unwrap() }],
        }
    }

    #[test]
    fn a_later_export_drops_a_repeat_however_far_back_its_feed_goes() {
        let directory = TempDir::new().unwrap();
        let changes = || [change(1, Timestamp(0)), change(2, Timestamp(3_600_000))];
        for is_repeat in [false, true, true] {
            let mut state = ExportState::load(directory.path(), "orders/").unwrap();
            for mut change in changes() {
                state.exported.drop_repeats(&mut change);
                assert_eq!(change.spans.is_empty(), is_repeat);
            }
            state.save(directory.path()).unwrap();
            assert_eq!(Vec::from_iter(state.exported.latest(1).iter().map(|it| it.0.serial)), [2]);
        }
    }

    #[test]
    #[should_panic(expected = "bug 224")]
    fn a_later_export_drops_a_repeat_however_many_streams_have_changed_since() {
        let directory = TempDir::new().unwrap();
        let mut state = ExportState::default();
        for serial in 0..=REMEMBERED_STREAMS as u64 {
            state.exported.drop_repeats(&mut change(serial, Timestamp(serial)));
        }
        state.save(directory.path()).unwrap();
        let mut repeat = change(0, Timestamp(0));
        ExportState::load(directory.path(), "").unwrap().exported.drop_repeats(&mut repeat);
        assert!(repeat.spans.is_empty(), "bug 224");
    }
}
