//! What the tests of ttl in outages share with other tests.

use std::time::Duration;

use freshet_core::cluster::{ClusterVersion, Command, Member, SupportedVersions};
use freshet_core::codec::Versioned;
use freshet_core::stream::{Create, Expiry, Op, Settings};
use freshet_core::{LogPosition, NodeEpoch, StreamName};
use freshet_meta::{Database, WriteOutcome};
use freshet_node::Node;

use crate::{Rig, append, name};

pub const TTL: Duration = Duration::from_secs(60);

/// The stream whose client comes back after the outage.
pub fn wanted() -> StreamName {
    name(0)
}

pub async fn create_with_ttl(node: &Node, name: &StreamName) {
    let expiry = Expiry::Idle { seconds: TTL.as_secs() };
    let settings = Settings { expiry, ..Settings::default() };
    node.call(name.clone(), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    append(node, name, 0, "kept").await;
}

/// Adds a member of the last release, which has no process.
pub async fn join_as_earlier_release(rig: &Rig) -> NodeEpoch {
    let member = Member {
        url: "earlier".into(),
        peer_address: "earlier".into(),
        zone: String::new(),
        weight: 0,
        window: 32,
        log_buckets: Default::default(),
        sealed: false,
        versions: SupportedVersions { oldest: ClusterVersion(2), newest: ClusterVersion::V3 },
        release: "0.4.0".into(),
    };
    let joined =
        rig.database.join(LogPosition(0), rig.host.random(), Command::Join(member).to_bytes());
    let Ok(WriteOutcome::Done(LogPosition(epoch))) = joined.await else { panic!() };
    NodeEpoch(epoch)
}
