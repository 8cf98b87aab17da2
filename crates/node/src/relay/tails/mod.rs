//! Tailing readers. All of a node's readers of one stream share a [subscription](subscriptions) at
//! its owner, which fills a [`buffer`] for each reader's [`tail`].

mod buffer;
mod cut_off;
mod resubscribe;
mod subscriptions;
mod tail;

pub(super) use cut_off::CutOffReporter;
pub(super) use resubscribe::resubscribe_interrupted_readers;
pub(super) use subscriptions::Subscriptions;
pub use tail::Tail;
