//! The server keeps its promises while real processes are hurt under load.

mod database;
mod failover;
mod stores;
