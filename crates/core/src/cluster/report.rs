//! Heartbeats: what each node reports about itself through the database.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::rings::Rings;
use crate::codec::{self, DecodeError, Versioned};
use crate::timing::{
    HARMLESS_WAKE_DELAY_US, PROMPT_WAKE_DELAY_US, STORE_STALL_TIMEOUT, WAL_STUCK_TIMEOUT,
};
use crate::{BatchNo, NameHash, NodeEpoch, Timestamp};

/// The payload of a heartbeat: the node's health for the failure detector, and its load for the
/// balancer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// Whether the node may be given shards. It must have tried to reach its neighbours, since until
    /// then an empty `unreachable` means nothing.
    pub settled: bool,
    /// Peers that have not answered for a while.
    pub unreachable: Vec<NodeEpoch>,
    /// Peers that have been silent for a shorter time, and will be `unreachable` if that goes on. A node that has
    /// been blamed for a partition also doubts itself, for as long as some peer is unreachable.
    pub doubted: Vec<NodeEpoch>,
    /// For how long the store has answered none of the node's requests, its probes included.
    pub stalled: Duration,
    /// The longest that one of the node's WAL batches has been waiting to land, or to be confirmed.
    pub log_lag: Duration,
    /// Whether the node has a backlog, or had one a moment ago. The balancer spares such nodes.
    pub behind: bool,
    /// The node's durable prefix. It tells a recovery roughly where the WAL ends.
    pub durable: BatchNo,
    /// The load of each shard that the node owns.
    pub loads: Vec<ShardLoad>,
    /// The shards that are planned to move to the node, and for which it has warmed its caches.
    pub ready_for: Vec<NameHash>,
    /// Store requests that keep failing. They are shown to operators, and no decision rests on
    /// them.
    pub failing: Vec<FailingRequest>,
    /// The cluster's time of day when the node made the report, as the node knew it. It is held back while the
    /// node has yet to commit an outage, so that a recovery can take it for the time at which the node last served.
    pub time: Timestamp,
    /// How long the database took to answer the quicker of the node's last two heartbeats.
    pub database_round_trip: Duration,
    /// The [last step](super::Moment::last_step) of the cluster's time that the node has made.
    pub last_step: Timestamp,
    /// The rings of the node's WAL, when it had that `durable` prefix or later.
    pub rings: Rings,
    /// The node's requests to the main store, and to all log buckets. They are only shown to operators.
    pub requests: [BilledRequests; 2],
    /// For how much of the last seconds the node's request threads had work. That includes their waits for a core.
    pub busy_percent: u8,
    /// How many [parts](super::waiver::WEIGHT_PARTS) of its weight the node asks the balancer to leave out.
    pub waived_parts: u8,
    /// The size of the indexes of the node's shards, in percent of what it can keep in memory. Beyond 100, creates
    /// need GETs.
    pub index_percent: u16,
    pub latencies: RecentLatencies,
    /// The addresses of the peers that may be witnesses of the node's WAL beyond `durable`. A recovery asks them.
    /// Before the cluster's version 3, a heartbeat names none.
    pub witnesses: Vec<String>,
    /// About how much a new owner would have to replay. Before the cluster's version 3, it is 0.
    pub wal_bytes: u64,
    /// The sealed nodes whose clients this one still waits for, before it ends a TTL. A node that starts once the map has
    /// forgotten them learns of them here. Before the cluster's version 3, a heartbeat names none.
    pub awaited: Vec<AwaitedNode>,
    /// How well the node's machine runs. Before the cluster's version 3, it is zero.
    pub wake_delay: WakeDelay,
}

/// Two moving averages of [how late a machine wakes a thread](super::wake_delay), in microseconds. Both are zero if it is not measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakeDelay {
    /// Work is taken from a machine by this average.
    pub recent_us: u16,
    /// Work is given to a machine only if this average is good too, since a crowded host has quiet moments.
    pub lasting_us: u16,
}

impl WakeDelay {
    /// The delay to expect of a machine that is given work.
    pub fn expected_us(self) -> u16 {
        self.recent_us.max(self.lasting_us)
    }

    /// The machine's rank as a new owner. It is 0 for the best, and rises with each doubling of the delay.
    pub fn grade(self) -> u8 {
        (self.expected_us() / PROMPT_WAKE_DELAY_US).checked_ilog2().map_or(0, |log| log as u8 + 1)
    }

    /// Whether the machine is still delaying its node's work, whatever other machines do.
    pub fn is_harmful(self) -> bool {
        self.expected_us() > HARMLESS_WAKE_DELAY_US
    }
}

/// A sealed node that may still run, and have clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedNode {
    pub node: NodeEpoch,
    pub address: String,
    /// For how much longer it is awaited.
    pub left: Duration,
}

/// Histograms of the last few seconds, which are only shown to operators. Each has a count for each bucket of the
/// metrics, up to the last that is not empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentLatencies {
    /// Clients' appends and batch calls.
    pub writes: Vec<u64>,
    pub wal_puts: Vec<u64>,
}

/// How many requests a process has sent to a store, by their price. Deletions are free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BilledRequests {
    pub puts_and_lists: u64,
    pub gets: u64,
}

impl NodeReport {
    fn added_in_version_3(&self) -> impl Serialize {
        (&self.witnesses, self.wal_bytes, &self.awaited, self.wake_delay)
    }

    /// The requests a second of all the node's shards.
    pub fn ops_per_s(&self) -> u64 {
        self.loads.iter().map(|load| u64::from(load.ops_per_s)).sum()
    }

    /// For how long the store has kept the node from serving.
    pub fn out_for(&self) -> Duration {
        self.stalled.max(self.log_lag)
    }

    /// Whether the node's WAL is slower than on a healthy store.
    pub fn is_lagging(&self) -> bool {
        self.log_lag >= STORE_STALL_TIMEOUT
    }

    /// Whether the node shows early signs of a stall, well before it could be sealed for one.
    pub fn may_be_stalled(&self) -> bool {
        self.stalled > STORE_STALL_TIMEOUT / 3 || self.may_be_stuck()
    }

    /// Whether the node's WAL will soon count as stuck, or does already.
    pub fn may_be_stuck(&self) -> bool {
        self.log_lag > WAL_STUCK_TIMEOUT - STORE_STALL_TIMEOUT * 2
    }
}

impl Versioned for NodeReport {
    const VERSION: u8 = 12;

    /// After an upgrade, a killed node's last report is still needed as the witness of where its WAL ends.
    fn from_earlier_version(version: u8, mut bytes: &[u8]) -> Result<Self, DecodeError> {
        if version == 11 {
            let mut extended = bytes.to_vec();
            codec::encode(&Self::default().added_in_version_3(), &mut extended);
            return codec::decode(&extended);
        }
        let (6 | 10) = version else { return Err(DecodeError::Version(version)) };
        let mut report = Self::default();
        (report.settled, report.unreachable, report.doubted) = codec::take(&mut bytes)?;
        (report.stalled, report.log_lag, report.behind, report.durable) = codec::take(&mut bytes)?;
        (report.loads, report.ready_for, report.failing) = codec::take(&mut bytes)?;
        if version == 10 {
            report.time = codec::take(&mut bytes)?;
            let _unrenewed: Vec<(BatchNo, Timestamp)> = codec::take(&mut bytes)?;
            (report.database_round_trip, report.last_step) = codec::take(&mut bytes)?;
        }
        codec::decode::<()>(bytes).map(|()| report)
    }
}

/// The traffic and the size of one shard, as its owner measures them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub shard: NameHash,
    /// Requests a second, averaged over some seconds. Large ones count as several.
    pub ops_per_s: u32,
    /// The same in the latest sample alone. It is too noisy to balance by, but shows a surge at once.
    pub latest_ops_per_s: u32,
    /// The bytes that a full compaction of the shard would read.
    pub run_bytes: u64,
}

/// A request to the store that has failed on every retry so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingRequest {
    pub key: String,
    /// The error of the latest attempt.
    pub error: String,
    pub lasted: Duration,
}

/// A node's latest report, and its age.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat {
    /// The time since the report was written, by the database's clock.
    pub age: Duration,
    /// How much of that a slow database can explain, as far as the reader has seen for itself.
    pub allowance: Duration,
    pub report: NodeReport,
    /// Whether this release cannot decode the report. An empty one then takes its place.
    pub is_unreadable: bool,
}

impl Heartbeat {
    /// The node's durable prefix, unless that is unknown.
    pub fn durable(&self) -> Option<BatchNo> {
        (!self.is_unreadable).then_some(self.report.durable)
    }

    /// The part of the age that counts against the node. Only the whole age can show that it is alive.
    pub fn lateness(&self) -> Duration {
        self.age.saturating_sub(self.allowance)
    }
}

/// Every node's latest heartbeat.
pub type Heartbeats = BTreeMap<NodeEpoch, Heartbeat>;
