//! The supervisor starts a node's tasks, and takes the node through its epochs: join the cluster,
//! serve until sealed, and join again as a new epoch.

use std::sync::Arc;
use std::time::Duration;

use freshet_control::{Controller, RelayWatch, recover};
use freshet_core::cluster::{Command, LogBuckets, Member, SupportedVersions};
use freshet_core::codec::Versioned;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Event, Network, Task, ThreadPool, watch};
use freshet_membership::context::NodeContext;
use freshet_membership::fatal::{Fatal, Mismatch};
use freshet_membership::metadata::{ReleaseCheck, begin_era_of_upgrade};
use freshet_membership::timing::control::{LEAVE_TIMEOUT, PROBATION};
use freshet_meta::Wanted;
use freshet_owner::third_bucket;
use freshet_owner::{ForkRefTask, Owner};
use freshet_relay::Relay;
use freshet_storage::wal::{WalBuckets, last_epoch_after, note_epoch};
use tokio::sync::Notify;

use crate::listener::PeerListener;
use crate::same_bucket;

pub(crate) struct Supervisor {
    pub context: Arc<NodeContext>,
    pub relay: Arc<Relay>,
    network: Arc<dyn Network>,
    listener: Arc<PeerListener>,
    release_check: ReleaseCheck,
    pub relay_watch: Arc<RelayWatch>,
    pub status: watch::Sender<SupervisorState>,
    /// Notified to make the node end its epoch and stop.
    pub leave: Notify,
}

#[derive(Default)]
pub(crate) struct SupervisorState {
    /// `None` between epochs.
    pub epoch: Option<ServingEpoch>,
    pub is_draining: bool,
    pub has_stopped: bool,
}

/// The parts of a node that last for one epoch.
pub(crate) struct ServingEpoch {
    owner: Arc<Owner>,
    controller: Arc<Controller>,
}

/// Closes the relay and publishes that the node has stopped, even if the supervisor is cancelled.
struct StopOnDrop(Arc<Supervisor>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.relay.shut_down();
        self.0.status.send_modify(|status| {
            status.epoch = None;
            status.has_stopped = true;
        });
    }
}

impl Supervisor {
    pub fn new(
        context: Arc<NodeContext>,
        network: Arc<dyn Network>,
        release_check: ReleaseCheck,
    ) -> Arc<Self> {
        let relay = Relay::new(context.clone(), network.clone());
        let listener = PeerListener::new(relay.peers.dialer.clone());
        let status = watch::Sender::default();
        Arc::new(Self {
            context,
            relay,
            network,
            listener,
            release_check,
            status,
            relay_watch: Arc::default(),
            leave: Notify::new(),
        })
    }

    /// The current epoch's owner, or `None` between epochs.
    pub fn owner(&self) -> Option<Arc<Owner>> {
        self.status.borrow().epoch.as_ref().map(|epoch| epoch.owner.clone())
    }

    /// The current epoch's controller, or `None` between epochs.
    pub fn controller(&self) -> Option<Arc<Controller>> {
        self.status.borrow().epoch.as_ref().map(|epoch| epoch.controller.clone())
    }

    /// Runs the node until it is told to leave, or meets a [`Fatal`] error.
    pub async fn run(self: Arc<Self>) {
        let context = &self.context;
        let host = &context.host;
        let _stop = StopOnDrop(self.clone());

        // These tasks last as long as the process. Dropping a task's handle cancels it.
        let _map_watcher = context.spawn_map_watcher();
        let _relay = self.relay.start();
        let _pause_detector = context.pause_detector.start();
        let _quarantine = self.spawn_quarantine();
        let _claims = self.spawn_claim_watcher();
        let accept = self.listener.clone().accept_forever(self.network.clone());
        let _listener = host.spawn(ThreadPool::Control, accept);

        let serve_and_leave = async {
            let order = async {
                self.leave.notified().await;
                self.relay_watch.needs_heartbeat_kept(context).await
            };
            let keeps_heartbeat = tokio::select! {
                biased;
                keeps_heartbeat = order => keeps_heartbeat,
                never = self.serve_epochs_forever() => never,
            };
            let epoch = self.relay.peers.own_epoch();
            if keeps_heartbeat {
                host.timeout(LEAVE_TIMEOUT, self.seal_epoch(epoch)).await;
            } else {
                host.timeout(LEAVE_TIMEOUT, self.end_epoch(epoch)).await;
            }
        };
        if let Err(fatal) = context.fatal.run_until_stopped(serve_and_leave).await {
            tracing::error!(%fatal, "stopping");
        }
    }

    fn spawn_quarantine(&self) -> Task<()> {
        let context = self.context.clone();
        let run = async move { context.quarantine.run_forever().await };
        self.context.host.spawn(ThreadPool::Requests, run)
    }

    fn spawn_claim_watcher(&self) -> Task<()> {
        let claims = self.context.claims.clone();
        let relay = self.relay.clone();
        let run = async move { claims.watch_forever(|| relay.peers.own_epoch()).await };
        self.context.host.spawn(ThreadPool::Requests, run)
    }

    async fn serve_epochs_forever(&self) -> ! {
        let context = &self.context;
        let mut probation = Duration::ZERO;
        let mut _recovery;
        loop {
            let epoch = self.serve_epoch(probation).await;
            self.status.send_modify(|status| status.epoch = None);
            tracing::warn!(%epoch, "this node's epoch is over; joining again");
            context.metadata.seal_with_retries(epoch).await;
            // The node's peers have most likely recovered the epoch, but it may have no peers.
            _recovery = context
                .host
                .spawn(ThreadPool::Recovery, recover(self.relay.peers.dialer.clone(), epoch));
            context.host.note(Event::Rejoined);
            let has_peers = context.map().live().any(|(node, _)| node != epoch);
            probation = if has_peers { PROBATION } else { Duration::ZERO };
        }
    }

    /// Joins the cluster as a new epoch, and serves until that epoch is over. Returns the epoch.
    async fn serve_epoch(&self, probation: Duration) -> NodeEpoch {
        let context = &self.context;
        let host = &context.host;
        futures::join!(
            context.bucket_check.check(),
            context.claims.trusted_snapshot(&Wanted::Epochs)
        );
        let time = context.clock.set().await;
        let (epoch, log_buckets) = self.join().await;
        let _clock =
            host.spawn(ThreadPool::Requests, context.clock.clone().run_forever(epoch, time));
        let owner = Owner::new(context.clone(), epoch, &log_buckets);
        let controller = Controller::new(
            context.clone(),
            self.relay.clone(),
            owner.clone(),
            self.relay_watch.clone(),
        );
        let heartbeats = controller.heartbeater.clone().run_forever(probation);
        let _heartbeats = host.spawn(ThreadPool::Control, heartbeats);

        let map = context.map_watcher.reach(LogPosition(epoch.0)).await;
        if map.members.get(&epoch).is_some_and(|it| it.peer_address != context.config.peer_address)
        {
            let fatal = Fatal::behind("it has given this node's epoch to another");
            context.fatal.stop_node(fatal).await;
        }
        // An outdated node has joined just before this one, and so kept the version from rising.
        if !SupportedVersions::THIS_RELEASE.contains(map.version()) {
            return epoch;
        }
        let _listening = self.listener.serve(owner.clone());
        futures::join!(
            self.save_first_marker(&owner),
            context.bucket_check.check_conditions(epoch)
        );
        let buckets = context.log_stores.buckets(&log_buckets);
        tokio::select! {
            biased;
            () = note_epoch(&buckets, epoch) => {}
            () = third_bucket::wait_until_needed(context.clone(), buckets.clone()) => return epoch,
        }
        let _same_bucket = same_bucket::check(owner.clone(), self.network.clone()).await;
        let _local_link = host.spawn(ThreadPool::Requests, {
            let relay = self.relay.clone();
            let owner = owner.clone();
            async move { relay.pool.run_local_link(owner).await }
        });

        let serving = ServingEpoch { owner: owner.clone(), controller: controller.clone() };
        self.status.send_modify(|status| status.epoch = Some(serving));
        tracing::info!(%epoch, "joined the cluster");
        let relay = self.relay.clone();
        let run_fork_ref_task = move |task| match task {
            ForkRefTask::Settle(check) => relay.settle_fork_ref(check),
            ForkRefTask::Restore(fork, lineage) => relay.restore_fork_ref(fork, lineage),
            ForkRefTask::ReleaseKept(name) => relay.release_kept(name),
            ForkRefTask::Link(name, id, ancestors) => relay.restore_links(name, id, ancestors),
            ForkRefTask::NameAncestor(name, id, ancestor) => {
                relay.name_ancestor(name, id, ancestor)
            }
        };
        tokio::select! {
            biased;
            () = owner.run(Box::new(run_fork_ref_task)) => epoch,
            never = controller.run_forever() => never,
        }
    }

    /// Begins a new epoch, and returns it with its log buckets.
    async fn join(&self) -> (NodeEpoch, LogBuckets) {
        let context = &self.context;
        let config = &context.config;
        let log_buckets = self.prepare_log_buckets().await;
        let member = Member {
            url: config.url.clone(),
            peer_address: config.peer_address.clone(),
            zone: config.zone.clone(),
            weight: if self.status.borrow().is_draining { 0 } else { config.weight },
            window: config.tuning.window,
            log_buckets: log_buckets.clone(),
            sealed: false,
            versions: SupportedVersions::THIS_RELEASE,
            release: config.release.clone(),
        };
        let NodeContext { host, metadata, map_watcher, .. } = &**context;
        let stopped = self.release_check.stopped_members(host, metadata, map_watcher).await;
        for node in context.fatal.unwrap_or_stop(stopped).await {
            metadata.seal_with_retries(node).await;
        }
        begin_era_of_upgrade(host, metadata, map_watcher).await;
        context.log_upgrade(&context.claims.pairing()).await;
        // A new cluster has no version yet, and no history to branch from.
        let map = context.map();
        if SupportedVersions::THIS_RELEASE.contains(map.version())
            && map.shards().iter().any(|it| it.owner().is_none())
        {
            metadata.propose_with_retries(&Command::Branch(host.random())).await;
        }
        let epoch = context.metadata.join(member).await;
        self.relay.peers.set_own_epoch(epoch);
        context.quarantine.set_epoch(epoch);
        (epoch, log_buckets)
    }

    /// Chooses and checks the log buckets of the next epoch.
    async fn prepare_log_buckets(&self) -> LogBuckets {
        let context = &self.context;
        loop {
            let chosen =
                context.log_stores.prepare(&context.config.log_stores, &context.map()).await;
            let buckets = context.log_stores.buckets(&chosen);
            tokio::select! {
                biased;
                () = self.check_epochs_are_unused(&buckets) => return chosen,
                () = third_bucket::wait_until_needed(context.clone(), buckets.clone()) => {}
            }
        }
    }

    /// Stops the node if the log buckets have a WAL of a node epoch that the database has not given out.
    async fn check_epochs_are_unused(&self, buckets: &WalBuckets) {
        let context = &self.context;
        let map = context.map();
        let skipped = map.skipped_positions();
        let known = skipped.as_ref().map_or(map.position, |it| LogPosition(it.start.0 - 1));
        if let Some(used) = last_epoch_after(buckets, known).await.map(|it| LogPosition(it.0))
            && (skipped.is_some_and(|skipped| skipped.contains(&used))
                || context.claims.trusted_snapshot(&Wanted::Epochs).await.0.end < used)
        {
            let folder = context.log_stores.folder().to_owned();
            context.fatal.stop_node(Mismatch::LaterLogBuckets(folder)).await;
        }
    }

    /// Saves the epoch's first progress marker, so that a database that forgets the epoch is refused.
    async fn save_first_marker(&self, owner: &Owner) {
        let context = &self.context;
        let own_rows = Wanted::Objects(owner.epoch, Vec::new());
        loop {
            let (snapshot, _) = context.claims.trusted_snapshot(&own_rows).await;
            // Until it has a marker, nothing keeps a cluster from being emptied and created anew.
            if context.metadata.identity().await != Some(context.identity.to_bytes()) {
                let fatal = Fatal::behind("it has lost the cluster's identity");
                context.fatal.stop_node(fatal).await;
            }
            owner.markers.save(&snapshot).await;
            if context.claims.is_still_held(&snapshot).await {
                return context.claims.record_addresses().await;
            }
        }
    }

    /// Seals and recovers the node's own epoch, so that no peer has to detect that the node has gone.
    async fn end_epoch(&self, epoch: NodeEpoch) {
        self.seal_epoch(epoch).await;
        recover(self.relay.peers.dialer.clone(), epoch).await;
    }

    async fn seal_epoch(&self, epoch: NodeEpoch) {
        self.status.send_modify(|status| status.epoch = None);
        self.context.metadata.seal_with_retries(epoch).await;
    }
}
