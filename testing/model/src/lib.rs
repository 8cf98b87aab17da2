//! One node epoch's write-ahead log, small enough to check in every interleaving.
//!
//! The writer is the node's own `WriterProtocol`, and each sealer or backup is its `Sealer`. This crate supplies
//! what surrounds them: the buckets, the database, the sweep, the faults, and the drivers that make the requests.
//!
//! The drivers may do more here than the real ones do. A PUT may land at any later time, any number of times, on
//! any blank, torn upload or earlier lap. That covers every retry and late duplicate, and tags that come back.
//! The writer does not stop at a fence, and anybody may pause for good.
//!
//! One witness stands for the database and the peers. Left out are progress reports and the audit. A reader learns of an
//! answer at the moment at which the store gives it, and the making of a key is one step.

mod design;
mod promises;
mod reader;
mod store;
pub mod takeover;
mod world;
mod writer;

pub use design::{Carry, Design, Fault, Flaw, Witness};
pub use promises::*;
