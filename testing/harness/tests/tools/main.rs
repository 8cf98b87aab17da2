//! The harness and its store do as they say, since every other test on a real cluster trusts them.

mod cluster;
mod store;
