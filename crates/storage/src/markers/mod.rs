//! Progress markers: each node's own record, in the bucket, of what the metadata database holds.
//!
//! A node saves a marker before it uses a new node epoch or shard, and before it deletes anything.
//! That serves two ends:
//!
//! - A database that was restored from an old backup would treat live objects as garbage. It is
//!   refused if it is behind any [`ProgressMarker`]. That check needs only the markers' keys.
//! - A database that is lost can be rebuilt. A marker's [`MarkerBody`] has its node's manifests, so
//!   the latest marker of each shard, and the WAL that follows it, hold every acknowledged record.
//!   Those markers are the [`Roots`], and garbage collection spares all that they need.
//!
//! A marker's [`MarkerReceipt`] shows that the marker is lost, where an older one would pass for the latest.
//! So do the [`Adoptions`] that its node names in its WAL and with each acknowledgement, and
//! [its runs](UnnamedRuns).

mod adoptions;
mod database_witness;
mod marker;
mod receipt;
mod roots;
mod unnamed_runs;
mod unused_wals;

pub use adoptions::Adoptions;
pub use database_witness::{DatabaseWitness, WitnessedWal};
pub use marker::{BucketLineage, DeferredShard, MarkedShard, MarkerBody, ProgressMarker};
pub use receipt::MarkerReceipt;
pub use roots::{Root, Roots};
pub use unnamed_runs::UnnamedRuns;
pub use unused_wals::mark_wals_unused;
