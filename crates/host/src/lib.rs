//! Everything that a node takes from the machine it runs on: time, tasks, randomness and the
//! network.
//!
//! A node is handed these, and lints forbid it to use the standard library's or tokio's directly.
//! So the same node code runs in a deterministic simulation, as in FoundationDB and TigerBeetle.

mod backoff;
mod consolidation;
mod event;
mod host;
mod machine;
mod network;
mod newcomers;
mod parallel;
mod prefetch;
mod real;
mod sleeper;
mod task;
mod timing;
pub mod watch;

pub use backoff::Backoff;
pub use event::Event;
pub use host::Host;
pub use machine::{Instant, Machine, ThreadPool, WakeUps};
pub use network::{Connection, Duplex, Network, Tcp};
pub use newcomers::Newcomers;
pub use parallel::map_in_parallel;
pub use prefetch::prefetch;
pub use real::RealMachine;
pub use sleeper::REQUEST_THREAD_NAME;
pub use task::Task;
/// Lets the other tasks that are ready run first. Outside tokio, as in a simulation, it only wakes
/// its own task again.
pub use tokio::task::yield_now;
