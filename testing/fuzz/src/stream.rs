//! Heads and entries folded together, and ops decided against whatever they add up to.

use freshet_core::stream::fork;
use freshet_core::stream::{
    Context, Decision, Entry, Op, StreamHead, StreamUsage, Use, decide, decide_fork_step,
    due_expiry_change, due_retention_trim,
};
use freshet_core::{LogicalTime, StreamName, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{assert_travels, sequence};

#[derive(Serialize, Deserialize)]
pub enum ForkStep {
    Op(Op, Timestamp, Option<LogicalTime>),
    Entry(Entry),
    Head(StreamHead),
    Fork(fork::ForkStep),
}

pub fn run(input: &[u8]) -> Option<()> {
    let (name, mut head) = (StreamName::new("s").ok()?, StreamHead::default());
    let mut logged = None;
    for step in sequence(input) {
        match step {
            ForkStep::Head(newer) => head.absorb(newer),
            ForkStep::Entry(entry) => head.apply(&entry),
            ForkStep::Fork(step) => {
                let context = Context::default();
                if let Decision::Log(stream, change, _) = decide_fork_step(&head, step, &context) {
                    head.apply(&Entry::new(name.clone(), stream, change));
                }
            }
            ForkStep::Op(op, now, first_sent) => {
                let context =
                    Context { now, first_sent, inline_producers: 1, ..Context::default() };
                let usage = StreamUsage { call: Use::Tail, ..StreamUsage::default() };
                if let Some(change) = due_expiry_change(&head, usage, &context) {
                    head.apply(&Entry::new(name.clone(), head.id, change));
                }
                if let Some(change) = due_retention_trim(&head, head.next, &context) {
                    head.apply(&Entry::new(name.clone(), head.id, change));
                }
                if let Decision::Log(stream, change, _) = decide(&head, op, &context) {
                    let entry = Entry::new(name.clone(), stream, change);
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
