//! The server keeps its promises while real processes are hurt under load.

mod backup;
mod database;
mod failover;
mod region;
mod stores;
