//! The node's access to the SQL database: the [`client`], the [`map_watcher`], and the guards against a
//! copy of the database or of the bucket.

pub mod bucket_check;
pub mod claims;
mod client;
pub mod map_watcher;
pub mod markers;

pub(crate) use client::{MetadataClient, retry_until_answered};
