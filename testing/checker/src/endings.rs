//! The deletes and expiries that may have ended a stream.

use crate::{Expiry, Micros, Operation, Request};

/// From when to when something can have taken effect.
pub type Interval = (Micros, Micros);

/// Every delete and expiry that may have ended a stream.
pub fn endings(operations: &[&Operation]) -> Vec<Interval> {
    let ending = |op: &&Operation| match op.expiry() {
        Some(Expiry::At(deadline)) => Some((deadline.max(op.start), Micros::MAX)),
        Some(Expiry::Idle(idle)) => Some((op.start + idle, Micros::MAX)),
        _ => may_delete(op).then(|| (op.start, op.settled())),
    };
    operations.iter().filter_map(ending).collect()
}

pub fn may_delete(op: &Operation) -> bool {
    op.request == Request::Delete && op.may_apply()
}
