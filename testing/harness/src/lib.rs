//! Starts a [`Cluster`] of real processes on loopback: PostgreSQL, a store, nodes, and the
//! proxies that cut their links. Tests and the `freshet-lab` command are built on it.

mod admin;
mod azurite;
mod balancer;
mod cluster;
mod cores;
mod freshness;
mod issuer;
mod logs;
mod network;
mod node;
mod port;
mod process;
pub mod procfs;
pub mod programs;
mod proxy;
mod silence;
mod sql;
mod state;
mod store_server;
pub mod wait;

pub use admin::{Admin, ClusterView, NodeView, ShardView};
pub use cluster::inspect::{Gauges, Verification};
pub use cluster::{Cluster, ClusterOptions, EVERY_NODE_A_WRITER, FEWEST_WRITERS};
pub use cores::{Cores, Pinning};
pub use network::{Direction, Link};
pub use port::Port;
pub use silence::{Silence, SilentHost};
pub use sql::{Backup, Postgres};
pub use state::{NodeState, State};
pub use store_server::StoreChoice;
