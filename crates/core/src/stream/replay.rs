//! Renews the TTLs and retentions of the writes in a WAL that is replayed.
//!
//! Both count from a write's acknowledgement. The owner sees to that with [`due_renewals`], but those can be
//! missing from the end of its WAL, and a failover can delay the acknowledgement itself. The reader of a WAL
//! cannot tell when a write was acknowledged, so it assumes the latest possible moment. An expiry is therefore
//! never early, and possibly late after a failover.

#[cfg(doc)]
use super::due_renewals;
use super::{Change, Entry, Reconfiguration, TailState, Write};
use crate::Timestamp;
use crate::timing::CALL_ENDS_WITHIN;

/// The entries of a batch that was read from a WAL `now`, with their renewals.
///
/// A retention counts from when the write's call must have ended. For a TTL, the write's client counts as a
/// reader whom the failover has cut off, and for whom the next owner waits. A touch that lay ahead would do too,
/// but would push the timestamps of the stream's next records ahead with it.
pub fn renew_replayed(entries: Vec<Entry>, now: Timestamp) -> Vec<Entry> {
    let call_end = |logged: Timestamp| now.max(logged) + CALL_ENDS_WITHIN;
    let mut renewed = Vec::with_capacity(2 * entries.len());
    let mut entries = entries.into_iter().peekable();
    while let Some(mut entry) = entries.next() {
        let mut renewals = [None, None];
        match &mut entry.change {
            Change::Write(write) => {
                let at = write.span.timestamp;
                // A write does not say whether its stream has a TTL. A stream without one ignores its readers.
                let in_use = Change::Tailed { at, tailed: TailState::Now };
                renewals = [Some(in_use), retain(write, call_end(at))];
            }
            // Its cohorts replace the renewals of the writes before it, whose calls may not have ended.
            Change::Configure(change) => {
                let Reconfiguration { settings, cohorts, at, .. } = &**change;
                let began = *at - CALL_ENDS_WITHIN;
                let retain = settings.retention.and_then(|retention| {
                    let from = cohorts.first_after(began, retention)?;
                    Some(Change::Retain { from, at: call_end(*at), retention })
                });
                renewals = [Some(Change::Tailed { at: *at, tailed: TailState::Now }), retain];
            }
            // The first of such a pair ends the renewal of records from an earlier WAL, which get no second one.
            &mut Change::Retain { at, .. }
                if entries.peek().is_some_and(|next| {
                    next.stream == entry.stream
                        && matches!(next.change, Change::Retain { at: same, .. } if same == at)
                }) => {}
            // As the owner logged them, these two would undo the renewals of the writes before them.
            Change::Retain { at, .. } => *at = call_end(*at),
            Change::Tailed { tailed, .. } => *tailed = TailState::Now,
            // A repeated write logs only a touch, and that cannot be told from a read's.
            &mut Change::Touch { at } => {
                renewals[0] = Some(Change::Tailed { at, tailed: TailState::Now });
            }
            // After these a TTL counts from the decision, with or without a failover.
            Change::Trim { .. }
            | Change::Claim { .. }
            | Change::Annotate { .. }
            | Change::Undelete { .. }
            | Change::Skip { .. } => {}
            // These are no uses.
            Change::Delete { .. }
            | Change::SoftDelete { .. }
            | Change::AddRef { .. }
            | Change::DropRef { .. }
            | Change::NarrowRef { .. }
            | Change::ExtendLineage(_)
            | Change::Copy(_)
            | Change::Keep { .. } => {}
        }
        let of_stream = |change| Entry { name: entry.name.clone(), change, salt: None, ..entry };
        let renewals = renewals.map(|change| change.map(of_stream));
        renewed.push(entry);
        renewed.extend(renewals.into_iter().flatten());
    }
    renewed
}

/// The change that makes the retention of the write's records count from `at`, if they have one.
fn retain(write: &Write, at: Timestamp) -> Option<Change> {
    // What a fork inherits is as old as its creation.
    let lineage = write.creation.as_ref().and_then(|creation| creation.ancestry.lineage.as_ref());
    let from = lineage.map_or(write.span.first, |lineage| lineage.fork_ref.records.start);
    let retention = write.cohort.retention().filter(|_| from < write.span.end())?;
    Some(Change::Retain { from, at, retention })
}
