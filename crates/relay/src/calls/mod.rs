//! Calls on their way to an owner and back.
//!
//! Every call stays in the [`table`] until it has an outcome. Usually it is sent at once, in a
//! [flight](flights) with the others that its client has for the same owner. Otherwise it waits in its stream's
//! [`queue`]. If its owner cannot be reached, or its link is lost, it is [`held`]. If its owner is overloaded,
//! it is [`deferred`], as are the changes of a shard that must [`catch_up`] after an outage. In every case,
//! changes to one stream are sent in the order of their submission. Only one that the owner has refused can end up
//! behind a later one, and only [if that is another connection's](overtakers).

mod catch_up;
mod deferred;
mod flights;
mod group;
mod held;
mod history;
mod hold_signal;
mod in_doubt;
mod inbox;
mod ordered;
mod outcomes;
mod overtakers;
mod pacer;
mod pending;
mod queue;
mod renewal;
mod route;
mod route_table;
mod table;

pub(super) use deferred::DeferredCalls;
pub(super) use held::HeldCalls;
pub(super) use hold_signal::HoldReason;
pub use inbox::{AnswerInbox, AnsweredCall};
pub use ordered::{BatchedCall, OrderedCalls};
pub use outcomes::{CallFuture, OutcomesFuture, SubmittedCalls};
pub(super) use pending::RelayedCall;
pub(super) use table::CallTable;
pub use table::UnsentCall;
