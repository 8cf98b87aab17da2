//! The cluster's own logs that a whole restore must not take back in time: the erasures, and the tenants' settings with
//! their revocations. The new cluster gets their later records too, with the same numbers and timestamps.

use freshet_core::stream::{Change, Creation, Entry, StreamHead, Write};
use freshet_core::{Bodies, Seq, Span, StreamId, StreamName};

use super::error::BackupError;
use super::reader::{BackupReader, SavedStream};
use crate::ReadError;

const READ_BYTES: usize = 1 << 20;

/// What later copies of one log add to a backup's.
#[derive(Clone, Debug)]
pub(super) struct CarriedLog {
    name: StreamName,
    /// The ID that the stream gets if it must be created.
    new_id: StreamId,
    /// The ID in the last copy that was added, and the stream's end.
    reached: Option<(StreamId, Seq)>,
    pub entries: Vec<Entry>,
}

impl CarriedLog {
    pub fn new(name: StreamName, new_id: StreamId) -> Self {
        Self { name, new_id, reached: None, entries: Vec::new() }
    }

    /// This, with the records that `later` has, and `backup` and the copies so far lack.
    pub async fn extended(
        &self,
        backup: &BackupReader,
        later: &BackupReader,
    ) -> Result<Self, BackupError> {
        let name = &self.name;
        let head = later.head(name).await.map_err(BackupError::in_backup)?;
        let saved = SavedStream { name: name.clone(), head };
        let StreamHead { id, first, next, changed, .. } = saved.head;
        let Some(settings) = saved.head.settings().filter(|_| first < next) else {
            return Ok(self.clone());
        };
        let reached = match self.reached {
            None => self.end_in(backup).await?,
            reached => reached,
        };

        let mut changes = Vec::new();
        let (stream, mut from) = match reached {
            Some((own, end)) if own == id && first <= end => {
                (self.entries.last().map_or(id, |entry| entry.stream), end)
            }
            // The later copy does not continue this one, so it takes its place.
            _ => {
                let (cleared, ancestry) = Default::default();
                let creation = Creation { settings: settings.clone(), cleared, ancestry };
                let span = Span { first, timestamp: <_>::default(), bodies: Bodies::default() };
                let write = Write::of(span, settings, id);
                changes.push(Change::Write(Write { creation: Some(creation.into()), ..write }));
                (self.new_id, first)
            }
        };
        let mut entries = if changes.is_empty() { self.entries.clone() } else { Vec::new() };
        while from < next {
            match later.read(&saved, from..next, READ_BYTES).await {
                Err(ReadError::Lost(lost)) => {
                    changes.push(Change::Skip { numbers: from..lost.end, at: changed });
                    from = lost.end;
                }
                read => {
                    let spans = read.map_err(BackupError::in_backup)?;
                    let Some(last) = spans.last() else { break };
                    from = last.end();
                    let write = |span| Change::Write(Write::of(span, settings, id));
                    changes.extend(spans.into_iter().map(write));
                }
            }
        }
        entries.extend(changes.into_iter().map(|it| Entry::new(name.clone(), stream, it)));
        Ok(Self { name: name.clone(), new_id: self.new_id, reached: Some((id, from)), entries })
    }

    /// The stream's ID and end in the backup, unless it has none there, or its shard awaits a repair.
    async fn end_in(&self, backup: &BackupReader) -> Result<Option<(StreamId, Seq)>, BackupError> {
        if let Err(BackupError::OutOfOrder(_)) = backup.manifest_with(&self.name).await {
            return Ok(None);
        }
        let head = backup.head(&self.name).await.map_err(BackupError::in_backup)?;
        Ok(head.settings().map(|_| (head.id, head.next)))
    }
}
