//! A node's life: join, serve until sealed, and join again.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Member;
use freshet_core::codec::Versioned;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Event, Lane, Network, watch};
use freshet_meta::Wanted;
use tokio::sync::Notify;

use crate::base::Base;
use crate::brake::Fatal;
use crate::owner::Owner;
use crate::peer;
use crate::relay::Relay;
use crate::watch::{Watch, recover};

/// A node that has been sealed takes no shards for this long, in case the cause is still there.
const PROBATION: Duration = Duration::from_secs(3);
/// Past this the node just goes, and is recovered like any that has died.
const LEAVE_LIMIT: Duration = Duration::from_secs(3);

pub(crate) struct Life {
    pub base: Arc<Base>,
    pub relay: Arc<Relay>,
    network: Arc<dyn Network>,
    pub state: watch::Sender<State>,
    pub leave: Notify,
}

#[derive(Default)]
pub(crate) struct State {
    /// `None` between epochs.
    pub epoch: Option<(Arc<Owner>, Arc<Watch>)>,
    pub draining: bool,
    pub over: bool,
}

impl Life {
    pub fn new(base: Arc<Base>, network: Arc<dyn Network>) -> Arc<Self> {
        let relay = Relay::new(base.clone(), network.clone());
        let (state, leave) = Default::default();
        Arc::new(Self { base, relay, network, state, leave })
    }

    pub fn owner(&self) -> Option<Arc<Owner>> {
        self.state.borrow().epoch.as_ref().map(|(owner, _)| owner.clone())
    }

    pub async fn run(self: Arc<Self>) {
        struct Shut(Arc<Life>);
        impl Drop for Shut {
            fn drop(&mut self) {
                self.0.relay.shut();
                self.0.state.send_modify(|state| (state.epoch, state.over) = (None, true));
            }
        }
        let _shut = Shut(self.clone());
        let (base, relay) = (self.base.clone(), self.relay.clone());
        let _follower = self.base.host.spawn(Lane::Live, async move { base.follower.run().await });
        let _relay = self.base.host.spawn(Lane::Live, async move { relay.run().await });
        let _pacer = self.base.host.spawn(Lane::Live, self.relay.clone().pace_deferred_calls());
        let _reviews = self.base.host.spawn(Lane::Live, self.relay.clone().review_anchors());
        let (vital, live) = (self.base.clone(), self.base.clone());
        let _pulse = [
            self.base.host.spawn(Lane::Vital, async move { vital.pulse.vital.run().await }),
            self.base.host.spawn(Lane::Live, async move { live.pulse.live.run().await }),
        ];
        let base = self.base.clone();
        let _jobs =
            self.base.host.spawn(Lane::Live, async move { base.quarantine.run(&base).await });
        let relay = self.relay.clone();
        let claims = async move { relay.base.watch_claims(|| relay.links.own_epoch()).await };
        let _claims = self.base.host.spawn(Lane::Live, claims);
        let life = async {
            tokio::select! {
                biased;
                () = self.leave.notified() => {}
                () = self.live() => {}
            }
            let last = self.relay.links.own_epoch();
            self.base.host.timeout(LEAVE_LIMIT, self.bury(last)).await;
        };
        if let Err(fatal) = self.base.brake.guard(life).await {
            tracing::error!(%fatal, "stopping");
        }
    }

    async fn live(&self) {
        let (host, mut probation) = (&self.base.host, Duration::ZERO);
        let mut _burial;
        loop {
            let epoch = self.serve_epoch(probation).await;
            self.state.send_modify(|state| state.epoch = None);
            tracing::warn!(%epoch, "this node's epoch is over; joining again");
            self.base.seal(epoch).await;
            // Its peers have most likely seen to that. A cluster of one has none.
            _burial = host.spawn(Lane::Bulk, recover(self.base.clone(), epoch));
            host.note(Event::Rejoined);
            probation = if self.base.map().live().any(|(node, _)| node != epoch) {
                PROBATION
            } else {
                Duration::ZERO
            };
        }
    }

    async fn serve_epoch(&self, probation: Duration) -> NodeEpoch {
        let (base, config) = (&self.base, &self.base.config);
        futures::join!(base.check_bucket(), base.trusted_ledger(&Wanted::Epochs));
        let member = Member {
            url: config.url.clone(),
            peer_address: config.peer_address.clone(),
            weight: if self.state.borrow().draining { 0 } else { config.weight },
            window: config.tuning.window,
            sealed: false,
        };
        let epoch = base.catalog.join(member.clone()).await;
        self.relay.links.set_own_epoch(epoch);
        self.relay.drop_links(|node| node == epoch);
        base.quarantine.set_epoch(epoch);
        let owner = Owner::new(base.clone(), epoch);
        let watch = Watch::new(self.relay.clone(), owner.clone());
        let _beats = base.host.spawn(Lane::Vital, watch.clone().keep_beating(probation));
        let map = base.follower.reach(LogPosition(epoch.0)).await;
        if map.members.get(&epoch).is_some_and(|own| own.peer_address != member.peer_address) {
            return base
                .brake
                .pull(Fatal::behind("it has given this node's epoch to another"))
                .await;
        }

        let (network, listener) = (self.network.clone(), owner.clone());
        let _peers =
            base.host.spawn(Lane::Vital, async move { peer::listen(&*network, &listener).await });
        let conditional = loop {
            let (ledger, _) = base.trusted_ledger(&Wanted::Objects(epoch, Vec::new())).await;
            // Until its first mark, nothing keeps a cluster from being emptied and created anew.
            if base.catalog.identity().await != Some(base.identity.to_bytes()) {
                return base.brake.pull(Fatal::behind("it has lost the cluster's identity")).await;
            }
            let mark = owner.save_mark(&ledger).await;
            let (conditional, is_confirmed) = futures::join!(
                mark.is_safe_from_overwriting(&base.bucket),
                base.confirm_claim(&ledger)
            );
            if is_confirmed {
                break conditional;
            }
        };
        // If this epoch has been finished meanwhile, the mark was not overwritten but swept away.
        if !conditional && base.catalog.ledger(&Wanted::Epochs).await.epoch(epoch).is_some() {
            return base.brake.pull(Fatal::Unconditional).await;
        }

        let (relay, local) = (self.relay.clone(), owner.clone());
        let _local = base.host.spawn(Lane::Live, async move { relay.link_locally(local).await });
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
        self.base.seal(epoch).await;
        recover(self.base.clone(), epoch).await;
    }
}
