//! A change of settings lasts until another replaces it.

use crate::earlier::Earlier;
use crate::lives::Life;
use crate::{Breach, Operation, Promise, Request};

pub fn check(operations: &[&Operation], life: &Life) -> Result<(), Breach> {
    let set_by = |op: &Operation| match op.request {
        Request::Configure { settings, .. } if op.may_apply() => Some(settings),
        _ => None,
    };
    let acknowledged = life.sightings.iter().map(|seen| seen.op).filter(|op| set_by(op).is_some());
    let latest = Earlier::new(acknowledged.map(|op| (op.end, op.start, op)));
    let changes = Vec::from_iter(operations.iter().filter(|op| set_by(op).is_some()));
    // A tail may show any earlier settings, and a repeated creation those that it began with.
    let views = life.sightings.iter().filter(|it| !it.op.is_tail() && it.op.created().is_none());
    for seen in views.filter(|seen| seen.view.settings.is_some()) {
        let Some((began, change)) = latest.highest(seen.op.start) else { continue };
        let explains = |op: &&Operation| {
            set_by(op) == seen.view.settings && op.start <= seen.op.end && began <= op.settled()
        };
        if !changes.iter().copied().any(explains) {
            return Err(Promise::P1.broken("a change of settings was undone", &[change, seen.op]));
        }
    }
    Ok(())
}
