//! `freshet serve` from the outside: what the conformance suite does not ask.

mod appends;
mod bad_input;
#[path = "../expect/mod.rs"]
mod expect;
mod extensions;
mod observation;
mod process;
mod solo;
mod stream;
