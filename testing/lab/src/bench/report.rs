//! What was measured of one load, for people and as figures.

use std::fmt;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use freshet_load::{ClientSummary, Latencies, Tally};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::figures::{Figures, figures};
use super::peer_meter::PeerUse;
use super::store_meter::StoreUse;

const PERCENTILES: [(&str, f64); 5] =
    [("p50", 50.0), ("p90", 90.0), ("p99", 99.0), ("p999", 99.9), ("max", 100.0)];

/// The requests whose steps are shown, by the percentiles of their whole time.
const BANDS: [(&str, Range<f64>); 3] =
    [("typical", 45.0..55.0), ("near_p99", 98.5..99.5), ("slowest_1%", 99.0..100.0)];

/// All that was measured in one run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub seed: u64,
    pub tally: Tally,
    /// Known if the nodes are on this machine and carry no other share of the load.
    pub nodes: Option<NodeUse>,
    /// Known if the store is the stand-in.
    pub store: Option<StoreUse>,
    /// Empty unless the nodes' admin ports are known.
    #[serde(default)]
    pub peers: PeerUse,
}

/// What the nodes used while the load was measured.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeUse {
    pub cpu_s: f64,
    /// Of each node, at the end.
    pub resident_bytes: Vec<u64>,
}

impl Report {
    pub fn appends_per_s(&self) -> f64 {
        self.tally.ack.count() as f64 / self.tally.measured_for.as_secs_f64()
    }

    fn creates_per_s(&self) -> f64 {
        self.tally.create.count() as f64 / self.tally.measured_for.as_secs_f64()
    }

    /// What the load is counted in, and how many there were: appends, unless it only creates.
    fn work(&self) -> (&'static str, u64) {
        match (self.tally.ack.count(), self.tally.create.count()) {
            (0, creates @ 1..) => ("creates", creates),
            (appends, _) => ("appends", appends),
        }
    }

    /// The nodes' CPU time for a million of those, and for the reads that went with them.
    pub fn cpu_s_per_million(&self) -> Option<f64> {
        Some(self.nodes.as_ref()?.cpu_s * 1e6 / self.work().1 as f64)
    }

    fn delivery_p99_over_bare_put(&self) -> Option<f64> {
        // The bare PUTs go to the main store, which says nothing of a WAL in log buckets.
        let store = self.store.as_ref().filter(|store| store.log_buckets.is_none())?;
        let bare_put = store.bare_put.percentile_ms(99.0)?;
        Some(self.tally.delivery.percentile_ms(99.0)? / bare_put)
    }

    fn resident_mib(&self) -> Option<Vec<u64>> {
        Some(self.nodes.as_ref()?.resident_bytes.iter().map(|bytes| bytes >> 20).collect())
    }

    fn latencies(&self) -> impl Iterator<Item = (&str, &Latencies)> {
        let tally = &self.tally;
        let bare_put = self.store.as_ref().map(|store| ("bare_put", &store.bare_put));
        [("ack", &tally.ack), ("delivery", &tally.delivery), ("create", &tally.create)]
            .into_iter()
            .chain([
                ("crowd_delivery", &tally.crowd_delivery),
                ("crowd_spread", &tally.crowd_spread),
            ])
            .chain(bare_put)
            .chain([("generator_lag", &tally.lag)])
            .filter(|(_, latencies)| latencies.count() > 0)
    }

    /// The figures by name. What was not measured is null or absent.
    pub fn json(&self) -> Figures {
        let (tally, store) = (&self.tally, self.store.as_ref());
        let mut figures = figures([
            // As text, since JavaScript and jq would round it.
            ("seed", json!(self.seed.to_string())),
            ("measured_s", json!(tally.measured_for.as_secs_f64())),
            ("appends_per_s", json!(self.appends_per_s())),
            ("creates_per_s", json!(self.creates_per_s())),
            ("delivery_p99_over_bare_put", json!(self.delivery_p99_over_bare_put())),
            ("cpu_s_per_million", json!(self.cpu_s_per_million())),
            ("node_rss_mib", json!(self.resident_mib())),
            ("put_per_s", json!(store.map(|store| store.per_s.put))),
            ("store_requests_per_s", json!(store.map(|store| store.per_s))),
            ("dollars_per_month", json!(store.map(StoreUse::dollars_per_month))),
            ("log_buckets", json!(store.and_then(|store| store.log_buckets))),
            ("longest_unavailable_ms", json!(tally.longest_unavailable.as_millis())),
            ("longest_wait_ms", json!(tally.longest_wait.as_millis())),
            ("retries", json!(tally.retries)),
            ("clients", json!(ClientSummary::of_each_kind(tally))),
            ("npm", json!(tally.npm)),
            ("conversations", json!(tally.conversations)),
            ("records_replayed", json!(tally.records_replayed)),
            ("wrong_answers", json!(tally.wrong_answers)),
            ("timeline", json!(tally.timeline_json())),
        ]);
        let steps = BANDS.map(|(name, band)| (name, json!(tally.steps.mean_ms(band))));
        figures.insert("steps_ms".into(), self::figures(steps).into());
        figures.append(&mut self.peers.figures());
        for (name, latencies) in self.latencies() {
            figures.insert(format!("{name}_count"), latencies.count().into());
            for (label, percent) in PERCENTILES {
                figures
                    .insert(format!("{name}_{label}_ms"), latencies.percentile_ms(percent).into());
            }
        }
        figures
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tally = &self.tally;
        write!(out, "{:<16}{:>10}", "ms", "count")?;
        PERCENTILES.iter().try_for_each(|(label, _)| write!(out, "{label:>9}"))?;
        for (name, latencies) in self.latencies() {
            write!(out, "\n{:<16}{:>10}", name.replace('_', " "), latencies.count())?;
            for (_, percent) in PERCENTILES {
                write!(out, "{:>9.1}", latencies.percentile_ms(percent).unwrap_or_default())?;
            }
        }
        writeln!(out, "\n")?;

        let mut line = |name: &str, text: String| writeln!(out, "{name:<16}{text}");
        let seconds = tally.measured_for.as_secs_f64();
        let (work, count) = self.work();
        line(work, format!("{:.0} a second for {seconds:.0} s", count as f64 / seconds))?;
        if let Some(ratio) = self.delivery_p99_over_bare_put() {
            line("delivery p99", format!("{ratio:.2} times a bare PUT's"))?;
        }
        let p99s = tally.timeline.values().filter_map(|second| second.delivery.percentile_ms(99.0));
        if let Some(worst) = p99s.reduce(f64::max) {
            line("worst second", format!("delivery p99 of {worst:.0} ms"))?;
        }
        for (name, band) in BANDS {
            let means = tally.steps.mean_ms(band).into_iter().filter(|&(_, ms)| ms >= 0.5);
            let steps = Vec::from_iter(means.map(|(step, ms)| format!("{step} {ms:.0}")));
            if !steps.is_empty() {
                line(&name.replace('_', " "), format!("ms in {}", steps.join(", ")))?;
            }
        }
        line("unavailable", format!("{} ms at most", tally.longest_unavailable.as_millis()))?;
        line("longest wait", format!("{} ms", tally.longest_wait.as_millis()))?;
        if !tally.retries.is_empty() {
            line("retries", format!("{:?}", tally.retries))?;
        }
        for clients in ClientSummary::of_each_kind(tally) {
            line("clients", clients.to_string())?;
        }
        if let Some(npm) = &tally.npm {
            line("clients", npm.to_string())?;
        }
        if let (Some(cpu), Some(resident)) = (self.cpu_s_per_million(), self.resident_mib()) {
            line("nodes", format!("{cpu:.1} CPU-seconds per million {work}, {resident:?} MiB"))?;
        }
        if let Some(StoreUse { per_s, .. }) = &self.store {
            line("store", format!("{per_s}: ${:.0} a month", per_s.dollars_per_month()))?;
        }
        if let Some(log) = self.store.as_ref().and_then(|store| store.log_buckets) {
            let uploads = format!("{:.1} MB a second uploaded", log.uploaded_bytes_per_s / 1e6);
            let dollars = log.dollars_per_month();
            line("log buckets", format!("{}, {uploads}: ${dollars:.0} a month", log.per_s))?;
        }
        if self.peers.nodes() > 0 {
            let peers = &self.peers;
            let bytes_each = peers.cross_zone_bytes_per_s() * seconds / count as f64;
            let mb_per_s = peers.cross_zone_bytes_per_s() / 1e6;
            let dollars = peers.dollars_per_month();
            let bytes = format!(
                "{mb_per_s:.2} MB a second, or {bytes_each:.0} bytes for each of the {work}"
            );
            line("between zones", format!("{bytes}: ${dollars:.0} a month"))?;
            line("writers", format!("{} of {} nodes", peers.writers(), peers.nodes()))?;
            if let Some(store) = &self.store {
                let total = store.dollars_per_month() + dollars;
                line("bill", format!("${total:.0} a month, without storage and machines"))?;
            }
        }
        if tally.conversations > 0 {
            line("conversations", format!("{} closed and replayed", tally.conversations))?;
        }
        line("read back", format!("{} records (seed {})", tally.records_replayed, self.seed))
    }
}

/// Shows a load second by second, with the time of day in UTC, as the nodes' logs have it.
pub struct Timeline<'a>(pub &'a Tally);

impl fmt::Display for Timeline<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:<20}{:>10}{:>10}", "second", "due", "accepted")?;
        writeln!(out, "{:>14}{:>10}{:>13}", "p99, ms: ack", "delivery", "unavailable")?;
        for (&unix_second, second) in &self.0.timeline {
            let time = humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(unix_second));
            let [ack, delivery] = [&second.ack, &second.delivery]
                .map(|it| it.percentile_ms(99.0).map_or("-".into(), |ms| format!("{ms:.0}")));
            write!(out, "{time}{:>10}{:>10}", second.due, second.accepted.count())?;
            write!(out, "{ack:>14}{delivery:>10}{:>13}", second.unavailable.as_millis())?;
            for (setback, count) in &second.setbacks {
                write!(out, "  {setback:?} {count}")?;
            }
            writeln!(out)?;
        }
        Ok(())
    }
}
