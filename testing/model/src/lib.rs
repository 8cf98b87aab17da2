//! One node epoch's write-ahead log, small enough to check in every interleaving: a writer that
//! carries and trims, two sealers, and the collector.
//!
//! Each actor may do more here than the real one does, so what holds here holds for any policy.
//! The writer carries any subset, retries for ever and does not stop at a fence; a sealer reads
//! any slot at any time, which covers every listing; and anybody may pause for good. Nothing is
//! ever damaged, and the database is never restored.

mod bucket;
mod design;
mod promises;
mod sealer;
mod three_buckets;
mod world;
mod writer;

pub use design::Design;
pub use promises::*;
pub use three_buckets::{CookieCheck, ThreeBuckets};
