//! The metadata database: the command log, the shards' manifests and the heartbeats, in SQL.
//!
//! It is the cluster's only source of consensus. [`Database`] is the interface, and [`Postgres`],
//! [`Sqlite`] and [`MemoryDatabase`] implement it.

mod columns;
mod database;
mod error;
mod memory;
mod open;
mod pairing;
mod postgres;
mod rows;
mod sqlite;
mod timing;

pub use database::Database;
pub use error::{Answered, OpenError, Unavailable};
pub use memory::{MemoryBackup, MemoryDatabase};
pub use open::{OpenPolicy, open, open_with, sqlite_path};
pub use pairing::{BucketClaim, DatabaseLineage, Incarnation, Pairing};
pub use postgres::Postgres;
pub use rows::*;
pub use sqlite::Sqlite;
