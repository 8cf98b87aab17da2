//! A node's life: join, serve until sealed, and join again.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Member;
use freshet_core::codec::Versioned;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Event, Network, ThreadPool, watch};
use freshet_meta::Wanted;
use tokio::sync::Notify;

use crate::context::NodeContext;
use crate::control::{Controller, recover};
use crate::fatal::Fatal;
use crate::listener::listen_forever;
use crate::owner::Owner;
use crate::relay::Relay;

/// A node that has been sealed takes no shards for this long, in case the cause is still there.
const PROBATION: Duration = Duration::from_secs(3);
/// Past this the node just goes, and is recovered like any that has died.
const LEAVE_LIMIT: Duration = Duration::from_secs(3);

pub(crate) struct Supervisor {
    pub context: Arc<NodeContext>,
    pub relay: Arc<Relay>,
    network: Arc<dyn Network>,
    pub state: watch::Sender<State>,
    pub leave: Notify,
}

#[derive(Default)]
pub(crate) struct State {
    /// `None` between epochs.
    pub epoch: Option<(Arc<Owner>, Arc<Controller>)>,
    pub draining: bool,
    pub over: bool,
}

impl Supervisor {
    pub fn new(context: Arc<NodeContext>, network: Arc<dyn Network>) -> Arc<Self> {
        let relay = Relay::new(context.clone(), network.clone());
        let (state, leave) = Default::default();
        Arc::new(Self { context, relay, network, state, leave })
    }

    pub fn owner(&self) -> Option<Arc<Owner>> {
        self.state.borrow().epoch.as_ref().map(|(owner, _)| owner.clone())
    }

    pub async fn run(self: Arc<Self>) {
        struct Shut(Arc<Supervisor>);
        impl Drop for Shut {
            fn drop(&mut self) {
                self.0.relay.shut_down();
                self.0.state.send_modify(|state| (state.epoch, state.over) = (None, true));
            }
        }
        let _shut = Shut(self.clone());
        let _map_watcher = self.context.spawn_map_watcher();
        let _relay = self.relay.start();
        let (vital, live) = (self.context.clone(), self.context.clone());
        let _pulse = [
            self.context
                .host
                .spawn(ThreadPool::Control, async move { vital.pause_detector.vital.run().await }),
            self.context
                .host
                .spawn(ThreadPool::Requests, async move { live.pause_detector.live.run().await }),
        ];
        let context = self.context.clone();
        let _jobs = self
            .context
            .host
            .spawn(ThreadPool::Requests, async move { context.quarantine.run_forever().await });
        let relay = self.relay.clone();
        let claims =
            async move { relay.context.claims.watch_forever(|| relay.peers.own_epoch()).await };
        let _claims = self.context.host.spawn(ThreadPool::Requests, claims);
        let supervisor = async {
            tokio::select! {
                biased;
                () = self.leave.notified() => {}
                () = self.live() => {}
            }
            let last = self.relay.peers.own_epoch();
            self.context.host.timeout(LEAVE_LIMIT, self.bury(last)).await;
        };
        if let Err(fatal) = self.context.fatal.run_until_stopped(supervisor).await {
            tracing::error!(%fatal, "stopping");
        }
    }

    async fn live(&self) {
        let (host, mut probation) = (&self.context.host, Duration::ZERO);
        let mut _burial;
        loop {
            let epoch = self.serve_epoch(probation).await;
            self.state.send_modify(|state| state.epoch = None);
            tracing::warn!(%epoch, "this node's epoch is over; joining again");
            self.context.metadata.seal_with_retries(epoch).await;
            // Its peers have most likely seen to that. A cluster of one has none.
            _burial = host.spawn(ThreadPool::Compute, recover(self.context.clone(), epoch));
            host.note(Event::Rejoined);
            probation = if self.context.map().live().any(|(node, _)| node != epoch) {
                PROBATION
            } else {
                Duration::ZERO
            };
        }
    }

    async fn serve_epoch(&self, probation: Duration) -> NodeEpoch {
        let (context, config) = (&self.context, &self.context.config);
        futures::join!(
            context.bucket_check.check(),
            context.claims.trusted_snapshot(&Wanted::Epochs)
        );
        let member = Member {
            url: config.url.clone(),
            peer_address: config.peer_address.clone(),
            weight: if self.state.borrow().draining { 0 } else { config.weight },
            window: config.tuning.window,
            sealed: false,
        };
        let epoch = context.metadata.join(member.clone()).await;
        self.relay.peers.set_own_epoch(epoch);
        context.quarantine.set_epoch(epoch);
        let owner = Owner::new(context.clone(), epoch);
        let watch = Controller::new(self.relay.clone(), owner.clone());
        let _beats = context.host.spawn(ThreadPool::Control, watch.clone().keep_beating(probation));
        let map = context.map_watcher.reach(LogPosition(epoch.0)).await;
        if map.members.get(&epoch).is_some_and(|own| own.peer_address != member.peer_address) {
            return context
                .fatal
                .stop_node(Fatal::behind("it has given this node's epoch to another"))
                .await;
        }

        let (network, listener) = (self.network.clone(), owner.clone());
        let _peers = context
            .host
            .spawn(ThreadPool::Control, async move { listen_forever(&*network, &listener).await });
        let conditional = loop {
            let (ledger, _) =
                context.claims.trusted_snapshot(&Wanted::Objects(epoch, Vec::new())).await;
            // Until its first mark, nothing keeps a cluster from being emptied and created anew.
            if context.metadata.identity().await != Some(context.identity.to_bytes()) {
                return context
                    .fatal
                    .stop_node(Fatal::behind("it has lost the cluster's identity"))
                    .await;
            }
            let mark = owner.save_mark(&ledger).await;
            let (conditional, is_confirmed) = futures::join!(
                mark.is_safe_from_overwriting(&context.bucket),
                context.claims.is_still_held(&ledger)
            );
            if is_confirmed {
                break conditional;
            }
        };
        // If this epoch has been finished meanwhile, the mark was not overwritten but swept away.
        if !conditional && context.metadata.snapshot(&Wanted::Epochs).await.epoch(epoch).is_some() {
            return context.fatal.stop_node(Fatal::Unconditional).await;
        }

        let (relay, local) = (self.relay.clone(), owner.clone());
        let _local = context
            .host
            .spawn(ThreadPool::Requests, async move { relay.pool.run_local_link(local).await });
        self.state.send_modify(|state| state.epoch = Some((owner.clone(), watch.clone())));
        tracing::info!(%epoch, "joined the cluster");
        tokio::select! {
            biased;
            () = owner.run() => {}
            () = watch.run() => {}
        }
        epoch
    }

    async fn bury(&self, epoch: NodeEpoch) {
        self.state.send_modify(|state| state.epoch = None);
        self.context.metadata.seal_with_retries(epoch).await;
        recover(self.context.clone(), epoch).await;
    }
}
