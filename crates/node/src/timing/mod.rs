//! Every timer of the node, in one file for each of its three parts.

pub mod control;
pub mod owner;
pub mod relay;
