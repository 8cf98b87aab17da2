//! The command line, run as a shell would run it, against real clusters.

mod erasure;
mod export;
mod feed;
#[path = "../hold/mod.rs"]
mod hold;
mod inputs;
mod orders;
mod pipes;
mod repeats;
mod restore;
mod shell;
mod signals;
mod skips;
mod steps;
mod streams;
mod undo;
