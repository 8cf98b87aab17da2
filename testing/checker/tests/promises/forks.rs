//! A fork holds what its source held, up to the fork point, and keeps that source in place.

use freshet_checker::Promise::*;
use freshet_checker::{Expiry, Mark, Reply, Request, Retention, View};

use crate::script::*;

fn fork(source: &str, point: Option<u64>) -> Request {
    let (marks, closed, expiry) = (Vec::new(), false, Expiry::Never);
    Request::Fork { source: source.into(), point, marks, closed, expiry, retention: None }
}

fn born(id: u64, next: u64) -> Reply {
    Reply::Created(View { id: Some(id), ..tail(next) })
}

/// `s` holds 1, 2 and 3.
fn source() -> Script {
    Script::created().then(append(&[1, 2]), ack(0..2)).then(append(&[3]), ack(2..3))
}

/// `f` forks it in the middle of an append, and adds 7.
fn forked() -> Script {
    source().on("f", fork("s", Some(1)), born(5, 1)).on("f", append(&[7]), ack(1..2))
}

fn fork_reads(marks: &[Mark]) -> Script {
    forked().on("f", READ, stream(5, marks))
}

#[test]
fn a_fork_reads_as_its_source_up_to_the_point_and_as_itself_from_there() {
    fork_reads(&[1, 7]).passes();
    fork_reads(&[3, 7]).breaks(P1, "at both");
    fork_reads(&[9, 7]).breaks(P2, "nobody sent");
    fork_reads(&[1, 2]).breaks(P2, "parts from its source elsewhere");
    fork_reads(&[7, 2]).breaks(P2, "own record came before");
    forked().then(READ, records(0, &[1, 7, 3])).breaks(P2, "nobody sent");
}

#[test]
fn a_fork_is_made_where_it_was_asked_for_or_at_the_tail() {
    source().on("f", fork("s", None), born(5, 3)).passes();
    source().on("f", fork("s", None), born(5, 2)).breaks(P3, "acknowledged record was missing");
    source().on("f", fork("s", Some(1)), born(5, 2)).breaks(P2, "another point");
}

#[test]
fn a_fork_keeps_what_it_inherits_for_the_whole_of_its_retention() {
    let trimmed_by = |retention| {
        let (marks, expiry, retention) = (Vec::new(), Expiry::Never, Some(Retention(retention)));
        let ageing = Request::Fork {
            source: "s".into(),
            point: None,
            marks,
            closed: false,
            expiry,
            retention,
        };
        let begins_at = |first| View { id: Some(5), first: Some(first), ..tail(3) };
        let script = source().on("f", ageing, Reply::Created(begins_at(0)));
        script.on("f", Request::Inspect, Reply::Found(begins_at(3)))
    };
    trimmed_by(1).passes();
    trimmed_by(40).breaks(P1, "record 0 was trimmed before its time");
}

#[test]
fn a_fork_needs_a_source_that_exists() {
    let deleted = source().then(Request::Delete, Reply::Deleted);
    deleted.on("f", fork("s", None), born(5, 3)).breaks(P3, "nothing had created");
}

#[test]
fn a_fork_does_not_inherit_what_was_appended_after_it() {
    let early = source().on("f", fork("s", Some(4)), born(5, 4)).then(append(&[4]), ack(3..4));
    early.on("f", READ, stream(5, &[1, 2, 3, 4])).breaks(P2, "an append got 3");
}

#[test]
fn a_chain_is_checked_up_to_its_root_even_if_no_fork_was_acknowledged() {
    let chain = source().on("f", fork("s", None), Reply::Unknown).on("f", append(&[7]), ack(3..4));
    let chain = chain.on("g", fork("f", None), Reply::Unknown);
    chain.clone().on("g", READ, stream(6, &[1, 2, 3, 7])).passes();
    chain.on("g", READ, stream(6, &[3, 1, 2, 7])).breaks(P1, "at both");
}

#[test]
fn a_deleted_source_keeps_its_name_and_its_records_for_as_long_as_its_fork_lives() {
    let deleted = forked().then(Request::Delete, Reply::Deleted);
    let kept = deleted.clone().then(READ, Reply::Gone).on("f", READ, stream(5, &[1, 7]));
    kept.on("f", Request::Delete, Reply::Deleted).then(READ, Reply::NotFound).passes();
    let lost = deleted.clone().then(READ, Reply::NotFound).on("f", READ, stream(5, &[1, 7]));
    lost.breaks(P1, "a source went before its fork");
    deleted.then(READ, records(0, &[1, 2, 3])).breaks(P3, "gone between");
}

#[test]
fn only_a_source_that_was_deleted_is_gone() {
    forked().then(READ, Reply::Gone).breaks(P1, "vanished");
    let deleted = source().then(Request::Delete, Reply::Deleted);
    deleted.then(READ, Reply::Gone).breaks(P2, "without forks");
}

#[test]
fn a_fork_inherits_the_trims_before_it_and_no_later_one() {
    let from = |first| View { id: Some(5), first: Some(first), ..tail(3) };
    let trim = |script: Script| script.then(Request::Trim { before: 2 }, Reply::Found(tail(3)));
    trim(source()).on("f", fork("s", None), Reply::Created(from(2))).passes();
    trim(source()).on("f", fork("s", None), Reply::Created(from(0))).breaks(P3, "trim was undone");
    let late = trim(source().on("f", fork("s", None), Reply::Created(from(0))));
    late.on("f", Request::Inspect, Reply::Found(from(2))).breaks(P1, "nothing trimmed");
}

#[test]
fn a_fork_that_was_refused_is_never_born() {
    let refused = source().on("f", fork("s", None), Reply::Unavailable);
    refused.on("f", READ, stream(5, &[])).breaks(P3, "nothing had created");
}

#[test]
fn only_a_fork_inherits_and_only_what_an_ancestor_was_sent() {
    let plain = forked().on("f", Request::Delete, Reply::Deleted);
    let plain = plain.on("f", create(Expiry::Never), born(6, 0));
    plain.on("f", READ, stream(6, &[1])).breaks(P2, "no fork has inherited");

    let circle = Script::default().on("f", fork("g", None), Reply::Unknown);
    let circle = circle.on("g", fork("f", None), Reply::Unknown);
    circle.on("f", READ, stream(5, &[9])).breaks(P2, "no ancestor");
}
