//! The cluster map, and the policies that choose its commands.

mod commands;
mod expected_nodes;
mod failure_detector;
mod fleet;
mod placement;
mod quarantine;
mod relief;
mod succession;
mod versions;
mod writers;
