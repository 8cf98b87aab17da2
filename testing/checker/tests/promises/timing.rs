//! Histories that are right, but perhaps too slow.

use std::ops::Range;

use freshet_checker::Promise::{P3, P4};
use freshet_checker::{Micros, Promise, Reply, Request, check_timing};

use crate::script::*;

const SECOND: Micros = 1_000_000;
const ALWAYS: Range<Micros> = 0..Micros::MAX;
const TAIL: Request = Request::Tail { reader: 1, from: Some(0) };

fn broken(script: &Script, window: Range<Micros>) -> Vec<Promise> {
    let windows = [window];
    check_timing(&script.0, &windows, &windows).breaches.iter().map(|b| b.promise).collect()
}

#[test]
fn a_tailing_reader_has_a_record_within_two_seconds() {
    let acked = || Script::created().then(append(&[7]), ack(0..1));
    assert_eq!(broken(&acked().during(15..SECOND, TAIL, records(0, &[7])), ALWAYS), []);
    let late = acked().during(15..3 * SECOND, TAIL, records(0, &[7]));
    assert_eq!(broken(&late, ALWAYS), [P3]);
    assert_eq!(broken(&late, 2 * SECOND..9 * SECOND), []);
    assert_eq!(broken(&acked().during(15..3 * SECOND, TAIL, Reply::Unknown), ALWAYS), [P3]);
}

#[test]
fn a_record_is_not_owed_since_its_acknowledgement_in_an_earlier_stream_of_the_name() {
    let acked = || Script::created().then(append(&[7]), ack(0..1));
    assert_eq!(broken(&acked().during(15..3 * SECOND, TAIL, records(5, &[7])), ALWAYS), []);
    let again = acked().then(append(&[7]), ack(5..6));
    assert_eq!(broken(&again.during(15..3 * SECOND, TAIL, records(5, &[7])), ALWAYS), [P3]);
}

#[test]
fn appends_are_refused_for_at_most_ten_seconds() {
    let refused = |seconds: u64| {
        (1..=seconds).fold(Script::created(), |script, second| {
            let time = second * SECOND..second * SECOND + 10;
            let script = script.during(time, append(&[second]), Reply::Unavailable);
            script.meanwhile(READ, records(0, &[]))
        })
    };
    assert_eq!(broken(&refused(9), ALWAYS), []);
    assert_eq!(broken(&refused(12), ALWAYS), [P4]);
    assert_eq!(broken(&refused(12), 5 * SECOND..99 * SECOND), []);
}

#[test]
fn a_held_request_is_an_outage_unless_others_are_served() {
    let held = Script::created().during(100..11 * SECOND, append(&[7]), Reply::Unknown);
    assert_eq!(broken(&held, ALWAYS), [P4]);
    assert_eq!(broken(&held.during(SECOND..SECOND + 10, append(&[8]), ack(0..1)), ALWAYS), []);
}
