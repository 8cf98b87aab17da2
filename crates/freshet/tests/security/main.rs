//! Nobody gets in where they don't belong: real nodes, and clients that try.

mod browsers;
mod cluster;
mod commands;
mod hoarders;
mod hostile;
mod node;
mod routes;
mod secrets;
mod tls;
mod tokens;
mod vault;
