//! One link to an owner: made, watched with pings, and made again when lost. A link that falls
//! silent accuses nobody by itself: it starts a [probe](super::prober).

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_host::{Connection, Event};

use super::Relay;
use super::link::{Link, Remote};
use super::prober::{Finding, TICK};
use crate::peer::handshake::Purpose;
use crate::peer::pipe;
use crate::peer::wire::PeerResponse;

/// In ticks: when a silent peer is probed, when it is reported, when its link is given up, and when
/// an unused one is.
pub(super) const PROBED: u32 = 2;
pub(super) const UNREACHABLE: u32 = 6;
const BROKEN: u32 = 15;
const UNUSED: u32 = 450;
/// A pong can be stuck behind large answers, so for this many ticks any bytes stand in for it.
const PONG_OVERDUE: u32 = 5;
/// A node with many links pings those that have nothing to do only this often. Any other waits a
/// tick for each `FEW_LINKS` nodes in the cluster.
const FEW_LINKS: usize = 32;
const RARE_PING: u32 = 25;

impl Relay {
    pub(super) async fn dial(self: Arc<Self>, node: NodeEpoch, silent: Arc<AtomicU32>) {
        let host = &self.context.host;
        loop {
            let paced = host.sleep(TICK / 4);
            let counting = async {
                for _ in 0..UNREACHABLE {
                    host.sleep(TICK).await;
                    self.count_silence(node, &silent);
                }
            };
            let connected = tokio::select! {
                biased;
                connected = self.links.dialer.connect(node, Purpose::Link) => connected,
                () = counting => continue,
            };
            let refused = match connected {
                Ok(Some(connection)) => match self.converse(node, connection, &silent).await {
                    Ok(()) => return self.drop_links(|unused| unused == node),
                    Err(error) => {
                        tracing::debug!(%node, %error, "a link to a peer has ended");
                        false
                    }
                },
                Ok(None) => true,
                Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
            };
            self.update_peer(node, None, refused);
            paced.await;
            if refused {
                silent.fetch_add(1, Relaxed);
            } else {
                self.count_silence(node, &silent);
            }
            if silent.load(Relaxed) > 2 {
                host.sleep(TICK * 3 / 4).await;
            }
        }
    }

    /// Adds a tick to the peer's silence, and has it probed if that is long enough.
    fn count_silence(&self, node: NodeEpoch, silent: &AtomicU32) -> Finding {
        let ticks = silent.fetch_add(1, Relaxed) + 1;
        if ticks >= PROBED { self.links.prober.probe(node) } else { Finding::default() }
    }

    /// Ends well only if the link has fallen out of use.
    async fn converse(
        self: &Arc<Self>,
        node: NodeEpoch,
        connection: Connection,
        silent: &AtomicU32,
    ) -> io::Result<()> {
        let remote = Arc::<Remote>::default();
        let link = Link::remote(node, remote.clone());
        let (from, to) = tokio::io::split(connection);
        let heard = || {
            remote.since_bytes.store(0, Relaxed);
            if remote.since_pong.load(Relaxed) <= PONG_OVERDUE {
                remote.unanswered.store(0, Relaxed);
                silent.store(0, Relaxed);
            }
        };
        let mut announced = false;
        let receive = |responses: &mut dyn Iterator<Item = PeerResponse>| {
            for response in responses {
                match response {
                    PeerResponse::Durable(durable) => remote.durable.store(durable.0, Relaxed),
                    PeerResponse::Pong => {
                        remote.pongs.fetch_add(1, Relaxed);
                        remote.since_pong.store(0, Relaxed);
                        heard();
                    }
                    PeerResponse::Map(map) => {
                        if self.context.map_watcher.adopt(*map) {
                            self.context.host.note(Event::MapFromPeer);
                        }
                    }
                    response => self.receive(&link, response),
                }
            }
            // Not before the first packet: by then the peer has stopped reading any earlier link.
            if !std::mem::replace(&mut announced, true) {
                self.update_peer(node, Some(link.clone()), false);
            }
        };
        tokio::select! {
            biased;
            read = pipe::read_packets(from, heard, receive) => read?,
            written = remote.outbox.drain(&self.context.host, to, |_| {}) => written?,
            pinged = self.ping(node, &remote, silent) => return pinged,
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    /// On a link that has nothing to do.
    fn ticks_between_pings(&self) -> u32 {
        if self.links.count() > FEW_LINKS {
            return RARE_PING;
        }
        let nodes = self.context.map_watcher.peek(|map| map.members.len());
        ((nodes / FEW_LINKS) as u32).clamp(1, RARE_PING)
    }

    async fn ping(&self, node: NodeEpoch, remote: &Remote, silent: &AtomicU32) -> io::Result<()> {
        let mut unused = 0;
        loop {
            let mut pause = TICK;
            if unused % self.ticks_between_pings() == 0 || remote.unanswered.load(Relaxed) > 0 {
                let probe = self.count_silence(node, silent);
                remote.since_pong.fetch_add(1, Relaxed);
                // Giving up a link resends its calls and restarts its readers, which is the last
                // thing that a busy peer needs.
                let is_flowing = remote.since_bytes.fetch_add(1, Relaxed) < BROKEN;
                let is_only_slow = probe.silent < UNREACHABLE && (probe.is_busy || is_flowing);
                match remote.unanswered.fetch_add(1, Relaxed) {
                    0 => drop(remote.ping()),
                    BROKEN.. if !is_only_slow => return Err(io::ErrorKind::TimedOut.into()),
                    _ => {}
                }
            } else {
                // Idle links fall into step, so that one wake-up serves them all.
                let into_tick = self.context.host.now().0.as_nanos() % TICK.as_nanos();
                pause -= Duration::from_nanos(into_tick as u64);
            }
            self.context.host.sleep(pause).await;
            unused = if remote.used.swap(false, Relaxed) { 0 } else { unused + 1 };
            if unused > UNUSED
                && !self.links.neighbours(&self.context.map()).any(|other| other == node)
            {
                return Ok(());
            }
        }
    }
}
