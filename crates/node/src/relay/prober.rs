//! Liveness probes: telling a peer that is cut off from one that is only busy.
//!
//! Pings on a link queue behind its calls and are answered by the threads that serve clients, so
//! their silence proves little. A peer whose link is silent is therefore probed over a connection
//! of its own, and both ends of that run on the vital lane, which client load cannot delay. Only a
//! failed probe makes a peer unreachable. A healthy cluster has no probes, and pays nothing for them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_host::{Connection, Event, Host, Task, ThreadPool};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;

use crate::peer::handshake::{Dialer, Purpose};
use crate::peer::probe::send;

/// The unit in which a peer's silence is counted. Ticks, unlike time, stop while this node is paused
/// or starved, so an observer that is late itself is slow to accuse others (as in Lifeguard).
pub(super) const TICK: Duration = Duration::from_millis(200);
/// Ticks after which a probe's connection is given up for a new one.
const RECONNECT_AFTER: u32 = 6;
/// A probe ends when nobody has asked for it for this many ticks.
const LINGER: u32 = 15;

/// What a probe has found so far.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Finding {
    /// Ticks for which the peer has not answered.
    pub silent: u32,
    /// The peer's last answer said that its threads for requests are running late.
    pub is_busy: bool,
}

/// The probes that are running, by peer.
pub(crate) struct Prober {
    dialer: Arc<Dialer>,
    probes: Arc<Probes>,
}

type Probes = Mutex<BTreeMap<NodeEpoch, Probe>>;

struct Probe {
    finding: Finding,
    /// Ticks since it was last asked for.
    unasked: u32,
    _task: Task<()>,
}

impl Prober {
    pub(super) fn new(dialer: Arc<Dialer>) -> Self {
        Self { dialer, probes: Arc::default() }
    }

    /// Starts probing `node`, or keeps doing so. Call it for as long as there is reason to doubt.
    pub fn probe(&self, node: NodeEpoch) -> Finding {
        let mut probes = self.probes.lock();
        let probe = probes.entry(node).or_insert_with(|| {
            let host = &self.dialer.context.host;
            host.note(Event::PeerProbed);
            let run = Run { node, dialer: self.dialer.clone(), probes: self.probes.clone() };
            let _task = host.spawn(ThreadPool::Control, run.until_unwanted());
            Probe { finding: Finding::default(), unasked: 0, _task }
        });
        probe.unasked = 0;
        probe.finding
    }

    /// Nothing is held against a peer that is not being probed.
    pub fn finding(&self, node: NodeEpoch) -> Finding {
        self.probes.lock().get(&node).map(|probe| probe.finding).unwrap_or_default()
    }
}

/// The task behind one probe.
struct Run {
    node: NodeEpoch,
    dialer: Arc<Dialer>,
    probes: Arc<Probes>,
}

impl Run {
    async fn until_unwanted(self) {
        let mut connection = None;
        while self.update(|probe| probe.unasked < LINGER) == Some(true) {
            let mut paced = self.host().sleep(TICK);
            let exchange = self.exchange(connection.take());
            let answer = tokio::select! {
                biased;
                answer = exchange => answer.ok(),
                () = self.count_silence(&mut paced) => continue,
            };
            if let Some((open, is_busy)) = answer {
                connection = Some(open);
                self.update(|probe| probe.finding = Finding { silent: 0, is_busy });
            }
            paced.await;
            self.end_tick(connection.is_some());
        }
        let _ended = self.probes.lock().remove(&self.node);
    }

    /// Counts the ticks that pass without an answer, and returns when it is time to reconnect.
    async fn count_silence(&self, tick: &mut futures::future::BoxFuture<'static, ()>) {
        for _ in 0..RECONNECT_AFTER {
            tick.as_mut().await;
            *tick = self.host().sleep(TICK);
            self.end_tick(false);
        }
    }

    fn end_tick(&self, was_answered: bool) {
        self.update(|probe| {
            probe.unasked += 1;
            probe.finding.silent += u32::from(!was_answered);
        });
    }

    /// One round trip. Returns the connection, and whether the peer is busy.
    async fn exchange(&self, open: Option<Connection>) -> io::Result<(Connection, bool)> {
        let mut connection = match open {
            Some(connection) => connection,
            None => {
                let connected = self.dialer.connect(self.node, Purpose::Probe).await?;
                connected.ok_or(io::ErrorKind::ConnectionRefused)?
            }
        };
        send(&mut connection, 0).await?;
        let is_busy = connection.read_u8().await? != 0;
        Ok((connection, is_busy))
    }

    fn update<T>(&self, change: impl FnOnce(&mut Probe) -> T) -> Option<T> {
        self.probes.lock().get_mut(&self.node).map(change)
    }

    fn host(&self) -> &Host {
        &self.dialer.context.host
    }
}
