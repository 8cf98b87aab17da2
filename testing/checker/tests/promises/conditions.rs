//! Claims, conditional appends, appends that trim, and changes of settings.

use freshet_checker::{Append, Expiry, Mark, Promise, Reply, Request, Stamp, View};

use crate::script::*;

fn claimed(epoch: u64, next: u64) -> Reply {
    Reply::Claimed { epoch, view: tail(next) }
}

fn stamped(producer: u64, epoch: u64, mark: Mark) -> Append {
    let stamp = Some(Stamp { producer, epoch, counter: 0 });
    Append { marks: vec![mark], stamp, ..Append::default() }
}

#[test]
fn a_holder_writes_only_between_its_claim_and_the_next() {
    let held = |epoch| Request::Append(stamped(Stamp::HOLDER, epoch, 1));
    let twice = Script::created().then(Request::Claim, claimed(5, 0));
    let twice = twice.then(Request::Claim, claimed(9, 0));
    twice.clone().then(held(9), ack(0..1)).passes();
    twice.clone().then(held(5), ack(0..1)).breaks(Promise::P4, "outside its claim");
    let unheard = twice.clone().then(held(5), Reply::Unknown);
    unheard.then(READ, records(0, &[1])).breaks(Promise::P4, "outside its claim");
    twice.clone().meanwhile(Request::Claim, claimed(9, 0)).breaks(Promise::P4, "one epoch");
    twice.then(Request::Claim, claimed(7, 0)).breaks(Promise::P4, "lower epoch");
}

#[test]
fn a_conditional_append_is_told_its_true_outcome() {
    let at = |next| Request::Append(Append { if_next: Some(next), ..stamped(1, 0, 1) });
    Script::created().then(at(1), ack(0..1)).breaks(Promise::P5, "against its condition");
    let unheard = Script::created().then(at(0), Reply::Unknown).then(READ, records(0, &[1]));
    unheard.clone().then(at(0), duplicate(Some(0..1))).passes();
    unheard.then(at(0), Reply::Conflict(tail(1))).breaks(Promise::P5, "condition had failed");
}

#[test]
fn an_append_and_its_trim_happen_together_or_not_at_all() {
    let snapshot = Request::Append(Append { trim: true, ..stamped(1, 0, 2) });
    let extent = |first, next| Reply::Found(View { first: Some(first), ..tail(next) });
    let before = Script::created().then(append(&[1]), ack(0..1));
    let stored = before.clone().then(snapshot.clone(), ack(1..2));
    stored.clone().then(Request::Inspect, extent(1, 2)).passes();
    stored.meanwhile(Request::Inspect, extent(0, 2)).breaks(Promise::P2, "without its trim");
    let refused = before.then(snapshot, Reply::Conflict(tail(1)));
    refused.then(Request::Inspect, extent(1, 1)).breaks(Promise::P1, "nothing trimmed");
}

#[test]
fn the_retry_of_a_pinned_first_record_undoes_no_deletion() {
    let retried = |is_pinned| {
        let or_create = Some(Expiry::Never);
        let first = Request::Append(Append { or_create, is_pinned, ..stamped(1, 0, 1) });
        let stored =
            Script::default().then(first.clone(), Reply::Unknown).then(READ, stream(7, &[1]));
        stored
            .then(Request::Delete, Reply::Deleted)
            .then(first, ack(0..1))
            .then(READ, stream(8, &[1]))
    };
    retried(false).passes();
    retried(true).breaks(Promise::P5, "two streams");
}

#[test]
fn a_change_of_settings_lasts_until_another_replaces_it() {
    let set = |settings| Request::Configure { expiry: Expiry::Never, retention: None, settings };
    let shows = |settings| Reply::Found(View { settings: Some(settings), ..View::default() });
    let twice = Script::created().then(set(1), shows(1)).then(set(2), shows(2));
    twice.clone().then(Request::Inspect, shows(2)).passes();
    twice.clone().then(Request::Inspect, shows(1)).breaks(Promise::P1, "undone");
    twice.then(set(1), Reply::Unknown).then(Request::Inspect, shows(1)).passes();
}
