//! The cluster map, and the policies that choose its commands.

mod commands;
mod fleet;
mod placement;
mod quarantine;
mod suspicion;
