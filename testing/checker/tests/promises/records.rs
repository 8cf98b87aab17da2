//! Histories of a stream that is never deleted.

use freshet_checker::Promise::*;
use freshet_checker::{Operation, Reply, Request, View, check};

use crate::script::*;

fn with_one_record() -> Script {
    Script::created().then(append(&[7]), ack(0..1))
}

fn ack_in(epoch: u64, seq: u64) -> Reply {
    let view = View { epoch: Some(epoch), ..View::default() };
    Reply::Appended { records: Some(seq..seq + 1), duplicate: false, view }
}

#[test]
fn an_unacknowledged_append_may_appear_late_or_never() {
    let script = with_one_record().then(append(&[8]), Reply::Unknown).then(READ, records(0, &[7]));
    script.passes();
    script.then(append(&[9]), ack(1..2)).then(READ, records(0, &[7, 9, 8])).passes();
}

#[test]
fn an_acknowledged_record_keeps_its_number() {
    let script = with_one_record().meanwhile(append(&[8]), Reply::Unknown);
    script.clone().then(READ, records(0, &[8])).breaks(P1, "two records");
    script.then(READ, records(0, &[8, 7])).breaks(P1, "at both 0 and 1");
}

#[test]
fn numbers_have_no_gaps() {
    with_one_record().then(append(&[8]), ack(2..3)).breaks(P2, "skipped");
}

#[test]
fn readers_agree() {
    let script = Script::created().then(append(&[7]), Reply::Unknown);
    let script = script.then(append(&[8]), Reply::Unknown).then(READ, records(0, &[7]));
    script.meanwhile(READ, records(0, &[8])).breaks(P2, "two records");
}

#[test]
fn only_whole_appends_that_were_sent_are_read() {
    with_one_record().then(READ, records(0, &[7, 666])).breaks(P2, "nobody sent");
    let script = Script::created().then(append(&[7, 8]), Reply::Unknown);
    script.then(READ, records(0, &[7])).breaks(P2, "half an append");
}

#[test]
fn appends_are_ordered_as_in_real_time() {
    let script = Script::created().then(append(&[7]), ack(1..2));
    script.clone().meanwhile(append(&[8]), ack(0..1)).passes();
    script.then(append(&[8]), ack(0..1)).breaks(P2, "when the tail was 2");
}

#[test]
fn a_read_sees_what_was_acknowledged_before_it() {
    with_one_record().meanwhile(READ, records(0, &[])).passes();
    with_one_record().then(READ, records(0, &[])).breaks(P3, "acknowledged record");
    with_one_record().then(Request::Inspect, Reply::Found(tail(0))).breaks(P3, "acknowledged");
    with_one_record().then(append(&[8]), Reply::Conflict(tail(0))).breaks(P3, "acknowledged");
    let empty = Reply::Records { start: 0, marks: Vec::new(), view: tail(1) };
    with_one_record().then(READ, empty).breaks(P3, "held back");
}

#[test]
fn a_record_seen_once_stays() {
    let script = Script::created().then(append(&[7]), Reply::Unknown).then(READ, records(0, &[7]));
    script.then(READ, records(0, &[])).breaks(P5, "had been seen");
}

#[test]
fn a_refused_append_never_appears() {
    let script = Script::created().then(append(&[7]), Reply::Unavailable);
    script.then(READ, records(0, &[7])).breaks(P5, "refused");
}

#[test]
fn two_owners_never_write_at_once() {
    with_one_record().meanwhile(append(&[8]), ack(0..1)).breaks(P4, "two records");
    let script = Script::created().then(append(&[7]), ack_in(2, 0));
    script.clone().meanwhile(append(&[8]), ack_in(1, 1)).breaks(P4, "after its successor");
    let stale = Reply::Found(View { epoch: Some(1), ..tail(1) });
    script.then(Request::Inspect, stale).breaks(P4, "former owner");
}

#[test]
fn nothing_is_stored_twice() {
    let script = Script::created().then(produce(0, 7), Reply::Unknown);
    script.clone().then(produce(0, 7), duplicate(Some(0..1))).passes();
    script.then(READ, records(0, &[7, 7])).breaks(P5, "at both");
    let script = Script::created().then(produce(0, 7), ack(0..1));
    script.then(produce(0, 7), ack(1..2)).breaks(P5, "stored again");
}

#[test]
fn a_duplicate_is_answered_with_its_original() {
    let script = Script::created().then(produce(0, 7), ack(0..1)).then(produce(1, 8), ack(1..2));
    script.clone().then(produce(0, 7), duplicate(None)).passes();
    script.clone().then(produce(0, 7), duplicate(Some(1..2))).breaks(P1, "at both");
    let script = script.then(produce(2, 9), duplicate(None));
    script.then(READ, records(0, &[7, 8])).breaks(P1, "no original");
}

#[test]
fn a_producer_keeps_its_order() {
    let script = Script::created().then(produce(0, 7), ack(0..1));
    script.clone().then(produce(2, 8), ack(1..2)).breaks(P2, "counter skipped");
    script.clone().then(produce(0, 8), ack(1..2)).breaks(P5, "went back");
    script.then(produce(1, 8), Reply::ProducerGap { expected: 0 }).breaks(P3, "forgotten");
}

#[test]
fn a_tail_neither_skips_nor_repeats() {
    let tail = || Request::Tail { reader: 1, from: Some(0) };
    let script = Script::created().then(append(&[7]), ack(0..1)).then(append(&[8]), ack(1..2));
    let script = script.then(append(&[9]), ack(2..3)).during(15..35, tail(), records(0, &[7]));
    script.clone().during(15..99, tail(), records(1, &[8, 9])).passes();
    script.clone().during(15..99, tail(), records(2, &[9])).breaks(P2, "skipped");
    script.during(15..99, tail(), records(0, &[7, 8])).breaks(P2, "repeated");
    let read = Request::Read { from: Some(0) };
    with_one_record().then(read, records(1, &[])).breaks(P2, "wrong place");
}

#[test]
fn a_history_survives_being_written_as_lines_and_shuffled() {
    let script = with_one_record().then(READ, records(0, &[]));
    let lines = script.0.iter().rev().map(|op| serde_json::to_string(op).unwrap());
    let read: Vec<Operation> = lines.map(|line| serde_json::from_str(&line).unwrap()).collect();
    script.breaks(P3, "acknowledged record");
    assert_eq!(check(&read), check(&script.0));
}

#[test]
fn one_stale_read_is_found_among_a_million_operations() {
    let mut script = Script::created();
    for seq in 0..500_000 {
        let at = 100 + seq * 40;
        let read = if seq == 400_000 { records(seq, &[]) } else { records(seq, &[seq]) };
        script = script.during(at..at + 10, append(&[seq]), ack(seq..seq + 1));
        script = script.during(at + 20..at + 30, Request::Read { from: Some(seq) }, read);
    }
    script.breaks(P3, "acknowledged record");
}

#[test]
fn an_answer_must_fit_its_request_and_itself() {
    Script::created().then(append(&[7]), ack(0..2)).breaks(P1, "more or fewer numbers");
    with_one_record().then(Request::Inspect, records(0, &[7])).breaks(P2, "unasked");
    let script = Script::created().then(append(&[7, 8]), Reply::Unknown);
    script.then(READ, records(0, &[8])).breaks(P2, "lost its first records");
    let beyond = Reply::Records { start: 0, marks: vec![7], view: tail(0) };
    Script::created().then(append(&[7]), Reply::Unknown).then(READ, beyond).breaks(P2, "past the");
}
