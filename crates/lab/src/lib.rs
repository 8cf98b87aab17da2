//! A laboratory for Freshet: local clusters, a stand-in store, workloads and faults.

pub mod bench;
pub mod chaos;
pub mod cluster;
pub mod load;
mod procfs;
pub mod store;
pub mod up;
