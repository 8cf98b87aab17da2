//! The part of a node that takes any request and sees it through to the stream's owner.

mod calls;
mod cut_off;
mod dial;
mod fates;
mod feeds;
mod forks;
mod held;
mod inherited;
mod link;
mod links;
mod listing;
mod pacer;
mod prober;
mod ref_checks;
mod series;
mod stand_in;
mod tail;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use freshet_admission::MemoryPool;
use freshet_core::NodeEpoch;
use freshet_core::cluster::ClusterMap;
use freshet_host::Network;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::fates::InDoubtWrites;
use self::held::HoldReason;
use self::link::Link;
use self::links::Links;
pub use self::series::OrderedCalls;
pub use self::tail::Tail;
use crate::context::NodeContext;
use crate::peer::wire::PeerResponse;
use crate::stripes::Stripes;

/// How often the calls are looked over: while some are held, and otherwise.
const ANXIOUS: Duration = Duration::from_millis(20);
const CALM: Duration = Duration::from_millis(250);

/// Locks are taken in this order: feeds, calls, the pacer or links, and then the local owner's.
pub(crate) struct Relay {
    pub context: Arc<NodeContext>,
    pub links: Links,
    calls: Stripes<calls::Queues>,
    feeds: Stripes<feeds::Feeds>,
    stand_ins: stand_in::StandIns,
    inquiries: listing::Inquiries,
    serial: AtomicU64,
    pacer: pacer::Pacer,
    inbox_memory: Arc<MemoryPool>,
    /// The worst that has come up since the calls were last looked over.
    hindrance: Mutex<HoldReason>,
    stirred: Notify,
    pub cut_off: cut_off::CutOff,
}

impl Relay {
    pub fn new(context: Arc<NodeContext>, network: Arc<dyn Network>) -> Arc<Self> {
        Arc::new(Self {
            links: Links::new(context.clone(), network),
            calls: Stripes::default(),
            feeds: Stripes::default(),
            stand_ins: stand_in::StandIns::default(),
            inquiries: listing::Inquiries::default(),
            serial: AtomicU64::new(0),
            pacer: pacer::Pacer::default(),
            inbox_memory: MemoryPool::new(context.config.inbox_bytes()),
            hindrance: Mutex::default(),
            stirred: Notify::new(),
            cut_off: cut_off::CutOff::default(),
            context,
        })
    }

    /// Says that a held call may be able to go on.
    pub fn stir(&self) {
        self.hold(HoldReason::Other);
    }

    fn hold(&self, hindrance: HoldReason) {
        let mut worst = self.hindrance.lock();
        if *worst < hindrance {
            *worst = hindrance;
            self.stirred.notify_one();
        }
    }

    pub fn receive(self: &Arc<Self>, link: &Arc<Link>, response: PeerResponse) {
        match response {
            PeerResponse::Answer(ticket, outcome) => self.answer(link, ticket, outcome),
            PeerResponse::NotOwner(ticket) => self.turn_back(link, ticket),
            PeerResponse::Update(name, update) => self.deliver(&name, update),
            PeerResponse::List(serial, found) => self.inquiries.answer(serial, found),
            PeerResponse::Durable(_) | PeerResponse::Map(_) | PeerResponse::Pong => {}
        }
    }

    pub fn reset_readers_of(&self, owner: NodeEpoch) {
        let map = self.context.map();
        self.reset_readers(|hash| map.shard_of(hash).owner() == Some(owner));
    }

    /// Keeps links, readers and held calls in step with the cluster map.
    pub async fn run(self: &Arc<Self>) {
        let (host, mut maps) = (&self.context.host, self.context.map_watcher.maps());
        let mut known = Arc::<ClusterMap>::default();
        let (mut asked, mut next_hurry) = (host.now(), host.now());
        let (mut known_routes, mut next_pass) = (None, host.now());
        let mut fates = InDoubtWrites::default();
        loop {
            let map = maps.borrow_and_update().clone();
            self.follow_members(&map);
            if self.cut_off.update(&self.context, &self.links, &map) {
                tracing::warn!("this node is cut off from its peers, and is not ready");
                self.reset_readers(|_| true);
            }
            if map.position != known.position {
                self.reset_readers(|hash| {
                    let (before, now) = (known.shard_of(hash), map.shard_of(hash));
                    (before.epoch, &before.ownership) != (now.epoch, &now.ownership)
                });
                known = map;
            }
            self.shed_unread();
            self.stand_ins.start(self);
            // A dead owner leaves tens of thousands of calls held, too many to look over in vain.
            let routes = Some((known.position, self.links.lively()));
            if routes != known_routes
                || host.now() >= next_pass
                || *self.hindrance.lock() == HoldReason::Other
            {
                (known_routes, next_pass) = (routes, host.now() + CALM);
                *self.hindrance.lock() = HoldReason::None;
                let found = self.attend_to_held(&mut fates);
                let mut worst = self.hindrance.lock();
                *worst = found.max(*worst);
            }
            let holding = *self.hindrance.lock() != HoldReason::None;
            // In a failover every node holds calls, and the database has more urgent work.
            if holding && host.now() >= next_hurry {
                next_hurry = host.now() + self.context.map_watcher.pace() * 4;
                self.context.map_watcher.hurry();
            }
            // A map grows with the cluster, and a slow database is slow for every node at once.
            let patience = CALM.max(self.context.map_watcher.pace() * 25);
            if self.context.map_watcher.silence() > patience && host.now() - asked >= patience {
                asked = host.now();
                let links = self.links.open();
                let some = links.iter().cycle().skip(host.random() as usize % 1024);
                some.take(links.len().min(3)).for_each(|link| link.ask_for_map(known.position));
            }
            let anxious = ANXIOUS.max(self.context.map_watcher.pace() * 2).min(CALM);
            // A burst of calls that are turned back is looked over once, not once for each.
            host.sleep(ANXIOUS / 4).await;
            tokio::select! {
                biased;
                _ = maps.changed() => {}
                () = self.stirred.notified() => {}
                () = host.sleep(if holding { anxious } else { CALM }) => {}
            }
        }
    }

    /// Fails what is waiting, and whatever comes later.
    pub fn shut(&self) {
        self.drop_links(|_| true);
        self.abandon_calls();
    }
}
