//! Makes a subject's limits hold for the whole cluster, although each node enforces them alone.
//!
//! Once a second each node reports how much of the limits it has used, and takes the others' reports
//! off its own allowance. That is distributed rate limiting, as in Raghavan and others, 2007. No request
//! waits for another node, and without reports each node allows the whole limit.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use freshet_core::stream::{Op, Refusal, Start};
use freshet_node::Node;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::account::LimitUse;
use super::registry::Tenants;
use super::system_stream::SystemStream;
use crate::timing::{
    LIMIT_REPORT_LASTS, LIMIT_REPORTS_KEPT_S, REPORT_LIMITS_EVERY, SYSTEM_STREAM_RETRY_PAUSE,
};

const REPORTS: SystemStream =
    SystemStream { name: "_freshet/limits", retention_s: Some(LIMIT_REPORTS_KEPT_S) };
/// The fraction of a limit that all nodes together may use without reporting it. Most subjects are far
/// from their limits, and so are in no report.
const UNREPORTED_FRACTION: f64 = 0.1;
/// The most subjects in one report. Those that are nearest to their limits come first.
const MAX_REPORTED_SUBJECTS: usize = 500;

#[derive(Serialize, Deserialize)]
struct LimitReport {
    /// A random number that stands for the process.
    reporter: u64,
    subjects: Vec<(String, LimitUse)>,
}

struct LimitSharing {
    tenants: Arc<Tenants>,
    node: Node,
    reporter: u64,
    /// Each other node's latest report, with the time of its arrival.
    received: Mutex<HashMap<u64, (Instant, LimitReport)>>,
}

pub(super) async fn share_forever(tenants: Arc<Tenants>, node: Node) -> Infallible {
    let reporter = node.host().random();
    let sharing = LimitSharing { tenants, node, reporter, received: Mutex::default() };
    tokio::select! {
        never = sharing.receive_forever() => never,
        never = sharing.report_forever() => never,
    }
}

impl LimitSharing {
    async fn receive_forever(&self) -> Infallible {
        loop {
            let Err(refusal) = self.receive().await;
            tracing::debug!(%refusal, "cannot follow the other nodes' use of limits");
            sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
        }
    }

    async fn receive(&self) -> Result<Infallible, Refusal> {
        let mut tail = REPORTS.tail(&self.node, Start::Last(0)).await?;
        loop {
            let chunk = tail.next().await?;
            for report in REPORTS.values::<LimitReport>(&chunk) {
                if report.reporter != self.reporter {
                    self.received.lock().insert(report.reporter, (Instant::now(), report));
                }
            }
        }
    }

    async fn report_forever(&self) -> Infallible {
        let mut period_began = Instant::now();
        loop {
            let interval = sleep(REPORT_LIMITS_EVERY);
            let report = self.measure(std::mem::replace(&mut period_began, Instant::now()));
            self.tenants.set_use_on_other_nodes(self.sum_received());
            if !report.subjects.is_empty() {
                // The next report makes up for one that fails.
                let sending = REPORTS.call(&self.node, Op::Append(REPORTS.append_of(&[report])));
                let _ = timeout(REPORT_LIMITS_EVERY, sending).await;
            }
            interval.await;
        }
    }

    fn measure(&self, period_began: Instant) -> LimitReport {
        let period = period_began.elapsed().max(REPORT_LIMITS_EVERY);
        let least_fraction = UNREPORTED_FRACTION / self.node.map().live().count().max(1) as f64;
        let mut heavy = Vec::new();
        for account in self.tenants.accounts() {
            let (used, fraction) = account.take_limit_use(period);
            if fraction >= least_fraction {
                heavy.push((fraction, (account.subject.to_string(), used)));
            }
        }
        heavy.sort_by(|a, b| b.0.total_cmp(&a.0));
        let subjects = heavy.into_iter().take(MAX_REPORTED_SUBJECTS).map(|(_, entry)| entry);
        LimitReport { reporter: self.reporter, subjects: subjects.collect() }
    }

    fn sum_received(&self) -> HashMap<String, LimitUse> {
        let mut received = self.received.lock();
        received.retain(|_, (arrived, _)| arrived.elapsed() < LIMIT_REPORT_LASTS);
        let mut sums = HashMap::<String, LimitUse>::new();
        for (subject, used) in received.values().flat_map(|(_, report)| &report.subjects) {
            sums.entry(subject.clone()).or_default().add(used);
        }
        sums
    }
}
