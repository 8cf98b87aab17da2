//! The cluster's own logs that a whole restore must not take back in time: the erasures, and the tenants' settings with
//! their revocations. The new cluster gets their later records too, with the same numbers and timestamps.

use std::collections::BTreeMap;

use freshet_core::stream::{Change, Creation, Entry, StreamHead, Write};
use freshet_core::{Bodies, Seq, Span, StreamId, StreamName, StreamTag};

use super::error::BackupError;
use super::inherited::InheritedSettings;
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
        let Some(settings) = saved.head.settings().filter(|_| next > Seq(0)) else {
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

    /// This, followed by the records that only a restored cluster's copy has. Both clusters may have appended since that
    /// restore. The `restored` cluster's records then get later numbers, and no earlier timestamps than the others'.
    ///
    /// The settings that it has inherited and then trimmed are trimmed here too. A compaction writes no record for a
    /// subject whose settings have been lifted, so those would be in force again. Its notes tell what it has `inherited`.
    /// Release 0.4.0 left none, but numbers tell too if it `is_first_restore`. A later one also has merged records, whose
    /// numbers the first cluster may have used since.
    pub async fn merged(
        &self,
        backup: &BackupReader,
        restored: &BackupReader,
        inherited: &InheritedSettings,
        is_first_restore: bool,
    ) -> Result<Self, BackupError> {
        let name = &self.name;
        let reached = match self.reached {
            None => self.end_in(backup).await?,
            reached => reached,
        };
        let Some((id, mut end)) = reached else { return self.extended(backup, restored).await };
        let head = restored.head(name).await.map_err(BackupError::in_backup)?;
        let Some(settings) = head.settings() else { return Ok(self.clone()) };

        let stream = self.entries.last().map_or(id, |entry| entry.stream);
        let known = self.records(backup).await?;
        let mut timestamp = known.last().map(|record| record.timestamp).unwrap_or_default();
        let known = BTreeMap::from_iter(known.into_iter().map(|record| (record.first, record)));

        let mut entries = self.entries.clone();
        let at_restore = StreamTag::in_era(head.id, backup.era_of(name));
        let is_inherited = |&end: &Seq| head.accepts(at_restore.at(end), restored.era_of(name));
        let trimmed = known.range(..head.first).map(|(_, record)| record.end());
        let by_numbers = trimmed.take_while(is_inherited).last().filter(|_| is_first_restore);
        let by_notes = known.values().rfind(|it| inherited.is_compacted(it)).map(Span::end);
        if name.as_str() == StreamName::TENANTS
            && let Some(before) = by_numbers.max(by_notes)
        {
            entries.push(Entry::new(name.clone(), stream, Change::Trim { before, at: timestamp }));
        }
        for record in self.all_records(restored).await? {
            if known.get(&record.first) != Some(&record) {
                timestamp = timestamp.max(record.timestamp);
                let span = Span { first: end, timestamp, bodies: record.bodies };
                end = span.end();
                let write = Change::Write(Write::of(span, settings, head.id));
                entries.push(Entry::new(name.clone(), stream, write));
            }
        }
        Ok(Self { name: name.clone(), new_id: self.new_id, reached: Some((id, end)), entries })
    }

    /// Each record that this has together with the `backup`, in a span of its own.
    pub async fn records(&self, backup: &BackupReader) -> Result<Vec<Span>, BackupError> {
        let mut records = Vec::new();
        let is_replaced = self.entries.last().is_some_and(|entry| entry.stream == self.new_id);
        if !is_replaced && self.end_in(backup).await?.is_some() {
            records = self.all_records(backup).await?;
        }
        for entry in &self.entries {
            if let Change::Write(write) = &entry.change {
                records.extend(single_records(&write.span));
            }
        }
        Ok(records)
    }

    /// Each record that a `copy` of the log still has, in a span of its own.
    async fn all_records(&self, copy: &BackupReader) -> Result<Vec<Span>, BackupError> {
        let head = copy.head(&self.name).await.map_err(BackupError::in_backup)?;
        let mut rest = head.first..head.next;
        let saved = SavedStream { name: self.name.clone(), head };
        let mut records = Vec::new();
        while !rest.is_empty() {
            match copy.read(&saved, rest.clone(), READ_BYTES).await {
                Err(ReadError::Lost(lost)) => rest.start = lost.end,
                read => {
                    let spans = read.map_err(BackupError::in_backup)?;
                    let Some(last) = spans.last() else { break };
                    rest.start = last.end();
                    records.extend(spans.iter().flat_map(single_records));
                }
            }
        }
        Ok(records)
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

fn single_records(span: &Span) -> impl Iterator<Item = Span> {
    let record = |(bodies, seq)| Span { first: Seq(seq), timestamp: span.timestamp, bodies };
    span.bodies.split().zip(span.first.0..).map(record)
}
