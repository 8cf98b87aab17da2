//! What lives in SQL: the command log, the manifests and the heartbeats.

mod database;

pub use database::*;
