//! The server keeps its promises while real processes are hurt under load.

mod chaos;
mod database;
mod failover;
mod peak;
