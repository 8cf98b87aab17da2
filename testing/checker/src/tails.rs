//! A read begins where it was asked to, and a tail goes on where it left off.

use std::collections::HashMap;

use crate::{Breach, Operation, Promise, Reply, Request, View};

pub fn check(operations: &[&Operation]) -> Result<(), Breach> {
    let mut tails = HashMap::<u64, (u64, View, &Operation)>::new();
    for &op in operations {
        let Reply::Records { start, ref marks, view } = op.reply else { continue };
        let end = start + marks.len() as u64;
        let (from, previous) = match op.request {
            Request::Read { from } => (from, None),
            Request::Tail { reader, from } => (from, tails.insert(reader, (end, view, op))),
            Request::Page => (None, None),
            Request::Inherit => continue,
            _ => return Err(Promise::P2.broken("records came unasked", &[op])),
        };
        if let Some((reached, earlier, previous)) = previous {
            if start != reached {
                let what = if start > reached { "a tail skipped" } else { "a tail repeated" };
                return Err(Promise::P2.broken(what, &[previous, op]));
            }
            if earlier.id.zip(view.id).is_some_and(|(one, another)| one != another) {
                return Err(Promise::P2.broken("a tail changed streams", &[previous, op]));
            }
        } else if from.is_some_and(|from| from != start) {
            return Err(Promise::P2.broken("a read began in the wrong place", &[op]));
        } else if op.request != Request::Page
            && marks.is_empty()
            && view.next.is_some_and(|next| next > start)
        {
            return Err(Promise::P3.broken("a read held back its records", &[op]));
        }
        if view.next.is_some_and(|next| next < end) {
            return Err(Promise::P2.broken("a read went past the tail", &[op]));
        }
    }
    Ok(())
}
