//! Asks the nodes what they send between zones, and which of them are writers.

use std::collections::BTreeMap;
use std::time::Instant;

use freshet_client::Token;
use freshet_harness::Admin;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::figures::{Figures, figures};
use super::store_meter::SECONDS_PER_MONTH;

/// AWS charges a cent as a GB leaves one zone, and another as it enters the other.
const DOLLARS_PER_GB: f64 = 0.02;
const NODES_ASKED_AT_ONCE: usize = 32;

pub fn cross_zone_dollars_per_month(bytes_per_s: f64) -> f64 {
    bytes_per_s / 1e9 * DOLLARS_PER_GB * SECONDS_PER_MONTH
}

/// What each node did while the load was measured, by its admin URL. A node that did not answer both
/// before and after, or was restarted in between, is left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerUse(BTreeMap<String, NodePeerUse>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct NodePeerUse {
    cross_zone_bytes_per_s: f64,
    /// Whether the node owned shards at the end.
    is_writer: bool,
}

impl PeerUse {
    pub fn nodes(&self) -> usize {
        self.0.len()
    }

    pub fn writers(&self) -> usize {
        self.0.values().filter(|node| node.is_writer).count()
    }

    pub fn cross_zone_bytes_per_s(&self) -> f64 {
        self.0.values().map(|node| node.cross_zone_bytes_per_s).sum()
    }

    pub fn dollars_per_month(&self) -> f64 {
        cross_zone_dollars_per_month(self.cross_zone_bytes_per_s())
    }

    /// Adds the nodes that only another share of the load has asked.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// There are none if no node has answered.
    pub fn figures(&self) -> Figures {
        if self.nodes() == 0 {
            return Figures::new();
        }
        figures([
            ("nodes_metered", json!(self.nodes())),
            ("writers", json!(self.writers())),
            ("cross_zone_bytes_per_s", json!(self.cross_zone_bytes_per_s())),
            ("cross_zone_dollars_per_month", json!(self.dollars_per_month())),
        ])
    }
}

/// A part of a node's answer to `/stats`.
#[derive(Deserialize)]
struct PeerStats {
    shards: u64,
    cross_zone_bytes: u64,
}

type Readings = BTreeMap<String, (Instant, PeerStats)>;

pub struct PeerMeter {
    admin: Admin,
    first: Readings,
}

impl PeerMeter {
    pub async fn start(admin_urls: &[String], token: Option<Token>) -> anyhow::Result<Self> {
        let admin = Admin::with_token(token)?;
        let first = read(&admin, admin_urls.iter()).await;
        Ok(Self { admin, first })
    }

    pub async fn stop(self) -> PeerUse {
        let last = read(&self.admin, self.first.keys()).await;
        let nodes = last.into_iter().filter_map(|(url, (ended, after))| {
            let (began, before) = &self.first[&url];
            let bytes = after.cross_zone_bytes.checked_sub(before.cross_zone_bytes)?;
            let cross_zone_bytes_per_s = bytes as f64 / (ended - *began).as_secs_f64();
            Some((url, NodePeerUse { cross_zone_bytes_per_s, is_writer: after.shards > 0 }))
        });
        PeerUse(nodes.collect())
    }
}

async fn read(admin: &Admin, admin_urls: impl Iterator<Item = &String>) -> Readings {
    let ask = async |url: &String| (url.clone(), admin.get(url, "/stats").await);
    let mut answers = stream::iter(admin_urls).map(ask).buffer_unordered(NODES_ASKED_AT_ONCE);
    let mut readings = Readings::new();
    while let Some((url, answer)) = answers.next().await {
        match answer {
            Ok(stats) => drop(readings.insert(url, (Instant::now(), stats))),
            Err(error) => eprintln!("The bytes between zones are not counted at {url}: {error}"),
        }
    }
    readings
}
