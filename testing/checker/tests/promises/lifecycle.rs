//! Histories with closes, trims, deletes and expiry.

use freshet_checker::Promise::*;
use freshet_checker::Request::{Delete, Inspect, Trim};
use freshet_checker::{Append, Expiry, Reply, Request, Retention, View};

use crate::script::*;

fn seen() -> Script {
    Script::created().then(append(&[7]), ack(0..1)).then(READ, stream(1, &[7]))
}

fn created_again(script: Script) -> Script {
    script.then(Delete, Reply::Deleted).then(create(Expiry::Never), Reply::Created(tail(0)))
}

#[test]
fn a_name_starts_afresh_after_a_delete() {
    created_again(seen()).then(append(&[8]), ack(0..1)).then(READ, stream(2, &[8])).passes();
}

#[test]
fn a_stream_never_vanishes_by_itself() {
    seen().then(Inspect, Reply::NotFound).breaks(P1, "vanished");
    seen().then(Delete, Reply::Unavailable).then(Inspect, Reply::NotFound).breaks(P1, "vanished");
    seen().then(READ, stream(2, &[])).breaks(P1, "replaced");
}

#[test]
fn a_delete_of_unknown_outcome_ends_one_stream_at_most() {
    let script = seen().then(Delete, Reply::Unknown).then(READ, stream(1, &[7]));
    let script = script.then(create(Expiry::Never), Reply::Created(tail(0)));
    let script = script.then(READ, stream(2, &[]));
    script.passes();
    script.then(Inspect, Reply::NotFound).breaks(P1, "vanished");
}

#[test]
fn a_delete_of_unknown_outcome_excuses_no_loss_in_a_stream_that_lives_on() {
    let script = seen().then(Delete, Reply::Unknown).then(append(&[8]), ack(1..2));
    script.then(READ, stream(1, &[7])).breaks(P3, "acknowledged record");
}

#[test]
fn a_deleted_stream_stays_deleted() {
    seen().then(Delete, Reply::Deleted).then(READ, stream(1, &[7])).breaks(P3, "gone between");
    let script = seen().then(Delete, Reply::Deleted);
    script.clone().then(Inspect, Reply::Found(tail(1))).breaks(P3, "nothing had created");
    script.meanwhile(Delete, Reply::Deleted).breaks(P4, "deleted twice");
    let script = seen().then(Delete, Reply::Unknown).then(create(Expiry::Never), Reply::Unknown);
    script.then(READ, stream(2, &[])).then(READ, stream(1, &[7])).breaks(P3, "its successor");
}

#[test]
fn a_former_owner_may_not_deny_a_stream() {
    seen().then(Inspect, Reply::NotFound).then(READ, stream(1, &[7])).breaks(P3, "gone between");
}

#[test]
fn an_append_that_would_create_a_stream_takes_a_missing_one_for_empty() {
    let append = Append { marks: vec![7], or_create: Some(Expiry::Never), ..Append::default() };
    let refused =
        |next| Script::default().then(Request::Append(append.clone()), Reply::Conflict(tail(next)));
    refused(0).passes();
    refused(1).breaks(P3, "nothing had created");
}

#[test]
fn a_former_owner_may_not_take_a_stream_for_empty() {
    let append = Append { marks: vec![8], or_create: Some(Expiry::Never), ..Append::default() };
    let script = seen().then(Request::Append(append), Reply::Conflict(tail(0)));
    script.then(READ, stream(1, &[7])).breaks(P3, "taken for empty");
}

#[test]
fn only_one_create_wins() {
    let script = Script::created().meanwhile(create(Expiry::Never), Reply::Created(tail(0)));
    script.breaks(P4, "created twice");
}

#[test]
fn only_a_client_may_carry_an_append_into_the_next_stream() {
    let script = Script::created().then(produce(0, 7), Reply::Unknown).then(READ, stream(1, &[7]));
    let script = created_again(script);
    script.clone().then(produce(0, 7), ack(0..1)).then(READ, stream(2, &[7])).passes();
    script.then(READ, stream(2, &[7])).breaks(P5, "two streams");
}

#[test]
fn an_append_is_in_no_more_streams_than_it_was_sent_to() {
    let sent = |script: Script| script.then(produce(0, 7), Reply::Unknown);
    let script = sent(sent(Script::created())).then(READ, stream(1, &[7]));
    let script = created_again(script).then(READ, stream(2, &[7]));
    script.passes();
    created_again(script).then(READ, stream(3, &[7])).breaks(P5, "more streams");
}

#[test]
fn a_tail_stays_with_its_stream() {
    let tail = || Request::Tail { reader: 1, from: Some(0) };
    let script = created_again(Script::created().then(tail(), stream(1, &[])));
    script.then(tail(), stream(2, &[])).breaks(P2, "changed streams");
}

#[test]
fn a_closed_stream_stays_closed() {
    let close = Request::Append(Append { close: true, ..Append::default() });
    let closed = |closed| Reply::Found(View { closed: Some(closed), ..tail(1) });
    let script = seen().then(close, ack(1..1));
    script.clone().then(Inspect, closed(true)).passes();
    script.clone().then(Inspect, closed(false)).breaks(P3, "was open");
    script.meanwhile(append(&[8]), ack(1..2)).breaks(P2, "past the closing");
    seen().then(Inspect, closed(true)).breaks(P5, "nothing closed");
}

#[test]
fn records_are_trimmed_when_asked_and_only_then() {
    let trimmed = View { first: Some(1), ..tail(1) };
    let script = seen().then(Trim { before: 1 }, Reply::Found(trimmed));
    script.clone().then(READ, Reply::Conflict(trimmed)).passes();
    script.then(READ, records(0, &[7])).breaks(P3, "undone");
    seen().then(READ, Reply::Conflict(trimmed)).breaks(P1, "nothing trimmed");
}

#[test]
fn a_record_is_kept_for_its_retention() {
    let (or_create, retention) = (Some(Expiry::Never), Some(Retention(1000)));
    let first = Append { marks: vec![7], or_create, retention, ..Append::default() };
    let script = Script::default().during(100..110, Request::Append(first), ack(0..1));
    let script = script.during(500..510, append(&[8]), ack(1..2));
    let begins_at = |first, at| {
        let view = View { first: Some(first), ..tail(2) };
        script.clone().during(at..at + 10, Inspect, Reply::Found(view))
    };
    begins_at(1, 1000).breaks(P1, "record 0 was trimmed before its time");
    begins_at(1, 1100).passes();
    begins_at(2, 1400).breaks(P1, "record 1 was trimmed before its time");
    begins_at(2, 1500).passes();
}

#[test]
fn a_retention_excuses_nothing_in_another_stream_of_its_name() {
    let (expiry, retention) = (Expiry::Never, Some(Retention(1)));
    let brief = Request::Create { marks: Vec::new(), closed: false, expiry, retention };
    let born = |id| Reply::Created(View { id: Some(id), ..tail(0) });
    let trimmed = |id| Reply::Found(View { id: Some(id), first: Some(1), ..tail(1) });
    let script = Script::default().then(brief.clone(), born(1)).then(append(&[7]), ack(0..1));
    let script = script.then(Inspect, trimmed(1)).then(Delete, Reply::Deleted);
    script.clone().passes();
    let script = script.then(create(expiry), born(2)).then(append(&[8]), ack(0..1));
    script.then(Inspect, trimmed(2)).breaks(P1, "nothing trimmed");

    let unanswered = Script::default().then(create(expiry), Reply::Unknown);
    let script = unanswered.then(append(&[7]), ack(0..1)).then(Inspect, trimmed(1));
    script.then(brief, Reply::Unknown).breaks(P1, "nothing trimmed");
}

#[test]
fn a_stream_expires_no_sooner_than_it_was_told() {
    let used = |expiry| {
        let script = Script::default().then(create(expiry), Reply::Created(tail(0)));
        script.during(900..910, READ, stream(1, &[]))
    };
    used(Expiry::At(1000)).during(1000..1010, Inspect, Reply::NotFound).passes();
    used(Expiry::At(1000)).during(950..960, Inspect, Reply::NotFound).breaks(P1, "vanished");
    used(Expiry::Idle(1000)).during(1900..1910, Inspect, Reply::NotFound).passes();
    used(Expiry::Idle(1000)).during(1500..1510, Inspect, Reply::NotFound).breaks(P1, "in use");
}
