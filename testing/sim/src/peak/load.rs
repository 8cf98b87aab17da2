//! An open-loop load of clients behind a load balancer. Requests arrive at the same rate
//! however the cluster is doing, and each that fails is tried again on another node.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::Patience;
use freshet_core::stream::{Append, Op, Refusal, Start};
use futures::future::join;
use parking_lot::Mutex;

use crate::clients::Workload;
use crate::cluster::Server;
use crate::world::dice;
use crate::world::executor::{self, sleep, timeout};

const HEALTH_CHECK_EVERY: Duration = Duration::from_secs(2);

/// How a load's clients wait and retry.
pub struct RetryPolicy {
    pub patience: Patience,
    /// After this long, a client hangs up.
    pub timeout: Duration,
    pub attempts: usize,
    /// The pause after a failed attempt.
    pub backoff_ms: Range<u64>,
}

impl RetryPolicy {
    pub const IMPATIENT: Self = Self {
        patience: Patience::GivesUp,
        timeout: Duration::from_secs(3),
        attempts: 3,
        backoff_ms: 50..1000,
    };
}

pub struct Load {
    workload: Arc<Workload>,
    policy: RetryPolicy,
    requests_per_s: AtomicU64,
    /// The nodes that were ready at the last health check.
    backends: Mutex<Vec<Server>>,
    requests: Mutex<Vec<Request>>,
}

struct Request {
    arrived: Duration,
    /// With its retries. `None` until it has been served.
    latency: Option<Duration>,
}

/// How the requests fared that arrived in some period.
#[derive(Debug)]
pub struct Service {
    pub unserved: usize,
    pub median: Duration,
    pub p99: Duration,
}

impl Load {
    pub fn new(workload: Arc<Workload>, requests_per_s: u64, policy: RetryPolicy) -> Arc<Self> {
        let (backends, requests) = Default::default();
        Arc::new(Self {
            workload,
            policy,
            requests_per_s: requests_per_s.into(),
            backends,
            requests,
        })
    }

    pub fn set_rate(&self, requests_per_s: u64) {
        self.requests_per_s.store(requests_per_s, Relaxed);
    }

    /// Sends requests until the future is dropped.
    pub async fn run(self: &Arc<Self>) {
        let check_health = async {
            loop {
                let mut servers = self.workload.cluster.servers();
                servers.retain(|server| !server.process.is_paused() && server.node.is_ready());
                *self.backends.lock() = servers;
                sleep(HEALTH_CHECK_EVERY).await;
            }
        };
        let arrive = async {
            loop {
                let mean_gap_us = 1_000_000 / self.requests_per_s.load(Relaxed);
                sleep(Duration::from_micros(dice::within(0..2 * mean_gap_us))).await;
                executor::spawn(self.clone().request());
            }
        };
        join(check_health, arrive).await;
    }

    pub fn service(&self, period: Range<Duration>) -> Service {
        let requests = self.requests.lock();
        let requests = requests.iter().filter(|request| period.contains(&request.arrived));
        let mut latencies: Vec<_> = requests.map(|r| r.latency.unwrap_or(Duration::MAX)).collect();
        latencies.sort_unstable();
        let unserved = latencies.iter().filter(|&&latency| latency == Duration::MAX).count();
        let percentile = |percent| latencies[latencies.len() * percent / 100];
        Service { unserved, median: percentile(50), p99: percentile(99) }
    }

    /// When the requests of the `period` arrived that took longer than `limit`, or were never served.
    pub fn slow_arrivals(&self, period: Range<Duration>, limit: Duration) -> Vec<Duration> {
        let requests = self.requests.lock();
        let slow = requests.iter().filter(|request| request.latency.is_none_or(|it| it > limit));
        slow.map(|request| request.arrived).filter(|arrived| period.contains(arrived)).collect()
    }

    async fn request(self: Arc<Self>) {
        let (arrived, place) = (executor::now(), self.requests.lock().len());
        self.requests.lock().push(Request { arrived, latency: None });
        let Workload { clients, streams, .. } = &*self.workload;
        let stream = &streams[dice::below(streams.len())];
        let (is_read, mut last_tried) = (dice::percent(20), None);
        for _ in 0..self.policy.attempts {
            let mut backends = self.backends.lock().clone();
            backends.retain(|server| Some(server.machine) != last_tried);
            if backends.is_empty() {
                return;
            }
            let server = Server { patience: self.policy.patience, ..dice::pick(&backends) };
            last_tried = Some(server.machine);
            let op = if is_read {
                Op::read(Start::Last(1))
            } else {
                let (bodies, or_create) = (clients.bodies(1), Some(stream.expiry()));
                Op::Append(Append { bodies, or_create, ..Append::default() })
            };
            match timeout(self.policy.timeout, clients.call(&server, &stream.name, op)).await {
                None
                | Some(Err(Refusal::Unknown | Refusal::Unavailable | Refusal::Overloaded(_))) => {
                    sleep(dice::millis(self.policy.backoff_ms.clone())).await;
                }
                Some(_) => {
                    self.requests.lock()[place].latency = Some(executor::now() - arrived);
                    return;
                }
            }
        }
    }
}
