//! Freshet's data types and decisions, without any I/O, clock or randomness. Everything here is a
//! pure function, so it can be tested directly and behaves the same in the simulation.
//!
//! [`stream`] has the rules of one stream, and [`cluster`] the rules of which node owns it. Start
//! with those two. [`batch`], [`listing`], [`feed`] and [`erasure`] are messages that clients and nodes share,
//! [`codec`] is the binary encoding, and [`timing`] lists the timers.

pub mod batch;
pub mod cluster;
pub mod erasure;
pub mod erasure_log;
pub mod feed;
pub mod listing;
pub mod stand_in;
pub mod stream;
pub mod timing;
pub mod undo;
pub mod view;

pub use freshet_values::*;
