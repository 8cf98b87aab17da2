//! The node's access to the SQL database, and its checks that the database and the bucket belong
//! together.
//!
//! - [`MapWatcher`] follows the command log and keeps the node's copy of the cluster map.
//! - [`MetadataClient`] makes every other call to the database.
//! - [`ClusterClock`] keeps the cluster's time of day.
//! - [`ReleaseCheck`] detects running nodes of a release that is too old to work beside.
//! - [`RollbackCheck`] detects a database that was restored from an old backup.
//! - [`BucketClaims`] detects a copy of the database or of the bucket.
//! - [`BucketCheck`] detects a bucket that was emptied or swapped under a running node.

mod bucket_check;
mod claim_lease;
mod claims;
mod client;
mod clock;
mod clock_readings;
mod identity;
mod map_watcher;
mod release_check;
mod retry;
mod rollback_check;

pub use bucket_check::BucketCheck;
pub use claims::{BucketClaims, Claimant};
pub use client::MetadataClient;
pub use clock::ClusterClock;
pub use identity::ClusterIdentity;
pub use identity::IfEmpty;
pub use map_watcher::MapWatcher;
pub use release_check::{ReleaseCheck, begin_era_of_upgrade};
pub use retry::retry_until_answered;
pub use rollback_check::RollbackCheck;
