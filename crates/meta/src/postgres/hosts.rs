//! Which of the URL's hosts is the primary.
//!
//! All of a node's connections go to one host. Whenever a call to it fails or is given up, every other
//! host is probed in the background, and the first that commits a transaction becomes the primary. So a
//! silent host delays no probe, and no caller's timeout cuts one short.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use super::connection::PostgresConnection;
use super::server::Server;
use crate::Answered;
use crate::timing::PROBE_INTERVAL;

/// A transaction that only the primary can commit. It fails on a standby, and never ends on a
/// former primary whose synchronous standby has replaced it.
const PROBE: &str = "
    do $$ begin
        if current_setting('transaction_read_only')::boolean then raise 'read-only'; end if;
        if to_regproc('freshet.make_durable') is not null then perform freshet.make_durable(); end if;
    end $$";

pub struct PostgresHosts {
    hosts: Vec<ProbedHost>,
    /// An index into `hosts`.
    primary: watch::Sender<usize>,
    /// For the probes.
    runtime: Handle,
}

struct ProbedHost {
    server: Arc<Server>,
    probing: Arc<Mutex<()>>,
}

impl PostgresHosts {
    /// Takes the first of `servers` for the primary, until a call to it fails.
    pub fn new(servers: Vec<Server>) -> Self {
        let host = |server| ProbedHost { server: Arc::new(server), probing: Arc::default() };
        Self {
            hosts: servers.into_iter().map(host).collect(),
            primary: watch::Sender::new(0),
            runtime: Handle::current(),
        }
    }

    pub fn primary(&self) -> usize {
        *self.primary.borrow()
    }

    pub fn server(&self, host: usize) -> Arc<Server> {
        self.hosts[host].server.clone()
    }

    /// Resolves once `host` is not the primary.
    pub async fn replaced(&self, host: usize) {
        drop(self.primary.subscribe().wait_for(|&primary| primary != host).await);
    }

    /// Reports that a call to `suspect` got no answer, and looks for another primary.
    pub fn suspect(&self, suspect: usize) {
        if self.primary() != suspect {
            return;
        }
        for (index, host) in self.hosts.iter().enumerate().filter(|&(index, _)| index != suspect) {
            let Ok(probing) = host.probing.clone().try_lock_owned() else { continue };
            let (server, primary) = (host.server.clone(), self.primary.clone());
            self.runtime.spawn(async move {
                if let Ok(Ok(())) = timeout(server.connect_timeout * 2, probe(&server)).await {
                    primary.send_if_modified(|primary| {
                        let is_still_suspect = *primary == suspect;
                        if is_still_suspect {
                            tracing::warn!(
                                host = server.name,
                                "another database host is the primary"
                            );
                            *primary = index;
                        }
                        is_still_suspect
                    });
                }
                sleep(PROBE_INTERVAL).await;
                drop(probing);
            });
        }
    }
}

async fn probe(server: &Server) -> Answered<()> {
    let mut connection = PostgresConnection::open(server).await?;
    connection.ask(async |client| client.batch_execute(PROBE).await).await
}
