//! The whole cluster's latencies: each node puts its own into its heartbeat, and any node adds them up.

use freshet_core::cluster::{ClusterMap, Heartbeats, RecentLatencies};
use freshet_metrics::{LATENCY_BUCKETS, LatencyWindow};
use freshet_node::Node;
use serde_json::{Value, json};

use crate::timing::LATENCY_SAMPLE_INTERVAL;

pub async fn report_latencies_forever(node: Node) {
    let mut window = LatencyWindow::default();
    loop {
        node.report_latencies(window.advance());
        tokio::time::sleep(LATENCY_SAMPLE_INTERVAL).await;
    }
}

/// The live nodes' counts for each bucket, and the buckets' upper bounds in seconds.
pub fn of_cluster(map: &ClusterMap, heartbeats: &Heartbeats) -> Value {
    let sums = |histogram: fn(&RecentLatencies) -> &[u64]| {
        let live = heartbeats.iter().filter(|(node, _)| map.is_live(**node));
        let counts = live.map(|(_, heartbeat)| histogram(&heartbeat.report.latencies));
        let sum = |bucket| counts.clone().filter_map(|it| it.get(bucket)).sum::<u64>();
        Vec::from_iter((0..=LATENCY_BUCKETS.len()).map(sum))
    };
    json!({
        "bounds": LATENCY_BUCKETS,
        "writes": sums(|it| &it.writes),
        "wal_puts": sums(|it| &it.wal_puts),
    })
}
