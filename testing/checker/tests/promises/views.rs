//! Live views.

use freshet_checker::{
    Micros, Promise, SeenCopy, VersionChange, ViewDeadline, ViewHistory, WatchedView, check_views,
};

/// What a view that is opened at 25 breaks by showing these versions of one name at these times. The name gets
/// version N between 10 N and 10 N + 2, and version 4 is its deletion. Version 0 stands for an empty copy.
fn broken_by(copies: &[(Micros, usize)], limit: usize) -> Vec<Promise> {
    let change = |n: u64| VersionChange { sent: 10 * n, acknowledged: 10 * n + 2, deletes: n == 4 };
    let copy = |&(arrived, version): &(Micros, usize)| SeenCopy {
        arrived,
        versions: (version > 0).then(|| ("a/1".into(), version)).into_iter().collect(),
    };
    let copies = copies.iter().map(copy).collect();
    let history = ViewHistory {
        changes: [("a/1".into(), (1..=4).map(change).collect())].into(),
        watches: vec![WatchedView { prefix: "a/".into(), limit, opened: 25, ended: None, copies }],
    };
    let deadlines = [33, 43].map(|it| ViewDeadline { acknowledged_before: it, shown_by: it + 5 });
    check_views(&history, &deadlines).into_iter().map(|breach| breach.promise).collect()
}

#[test]
fn a_view_may_join_changes_and_be_a_little_late() {
    assert_eq!(broken_by(&[(26, 2), (37, 3), (47, 0)], 9), []);
    assert_eq!(broken_by(&[(31, 3), (41, 0)], 9), []);
}

#[test]
fn a_view_that_begins_stale_or_misses_a_change_or_a_deletion_is_caught() {
    for copies in
        [&[(26, 1), (31, 3), (41, 0)], &[(26, 2), (39, 3), (41, 0)], &[(26, 2), (31, 3), (49, 0)]]
    {
        assert_eq!(broken_by(copies, 9), [Promise::P3], "{copies:?}");
    }
    assert_eq!(broken_by(&[(26, 0), (31, 3), (41, 0)], 1), [Promise::P3]);
    assert_eq!(broken_by(&[], 9), [Promise::P4]);
}

#[test]
fn a_view_that_goes_back_or_runs_ahead_is_caught() {
    assert_eq!(broken_by(&[(31, 3), (32, 2), (33, 3), (41, 0)], 9), [Promise::P2]);
    assert_eq!(broken_by(&[(26, 3), (41, 0)], 9), [Promise::P5]);
    assert_eq!(broken_by(&[(31, 3), (41, 4)], 9), [Promise::P5]);
}
