//! What a directory remembers from one export to the next.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use freshet_client::{FeedStart, Seq, StreamChange, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::timing::EXPORT_OVERLAP;

/// Readers of a directory of Parquet files skip the names that begin with an underscore.
const FILE_NAME: &str = "_export.json";
/// The least number of streams whose last exported record is remembered during an export.
const REMEMBERED_STREAMS: usize = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct ExportState {
    pub prefix: String,
    pub position: FeedStart,
    /// How many files have been finished.
    pub files: u64,
    #[serde(skip)]
    pub exported: ExportedRecords,
    /// The part of `exported` that a feed from `position` may repeat.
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
        // The newer entries come last, so that they win when the list is loaded.
        let streams = self.exported.older.iter().chain(&self.exported.newer);
        let latest = streams.clone().map(|(_, last)| last.timestamp).max().unwrap_or_default();
        let recent = streams.filter(|(_, last)| last.timestamp + EXPORT_OVERLAP >= latest);
        self.overlap = recent.map(|(&id, &last)| (id, last)).collect();
        let unfinished = directory.join(format!("{FILE_NAME}.tmp"));
        let mut file = File::create(&unfinished)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        Ok(fs::rename(unfinished, directory.join(FILE_NAME))?)
    }
}

impl ExportedRecords {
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
