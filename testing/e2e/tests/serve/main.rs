//! `freshet serve` from the outside: what the conformance suite does not ask.

mod appends;
mod bad_input;
mod collector;
mod copies;
mod credentials;
mod disk;
#[path = "../expect/mod.rs"]
mod expect;
mod explanations;
mod extensions;
mod large_bodies;
mod missing_data;
mod observation;
mod process;
mod solo;
mod stalled_log;
mod stream;
mod unreadable;
