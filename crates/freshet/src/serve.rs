//! `freshet serve`: starts a node, joins the cluster, serves, and leaves without a client noticing.

use std::sync::Arc;

use anyhow::{Context, bail};
use freshet_host::{Host, Network, RealMachine, ThreadPool};
use freshet_http::AdminServer;
use freshet_node::{Environment, Node, NodeConfig};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tracing::info;

use crate::allocator::purge_near_memory_limit;
use crate::bucket_name::database_addresses;
use crate::flags::{Locations, ServeFlags};
use crate::listen::{listen, use_all_allowed_files};
use crate::log_store;
use crate::runtime::run_until_exit;
use crate::security::PortKind;
use crate::store::{self, StoreUser};
use crate::traces::TraceExport;

pub fn run(flags: ServeFlags, release: &'static str) -> anyhow::Result<()> {
    use_all_allowed_files();
    let _traces = TraceExport::from_environment()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(flags.threads())
        .thread_name(freshet_host::REQUEST_THREAD_NAME)
        .enable_all()
        .build()?;
    // No task that is still running holds acknowledged data, so none is waited for.
    run_until_exit(runtime, run_node(flags, release))
}

async fn run_node(flags: ServeFlags, release: &str) -> anyhow::Result<()> {
    let mut stop = StopSignals::new()?;
    let locations = flags.locations.resolve()?;
    for (kind, flag, address) in [
        (PortKind::Clients, "--listen", flags.listen),
        (PortKind::Admin, "--admin-listen", flags.admin_listen),
        (PortKind::Peers, "--peer-listen", flags.peer_listen),
    ] {
        flags.security.check_exposure(kind, flag, address, locations.allow_plaintext)?;
    }
    let security = flags.security.load()?;
    let clients = listen(flags.listen, "--listen")?;
    let operators = listen(flags.admin_listen, "--admin-listen")?;
    let peers = listen(flags.peer_listen, "--peer-listen")?;
    let mut config = flags.config(clients.local_addr()?, peers.local_addr()?)?;
    tokio::spawn(purge_near_memory_limit(config.memory_bytes));
    config.set_process_memory(config.memory_bytes);
    config.release = release.to_owned();
    let url = config.url.clone();
    let admin_url =
        format!("{}://{}", flags.security.scheme(PortKind::Admin), operators.local_addr()?);
    let clients = security.port(PortKind::Clients, clients, &config);
    let tenants = clients.keyring.as_ref().map(|keyring| keyring.tenants());
    let operators = security.port(PortKind::Admin, operators, &config);
    let peers = security.network(peers, &config.peer_address)?;

    let admin = AdminServer::default();
    tokio::spawn(admin.clone().serve(operators));
    info!(%url, %admin_url, "joining");
    let node = tokio::select! {
        node = join(locations, peers, flags.threads(), config) => node?,
        _ = stop.next() => return Ok(()),
    };
    let closing = CancellationToken::new();
    let webhooks = flags.security.webhook_targets();
    let server =
        tokio::spawn(freshet_http::serve(clients, node.clone(), webhooks, closing.clone()));
    admin.joined(node.clone());
    info!("serving streams at {url}/v1/stream/{{name}}, and the console at {admin_url}");
    let signal = tokio::select! {
        fatal = node.stopped() => bail!(fatal),
        signal = stop.next() => signal,
    };

    info!("handing over; signal again to stop at once");
    admin.leaving();
    let unready_since = Instant::now();
    let leave = async {
        let record_usage = async || {
            if let Some(tenants) = &tenants {
                freshet_http::record_usage_now(tenants.clone(), node.clone()).await;
            }
        };
        record_usage().await;
        // Clients are served all through the handover, while load balancers see `/ready` fail.
        node.drain().await;
        let delay = flags.stop_delay(admin.is_watched() && has_peers(&node));
        // SIGINT comes from a person, who is waiting.
        if signal == SignalKind::terminate() && unready_since.elapsed() < delay {
            info!(?delay, "relaying until load balancers have noticed; see --stop-delay");
            sleep(delay.saturating_sub(unready_since.elapsed())).await;
            record_usage().await;
        }
        closing.cancel();
        server.await?;
        node.leave().await;
        info!("left the cluster");
        Ok(())
    };
    tokio::select! {
        biased;
        left = leave => left,
        fatal = node.stopped() => bail!(fatal),
        _ = stop.next() => bail!("stopped in mid-handover; the other nodes will take over"),
    }
}

fn has_peers(node: &Node) -> bool {
    let map = node.map();
    map.members.keys().any(|&epoch| Some(epoch) != node.epoch() && map.is_live(epoch))
}

async fn join(
    locations: Locations,
    peers: Arc<dyn Network>,
    threads: usize,
    config: NodeConfig,
) -> anyhow::Result<Node> {
    let host = Host::new(RealMachine::with_thread_pools(threads)?);
    // The store's connections run on the thread pool on which it is opened.
    let to_open = locations.clone();
    let store = async move { store::open(&to_open, StoreUser::Node).await };
    let (store, bucket_name) = host.spawn(ThreadPool::Store, store).await?;
    for url in &config.log_stores {
        store::open_bucket(url).await.context("cannot use --log-store")?;
    }
    let environment = Environment {
        store,
        open_log_store: log_store::opener(),
        host,
        network: peers,
        database: match config.must_exist {
            true => locations.open_database().await?,
            false => locations.open_or_create_database().await?,
        },
    };
    let database_addresses = database_addresses(&locations.sql, &bucket_name)?;
    let bucket_lineage = store::lineage(&locations.store);
    let config = NodeConfig { bucket_name, bucket_lineage, database_addresses, ..config };
    Ok(Node::start(environment, config).await?)
}

/// SIGTERM and SIGINT, caught from the moment this is made.
struct StopSignals([Signal; 2]);

impl StopSignals {
    fn new() -> std::io::Result<Self> {
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    async fn next(&mut self) -> SignalKind {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => SignalKind::terminate(),
            _ = interrupt.recv() => SignalKind::interrupt(),
        }
    }
}
