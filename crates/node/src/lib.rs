//! A Freshet node: the wiring of its three main parts, which are crates of their own.
//!
//! - The relay takes any request, and forwards it to the stream's owner, on whichever node that is.
//! - The owner serves the shards of one node epoch, and is replaced when that epoch is sealed.
//! - The controller looks after the cluster: heartbeats, failure detection, failover, balancing and
//!   garbage collection.
//!
//! The `supervisor` starts all three parts, and the `listener` leads other nodes' links to the owner. Users of a node
//! need only this crate, and start at [`Node`].

mod listener;
mod node;
mod same_bucket;
mod supervisor;

pub use freshet_membership::config::{LazyLineage, NodeConfig, Tuning};
pub use freshet_membership::fatal::{Fatal, Mismatch};
pub use freshet_membership::metadata::ClusterIdentity;
pub use freshet_membership::refusals::RefusedStreams;
pub use freshet_peer::admission::Requester;
pub use freshet_peer::wire;
pub use freshet_recovery::{
    Adoption, CopyConsent, ItemOutcome, NoWitness, RESTORED_HEADER, RebuildConsent, RebuildError,
    Rejection, RestoreError, StreamOutcome, StreamRestore, StreamSelection, StreamSurvey,
    Verification, adopt, finish_spooled, init, rebuild, restore, verify, witness_for_backup,
};
pub use freshet_relay::streams::Streams;
pub use freshet_relay::timeline::Timeline;
pub use freshet_relay::{
    AnswerInbox, AnsweredCall, BatchedCall, CallFuture, Feed, FeedPage, LiveView, OrderedCalls,
    OutcomesFuture, PageRest, PageStart, RetryFeed, SubmittedCalls, Tail, TailSet, UnsentCall,
};
pub use node::{Environment, Gauges, Node};
