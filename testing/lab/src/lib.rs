//! A laboratory for Freshet: local clusters, a stand-in store, workloads and faults.
//!
//! A [`cluster`] of real processes runs on the [`store`]. [`mod@bench`] puts it under a [`load`] and
//! measures, [`chaos`] hurts it under clients of its own, and [`up`] leaves it to a person.

pub mod bench;
pub mod chaos;
pub mod cluster;
pub mod load;
pub mod procfs;
pub mod store;
pub mod up;
