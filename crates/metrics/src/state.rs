//! Gauges that are read from the node at each scrape, and so cost nothing in between.

use freshet_core::cluster::{ClusterMap, Ownership};
use freshet_host::{Event, Host};
use freshet_node::{Gauges, Node};
use prometheus::{Counter, Gauge, GaugeVec, IntCounter, IntCounterVec, Opts, Registry};

use crate::common::VALID_METRIC;

pub fn of(node: Option<&Node>) -> Registry {
    let registry =
        GaugeRegistry(Registry::new_custom(Some("freshet".into()), None).expect(VALID_METRIC));
    let version = [(env!("CARGO_PKG_VERSION"), 1)];
    registry.gauges("build_info", "Always 1, labelled with the release.", "version", &version);
    let is_ready = node.is_some_and(Node::is_ready);
    registry.gauge("ready", "Whether the node has joined and is not draining.", is_ready.into());
    if let Some(node) = node {
        let gauges = node.gauges();
        registry.role(node.zone(), &gauges);
        registry.work(&gauges);
        registry.memory(&gauges);
        registry.cluster(&node.map());
        registry.groups(node);
        registry.events(node.host());
        registry.wake_ups(node.host());
    }
    registry.0
}

struct GaugeRegistry(Registry);

impl GaugeRegistry {
    fn role(&self, zone: &str, now: &Gauges) {
        self.gauges("zone_info", "Always 1, labelled with this node's zone.", "zone", &[(zone, 1)]);
        let help = "Whether this node owns shards, and so writes a WAL. If not, it only relays.";
        self.gauge("writer", help, (now.shards > 0).into());
        let help = "Bytes, both ways, on the links that this node has opened to other zones.";
        let bytes = IntCounter::new("cross_zone_bytes_total", help).expect(VALID_METRIC);
        bytes.inc_by(now.cross_zone_bytes);
        self.0.register(Box::new(bytes)).expect(VALID_METRIC);
    }

    fn work(&self, now: &Gauges) {
        let count = |name, help, count: usize| self.gauge(name, help, count as f64);
        count("shards", "Shards that this node owns.", now.shards);
        count("runs", "Sorted runs in the shards that this node owns.", now.runs);
        count(
            "merges_due",
            "Compactions that are running or waiting for a turn.",
            now.compactions_due,
        );
        count("warm_streams", "Streams whose heads are in memory.", now.warm_streams);
        count("readers", "Live reads that this node serves.", now.readers);
        let help = "The size of the shards' indexes, over the memory for them.";
        self.gauge("index_ratio", help, f64::from(now.index_percent) / 100.0);
        let help = "The age of the oldest WAL batch that is not durable.";
        self.gauge("log_lag_seconds", help, now.log_lag_s);
        let help = "The age of the oldest durable WAL batch that is in no checkpoint.";
        self.gauge("checkpoint_lag_seconds", help, now.checkpoint_lag_s);
        let help = "For how long the store has answered none of the node's requests.";
        self.gauge("store_silence_seconds", help, now.store_silence_s);
        count("log_buckets", "Log buckets that this node's WAL is written to.", now.log_buckets);
        let help = "Those of them that are answering, and have not been emptied.";
        count("working_log_buckets", help, now.working_log_buckets);
        let help =
            "For how long the database has not answered the node's reads, heartbeats or commits.";
        self.gauge("database_silence_seconds", help, now.database_silence_s);
    }

    fn memory(&self, now: &Gauges) {
        let used = [
            ("heads", now.head_bytes),
            ("log", now.uncheckpointed_bytes),
            ("cache", now.cached_bytes as usize),
            ("waiting", now.waiting_bytes),
        ];
        self.gauges("memory_bytes", "Memory that the node accounts for.", "pool", &used);
        let limits =
            [("log", now.uncheckpointed_limit_bytes), ("waiting", now.waiting_limit_bytes)];
        self.gauges(
            "memory_limit_bytes",
            "The size at which a memory pool applies backpressure.",
            "pool",
            &limits,
        );
    }

    fn cluster(&self, map: &ClusterMap) {
        let live = map.live().count();
        let nodes = [("live", live), ("sealed", map.members.len() - live)];
        self.gauges("cluster_nodes", "Nodes in this node's map.", "state", &nodes);
        let writers = map.owners().into_iter().filter(|&node| map.is_live(node)).count();
        self.gauge("cluster_writers", "Live nodes that own shards.", writers as f64);
        let mut shards = [("served", 0), ("ownerless", 0), ("stopped", 0), ("quarantined", 0)];
        for shard in map.shards() {
            match shard.ownership {
                _ if map.stop_reason(shard).is_some() => shards[2].1 += 1,
                Ownership::Owned(node) if map.is_live(node) => shards[0].1 += 1,
                _ if map.outage(shard).is_some() => shards[3].1 += 1,
                _ => shards[1].1 += 1,
            }
        }
        self.gauges("cluster_shards", "Shards in this node's map.", "state", &shards);
        let damaged = map.shards().iter().filter(|shard| shard.damage.is_some()).count();
        let help = "Shards whose compaction is working around damage, or salvaging them.";
        self.gauge("cluster_damaged_shards", help, damaged as f64);
        let help = "Recoveries, adoptions and compactions that are quarantined for crashing nodes.";
        self.gauge("cluster_quarantined_jobs", help, map.jobs().quarantined().count() as f64);
    }

    fn groups(&self, node: &Node) {
        let help = "A group of workers has committed every change that is older than this.";
        let lags = GaugeVec::new(Opts::new("group_lag_seconds", help), &["group"]);
        let lags = lags.expect(VALID_METRIC);
        for (group, lag) in node.group_lags() {
            lags.with_label_values(&[group.as_str()]).set(lag.as_secs_f64());
        }
        self.0.register(Box::new(lags)).expect(VALID_METRIC);
    }

    fn events(&self, host: &Host) {
        let options =
            Opts::new("events_total", "Handoffs, seals, compactions and other rare paths.");
        let events = IntCounterVec::new(options, &["event"]).expect(VALID_METRIC);
        for &event in Event::ALL {
            events.with_label_values(&[event.name()]).inc_by(host.count(event));
        }
        self.0.register(Box::new(events)).expect(VALID_METRIC);
    }

    fn wake_ups(&self, host: &Host) {
        let wake_ups = host.wake_ups();
        let help = "Wake-ups of a thread that only sleeps.";
        let count = IntCounter::new("wake_ups_total", help).expect(VALID_METRIC);
        count.inc_by(wake_ups.count);
        self.0.register(Box::new(count)).expect(VALID_METRIC);
        let help = "How late they were in all. A mean of over 1.5 ms shows a crowded machine.";
        let delay = Counter::new("wake_delay_seconds_total", help).expect(VALID_METRIC);
        delay.inc_by(wake_ups.delay.as_secs_f64());
        self.0.register(Box::new(delay)).expect(VALID_METRIC);
    }

    fn gauge(&self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::new(name, help).expect(VALID_METRIC);
        gauge.set(value);
        self.0.register(Box::new(gauge)).expect(VALID_METRIC);
    }

    fn gauges(&self, name: &str, help: &str, label: &str, values: &[(&str, usize)]) {
        let gauges = GaugeVec::new(Opts::new(name, help), &[label]).expect(VALID_METRIC);
        values.iter().for_each(|&(key, value)| gauges.with_label_values(&[key]).set(value as f64));
        self.0.register(Box::new(gauges)).expect(VALID_METRIC);
    }
}
