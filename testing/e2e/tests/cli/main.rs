//! The command line, run as a shell would run it, against real clusters.

mod export;
mod orders;
mod pipes;
mod shell;
mod streams;
