//! Quarantine, which keeps stored data that crashes one node from crashing every node in turn. Other
//! systems call such data a poison pill.
//!
//! An abort or an out-of-memory kill leaves no record of its cause. So a node declares each risky
//! [`Job`] in the command log before it starts, and reports back afterwards. An attempt whose node
//! is sealed without having reported back counts as a crash.
//!
//! - A job is *suspended* once it has used up its budget of crashes, or has found a [`WalGap`]. Nodes
//!   also die of other causes, and objects get restored, so a suspended job is soon retried, one
//!   attempt at a time.
//! - A job is *quarantined* once those retries have crashed too. Clients and operators are told, and
//!   retries become rare.
//! - An attempt is *overdue* once it has passed its deadline. It says what it is waiting for, and no
//!   longer keeps other nodes from trying.

mod attempts;
mod job;
mod status;
mod table;

pub use job::{Job, JobEvent, WalGap};
pub use status::{JobStatus, RETRIES_BEFORE_QUARANTINE};
pub(super) use table::JobTable;
