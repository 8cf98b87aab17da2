//! The relay: the part of a node that takes any request to the stream's owner, wherever that is.
//!
//! Each of its parts uses only those listed before it:
//!
//! - [`peers`] keeps a link to each owner, and knows which peers have fallen silent;
//! - [`calls`] sends calls over the links in order, and holds them through a handoff or an overload;
//! - [`tails`] shares one subscription among all of this node's readers of a stream;
//! - [`forks`], [`list`] and [`feed`] serve the requests that involve more than one owner;
//! - [`live`] keeps views up to date, with one feed for all of them;
//! - [`renewals`] renews the TTLs of the streams whose requests this node has refused;
//! - [`maintenance`] is the loop that keeps all of these in step with the cluster map.
//!
//! An append enters at `CallTable::submit_all`, and its answer at [`CallTable::receive_answers`].
//!
//! Locks are taken in this order: subscriptions, the routes, a queue of calls, the pacer or the peer table,
//! and then those of the local owner.

#![allow(rustdoc::private_intra_doc_links, reason = "only maintainers read these pages")]

mod calls;
mod feed;
mod forks;
mod list;
mod live;
mod maintenance;
mod peers;
mod renewals;
pub mod streams;
mod stripes;
mod tails;
pub mod timeline;
mod undo;
mod view;

use std::convert::Infallible;
use std::sync::{Arc, Weak};

use freshet_admission::Tenant;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{AncestorNames, ForkRefCheck, ForkStep, Lineage};
use freshet_core::{NodeEpoch, StreamId, StreamName};
use freshet_host::{Network, Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_peer::KeyedUpdates;
use freshet_peer::wire::{CallAnswer, PeerResponse, Update};
use futures::future::BoxFuture;

pub use self::calls::{
    AnswerInbox, AnsweredCall, BatchedCall, CallFuture, OrderedCalls, OutcomesFuture,
    SubmittedCalls, UnsentCall,
};
use self::calls::{CallTable, DeferredCalls};
use self::feed::FeedClient;
pub use self::feed::{Feed, FeedPage, PageRest, PageStart};
pub use self::feed::{RetryFeed, commit, group_status, parking};
pub use self::forks::{Erasure, FanOut, link_restored_fork, originals, relatives};
use self::forks::{ForkCreator, ForkRefChecker, InheritedReader, PrefixFencer};
use self::list::ListClient;
pub use self::live::LiveView;
use self::live::ViewHints;
use self::maintenance::Maintenance;
pub use self::peers::PeerTable;
use self::peers::{IsolationDetector, LinkObserver, PeerLink, PeerPool};
use self::tails::Subscriptions;
pub use self::tails::{Tail, TailSet};

/// Builds and starts the relay's parts, and hands each response from an owner to the right one.
pub struct Relay {
    pub context: Arc<NodeContext>,
    pub peers: Arc<PeerTable>,
    pub pool: Arc<PeerPool>,
    pub isolation: Arc<IsolationDetector>,
    pub calls: Arc<CallTable>,
    pub subscriptions: Arc<Subscriptions>,
    pub lists: Arc<ListClient>,
    pub feeds: Arc<FeedClient>,
    view_hints: Arc<ViewHints>,
    pub forks: ForkCreator,
    pub fencer: Arc<PrefixFencer>,
    inherited_reader: Arc<InheritedReader>,
}

/// The relay's background tasks, which stop when this is dropped.
pub struct RelayTasks {
    _fork_ref_checker: Task<Infallible>,
    _fencer: Task<Infallible>,
    _deferred_calls: Task<Infallible>,
    _maintenance: Task<Infallible>,
    _renewals: Task<Infallible>,
    _view_hints: Task<Infallible>,
}

impl Relay {
    pub fn new(context: Arc<NodeContext>, network: Arc<dyn Network>) -> Arc<Self> {
        Arc::new_cyclic(|relay: &Weak<Self>| {
            let pool = Arc::new(PeerPool::new(context.clone(), network, relay.clone()));
            let peers = pool.table.clone();
            let isolation = Arc::new(IsolationDetector::new(context.clone(), peers.clone()));
            let calls = Arc::new(CallTable::new(context.clone(), pool.clone()));
            let feeds = FeedClient::new(calls.clone());
            Self {
                subscriptions: Subscriptions::new(calls.clone(), isolation.clone()),
                lists: ListClient::new(calls.clone()).into(),
                view_hints: ViewHints::new(context.clone(), feeds.clone()),
                feeds,
                forks: ForkCreator::new(calls.clone()),
                fencer: PrefixFencer::new(calls.clone()),
                inherited_reader: Arc::new(InheritedReader::new(calls.clone())),
                context,
                peers,
                pool,
                isolation,
                calls,
            }
        })
    }

    pub fn start(&self) -> RelayTasks {
        let host = &self.context.host;
        let maintenance = Maintenance::new(
            self.calls.clone(),
            self.subscriptions.clone(),
            self.isolation.clone(),
        );
        let deferred_calls = DeferredCalls::new(self.calls.clone());
        let fork_ref_checker = ForkRefChecker::new(self.calls.clone());
        RelayTasks {
            _maintenance: host.spawn(ThreadPool::Requests, maintenance.run_forever()),
            _renewals: host
                .spawn(ThreadPool::Requests, renewals::renew_forever(self.calls.clone())),
            _deferred_calls: host.spawn(ThreadPool::Requests, deferred_calls.send_forever()),
            _fork_ref_checker: host.spawn(ThreadPool::Requests, fork_ref_checker.run_forever()),
            _view_hints: host.spawn(ThreadPool::Requests, self.view_hints.clone().run_forever()),
            _fencer: host.spawn(ThreadPool::Requests, self.fencer.clone().run_forever()),
        }
    }

    /// Drops a fork reference, or narrows it to what streams that clients can read inherit through it.
    pub fn settle_fork_ref(&self, check: ForkRefCheck) -> BoxFuture<'static, Result<(), Refusal>> {
        let calls = self.calls.clone();
        Box::pin(async move { forks::settle_ref(&calls, check).await.map(drop) })
    }

    /// Makes an erasure of any of the `ancestors` find the stream again, if a loss has undone that.
    pub fn restore_links(
        &self,
        name: StreamName,
        id: StreamId,
        ancestors: AncestorNames,
    ) -> BoxFuture<'static, Result<(), Refusal>> {
        let (calls, requester) = (self.calls.clone(), Tenant::DEFAULT.into());
        Box::pin(async move { forks::restore_links(&calls, requester, name, id, ancestors).await })
    }

    /// Makes a restored copy's head name an ancestor whose stand-in refers to it.
    pub fn name_ancestor(
        &self,
        name: StreamName,
        id: StreamId,
        ancestor: StreamName,
    ) -> BoxFuture<'static, Result<(), Refusal>> {
        let (calls, requester) = (self.calls.clone(), Tenant::DEFAULT.into());
        Box::pin(async move { forks::name_ancestor(&calls, requester, name, id, ancestor).await })
    }

    /// Ends the time for which the name's deleted streams can be brought back.
    pub fn release_kept(&self, name: StreamName) -> BoxFuture<'static, Result<(), Refusal>> {
        let call = self.calls.submit(Tenant::DEFAULT, name, ForkStep::ReleaseKept.into());
        Box::pin(async move { call.await.map(drop) })
    }

    /// Makes a fork's ancestors keep the records of its lineage again, if a loss has undone that.
    pub fn restore_fork_ref(
        &self,
        fork: StreamId,
        lineage: Lineage,
    ) -> BoxFuture<'static, Result<(), Refusal>> {
        let calls = self.calls.clone();
        Box::pin(
            async move { forks::restore_refs(&calls, Tenant::DEFAULT.into(), fork, lineage).await },
        )
    }

    /// Closes every link, and fails the calls that are waiting and all that come later.
    pub fn shut_down(&self) {
        self.peers.remove(|_| true);
        self.calls.shut_down();
    }
}

impl LinkObserver for Relay {
    fn on_answers(&self, link: &Arc<PeerLink>, answers: Vec<CallAnswer>) {
        let on_referral = |read, referral| self.inherited_reader.complete(read, referral);
        self.calls.receive_answers(link, answers, on_referral);
    }

    fn on_updates(&self, link: &Arc<PeerLink>, updates: Vec<(StreamName, Update)>) {
        self.subscriptions.receive(link, updates);
    }

    fn on_own_updates(&self, updates: KeyedUpdates) {
        self.subscriptions.receive_own(updates);
    }

    fn on_response(&self, link: &Arc<PeerLink>, response: PeerResponse) {
        match response {
            PeerResponse::NotOwner(key) => self.calls.receive_not_owner(link, key),
            PeerResponse::List(serial, response) => self.lists.receive(serial, response),
            PeerResponse::Feed(serial, response) => self.feeds.receive(serial, response),
            // The link's own task deals with these.
            PeerResponse::Answer(..)
            | PeerResponse::SaltedAnswer(..)
            | PeerResponse::AnnotatedAnswer(..)
            | PeerResponse::UndeletedAnswer(..)
            | PeerResponse::View(..)
            | PeerResponse::SaltedFeed(..)
            | PeerResponse::FeedWithMeta(..)
            | PeerResponse::Update(..)
            | PeerResponse::Wal { .. }
            | PeerResponse::Map(_)
            | PeerResponse::Pong
            | PeerResponse::Unheard(_) => {}
        }
    }

    fn on_link_lost(&self, peer: NodeEpoch) {
        let map = self.context.map();
        self.subscriptions.interrupt(|hash| map.shard_of(hash).owner() == Some(peer));
        self.calls.hold_signal.request_scan();
    }

    fn on_peer_changed(&self) {
        self.calls.hold_signal.request_scan();
    }
}
