//! The cluster map, and the policies that choose its commands.

mod commands;
mod failure_detector;
mod fleet;
mod placement;
mod quarantine;
mod relief;
mod restart;
mod versions;
mod writers;
