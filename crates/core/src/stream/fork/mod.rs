//! Forks: streams that begin with another stream's records, and copy none of them.
//!
//! A fork and its source may be in different shards, and no transaction spans two shards. So a relay
//! creates a fork in [steps](ForkStep), as a reference count is raised before a pointer is stored:
//!
//! 1. It checks that the fork's name is free.
//! 2. The source logs a [`ForkRef`], which keeps the inherited records from being deleted.
//! 3. The fork is created, with a [`Lineage`] that points to the source.
//!
//! A crash between the steps leaves a reference too many, never one too few. A later
//! [`ForkRefCheck`] asks the fork's owner, which [aborts](super::AbortedForks) a creation that has not happened yet, as in
//! two-phase commit with presumed abort. Only then does the source drop the reference.
//!
//! A fork that is soft-deleted keeps its reference for the sake of its own forks. A check then narrows
//! the reference to the records that those inherit.
//!
//! Only the loss of data can leave a fork without its reference. A [repair](crate::cluster::RefRepair)
//! then adds the reference again, to a [stand-in](crate::stand_in) if the source is gone.

mod ancestry;
mod copy_id;
mod copy_state;
mod fork_ref;
mod kept;
mod lineage;
mod links;
mod relatives;
mod request;
mod step;

pub use ancestry::StreamAncestry;
pub use copy_id::{copy_id, is_made_up, original_of};
pub use copy_state::{AncestorNames, CopyState, RestoreGoal};
pub use fork_ref::{ForkRef, ForkRefCheck};
pub use kept::KeptRecords;
pub use lineage::{Ancestor, Lineage, SourceRange};
pub use links::ForkLinks;
pub use relatives::Relatives;
pub use request::Fork;
pub use step::{ForkReply, ForkStep};
