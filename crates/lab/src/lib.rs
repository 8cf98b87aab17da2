//! A laboratory for Freshet: local clusters, a stand-in store, workloads and faults.

pub mod load;
