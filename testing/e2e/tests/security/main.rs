//! Nobody gets in where they don't belong: real nodes, and clients that try.

mod accounts;
mod browsers;
mod cluster;
mod commands;
#[path = "../expect/mod.rs"]
mod expect;
mod hoarders;
mod hostile;
mod memory;
mod node;
mod oidc;
mod readers;
mod restore;
mod rights;
mod routes;
mod salvage;
mod secrets;
mod subscription_shares;
mod subscriptions;
mod tls;
mod tokens;
mod vault;
mod waits;
