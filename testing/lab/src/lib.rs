//! What the `freshet-lab` command does with a cluster of real processes.
//!
//! [`mod@bench`] puts it under load and measures, [`chaos`] injects faults and checks what clients
//! saw, and [`up`] leaves it running for a person or a script.

pub mod bench;
pub mod chaos;
mod log_bucket_fault;
pub mod up;
