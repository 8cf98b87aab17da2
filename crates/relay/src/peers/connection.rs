//! The task behind the link to one peer: it connects, receives responses, sends pings, and connects
//! again when the link is lost.
//!
//! A link that falls silent accuses nobody by itself. It only starts a [probe](super::prober).
//!
//! If the probe is answered, the connection may have died silently. Closing the link puts its changes in
//! doubt, so that waits until a retransmission can be ruled out. Tails cannot wait so long, and can be
//! repeated freely, so they move to a *tail link* meanwhile. New tails also take one while the link is
//! [jammed](super::jam).

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::cluster::ClusterVersion;
use freshet_core::{NodeEpoch, codec};
use freshet_host::Event;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::{
    FAST_REDIAL_INTERVAL, JAM_EXPIRED_AFTER_TICKS, JAM_LINGER, LINK_BROKEN_AFTER_TICKS,
    LINK_UNUSED_AFTER_TICKS, MAX_PING_INTERVAL_TICKS, MAX_TAILED_PING_INTERVAL_TICKS,
    MOVE_TAILS_AFTER_TICKS, PEER_TICK, PONG_OVERDUE_TICKS, PROBE_AFTER_TICKS, SLOW_REDIAL_PAUSE,
    UNREACHABLE_AFTER_TICKS,
};
use freshet_peer::handshake::{GreetedConnection, Purpose};
use freshet_peer::receiver::{LinkEnd, LinkReceiver};
use freshet_peer::wire::{Call, FlowSignal, PeerRequest, PeerResponse};
use tokio_util::io::{InspectReader, InspectWriter};

use super::jam::JamDetector;
use super::link::{LinkObserver, PeerLink, RemoteLink, ResponseRelay};
use super::prober::ProbeStatus;
use super::table::PeerTable;

/// How many failed attempts to connect are repeated quickly.
const FAST_REDIALS: u32 = 2;
/// A node with more links than this pings the idle ones as rarely as it may.
const MANY_LINKS: usize = 32;
/// Any other node waits one tick between idle pings for each this many nodes in the cluster.
const NODES_PER_PING_TICK: usize = 32;

pub(super) struct PeerConnection {
    pub context: Arc<NodeContext>,
    pub table: Arc<PeerTable>,
    pub observer: Arc<dyn LinkObserver>,
    pub node: NodeEpoch,
    /// Ticks for which the peer has been silent. The peer table reads it.
    pub silent_ticks: Arc<AtomicU32>,
}

impl PeerConnection {
    /// Keeps the link up until it falls out of use, and then removes the peer from the table.
    pub async fn run(self) {
        let host = &self.context.host;
        let node = self.node;
        loop {
            let redial_interval = host.sleep(FAST_REDIAL_INTERVAL);
            let timeout = async {
                for _ in 0..UNREACHABLE_AFTER_TICKS {
                    host.sleep(PEER_TICK).await;
                    self.table.note_linkless_tick(node, self.count_silent_tick());
                }
            };
            let dialed_at = host.now();
            let connected = tokio::select! {
                biased;
                connected = self.table.dialer.connect(node, Purpose::Link) => connected,
                () = timeout => continue,
            };
            let refused = match connected {
                Ok(Some(connection)) => {
                    match self.run_link_until_unused(connection, host.now() - dialed_at).await {
                        Ok(()) => return self.table.remove(|unused| unused == node),
                        Err(error) => {
                            tracing::debug!(%node, %error, "a link to a peer has ended");
                            false
                        }
                    }
                }
                Ok(None) => true,
                Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
            };
            self.table.update(node, None, refused);
            self.table.set_tail_link(node, None);
            redial_interval.await;
            if refused {
                // A probe would only be refused too.
                self.silent_ticks.fetch_add(1, Relaxed);
            } else {
                self.table.note_linkless_tick(node, self.count_silent_tick());
            }
            if self.silent_ticks.load(Relaxed) > FAST_REDIALS {
                host.sleep(SLOW_REDIAL_PAUSE).await;
            }
        }
    }

    /// Adds a tick to the peer's silence, and has the peer probed if that is now long enough.
    fn count_silent_tick(&self) -> ProbeStatus {
        let ticks = self.silent_ticks.fetch_add(1, Relaxed) + 1;
        if ticks < PROBE_AFTER_TICKS {
            return ProbeStatus::default();
        }
        self.table.prober.probe(self.node)
    }

    /// Runs one link over `connection`. Fails if the link breaks.
    async fn run_link_until_unused(
        &self,
        connection: GreetedConnection,
        handshake_time: Duration,
    ) -> io::Result<()> {
        let remote = Arc::<RemoteLink>::default();
        remote.owner_clock.lock().note_round_trip(handshake_time);
        let on_up = |link| self.table.update(self.node, Some(link), false);
        tokio::select! {
            biased;
            error = self.carry_messages(connection, &remote, on_up) => Err(error),
            pinged = self.ping_until_unused(&remote) => pinged,
            never = self.stand_in_forever(&remote) => match never {},
        }
    }

    /// Keeps a tail link up whenever `main` seems to be dead or jammed.
    async fn stand_in_forever(&self, main: &RemoteLink) -> Infallible {
        loop {
            tokio::select! {
                biased;
                () = main.seems_dead.notified() => self.stand_in_while_silent(main).await,
                () = main.seems_jammed.notified() => self.stand_in_while_jammed(main).await,
            }
            self.table.set_tail_link(self.node, None);
        }
    }

    /// Moves all tails to a tail link.
    async fn stand_in_while_silent(&self, main: &RemoteLink) {
        let recovery = async {
            while main.is_silent() {
                self.context.host.sleep(PEER_TICK).await;
            }
        };
        // A peer that had only paused answers on both links, and then no tail has to move.
        let on_up = |link| {
            if main.is_silent() {
                self.table.set_tail_link(self.node, Some(link));
                self.observer.on_link_lost(self.node);
            }
        };
        tokio::select! {
            biased;
            () = recovery => {}
            () = self.run_tail_link(on_up) => {}
        }
    }

    /// Lets tails subscribe over a tail link. Those that have subscribed already get their updates as before.
    async fn stand_in_while_jammed(&self, main: &RemoteLink) {
        let host = &self.context.host;
        let recovery = async {
            while host.timeout(JAM_LINGER, main.seems_jammed.notified()).await.is_some() {}
        };
        tokio::select! {
            biased;
            () = main.seems_dead.notified() => main.seems_dead.notify_one(),
            () = recovery => {}
            () = self.run_tail_link(|link| self.table.set_tail_link(self.node, Some(link))) => {}
        }
    }

    async fn run_tail_link(&self, on_up: impl Fn(Arc<PeerLink>)) {
        let connected = self.table.dialer.connect(self.node, Purpose::TailLink).await;
        let Ok(Some(connection)) = connected else { return };
        let remote = Arc::new(RemoteLink::for_tails());
        tokio::select! {
            biased;
            _ = self.carry_messages(connection, &remote, on_up) => {}
            () = self.ping_until_dead(&remote) => {}
        }
    }

    /// Pings a tail link, and returns once it is silent although its peer is well. Its tails can repeat
    /// their reads, so it is given up as soon as tails would leave a link.
    async fn ping_until_dead(&self, remote: &RemoteLink) {
        let mut ping = remote.ping();
        loop {
            self.context.host.sleep(PEER_TICK).await;
            let quiet_ticks = remote.ticks_since_bytes.fetch_add(1, Relaxed);
            let is_well = quiet_ticks > 0 && self.table.prober.probe(self.node).is_well();
            if is_well && quiet_ticks >= MOVE_TAILS_AFTER_TICKS {
                return;
            } else if remote.pongs.load(Relaxed) >= ping {
                ping = remote.ping();
            } else {
                remote.send_buffer.signal(FlowSignal::KeepAlive);
            }
        }
    }

    /// Sends and receives a link's messages until that fails. `on_up` gets the link once it can be used.
    async fn carry_messages(
        &self,
        GreetedConnection { connection, version }: GreetedConnection,
        remote: &Arc<RemoteLink>,
        on_up: impl Fn(Arc<PeerLink>),
    ) -> io::Error {
        let host = &self.context.host;
        remote.takes_arrivals.store(version >= ClusterVersion::V4, Relaxed);
        let link = PeerLink::remote(self.node, remote.clone());
        let (reader, writer) = tokio::io::split(connection);
        let is_cross_zone = self.is_in_another_zone();
        let count_bytes = |bytes: &[u8]| {
            if is_cross_zone {
                self.context.cross_zone_bytes.fetch_add(bytes.len() as u64, Relaxed);
            }
        };
        let reader = InspectReader::new(reader, count_bytes);
        let writer = InspectWriter::new(writer, count_bytes);
        let on_bytes = || {
            let unheard_ticks = remote.unheard_ticks.load(Relaxed);
            remote.ticks_since_bytes.fetch_min(unheard_ticks, Relaxed);
            if unheard_ticks == 0 && remote.ticks_since_pong.load(Relaxed) <= PONG_OVERDUE_TICKS {
                remote.unanswered_ticks.store(0, Relaxed);
                self.silent_ticks.store(0, Relaxed);
            }
        };
        let mut is_in_table = false;
        let mut on_packet = |responses: Vec<PeerResponse>| {
            let mut is_used = false;
            remote.unheard_ticks.store(0, Relaxed);
            let mut passing = ResponseRelay::new(&*self.observer, &link);
            for response in responses {
                match response {
                    PeerResponse::Wal { durable, cuts, stamp } => {
                        remote.owner_clock.lock().note(stamp, host.now());
                        remote.durable_prefix.store(durable.0, Relaxed);
                        let schedule = cuts.map(|cuts| cuts.to_schedule(host.now()));
                        remote.gathering.lock().note_schedule(schedule);
                    }
                    PeerResponse::Pong => {
                        // A pong ends a round of the pacer, which must have heard of the round's refusals.
                        passing.flush();
                        let number = remote.pongs.fetch_add(1, Relaxed) + 1;
                        let round_trip = remote.gathering.lock().note_pong(number, host.now());
                        round_trip.inspect(|&it| remote.owner_clock.lock().note_round_trip(it));
                        remote.ticks_since_pong.store(0, Relaxed);
                        on_bytes();
                    }
                    PeerResponse::Unheard(ticks) => remote.unheard_ticks.store(ticks, Relaxed),
                    PeerResponse::Map(map) => {
                        if self.context.map_watcher.accept_if_newer(*map) {
                            self.context.host.note(Event::MapFromPeer);
                        }
                    }
                    response => {
                        is_used |= matches!(response, PeerResponse::Update(..));
                        passing.pass(response);
                    }
                }
            }
            passing.flush();
            if is_used {
                remote.was_used.store(true, Relaxed);
            }
            // The link is used only after its first packet, which shows that the peer has stopped
            // taking calls from any earlier link.
            if !std::mem::replace(&mut is_in_table, true) {
                on_up(link.clone());
            }
        };
        let on_packets = |packets: Vec<_>, _| packets.into_iter().for_each(&mut on_packet);
        let gather = |last_packet| {
            let delay = remote.gathering.lock().delay(last_packet, host.now());
            async move {
                if let Some(delay) = delay {
                    host.sleep(delay).await;
                }
            }
        };
        let trailer = |packet: &mut Vec<u8>, ends_call: bool| {
            if ends_call {
                codec::encode(&PeerRequest::<Call>::Lease(remote.grant_lease(host.now())), packet);
            }
        };
        let receiver = LinkReceiver {
            context: &self.context,
            send_buffer: &remote.send_buffer,
            version,
            end: LinkEnd::Relay {
                expects_large_answer: &remote.expects_large_answer,
                is_owner_receiving: &remote.is_owner_receiving,
            },
        };
        let ended = tokio::select! {
            biased;
            read = receiver.read_packets(reader, on_bytes, on_packets) => read,
            written = remote.send_buffer.drain(host, version, writer, gather, trailer, pending) => written,
        };
        ended.err().unwrap_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    /// Pings the peer and counts its silence. Fails if the silence lasts too long.
    async fn ping_until_unused(&self, remote: &RemoteLink) -> io::Result<()> {
        let host = &self.context.host;
        let mut unused_ticks = 0;
        let mut jam = JamDetector::default();
        loop {
            let nodes = self.context.map_watcher.peek(|map| map.members.len());
            remote.gathering.lock().note_cluster_size(nodes);
            let jammed_ticks = jam.tick(remote);
            // The probe starts in the first tick, and has its answer in the second.
            if jammed_ticks > 0 && self.table.prober.probe(self.node).is_well() && jammed_ticks > 1
            {
                // The link is carrying calls that can no longer run, and the next calls would wait for them.
                if remote.ticks_since_pong.load(Relaxed) >= JAM_EXPIRED_AFTER_TICKS {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                remote.seems_jammed.notify_one();
            }
            let mut pause = PEER_TICK;
            let is_ping_due = unused_ticks % self.idle_ping_interval_ticks(remote, nodes) == 0
                || remote.expects_large_answer.load(Relaxed)
                || jam.is_owner_receiving();
            if is_ping_due || remote.unanswered_ticks.load(Relaxed) > 0 {
                let probe = self.count_silent_tick();
                remote.ticks_since_pong.fetch_add(1, Relaxed);
                // Closing a link repeats its calls and its readers' reads, which would only add to
                // the load on a peer that is alive but slow.
                let quiet_ticks = remote.ticks_since_bytes.fetch_add(1, Relaxed);
                let is_flowing = quiet_ticks < LINK_BROKEN_AFTER_TICKS;
                let is_only_slow =
                    probe.silent_ticks < UNREACHABLE_AFTER_TICKS && (probe.is_busy || is_flowing);
                if probe.is_well() && quiet_ticks >= MOVE_TAILS_AFTER_TICKS {
                    remote.seems_dead.notify_one();
                }
                let is_owner_sending = quiet_ticks == 0 || remote.unheard_ticks.load(Relaxed) > 0;
                match remote.unanswered_ticks.fetch_add(1, Relaxed) {
                    0 => remote.gathering.lock().note_ping(remote.ping(), host.now()),
                    LINK_BROKEN_AFTER_TICKS.. if !is_only_slow => {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    // Another ping would change how the backlog is measured, and could not overtake calls.
                    _ if is_owner_sending => remote.send_buffer.signal(FlowSignal::KeepAlive),
                    _ => {}
                }
            } else {
                // Idle links align their ticks, so that one wake-up serves them all.
                let into_tick = host.now().0.as_nanos() % PEER_TICK.as_nanos();
                pause -= Duration::from_nanos(into_tick as u64);
            }
            host.sleep(pause).await;
            unused_ticks = if remote.was_used.swap(false, Relaxed) { 0 } else { unused_ticks + 1 };
            if unused_ticks > LINK_UNUSED_AFTER_TICKS && !self.is_standing_peer() {
                return Ok(());
            }
        }
    }

    fn idle_ping_interval_ticks(&self, remote: &RemoteLink, nodes: usize) -> u32 {
        let longest = if remote.carries_tails.load(Relaxed) {
            MAX_TAILED_PING_INTERVAL_TICKS
        } else {
            MAX_PING_INTERVAL_TICKS
        };
        if self.table.count() > MANY_LINKS {
            return longest;
        }
        ((nodes / NODES_PER_PING_TICK) as u32).clamp(1, longest)
    }

    fn is_in_another_zone(&self) -> bool {
        let own_zone = &self.context.config.zone;
        self.context.map().members.get(&self.node).is_some_and(|peer| peer.zone != *own_zone)
    }

    fn is_standing_peer(&self) -> bool {
        self.table.standing_peers(&self.context.map()).contains(&self.node)
    }
}
