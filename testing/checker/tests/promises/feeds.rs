//! Histories in which a change feed was read.

use std::ops::Range;

use freshet_checker::Request::{Delete, Inspect, Trim};
use freshet_checker::{FeedChange, FeedHistory, Micros, Reply, View, check_with_feeds};

use crate::script::*;

/// The stream has three records by 1,000, and is seen again at 2,000.
fn written() -> Script {
    let appends =
        (0..3).fold(Script::created(), |script, at| script.then(append(&[at]), ack(at..at + 1)));
    appends.then(READ, stream(1, &[0, 1, 2]))
}

fn seen_later(script: Script, first: u64) -> Script {
    script.during(
        2000..2010,
        Inspect,
        Reply::Found(View { id: Some(1), first: Some(first), ..tail(3) }),
    )
}

fn change(arrived: Micros, records: Range<u64>) -> FeedChange {
    FeedChange { stream: "s".into(), arrived, id: 1, records, closed: false, deleted: false }
}

/// What is wrong with a feed that gave `changes`, and caught up between 1,000 and 1,500.
fn breach(script: &Script, changes: &[FeedChange]) -> String {
    let catch_ups = vec![1000..1500; 1];
    let feed =
        FeedHistory { with_records: true, changes: changes.into(), catch_ups, ..<_>::default() };
    check_with_feeds(&script.0, &[feed]).first().map(|it| it.what.clone()).unwrap_or_default()
}

#[test]
fn a_feed_may_repeat_records_but_neither_skip_nor_miss_one() {
    let script = seen_later(written(), 0);
    assert_eq!(breach(&script, &[change(1100, 0..2), change(1200, 1..3)]), "");
    assert!(
        breach(&script, &[change(1100, 0..1), change(1200, 2..3), change(1300, 1..3)])
            .contains("skipped")
    );
    assert!(breach(&script, &[change(1100, 0..2), change(1600, 2..3)]).contains("missed"));
    assert!(breach(&script, &[change(1100, 1..3)]).contains("missed"));
    assert!(breach(&script, &[]).contains("missed"));
}

#[test]
fn a_feed_need_not_give_trimmed_records() {
    let trimmed = written().then(Trim { before: 2 }, Reply::Found(tail(3)));
    assert_eq!(breach(&seen_later(trimmed, 2), &[change(50, 0..1), change(1200, 2..3)]), "");
}

#[test]
fn a_feed_tells_of_a_deletion_and_invents_none() {
    let deletion = FeedChange { deleted: true, ..change(1200, 0..0) };
    let deleted = written().then(Delete, Reply::Deleted);
    assert_eq!(breach(&deleted, &[change(50, 0..1), deletion.clone()]), "");
    assert!(breach(&deleted, &[change(50, 0..1)]).contains("missed a deletion"));
    assert!(
        breach(&deleted, &[deletion.clone(), change(1300, 0..3)]).contains("missed a deletion")
    );
    assert!(
        breach(&seen_later(written(), 0), &[change(1100, 0..3), deletion]).contains("lived on")
    );
}
