//! Requests that may have lain in a paused node's socket, while their clients gave up and went on elsewhere.
//!
//! After a short pause the node refuses only what could undo a later deletion or creation, since a stock producer
//! drops its records at one 503. A request that names its stream's last deletion can do neither.
//!
//! The same goes for a request that has waited for [`MAY_HAVE_GIVEN_UP_AFTER`] in an overloaded node.

use freshet_core::stream::{Op, Refusal, Terms};
use freshet_host::Instant;
use freshet_node::Node;

use crate::error::ApiError;
use crate::handler::RequestContext;
use crate::timing::MAY_HAVE_GIVEN_UP_AFTER;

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

/// Checks the many changes that begin at one moment. The node is asked only about a request that is older than all that
/// have passed.
#[derive(Default)]
pub struct PauseCheck {
    oldest_passed: Option<Instant>,
}

impl PauseCheck {
    /// Fails if the change may have waited out a long pause, or a short one that makes it [unsafe](is_unsafe_when_late).
    pub fn refuse_if_held(
        &mut self,
        node: &Node,
        received_at: Instant,
        op: &Op,
        terms: &Terms,
    ) -> Result<(), ApiError> {
        if self.oldest_passed.is_some_and(|oldest| oldest <= received_at) {
            return Ok(());
        }
        let (is_held_briefly, is_held) =
            (node.may_have_held_briefly(received_at), node.may_have_held(received_at));
        if is_held || is_held_briefly && is_unsafe_when_late(op, terms) {
            return Err(Refusal::Unavailable.into());
        }
        if !is_held_briefly {
            self.oldest_passed = Some(received_at);
        }
        Ok(())
    }
}
