//! Tailing readers. All of a node's readers of one stream share a [subscription](subscriptions) at
//! its owner, which fills a [`buffer`] for each reader's [`tail`]. A reader of many streams keeps
//! its tails in a [`set`].

mod buffer;
mod cut_off;
mod memory;
mod resubscribe;
mod set;
mod subscriptions;
mod tail;
mod wakeups;

pub(super) use cut_off::CutOffReporter;
pub(super) use resubscribe::resubscribe_interrupted_readers;
pub use set::TailSet;
pub(super) use subscriptions::Subscriptions;
pub use tail::Tail;
