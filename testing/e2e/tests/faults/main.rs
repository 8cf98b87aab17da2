//! The server keeps its promises while real processes are hurt under load.

mod backup;
mod database;
mod failover;
mod outdated_relay;
mod prefixes;
mod region;
mod stores;
mod upgrade;
