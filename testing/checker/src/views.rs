//! A live view invents nothing, never goes back, misses no change and does not stay stale.
//!
//! Each name has one writer, which makes a change only once the last has been acknowledged. So a *version*, the count
//! of its changes so far, stands for all of a name's state. Version 0 is the unused name.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Breach, Micros, Promise};

/// What the writers of some names have done, and what the watchers of their prefixes have seen.
#[derive(Clone, Debug, Default)]
pub struct ViewHistory {
    /// For each name, the changes that lead to version 1, 2 and so on.
    pub changes: BTreeMap<Arc<str>, Vec<VersionChange>>,
    pub watches: Vec<WatchedView>,
}

#[derive(Clone, Copy, Debug)]
pub struct VersionChange {
    pub sent: Micros,
    /// `Micros::MAX` if it never was.
    pub acknowledged: Micros,
    pub deletes: bool,
}

/// One response with one view.
#[derive(Clone, Debug, Default)]
pub struct WatchedView {
    pub prefix: String,
    pub limit: usize,
    pub opened: Micros,
    /// When the response ended, if it did.
    pub ended: Option<Micros>,
    /// The watcher's copy after each update.
    pub copies: Vec<SeenCopy>,
}

#[derive(Clone, Debug, Default)]
pub struct SeenCopy {
    pub arrived: Micros,
    pub versions: BTreeMap<Arc<str>, usize>,
}

/// Each view that is open from one of these times to the other must by then show what was acknowledged before the first.
#[derive(Clone, Copy, Debug)]
pub struct ViewDeadline {
    pub acknowledged_before: Micros,
    pub shown_by: Micros,
}

/// The first breach in each watch. A full copy may leave out any stream, since the history has no order of changes
/// across names. So compare such a copy with a listing too, once nothing changes.
pub fn check_views(history: &ViewHistory, deadlines: &[ViewDeadline]) -> Vec<Breach> {
    let check = |watch: &WatchedView| {
        let checked = history.check_copies(watch).and_then(|()| {
            deadlines.iter().try_for_each(|&deadline| history.check_deadline(watch, deadline))
        });
        let (promise, what) = checked.err()?;
        let WatchedView { prefix, opened, .. } = watch;
        Some(
            promise.broken(format!("the view of {prefix} that was opened at {opened} {what}"), &[]),
        )
    };
    history.watches.iter().filter_map(check).collect()
}

type Checked = Result<(), (Promise, String)>;

impl ViewHistory {
    fn check_copies(&self, watch: &WatchedView) -> Checked {
        let mut reached = BTreeMap::<&str, usize>::new();
        for SeenCopy { arrived, versions } in &watch.copies {
            for (name, &version) in versions {
                let change = self.changes.get(name).and_then(|it| it.get(version.checked_sub(1)?));
                if !name.starts_with(&watch.prefix)
                    || change.is_none_or(|it| it.deletes || it.sent > *arrived)
                {
                    return Err((Promise::P5, format!("invented version {version} of {name}")));
                }
                let before = reached.insert(name, version).unwrap_or(0);
                if version < before {
                    let what = format!("took {name} back from version {before} to {version}");
                    return Err((Promise::P2, what));
                }
            }
        }
        watch.copies.first().map_or(Ok(()), |first| {
            self.check_shown(
                watch,
                first,
                ViewDeadline { acknowledged_before: watch.opened, shown_by: first.arrived },
            )
        })
    }

    fn check_deadline(&self, watch: &WatchedView, deadline: ViewDeadline) -> Checked {
        let ViewDeadline { acknowledged_before, shown_by } = deadline;
        if watch.opened > acknowledged_before || watch.ended.is_some_and(|it| it <= shown_by) {
            return Ok(());
        }
        match watch.copies[..watch.copies.partition_point(|it| it.arrived <= shown_by)].last() {
            Some(copy) => self.check_shown(watch, copy, deadline),
            None => Err((Promise::P4, format!("had shown nothing by {shown_by}"))),
        }
    }

    /// The `copy` must have each name as it was at some moment between the deadline's two times.
    fn check_shown(&self, watch: &WatchedView, copy: &SeenCopy, deadline: ViewDeadline) -> Checked {
        let ViewDeadline { acknowledged_before: time, shown_by } = deadline;
        let from_prefix = self.changes.range(Arc::from(watch.prefix.as_str())..);
        for (name, changes) in from_prefix.take_while(|(name, _)| name.starts_with(&watch.prefix)) {
            let due = changes.partition_point(|it| it.acknowledged < time);
            let may_be_deleted =
                || changes[due - 1..].iter().any(|it| it.deletes && it.sent <= shown_by);
            let is_shown = match copy.versions.get(name) {
                Some(&version) => version >= due,
                None => due == 0 || may_be_deleted() || copy.versions.len() >= watch.limit,
            };
            if !is_shown {
                let (shown, arrived) = (copy.versions.get(name), copy.arrived);
                let what = format!(
                    "lacked version {due} of {name}, due at {time}. It had {shown:?} since {arrived}"
                );
                return Err((Promise::P3, what));
            }
        }
        Ok(())
    }
}
