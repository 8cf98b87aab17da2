//! A Freshet node. It has three main parts:
//!
//! - the `relay` takes any request, and forwards it to the stream's owner, on whichever node that is;
//! - the `owner` serves the shards of one node epoch, and is replaced when that epoch is sealed;
//! - the controller, in `control`, looks after the cluster: heartbeats, failure detection, failover,
//!   balancing and garbage collection.
//!
//! Relays reach owners over the links in `peer`. The `supervisor` starts all three parts, and gives
//! them the shared services in `context`. Users of the crate start at [`Node`].

mod admission;
mod adopt;
mod config;
mod context;
mod control;
mod database_witness;
mod fatal;
mod fork_ref_checks;
mod former_members;
mod init;
mod known_log;
mod listener;
mod memory;
mod metadata;
mod new_owners;
mod node;
mod outage_log;
mod owner;
mod pause_detector;
mod peer;
mod prefetch;
mod quarantine;
mod rebuild;
mod receive_memory;
mod refusals;
mod relay;
mod restore;
mod restore_streams;
mod run_repair;
mod same_bucket;
mod streams;
mod stripes;
mod supervisor;
mod sweep_schedule;
mod table_hash;
mod testimony;
mod third_bucket;
mod timeline;
mod timing;
mod verify;
mod wait;
mod waits;

pub use admission::Requester;
pub use adopt::{Adoption, CopyConsent, adopt};
pub use config::{LazyLineage, NodeConfig, Tuning};
pub use database_witness::{NoWitness, witness_for_backup};
pub use fatal::{Fatal, Mismatch};
pub use init::init;
pub use metadata::ClusterIdentity;
pub use node::{Environment, Gauges, Node};
pub use peer::wire;
pub use rebuild::{RebuildConsent, RebuildError, rebuild};
pub use refusals::RefusedStreams;
pub use relay::{
    BatchedCall, CallFuture, Feed, FeedPage, OrderedCalls, OutcomesFuture, PageRest, Tail, TailSet,
};
pub use restore::{RestoreError, restore};
pub use restore_streams::{
    ItemOutcome, RESTORED_HEADER, Rejection, StreamOutcome, StreamRestore, StreamSelection,
    StreamSurvey, finish_spooled,
};
pub use streams::Streams;
pub use timeline::Timeline;
pub use verify::{Verification, verify};
