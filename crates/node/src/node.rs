//! A node as its users see it.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{Admission, Tenant, TenantKey};
use freshet_core::cluster::{ClusterMap, Command, Heartbeats, JobEvent, placement};
use freshet_core::listing::ListPage;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Op, Outcome, Refusal, Start};
use freshet_core::{HashSeed, LogPosition, NodeEpoch, StreamName};
use freshet_host::{Host, Network, Task, ThreadPool};
use freshet_meta::{Database, Unavailable};
use freshet_storage::Store;
use hmac::{Hmac, KeyInit, Mac};
use serde::Serialize;
use sha2::Sha256;

use crate::context::NodeContext;
use crate::fatal::Fatal;
use crate::metadata::{Claimant, IfEmpty};
use crate::relay::{OrderedCalls, Tail};
use crate::supervisor::Supervisor;
use crate::wait::until;
use crate::{NodeConfig, Requester, Streams};

/// Shards that have not left by then are recovered, as if the node had died.
const DRAIN_LIMIT: Duration = Duration::from_secs(20);
/// Nodes that are stopped together hand over in turn, so that few requests wait at any moment. All
/// of a cluster's shards would take this long.
const DRAIN_SPREAD: Duration = Duration::from_secs(16);

/// Everything outside the node. The simulation replaces each of these.
#[derive(Clone)]
pub struct Environment {
    pub host: Host,
    pub network: Arc<dyn Network>,
    pub store: Arc<dyn Store>,
    pub database: Arc<dyn Database>,
}

/// Cheap to clone. The node stops, as if it had crashed, when the last clone is dropped.
#[derive(Clone)]
pub struct Node {
    supervisor: Arc<Supervisor>,
    _running: Arc<Task<()>>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Gauges {
    pub shards: usize,
    pub runs: usize,
    pub merges_due: usize,
    pub warm_streams: usize,
    pub head_bytes: usize,
    /// Of log entries that no checkpoint holds yet.
    pub unchecked_bytes: usize,
    pub unchecked_limit_bytes: usize,
    pub cached_bytes: u64,
    /// Of requests that wait for their answers.
    pub waiting_bytes: usize,
    pub waiting_limit_bytes: usize,
    pub readers: usize,
    pub log_lag_s: f64,
    pub checkpoint_lag_s: f64,
    pub store_silence_s: f64,
    pub database_silence_s: f64,
}

impl Node {
    /// Waits for the database and the store, and returns once the node has joined.
    pub async fn start(world: Environment, config: NodeConfig) -> Result<Self, Fatal> {
        let Environment { host, network, store, database } = world;
        let context =
            NodeContext::open(host, store, database, config, IfEmpty::CreateCluster).await?;
        context.run_unjoined(context.claims.claim_bucket(Claimant::Starting)).await?;
        let supervisor = Supervisor::new(context, network);
        let running = supervisor.context.host.spawn(ThreadPool::Requests, supervisor.clone().run());
        supervisor
            .context
            .fatal
            .run_until_stopped(until(&supervisor.state, |state| state.epoch.as_ref().map(drop)))
            .await?;
        Ok(Self { supervisor, _running: Arc::new(running) })
    }

    pub fn streams(&self, requester: impl Into<Requester>) -> Streams<'_> {
        Streams { relay: &self.supervisor.relay, requester: requester.into() }
    }

    /// What a request must wait for before it makes any call.
    pub fn admission(&self) -> &Arc<Admission> {
        &self.supervisor.context.admission
    }

    /// [`Streams::call`] for the default tenant, as the next four are its other methods.
    pub fn call(
        &self,
        name: StreamName,
        op: Op,
    ) -> impl Future<Output = Outcome> + Send + Unpin + use<> {
        self.streams(Tenant::DEFAULT).call(name, op)
    }

    pub fn series(&self) -> OrderedCalls {
        self.streams(Tenant::DEFAULT).series()
    }

    pub async fn fork(&self, name: StreamName, fork: Fork) -> Outcome {
        self.streams(Tenant::DEFAULT).fork(name, fork).await
    }

    pub fn tail(&self, name: StreamName, from: Start) -> Tail {
        self.streams(Tenant::DEFAULT).tail(name, from)
    }

    pub async fn list(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage, Refusal> {
        self.streams(Tenant::DEFAULT).list(prefix, after, limit).await
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.supervisor.context.map()
    }

    /// Waits for a map that is newer than `position`.
    pub async fn map_after(&self, position: LogPosition) -> Arc<ClusterMap> {
        self.supervisor.context.map_watcher.wait_for(|map| map.position > position).await
    }

    /// Every node's heartbeat, as this node last read them.
    pub fn survey(&self) -> Arc<Heartbeats> {
        self.supervisor
            .state
            .borrow()
            .epoch
            .as_ref()
            .map(|(_, watch)| watch.survey())
            .unwrap_or_default()
    }

    pub fn config(&self) -> &NodeConfig {
        &self.supervisor.context.config
    }

    pub fn seed(&self) -> HashSeed {
        self.supervisor.context.identity.seed
    }

    /// The key that maps subjects to tenants. It is derived from the cluster's secret, because a
    /// tenant travels with its calls to their owners, and so all nodes must agree.
    pub fn tenant_key(&self) -> TenantKey {
        let secret = self.supervisor.context.claims.pairing().peer_secret.map(u64::to_be_bytes);
        let mac = Hmac::<Sha256>::new_from_slice(secret.as_flattened()).expect("any key will do");
        let derived = mac.chain_update(b"tenant key").finalize().into_bytes();
        TenantKey(*derived.first_chunk().expect("a digest has 32 bytes"))
    }

    pub fn host(&self) -> &Host {
        &self.supervisor.context.host
    }

    pub fn epoch(&self) -> Option<NodeEpoch> {
        self.supervisor.owner().map(|owner| owner.epoch)
    }

    /// Whether a load balancer should send requests here.
    pub fn is_ready(&self) -> bool {
        let state = self.supervisor.state.borrow();
        state.epoch.as_ref().is_some_and(|(_, watch)| !watch.is_early())
            && !state.draining
            && self.supervisor.context.pause_detector.is_steady()
            && !self.supervisor.relay.isolation.is_isolated()
    }

    /// For how long the database has not answered this node's reads, heartbeats or commits. It does
    /// not affect readiness: appends go on without the database, and an outage affects every node.
    pub fn database_silence(&self) -> Duration {
        let context = &self.supervisor.context;
        context.map_watcher.silence().max(context.metadata.write_silence())
    }

    /// Whether every node is well and no shard is waiting to be placed, moved or split.
    pub fn is_balanced(&self) -> bool {
        let epoch = self.supervisor.state.borrow().epoch.clone();
        epoch.is_some_and(|(_, watch)| watch.is_balanced())
    }

    pub fn gauges(&self) -> Gauges {
        let Supervisor { context, relay, .. } = &*self.supervisor;
        let mut gauges = Gauges {
            cached_bytes: context.run_reader.cached_bytes(),
            waiting_bytes: context.admission.requests.memory().used(),
            readers: relay.subscriptions.count_readers(),
            unchecked_limit_bytes: context.config.log_bytes(),
            waiting_limit_bytes: context.admission.requests.memory().limit(),
            store_silence_s: context.bucket.stalled().as_secs_f64(),
            database_silence_s: self.database_silence().as_secs_f64(),
            ..Gauges::default()
        };
        if let Some(owner) = self.supervisor.owner() {
            (gauges.shards, gauges.runs) = owner.count_holdings();
            (gauges.warm_streams, gauges.head_bytes) = owner.count_streams();
            (gauges.merges_due, gauges.unchecked_bytes) =
                (owner.merges_due(), owner.unchecked_bytes());
            gauges.log_lag_s = owner.stalled().as_secs_f64();
            gauges.checkpoint_lag_s = owner.checkpoint_lag().as_secs_f64();
        }
        gauges
    }

    /// Appends an operator's command to the log: an order, a pin, a weight, a resumption, a retry or
    /// the acceptance of a loss.
    pub async fn propose(&self, command: Command) -> Result<(), Unavailable> {
        let context = &self.supervisor.context;
        let allowed = matches!(
            command,
            Command::ChangePlans(_)
                | Command::Pin { .. }
                | Command::SetWeight { .. }
                | Command::Resume(_)
                | Command::AcceptLoss(_)
                | Command::Jobs(JobEvent::Retried, _)
        );
        assert!(allowed, "any other command needs a guard, or is the steward's");
        let proposed = context.fatal.run_until_stopped(context.metadata.propose(&command)).await;
        context.map_watcher.refresh_soon();
        proposed.unwrap_or_else(|fatal| Err(Unavailable(fatal.to_string()))).map(drop)
    }

    /// Hands over every shard. The node goes on relaying.
    pub async fn drain(&self) {
        let context = &self.supervisor.context;
        self.supervisor.state.send_modify(|state| state.draining = true);
        let Some(owner) = self.supervisor.owner() else { return };
        let drained = async {
            let node = owner.epoch;
            let no_weight = Command::SetWeight { node, weight: 0 };
            let position = context.metadata.propose_with_retries(&no_weight).await;
            let is_empty = |map: &ClusterMap| map.shards_of(node).next().is_none();
            if owner.loads().iter().any(|load| load.ops_per_s > 0)
                && let Some(map) = context.map_watcher.current().await
            {
                let queue = DRAIN_SPREAD.mul_f64(placement::draining_ahead_of(&map, node));
                context.host.timeout(queue, context.map_watcher.wait_for(is_empty)).await;
            }
            owner.drain();
            context.map_watcher.reach(position).await;
            context.map_watcher.wait_for(is_empty).await;
        };
        context.host.timeout(DRAIN_LIMIT, context.fatal.run_until_stopped(drained)).await;
    }

    /// Ends the node epoch, so that nobody has to find out that it is over, and stops the node.
    pub async fn leave(&self) {
        self.supervisor.leave.notify_one();
        until(&self.supervisor.state, |state| state.over.then_some(())).await;
    }

    /// Resolves if the node has had to stop.
    pub async fn stopped(&self) -> Fatal {
        self.supervisor.context.fatal.stopped().await
    }
}
