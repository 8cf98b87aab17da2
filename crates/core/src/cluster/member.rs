//! The cluster's members.
//!
//! A node epoch passes through three states. It is *live* once it has joined. It is *sealed* once it
//! has been declared failed, and can then commit nothing, as after BookKeeper's ledger fencing. It is
//! *finished*, and no longer a member, once another node has recovered its write-ahead log (WAL).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::version::SupportedVersions;
use crate::{BatchNo, NodeEpoch};

/// The live and the sealed nodes. Every command copies the map, so its versions share each member.
pub type Members = BTreeMap<NodeEpoch, Arc<Member>>;

/// A node epoch that has joined and is not finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The URL at which clients reach the node.
    pub url: String,
    /// The address at which other nodes reach it.
    pub peer_address: String,
    /// The node's failure domain, such as an availability zone. It is empty if none was named.
    pub zone: String,
    /// The node's share of the load, relative to the other nodes'. At weight 0 it only relays.
    pub weight: u16,
    /// How many WAL slots past its durable prefix the node may write, and so how many slots a
    /// recovery must fence to stop it.
    pub window: u16,
    pub log_buckets: LogBuckets,
    pub sealed: bool,
    /// The cluster's versions in which the node's release can serve.
    pub versions: SupportedVersions,
    /// The name of that release, for operators. It is empty for the releases that declared none.
    pub release: String,
}

/// A [`Member`] as it was stored before clusters had versions.
#[derive(Deserialize)]
pub(super) struct UnversionedMember(String, String, String, u16, u16, LogBuckets, bool);

impl From<UnversionedMember> for Member {
    fn from(stored: UnversionedMember) -> Self {
        let UnversionedMember(url, peer_address, zone, weight, window, log_buckets, sealed) =
            stored;
        let (versions, release) = Default::default();
        Self { url, peer_address, zone, weight, window, log_buckets, sealed, versions, release }
    }
}

/// The buckets that hold a node epoch's WAL. With none, the WAL is in the main store.
pub type LogBuckets = Arc<[LogBucket]>;

/// A bucket that holds WALs and nothing else, as `--log-store` names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBucket {
    pub url: String,
    /// The number of an empty object that was put into the bucket before the WAL began. While that
    /// object is there, the bucket has not been emptied since. BookKeeper's cookies do the same job.
    pub cookie: u64,
}

/// Where the WAL of a finished node ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedLog {
    pub node: NodeEpoch,
    /// The node's [`Member::window`].
    pub window: u16,
    pub log_buckets: LogBuckets,
    /// Every batch before this one has taken effect, and no other batch ever will.
    pub end: BatchNo,
}

pub fn is_live(members: &Members, node: NodeEpoch) -> bool {
    members.get(&node).is_some_and(|member| !member.sealed)
}

/// Whether `node` is sealed and not yet finished.
pub fn is_sealed(members: &Members, node: NodeEpoch) -> bool {
    members.get(&node).is_some_and(|member| member.sealed)
}
