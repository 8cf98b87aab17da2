//! The rules of a stream, and the heads that they read.

mod claims;
mod configuring;
mod copies;
mod folding;
mod forks;
mod histories;
mod lifetime;
mod owner;
mod producers;
mod retention;
