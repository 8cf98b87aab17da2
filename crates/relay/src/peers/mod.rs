//! The dialling end of the links to owners, and what the state of those links says about the peers.
//!
//! The [`pool`] makes a [`link`] when one is first needed, a task keeps its [`connection`] up, and
//! the [`table`] records the result. The failure detector gets this node's evidence from the table.

mod connection;
mod gathering;
mod isolation;
mod jam;
mod link;
mod pool;
mod prober;
mod table;

pub(super) use isolation::IsolationDetector;
pub(super) use link::{LinkObserver, PeerLink};
pub(super) use pool::PeerPool;
pub use table::PeerTable;
