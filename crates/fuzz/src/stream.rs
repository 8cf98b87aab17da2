//! Heads and entries folded together, and ops decided against whatever they add up to.

use freshet_core::stream::fork::{self, decide_step};
use freshet_core::stream::{Context, Decision, Entry, Head, Op, age, decide, lapse};
use freshet_core::{Moment, StreamId, StreamName, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{assert_travels, sequence};

#[derive(Serialize, Deserialize)]
pub enum Step {
    Op(Op, Timestamp, Option<Moment>),
    Entry(Entry),
    Head(Head),
    Fork(fork::Step),
}

pub fn run(input: &[u8]) -> Option<()> {
    let (name, mut head) = (StreamName::new("s").ok()?, Head::default());
    let mut logged = None;
    for step in sequence(input) {
        match step {
            Step::Head(newer) => head.absorb(newer),
            Step::Entry(entry) => head.apply(&entry),
            Step::Fork(step) => {
                let (now, after, forgotten, call) = Default::default();
                let context = Context { now, after, forgotten, call, first_sent: None };
                if let Decision::Log(stream, change, _) = decide_step(&head, step, &context) {
                    head.apply(&Entry { name: name.clone(), stream, change });
                }
            }
            Step::Op(op, now, first_sent) => {
                let (after, forgotten, call) =
                    (Moment::default(), Moment::default(), StreamId::default());
                let context = Context { now, after, forgotten, call, first_sent };
                if let Some(change) = lapse(&head, true, false, &context) {
                    head.apply(&Entry { name: name.clone(), stream: head.id, change });
                }
                if let Some(change) = age(&head, now) {
                    head.apply(&Entry { name: name.clone(), stream: head.id, change });
                }
                if let Decision::Log(stream, change, _) = decide(&head, op, &context) {
                    let entry = Entry { name: name.clone(), stream, change };
                    assert_travels(&entry);
                    head.apply(&entry);
                    logged = Some(());
                }
            }
        }
    }
    assert_travels(&head);
    logged
}
