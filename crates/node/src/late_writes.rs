//! Renews, in a recovered WAL, the TTLs and retentions that its writer had no time to renew.
//!
//! Both count from a write's timestamp, unless the owner logs [renewals](due_renewals) once the write is
//! durable. The acknowledgement does not wait for those, so they can be missing from the end of a WAL.
//! The writer's last heartbeat tells until when each batch was not durable, and the recovery counts from
//! then. That is never later than the truth, so no record is kept for too long.

use std::collections::BTreeMap;

use freshet_core::cluster::NodeReport;
#[cfg(doc)]
use freshet_core::stream::due_renewals;
use freshet_core::stream::{Change, Entry, Write};
use freshet_core::{BatchNo, Seq, StreamId, Timestamp};

#[derive(Clone, Default)]
pub(crate) struct LateWrites {
    /// Each batch and all later ones were not durable before the time beside it. In order.
    undurable_until: Vec<(BatchNo, Timestamp)>,
    /// For each stream, the first record that has been renewed to each time.
    renewed: BTreeMap<StreamId, BTreeMap<Timestamp, Seq>>,
}

impl LateWrites {
    pub fn of(last_report: &NodeReport) -> Self {
        let mut undurable_until = last_report.unrenewed.clone();
        undurable_until.push((last_report.durable, last_report.time));
        Self { undurable_until, renewed: BTreeMap::new() }
    }

    /// The entries of the next batch, with the renewals that they may lack.
    pub fn renew(&mut self, batch: BatchNo, entries: Vec<Entry>) -> Vec<Entry> {
        let known = self.undurable_until.iter().rfind(|(from, _)| *from <= batch);
        let Some(&(_, at)) = known else { return entries };
        let mut renewed = Vec::new();
        for entry in entries {
            let Entry { name, stream, .. } = entry.clone();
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
