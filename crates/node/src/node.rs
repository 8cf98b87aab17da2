//! [`Node`], the handle through which the HTTP server, the tests and the simulation use a node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::{Admission, Tenant, TenantKey};
use freshet_core::cluster::{
    ClusterMap, Command, Heartbeats, JobEvent, Moment, RecentLatencies, placement,
};
use freshet_core::listing::ListPage;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Op, Outcome, Refusal, Start};
use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_core::{ClusterLife, Era, HashSeed, LogPosition, NodeEpoch, StreamName, Timestamp};
use freshet_host::{Host, Network, Task, ThreadPool};
use freshet_membership::config::NodeConfig;
use freshet_membership::context::NodeContext;
use freshet_membership::fatal::Fatal;
use freshet_membership::metadata::{Claimant, IfEmpty, ReleaseCheck};
use freshet_membership::timing::control::{
    BACKUP_COORDINATOR_DELAY, DRAIN_SPREAD, DRAIN_TIMEOUT, OPERATORS_MAP_QUERY_TIMEOUT,
};
use freshet_membership::wait::until;
use freshet_meta::Wanted;
use freshet_meta::{Database, Unavailable};
use freshet_peer::admission::Requester;
use freshet_relay::streams::Streams;
use freshet_relay::{OrderedCalls, Tail, TailSet};
use freshet_storage::Store;
use freshet_storage::wal::StoreOpener;
use futures::future::{OptionFuture, join};
use hmac::{Hmac, KeyInit, Mac};
use serde::Serialize;
use sha2::Sha256;

use crate::supervisor::Supervisor;

/// Everything outside the node. The simulation replaces each of these.
#[derive(Clone)]
pub struct Environment {
    pub host: Host,
    pub network: Arc<dyn Network>,
    pub store: Arc<dyn Store>,
    pub open_log_store: StoreOpener,
    pub database: Arc<dyn Database>,
}

/// A running node, cheap to clone. It stops, as if it had crashed, when the last clone is dropped.
#[derive(Clone)]
pub struct Node {
    supervisor: Arc<Supervisor>,
    _running: Arc<Task<()>>,
}

/// The node's state at one instant, for metrics and the admin API.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Gauges {
    pub shards: usize,
    /// The sorted runs of all the shards.
    pub runs: usize,
    /// The size of their indexes, in percent of the memory for those.
    pub index_percent: u16,
    /// The compactions that are running or waiting to run.
    #[serde(rename = "merges_due")]
    pub compactions_due: usize,
    /// The streams whose heads are in memory.
    pub warm_streams: usize,
    pub head_bytes: usize,
    /// The size of the WAL entries that no checkpoint holds yet.
    #[serde(rename = "unchecked_bytes")]
    pub uncheckpointed_bytes: usize,
    #[serde(rename = "unchecked_limit_bytes")]
    pub uncheckpointed_limit_bytes: usize,
    pub cached_bytes: u64,
    /// The memory of the requests that wait for their answers.
    pub waiting_bytes: usize,
    pub waiting_limit_bytes: usize,
    /// The clients that are tailing a stream through this node.
    pub readers: usize,
    /// For how long the oldest batch has been waiting to become durable, in seconds.
    pub log_lag_s: f64,
    pub checkpoint_lag_s: f64,
    pub store_silence_s: f64,
    /// The buckets that this node's WAL is in, besides the main store.
    pub log_buckets: usize,
    /// Those of them that are answering, and have not been emptied.
    pub working_log_buckets: usize,
    pub database_silence_s: f64,
    /// The bytes, both ways, on this node's links to owners in other zones, since it started.
    pub cross_zone_bytes: u64,
    /// The GETs since the node started, by their priority class.
    pub store_gets: std::collections::BTreeMap<freshet_storage::StorePriority, u64>,
}

impl Node {
    /// Waits for the database and the store, and returns once the node has joined.
    pub async fn start(environment: Environment, config: NodeConfig) -> Result<Self, Fatal> {
        let Environment { host, network, store, open_log_store, database } = environment;
        let if_empty = if config.must_exist { IfEmpty::Fail } else { IfEmpty::CreateCluster };
        let context =
            NodeContext::open(host, store, open_log_store, database, config, if_empty).await?;
        let release_check = ReleaseCheck::default();
        let claim = async {
            let snapshot = context.metadata.snapshot(&Wanted::Epochs).await;
            context.map_watcher.reach_snapshot(&snapshot).await;
            let checked = release_check
                .stopped_members(&context.host, &context.metadata, &context.map_watcher)
                .await;
            context.fatal.unwrap_or_stop(checked).await;
            let claims = &context.claims;
            // A new bucket has a lineage only once it has a claim.
            let early_read = snapshot.pairing.has_bucket().then(|| claims.read_bucket_lineage());
            join(claims.claim_bucket(Claimant::Starting), OptionFuture::from(early_read)).await;
            claims.read_bucket_lineage().await;
        };
        context.run_unjoined(claim).await?;
        context.open_log_folder(&context.claims.pairing());
        let supervisor = Supervisor::new(context, network, release_check);
        let running = supervisor.context.host.spawn(ThreadPool::Requests, supervisor.clone().run());
        let joined = until(&supervisor.status, |status| status.epoch.as_ref().map(drop));
        supervisor.context.fatal.run_until_stopped(joined).await?;
        Ok(Self { supervisor, _running: Arc::new(running) })
    }

    pub fn streams(&self, requester: impl Into<Requester>) -> Streams<'_> {
        Streams { relay: &self.supervisor.relay, requester: requester.into() }
    }

    /// The queues and memory limits that a request passes before it makes any call.
    pub fn admission(&self) -> &Arc<Admission> {
        &self.supervisor.context.admission
    }

    /// [`Streams::call`] for the default tenant. The next four methods are such shortcuts too.
    pub fn call(
        &self,
        name: StreamName,
        op: Op,
    ) -> impl Future<Output = Outcome> + Send + Unpin + use<> {
        self.streams(Tenant::DEFAULT).call(name, op)
    }

    pub fn ordered_calls(&self) -> OrderedCalls {
        self.streams(Tenant::DEFAULT).ordered_calls()
    }

    pub async fn fork(&self, name: StreamName, fork: Fork) -> Outcome {
        self.streams(Tenant::DEFAULT).fork(name, fork).await
    }

    pub fn tail(&self, name: StreamName, from: Start) -> Tail {
        self.streams(Tenant::DEFAULT).tail(name, from)
    }

    /// A tail that only keeps the stream's TTL from running, in place of a reader whose own is about to end.
    /// `None` if the stream has no TTL, or this node has no reader of it.
    pub fn stand_in_for_reader(&self, name: &StreamName) -> Option<Tail> {
        Tail::standing_in(&self.supervisor.relay.subscriptions, name)
    }

    /// An empty set with this many slots, for tails of this node.
    pub fn tail_set<T: AsRef<Tail> + AsMut<Tail>>(&self, slots: usize) -> TailSet<T> {
        TailSet::new(self.supervisor.relay.subscriptions.clone(), slots)
    }

    pub async fn list(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage, Refusal> {
        self.streams(Tenant::DEFAULT).list(prefix, after, limit).await
    }

    /// The node that owns the stream's shard, as far as this node knows.
    pub fn owner_of(&self, name: &StreamName) -> Option<NodeEpoch> {
        let context = &self.supervisor.context;
        let hash = context.hash(name);
        context.map_watcher.peek(|map| map.shard_of(hash).owner())
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.supervisor.context.map()
    }

    /// The map with every command that was in the log before this call. If the database does not answer,
    /// it is the [map](Self::map) that this node has.
    pub async fn current_map(&self) -> Arc<ClusterMap> {
        self.supervisor.context.map_watcher.current_within(OPERATORS_MAP_QUERY_TIMEOUT).await;
        self.map()
    }

    /// Waits for a map that is newer than `position`.
    pub async fn map_after(&self, position: LogPosition) -> Arc<ClusterMap> {
        self.supervisor.context.map_watcher.wait_for(|map| map.position > position).await
    }

    /// Every node's heartbeat, as this node last read them.
    pub fn heartbeats(&self) -> Arc<Heartbeats> {
        self.supervisor.controller().map(|controller| controller.heartbeats()).unwrap_or_default()
    }

    /// Sets the latencies that this node's heartbeats report. They are measured outside the node.
    pub fn report_latencies(&self, latencies: RecentLatencies) {
        *self.supervisor.context.latencies.lock() = latencies;
    }

    pub fn config(&self) -> &NodeConfig {
        &self.supervisor.context.config
    }

    pub fn seed(&self) -> HashSeed {
        self.supervisor.context.identity.seed
    }

    /// `None` for a cluster from before there were lives.
    pub fn life(&self) -> Option<ClusterLife> {
        self.supervisor.context.life()
    }

    pub fn era(&self) -> Era {
        self.map().position.era()
    }

    /// The key that maps subjects to tenants. It is derived from the cluster's secret, because a
    /// tenant travels with its calls to their owners, and so all nodes must agree.
    pub fn tenant_key(&self) -> TenantKey {
        TenantKey(*self.derive_key("tenant key").first_chunk().expect("a key has 32 bytes"))
    }

    /// A secret key for one purpose, which is the same on all nodes of the cluster.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        let secret = self.supervisor.context.claims.pairing().peer_secret.map(u64::to_be_bytes);
        let mac = Hmac::<Sha256>::new_from_slice(secret.as_flattened()).expect("any key will do");
        mac.chain_update(purpose).finalize().into_bytes().into()
    }

    /// A random number for each claim on the bucket under which this node has run, oldest first. There
    /// is at least one. A copy of the database has to make a claim, so its nodes have none of these.
    pub fn claim_nonces(&self) -> Vec<u64> {
        self.supervisor.context.claims.nonces()
    }

    pub fn host(&self) -> &Host {
        &self.supervisor.context.host
    }

    pub fn moment(&self) -> Moment {
        self.supervisor.context.clock.moment()
    }

    /// The latest time of day that any clock which the node can see has shown since this was called.
    pub async fn latest_time(&self) -> Timestamp {
        self.supervisor.context.clock.latest_time().await
    }

    pub fn epoch(&self) -> Option<NodeEpoch> {
        self.supervisor.owner().map(|owner| owner.epoch)
    }

    /// Whether a load balancer should send requests here.
    pub fn is_ready(&self) -> bool {
        self.supervisor.controller().is_some_and(|it| !it.has_started_before_cluster())
            && !self.supervisor.status.borrow().is_draining
            && !self.supervisor.context.pause_detector.was_just_paused()
            && !self.supervisor.relay.isolation.is_isolated()
    }

    /// For how long the database has not answered this node's reads, heartbeats or commits. It does
    /// not affect readiness: appends go on without the database, and an outage affects every node.
    pub fn database_silence(&self) -> Duration {
        self.supervisor.context.database_silence()
    }

    /// Whether every node is fit, and no shard is waiting to be placed, moved or split.
    pub fn is_balanced(&self) -> bool {
        self.supervisor.controller().is_some_and(|controller| controller.is_balanced())
    }

    /// This node's zone. It is empty if none was named.
    pub fn zone(&self) -> &str {
        &self.supervisor.context.config.zone
    }

    pub fn gauges(&self) -> Gauges {
        let Supervisor { context, relay, .. } = &*self.supervisor;
        let mut gauges = Gauges {
            cached_bytes: context.run_reader.cached_bytes(),
            waiting_bytes: context.admission.requests.memory().used(),
            readers: relay.subscriptions.count_readers(),
            uncheckpointed_limit_bytes: context.config.log_bytes(),
            waiting_limit_bytes: context.admission.requests.memory().limit(),
            store_silence_s: context.bucket.stalled().as_secs_f64(),
            database_silence_s: self.database_silence().as_secs_f64(),
            cross_zone_bytes: context.cross_zone_bytes.load(Relaxed),
            store_gets: context.bucket.gets_by_class(),
            ..Gauges::default()
        };
        if let Some(owner) = self.supervisor.owner() {
            (gauges.shards, gauges.runs) = owner.shards.count_shards_and_runs();
            (gauges.warm_streams, gauges.head_bytes) = owner.server.streams.count_and_bytes();
            gauges.index_percent = owner.shards.index_percent();
            gauges.compactions_due = owner.compactor.compactions_due();
            gauges.uncheckpointed_bytes = owner.wal.uncheckpointed_bytes();
            gauges.log_buckets = self.config().log_stores.len();
            gauges.working_log_buckets = owner.wal.buckets.count_working(STORE_STALL_TIMEOUT);
            gauges.log_lag_s = owner.wal.lag().as_secs_f64();
            gauges.checkpoint_lag_s = owner.wal.checkpoint_lag().as_secs_f64();
        }
        gauges
    }

    /// The lag of each group of workers whose commits or status this node has served.
    pub fn group_lags(&self) -> Vec<(freshet_core::StreamName, std::time::Duration)> {
        self.supervisor.relay.feeds.group_lags()
    }

    /// Appends an operator's command to the command log.
    ///
    /// # Panics
    ///
    /// If the command is not one of those that an operator may give.
    pub async fn propose(&self, command: Command) -> Result<(), Unavailable> {
        self.append_order(command).await.map(drop)
    }

    /// Like [`Self::propose`], but waits until this node's map reflects the command, and returns that map.
    pub async fn apply(&self, command: Command) -> Result<Arc<ClusterMap>, Unavailable> {
        let context = &self.supervisor.context;
        let position = self.append_order(command).await?;
        let reached = context.fatal.run_until_stopped(context.map_watcher.reach(position)).await;
        reached.map_err(|fatal| Unavailable(fatal.to_string()))
    }

    async fn append_order(&self, command: Command) -> Result<LogPosition, Unavailable> {
        let allowed = matches!(
            command,
            Command::ChangePlans(_)
                | Command::Pin { .. }
                | Command::SetWeight { .. }
                | Command::Drain(_)
                | Command::Resume(_)
                | Command::AcceptLoss(_)
                | Command::RaiseVersion(_)
                | Command::Jobs(JobEvent::Retried, _)
        );
        assert!(allowed, "any other command needs a guard, or is the coordinator's");
        self.append_command(command).await
    }

    /// Asks for a [purge](freshet_core::cluster::Purge) of all that has been deleted so far, and
    /// returns the request's ID.
    pub async fn request_purge(&self) -> Result<LogPosition, Unavailable> {
        self.append_command(Command::RequestPurge(self.host().wall())).await
    }

    async fn append_command(&self, command: Command) -> Result<LogPosition, Unavailable> {
        let context = &self.supervisor.context;
        let proposed = context.fatal.run_until_stopped(context.metadata.propose(&command)).await;
        context.map_watcher.refresh_soon();
        proposed.unwrap_or_else(|fatal| Err(Unavailable(fatal.to_string())))
    }

    /// Hands off every shard, within a time limit. The node goes on relaying requests.
    pub async fn drain(&self) {
        let context = &self.supervisor.context;
        self.supervisor.status.send_modify(|status| status.is_draining = true);
        let Some(owner) = self.supervisor.owner() else { return };
        let drained = async {
            let node = owner.epoch;
            let no_weight = Command::SetWeight { node, weight: 0 };
            let position = context.metadata.propose_with_retries(&no_weight).await;
            let is_empty = |map: &ClusterMap| map.shards_of(node).next().is_none();
            // A node with traffic leaves the choice of its successor to the coordinator, which gives no standby two places.
            // It also waits its turn behind the other nodes that are draining.
            if owner.shards.loads().iter().any(|load| load.ops_per_s > 0)
                && let Some((map, _)) = context.map_watcher.current().await
            {
                let queue = DRAIN_SPREAD.mul_f64(placement::draining_ahead_of(&map, node));
                let queue = queue.max(BACKUP_COORDINATOR_DELAY);
                context.host.timeout(queue, context.map_watcher.wait_for(is_empty)).await;
            }
            owner.handoff.drain();
            context.map_watcher.reach(position).await;
            context.map_watcher.wait_for(is_empty).await;
        };
        context.host.timeout(DRAIN_TIMEOUT, context.fatal.run_until_stopped(drained)).await;
    }

    /// Seals and recovers the node's own epoch, which spares its peers a failover, and stops the node. If it awaits
    /// another node's clients, it leaves the recovery to a node that can take that wait over.
    pub async fn leave(&self) {
        self.supervisor.leave.notify_one();
        until(&self.supervisor.status, |status| status.has_stopped.then_some(())).await;
    }

    /// Waits until a fatal error has stopped the node, and returns the error.
    pub async fn stopped(&self) -> Fatal {
        self.supervisor.context.fatal.stopped().await
    }
}
