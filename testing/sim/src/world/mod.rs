//! Everything outside a node: time, chance, the network, the store and the database.

mod audit;
mod bandwidth;
mod clock;
pub mod cpu;
mod database;
pub mod dice;
pub mod executor;
mod machine;
mod network;
mod remote;
mod roots;
mod stale;
mod store;
pub mod trace;
mod weather;

pub use audit::{Audit, whole_preamble};
pub use clock::Clock;
pub use database::Sql;
pub use machine::Machine;
pub use network::Internet;
pub use store::{FRAGILE_BUCKET, RetryingStore, log_bucket_url, with_flipped_bit};
pub use weather::{Mishaps, Place, Weather};
