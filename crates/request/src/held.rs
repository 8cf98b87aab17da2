//! Requests that may have lain in a paused node's socket, while their clients gave up and went on elsewhere.
//!
//! After a short pause the node refuses only what could undo a later deletion or creation, since a stock producer
//! drops its records at one 503. A request that names its stream's last deletion can do neither.
//!
//! The same goes for a request that has waited for [`MAY_HAVE_GIVEN_UP_AFTER`] in an overloaded node.
//!
//! Any other change goes on however late it is, but is *tied* to its stream: the node names the last deletion for it, as
//! of the earliest time at which it can have come. So its owner refuses it if its name has been deleted since.

use std::collections::BTreeSet;

use freshet_core::batch::Item;
use freshet_core::stream::{Op, Outcome, Refusal, Terms};
use freshet_host::Instant;
use freshet_node::Node;

use crate::error::ApiError;
use crate::handler::RequestContext;
use crate::timing::{MAY_HAVE_GIVEN_UP_AFTER, TIE_TO_STREAM_AFTER};

/// Whether the op may create or delete a stream, whatever has become of its name since the op was sent.
pub fn is_unsafe_when_late(op: &Op, terms: &Terms) -> bool {
    let creates_or_deletes = match op {
        Op::Append(append) => append.or_create.is_some(),
        Op::Create(_) | Op::Import(_) | Op::Replace(_) | Op::Delete | Op::DeleteUnlessForked => {
            true
        }
        Op::Trim { .. }
        | Op::Skip(_)
        | Op::FenceProducers(_)
        | Op::Claim { .. }
        | Op::Annotate { .. }
        | Op::Configure(_)
        | Op::ConfigureOnly(..) => false,
        Op::Read(_) | Op::Inspect | Op::LookUp | Op::LookUpName | Op::LookUpToReplace => false,
    };
    creates_or_deletes && terms.last_deletion.is_none()
}

/// Fails if the request may have waited out any pause that the node has noticed, or a long backlog. Call it once the body has arrived.
pub fn refuse_if_held(node: &Node, context: &RequestContext) -> Result<(), ApiError> {
    let is_late = context.undecoded_for() >= MAY_HAVE_GIVEN_UP_AFTER;
    match is_late || node.may_have_held_briefly(context.behind_since()) {
        true => Err(Refusal::Unavailable.into()),
        false => Ok(()),
    }
}

/// Ties the changes of a late request that has an ordinary handler, and returns their places. `terms` may lack those of
/// the last items. A change that follows the request's own deletion of its name is left alone.
pub fn tie_changes(
    node: &Node,
    context: &RequestContext,
    items: &[Item],
    terms: &mut Vec<Terms>,
) -> Result<Vec<usize>, ApiError> {
    let (since, has_waited) =
        (context.behind_since(), context.undecoded_for() >= TIE_TO_STREAM_AFTER);
    let (mut tied, mut deleted) = (Vec::new(), BTreeSet::new());
    let Some(at) = tie_as_of(since, node.held_since(since), has_waited) else { return Ok(tied) };
    let streams = node.streams(context.requester());
    terms.resize_with(items.len(), Terms::default);
    for (place, (Item { name, op }, terms)) in items.iter().zip(terms).enumerate() {
        match op {
            _ if !op.is_change() || terms.last_deletion.is_some() || deleted.contains(name) => {}
            // A tie would pass for its client's own condition, without which no change may shorten a stream's life.
            Op::Configure(change) | Op::ConfigureOnly(_, change) => {
                change.stream.ok_or(Refusal::Unavailable)?;
            }
            _ => {
                terms.last_deletion = Some(streams.last_deletion_as_of(at, name));
                tied.push(place);
            }
        }
        if matches!(op, Op::Delete | Op::DeleteUnlessForked | Op::Replace(_)) {
            deleted.insert(name);
        }
    }
    Ok(tied)
}

/// The earliest time at which a request can have come, if it may have lain through a pause or `has_waited` for
/// [`TIE_TO_STREAM_AFTER`]. The time that a client takes to send its body is no such wait.
pub fn tie_as_of(
    behind_since: Instant,
    paused_at: Option<Instant>,
    has_waited: bool,
) -> Option<Instant> {
    paused_at.map(|at| at.min(behind_since)).or(has_waited.then_some(behind_since))
}

/// The outcome of a tied change, as its client is told it. That client has named no last deletion, and may try again.
pub fn untie(outcome: &mut Outcome) {
    if let Err(refusal @ Refusal::DeletedSince { .. }) = outcome {
        *refusal = Refusal::Unavailable;
    }
}

/// Checks the many changes that begin at one moment. The node is asked only about a request that is older than all that
/// have passed.
#[derive(Default)]
pub struct PauseCheck {
    oldest_passed: Option<Instant>,
}

impl PauseCheck {
    /// Fails if the change may have waited out a long pause, or a short one that makes it [unsafe](is_unsafe_when_late).
    /// Otherwise it returns a time before the pause that the change may have waited out, if there is one.
    pub fn refuse_if_held(
        &mut self,
        node: &Node,
        received_at: Instant,
        op: &Op,
        terms: &Terms,
    ) -> Result<Option<Instant>, ApiError> {
        if self.oldest_passed.is_some_and(|oldest| oldest <= received_at) {
            return Ok(None);
        }
        let paused_at = node.held_since(received_at);
        if node.may_have_held(received_at) || paused_at.is_some() && is_unsafe_when_late(op, terms)
        {
            return Err(Refusal::Unavailable.into());
        }
        if paused_at.is_none() {
            self.oldest_passed = Some(received_at);
        }
        Ok(paused_at)
    }
}
