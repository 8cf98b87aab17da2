//! Renews, in a recovered WAL, the TTLs and retentions that its writer had no time to renew.
//!
//! Both count from a write's timestamp, unless the owner logs [renewals](due_renewals) once the write is
//! durable. The acknowledgement does not wait for those, so they can be missing from the end of a WAL.
//! Each of the writer's receipts and heartbeats tells until when each batch was not durable, and a reader
//! of the WAL counts from then. That is never later than the truth, so no record is kept for too long.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_core::codec::Versioned;
#[cfg(doc)]
use freshet_core::stream::due_renewals;
use freshet_core::stream::{Change, Entry, Write};
use freshet_core::{BatchNo, Seq, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::frame;

/// Each batch and all later ones were not durable before the time beside it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UndurableUntil(Vec<(BatchNo, Timestamp)>);

impl Versioned for UndurableUntil {
    const VERSION: u8 = 1;
}

impl UndurableUntil {
    /// What a writer knows `now`, at its `durable` prefix. `unrenewed` are the durable batches whose renewals
    /// are not durable, each with the time at which it became so.
    pub fn new(mut unrenewed: Vec<(BatchNo, Timestamp)>, durable: BatchNo, now: Timestamp) -> Self {
        unrenewed.push((durable, now));
        Self(unrenewed)
    }

    /// The body of a receipt, in which this follows the frame of the writer's `adoptions`.
    pub fn in_receipt(&self, adoptions: &[u8]) -> Bytes {
        let mut body = adoptions.to_vec();
        frame::write(&mut body, |payload| payload.extend(self.to_bytes()));
        body.into()
    }

    /// `None` for a receipt that is torn, or of an earlier release.
    pub(super) fn of_receipt(body: &Bytes) -> Option<Self> {
        let rest = body.slice(frame::size(body)?.min(body.len())..);
        Self::from_bytes(&frame::read(&rest)?).ok()
    }
}

#[derive(Clone, Default)]
pub struct LateWrites {
    undurable_until: UndurableUntil,
    /// For each stream, the first record that has been renewed to each time.
    renewed: BTreeMap<StreamId, BTreeMap<Timestamp, Seq>>,
}

impl LateWrites {
    pub fn note(&mut self, times: UndurableUntil) {
        self.undurable_until.0.extend(times.0);
    }

    /// The entries of the next batch, with the renewals that they may lack. `now` is given for a batch that
    /// was never acknowledged, and so becomes durable only by its recovery.
    pub(super) fn renew(
        &mut self,
        batch: BatchNo,
        entries: Vec<Entry>,
        now: Option<Timestamp>,
    ) -> Vec<Entry> {
        let known = self.undurable_until.0.iter().filter(|(from, _)| *from <= batch);
        let Some(at) = known.map(|&(_, time)| time).chain(now).max() else { return entries };
        let mut renewed = Vec::new();
        for entry in entries {
            let Entry { name, stream, cleared, .. } = entry.clone();
            let changes = match &entry.change {
                Change::Write(write) if write.span.timestamp < at => {
                    self.count_from(stream, write, at)
                }
                // The writer's renewal of an earlier write replaces the cohorts of later ones too.
                &Change::Retain { from, at: logged, retention } => {
                    let later = self.renewed.get(&stream).into_iter().flatten();
                    let again = later.filter(|&(&at, _)| at > logged);
                    again
                        .map(|(&at, &first)| Change::Retain {
                            from: first.max(from),
                            at,
                            retention,
                        })
                        .collect()
                }
                _ => Vec::new(),
            };
            renewed.push(entry);
            renewed.extend(changes.into_iter().map(|change| Entry {
                name: name.clone(),
                stream,
                change,
                cleared,
            }));
        }
        renewed
    }

    /// A write does not say whether its stream has a TTL, but a touch does no harm to one without.
    fn count_from(&mut self, stream: StreamId, write: &Write, at: Timestamp) -> Vec<Change> {
        let mut changes = vec![Change::Touch { at }];
        // What a fork inherits is as old as its creation.
        let lineage = write.creation.as_ref().and_then(|creation| creation.lineage.as_ref());
        let from = lineage.map_or(write.span.first, |lineage| lineage.fork_ref.records.start);
        if let Some(retention) = write.cohort.retention().filter(|_| from < write.span.end()) {
            self.renewed.entry(stream).or_default().entry(at).or_insert(from);
            changes.push(Change::Retain { from, at, retention });
        }
        changes
    }
}
