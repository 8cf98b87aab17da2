//! Checks of the repository's structure and vocabulary that the compiler and clippy cannot make.
//!
//! They run as tests, like the `tidy` checks of TigerBeetle and rust-analyzer.
//! `cargo run -p freshet-tidy` prints everything that they find.

pub mod checks;
mod markdown;
mod modules;
mod repository;
mod resolve;
mod tokens;
mod violation;

pub use repository::Repository;
pub use violation::Violation;
