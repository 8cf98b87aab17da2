//! The load balancer between a load and its nodes: which nodes there are, and their health checks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::Uri;
use http::uri::Authority;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

const CHECK_EVERY: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// A node is taken out of service after this many failed checks in a row, and put back after one
/// that passes.
const FAILURES_TO_EJECT: u32 = 2;

/// A node as the balancer sees it.
#[derive(Clone, Debug)]
pub struct Backend {
    pub address: Authority,
    /// Whether the node passes its health checks. True if it gets none.
    pub is_ready: bool,
}

/// Tells every worker of a load where its requests may go.
pub struct Balancer {
    backends: Arc<watch::Sender<Vec<Backend>>>,
    checks: JoinSet<()>,
}

impl Balancer {
    pub fn new(urls: &[String]) -> Result<Self> {
        Ok(Self { backends: Arc::new(watch::Sender::new(backends(urls)?)), checks: JoinSet::new() })
    }

    pub fn subscribe(&self) -> watch::Receiver<Vec<Backend>> {
        self.backends.subscribe()
    }

    /// Replaces the nodes, and leaves them unchecked.
    pub fn route_to(&self, urls: &[String]) -> Result<()> {
        self.backends.send_replace(backends(urls)?);
        Ok(())
    }

    /// Replaces the nodes, and checks `/ready` on each one's admin port from now on. A node that is
    /// new to the balancer gets no requests until it has passed a check.
    pub fn route_to_checked(&mut self, urls: &[String], admin_urls: &[String]) -> Result<()> {
        ensure!(urls.len() == admin_urls.len(), "give one admin URL for each node, in order");
        let client = reqwest::Client::builder().no_proxy().timeout(CHECK_TIMEOUT).build()?;
        let mut new = backends(urls)?;
        for Backend { address, is_ready } in &mut new {
            let known = self.backends.borrow();
            *is_ready = known.iter().any(|old| old.address == *address && old.is_ready);
        }
        self.checks = JoinSet::new();
        self.backends.send_replace(new.clone());
        for (backend, admin_url) in new.into_iter().zip(admin_urls) {
            let check = HealthCheck {
                client: client.clone(),
                url: format!("{admin_url}/ready"),
                address: backend.address,
                backends: self.backends.clone(),
            };
            self.checks.spawn(check.run_forever());
        }
        Ok(())
    }
}

struct HealthCheck {
    client: reqwest::Client,
    url: String,
    address: Authority,
    backends: Arc<watch::Sender<Vec<Backend>>>,
}

impl HealthCheck {
    async fn run_forever(self) {
        let mut ticks = interval(CHECK_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut failures = 0;
        loop {
            ticks.tick().await;
            let answer = self.client.get(&self.url).send().await;
            let has_passed = answer.is_ok_and(|answer| answer.status().is_success());
            failures = if has_passed { 0 } else { failures + 1 };
            if has_passed || failures >= FAILURES_TO_EJECT {
                self.publish(has_passed);
            }
        }
    }

    fn publish(&self, is_ready: bool) {
        self.backends.send_if_modified(|backends| {
            let own = backends.iter_mut().find(|backend| backend.address == self.address);
            own.is_some_and(|own| std::mem::replace(&mut own.is_ready, is_ready) != is_ready)
        });
    }
}

pub fn backends(urls: &[String]) -> Result<Vec<Backend>> {
    ensure!(!urls.is_empty(), "a load needs a node to go to");
    let backend = |url: &String| {
        let uri = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("http"));
        let address = uri.and_then(|uri| uri.into_parts().authority);
        let address = address.filter(|address| address.port().is_some());
        let address = address.with_context(|| format!("{url} is not http://host:port"))?;
        Ok(Backend { address, is_ready: true })
    };
    urls.iter().map(backend).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use http::StatusCode;

    use super::*;

    #[tokio::test]
    async fn a_node_is_ejected_while_it_is_not_ready_and_then_comes_back() {
        static IS_READY: AtomicBool = AtomicBool::new(true);
        let status = async || match IS_READY.load(Relaxed) {
            true => StatusCode::OK,
            false => StatusCode::SERVICE_UNAVAILABLE,
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = [format!("http://{}", listener.local_addr().unwrap())];
        let admin = axum::Router::new().route("/ready", axum::routing::get(status));
        tokio::spawn(axum::serve(listener, admin).into_future());

        let mut balancer = Balancer::new(&urls).unwrap();
        balancer.route_to_checked(&urls, &urls).unwrap();
        let mut backends = balancer.subscribe();
        for is_ready in [false, true] {
            IS_READY.store(is_ready, Relaxed);
            let followed = backends.wait_for(|backends| backends[0].is_ready == is_ready);
            tokio::time::timeout(Duration::from_secs(60), followed).await.unwrap().unwrap();
        }
    }
}
