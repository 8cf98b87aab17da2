//! The listener for other nodes: it serves their relays' links, and answers their liveness probes.
//!
//! It runs for as long as the process, which remains a witness of other nodes' WALs when its own epoch is over.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::cluster::ClusterMap;
use freshet_core::{NodeEpoch, codec};
use freshet_host::{Backoff, Connection, Network, Newcomers, ThreadPool, map_in_parallel, watch};
use freshet_membership::timing::control::WITNESS_TIMEOUT;
use freshet_membership::timing::relay::{
    LINK_IDLE_TIMEOUT, LINK_STALL_TIMEOUT, PEER_HANDSHAKE_TIMEOUT,
};
use freshet_membership::wait::until;
use freshet_owner::{Owner, lane_bits};
use freshet_peer::handshake::{self, Dialer, GreetedConnection, Purpose};
use freshet_peer::receiver::{LinkEnd, LinkReceiver};
use freshet_peer::send_buffer::SendBuffer;
use freshet_peer::silence::SilenceTimer;
use freshet_peer::watched_stems::WatchedStems;
use freshet_peer::wire::{Call, FeedPoll, OwnerTime, PeerRequest, PeerResponse};
use freshet_peer::{Caller, probe, wal_witness, witness};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

/// Those of peers, and those that are still in their handshake.
const MAX_CONNECTIONS: usize = 4096 + Newcomers::MAX;

/// The current link from each process, by process ID.
type InboundLinks = Mutex<BTreeMap<u64, Arc<InboundLink>>>;

struct InboundLink {
    send_buffer: Arc<SendBuffer>,
    /// Held while the requests of some packets are handed to the owner.
    taking_calls: Mutex<()>,
}

impl InboundLink {
    fn new(owner: &Owner, process: u64) -> Self {
        let send_buffer = Arc::new(SendBuffer::in_pool(&owner.send_buffer_memory, process));
        Self { send_buffer, taking_calls: Mutex::default() }
    }
}

pub(crate) struct PeerListener {
    dialer: Arc<Dialer>,
    /// `None` between epochs.
    epoch: watch::Sender<Option<(Arc<Owner>, Arc<InboundLinks>)>>,
}

/// Dropping it ends every connection to its epoch, which is how relays learn that the epoch is over.
pub(crate) struct ListeningEpoch<'a>(&'a PeerListener);

impl Drop for ListeningEpoch<'_> {
    fn drop(&mut self) {
        self.0.epoch.send_modify(|epoch| *epoch = None);
    }
}

impl PeerListener {
    pub fn new(dialer: Arc<Dialer>) -> Arc<Self> {
        Arc::new(Self { dialer, epoch: watch::Sender::default() })
    }

    /// Gives the connections to `owner`, including those that have been waiting for an epoch to begin.
    pub fn serve(&self, owner: Arc<Owner>) -> ListeningEpoch<'_> {
        self.epoch.send_modify(|epoch| *epoch = Some((owner, Arc::default())));
        ListeningEpoch(self)
    }

    /// It must run on the control thread, so that a busy node still answers probes.
    pub async fn accept_forever(self: Arc<Self>, network: Arc<dyn Network>) -> Infallible {
        let host = &self.dialer.context.host;
        let mut connections = FuturesUnordered::new();
        let mut newcomers = Newcomers::default();
        let mut backoff = Backoff::new(host, "accepting peers");
        loop {
            tokio::select! {
                biased;
                Some(ended) = connections.next() => if let Err(error) = ended {
                    tracing::debug!(%error, "a link from a peer has ended");
                },
                accepted = network.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                    Ok(connection) => {
                        let serving = self.clone().serve_connection(connection, newcomers.add());
                        connections.push(host.spawn(ThreadPool::Control, serving));
                    }
                    Err(error) => backoff.wait(error).await,
                },
            }
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        mut connection: Connection,
        displaced: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let context = &self.dialer.context;
        let mut given_up = pin!(context.host.timeout(PEER_HANDSHAKE_TIMEOUT, displaced));
        let purpose = unless(&mut given_up, handshake::read_purpose(&mut connection)).await?;
        if purpose == Purpose::WalWitness {
            let handshake =
                handshake::accept(context, connection, purpose, self.dialer.own_epoch());
            let (greeted, _) = unless(given_up, handshake).await?;
            return wal_witness::answer(context, greeted.connection).await;
        }
        let (owner, links) =
            unless(&mut given_up, until(&self.epoch, Clone::clone).map(Ok)).await?;
        let own = owner.epoch;
        let is_over =
            until(&self.epoch, |now| now.as_ref().is_none_or(|it| it.0.epoch != own).then_some(()));
        let serving = async {
            let handshake = handshake::accept(context, connection, purpose, own);
            let (greeted, process) = unless(given_up, handshake).await?;
            serve_in_epoch(owner, links, greeted, purpose, process).await
        };
        tokio::select! {
            biased;
            () = is_over => Ok(()),
            ended = serving => ended,
        }
    }
}

async fn unless<T>(
    given_up: impl Future,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        done = work => done,
        _ = given_up => Err(io::ErrorKind::TimedOut.into()),
    }
}

async fn serve_in_epoch(
    owner: Arc<Owner>,
    links: Arc<InboundLinks>,
    greeted: GreetedConnection,
    purpose: Purpose,
    process: u64,
) -> io::Result<()> {
    let context = owner.context.clone();
    match purpose {
        Purpose::Probe => probe::answer(&context, greeted.connection).await,
        Purpose::Witness => {
            let answer = witness::answer(&context, greeted.connection);
            context.host.timeout(WITNESS_TIMEOUT, answer).await.ok_or(io::ErrorKind::TimedOut)?
        }
        Purpose::WalWitness => unreachable!("a WAL's witness needs no epoch"),
        Purpose::Link => {
            let serving = serve_link(owner, links, greeted, process);
            context.host.spawn(ThreadPool::Requests, serving).await
        }
        Purpose::TailLink => {
            let link = InboundLink::new(&owner, process);
            let serving = async move { serve_until_closed(&owner, greeted, &link).await };
            context.host.spawn(ThreadPool::Requests, serving).await
        }
    }
}

/// Fences the process's previous link, and then serves this one. The relay will repeat the calls of
/// the previous link, so if that could still deliver them later, a change could be applied twice.
async fn serve_link(
    owner: Arc<Owner>,
    links: Arc<InboundLinks>,
    connection: GreetedConnection,
    process: u64,
) -> io::Result<()> {
    let link = Arc::new(InboundLink::new(&owner, process));
    // `links` stays locked, so that a third link cannot start while the second waits for the first.
    if let Some(earlier) = links.lock().insert(process, link.clone()) {
        let _no_more_calls = earlier.taking_calls.lock();
        earlier.send_buffer.close();
    }
    let ended = serve_until_closed(&owner, connection, &link).await;
    links.lock().retain(|_, other| !Arc::ptr_eq(other, &link));
    ended
}

/// Has the calls decided on up to so many threads, and waits for that. Each thread takes whole lanes, and so
/// all calls of its streams.
fn submit_on_threads(
    owner: &Owner,
    calls: impl Iterator<Item = (Call, Option<OwnerTime>)>,
    caller: &Caller,
    threads: usize,
) {
    if threads == 1 {
        return owner.server.submit(calls, caller);
    }
    let mut parts = vec![Vec::new(); threads.next_power_of_two()];
    for call in calls {
        let part = lane_bits(owner.context.hash(&call.0.name)) % parts.len();
        parts[part].push(call);
    }
    parts.retain(|part| !part.is_empty());
    let (server, caller) = (owner.server.clone(), caller.clone());
    map_in_parallel(&owner.context.host, threads, parts, move |part| server.submit(part, &caller));
}

/// Takes a report that clients are kept `from` some owner, or has it passed on if that is another.
fn note_kept_away(owner: &Owner, from: NodeEpoch, left: Duration) {
    if from == owner.epoch {
        return owner.server.note_clients_kept_away(left);
    }
    let mut reports = owner.context.cut_off_reports.lock();
    let back_at = reports.entry(from).or_default();
    *back_at = (owner.context.host.now() + left).max(*back_at);
}

async fn serve_until_closed(
    owner: &Arc<Owner>,
    GreetedConnection { connection, version }: GreetedConnection,
    link: &InboundLink,
) -> io::Result<()> {
    let host = &owner.context.host;
    let caller = Caller::Remote(link.send_buffer.clone());
    let stems = WatchedStems::default();
    let (reader, writer) = tokio::io::split(connection);
    // An upgrade can be finalised beside a node that has been sealed, and goes on relaying by its own release's rules.
    let is_outdated = |map: &ClusterMap| version < map.version();
    let on_packets = |packets: Vec<Vec<PeerRequest>>, threads| {
        let _taking = link.taking_calls.lock();
        if caller.is_gone() || owner.context.map_watcher.peek(is_outdated) {
            return;
        }
        // In this order, a pause between the two readings only makes the calls look older.
        let (now, uptime) = (host.now(), OwnerTime::now(host));
        let into_call = |request: PeerRequest| request.into_call(now, uptime);
        let mut requests = packets.into_iter().flatten().peekable();
        while let Some(request) = requests.next() {
            match request {
                first @ (PeerRequest::Call(_)
                | PeerRequest::Change(..)
                | PeerRequest::Dated(..)) => {
                    let rest = std::iter::from_fn(|| requests.next_if(PeerRequest::is_call));
                    let calls = std::iter::once(first).chain(rest);
                    submit_on_threads(owner, calls.filter_map(into_call), &caller, threads)
                }
                PeerRequest::Lease(end) => {
                    let call = requests.next().and_then(into_call);
                    let leased =
                        call.map(|(call, deadline)| (call, deadline.map(|it| it.min(end))));
                    owner.server.submit(leased, &caller)
                }
                PeerRequest::Withdrawn(name, serial) => {
                    owner.server.refuse_withdrawn(&name, serial, &caller)
                }
                PeerRequest::List(request) => owner.lister.submit(request, None, &caller),
                PeerRequest::View(request, view) => {
                    owner.lister.submit(request, Some(view), &caller)
                }
                PeerRequest::Feed(poll) => owner.feeds.submit(poll, &stems, &caller),
                PeerRequest::FeedOfKind(poll, kind) => {
                    owner.feeds.submit(FeedPoll { kind, ..poll }, &stems, &caller)
                }
                PeerRequest::Stems(update) => stems.apply(&update),
                PeerRequest::CutOff(from) => note_kept_away(owner, from, Duration::ZERO),
                PeerRequest::KeptAway(from, left) => note_kept_away(owner, from, left),
                PeerRequest::Reaches(node) => {
                    _ = owner.context.reach_reports.lock().insert(node, host.now())
                }
                PeerRequest::Ping => caller.send(PeerResponse::Pong),
                PeerRequest::Map(after) => owner.context.map_watcher.peek(|map| {
                    if map.position > after {
                        caller.send(PeerResponse::Map(Box::new(map.clone())));
                    }
                }),
            }
        }
    };
    // A durable batch has many answers and updates for each link, and they go in one packet.
    let gather = |_| owner.wal.until_acknowledged();
    let silence = Mutex::new(SilenceTimer::start(host.now()));
    let trailer = |packet: &mut Vec<u8>, _| {
        // A full link is silent only because it is not being read.
        if let Some(ticks) = silence.lock().note_packet(host.now())
            && !link.send_buffer.is_full()
        {
            codec::encode(&PeerResponse::Unheard(ticks), packet);
        }
        let cuts = owner.wal.steady_schedule().map(|schedule| schedule.to_forecast(host.now()));
        let stamp = OwnerTime::now(host);
        codec::encode(&PeerResponse::Wal { durable: owner.wal.durable(), cuts, stamp }, packet);
    };
    let reads = AtomicU64::new(0);
    let on_bytes = || {
        reads.fetch_add(1, Relaxed);
        *silence.lock() = SilenceTimer::start(host.now());
    };
    let until_silent_for = async |interval| loop {
        let before = reads.load(Relaxed);
        host.sleep(interval).await;
        if reads.load(Relaxed) == before {
            return;
        }
    };
    // What waits for a relay that has vanished holds memory that other calls need.
    let give_up = || until_silent_for(LINK_STALL_TIMEOUT);
    let receiver = LinkReceiver {
        context: &owner.context,
        send_buffer: &link.send_buffer,
        version,
        end: LinkEnd::Owner,
    };
    let ended = tokio::select! {
        biased;
        _ = owner.context.map_watcher.wait_for(is_outdated) => {
            Err(io::Error::other("the caller's release is older than the cluster's version"))
        }
        read = receiver.read_packets(reader, on_bytes, on_packets) => read,
        written = link.send_buffer.drain(host, version, writer, gather, trailer, give_up) => written,
        () = until_silent_for(LINK_IDLE_TIMEOUT) => Err(io::ErrorKind::TimedOut.into()),
    };
    link.send_buffer.close();
    ended
}
