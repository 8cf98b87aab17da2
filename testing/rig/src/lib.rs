//! What the tests of whole nodes share: a [`Rig`] of nodes in one process on a paused clock, its faults, and common steps.
//! It knows nothing of HTTP, so that an edit to a handler rebuilds no test that does without.

#![allow(clippy::new_without_default, reason = "a rig and its machine draw a seed")]

pub mod backups;
pub mod claims_and_settings;
pub mod clocked_store;
pub mod clocks;
pub mod copies;
pub mod erasure;
pub mod faults;
pub mod feed;
pub mod links;
pub mod log_stores;
pub mod pauses;
pub mod producers;
pub mod rebuild;
pub mod restored_streams;
mod rig;
pub mod seeded;
pub mod short_store;
pub mod snapshots;
pub mod split_network;
pub mod takeover;
pub mod ttl;
pub mod ttl_in_outages;
pub mod ttl_of_waiting_clients;
pub mod undo;
pub mod wal;
pub mod wiretap;

pub use rig::*;
