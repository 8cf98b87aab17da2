//! Liveness probes: telling a peer that is cut off from one that is only busy.
//!
//! Pings on a link queue behind its calls, and are answered by the threads that serve clients, so
//! their silence proves little. A peer whose link is silent is therefore probed over a separate
//! connection. Both ends of that run on the control thread, which client load cannot delay. Only a
//! failed probe makes a peer unreachable. A healthy cluster has no probes, and pays nothing for them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_host::{Connection, Event, Host, Task, ThreadPool};
use freshet_membership::timing::relay::{
    PEER_TICK, PROBE_LINGER_TICKS, PROBE_RECONNECT_AFTER_TICKS,
};
use freshet_peer::handshake::{Dialer, Purpose};
use freshet_peer::probe;
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// What a probe has found so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProbeStatus {
    /// Ticks for which the peer has not answered.
    pub silent_ticks: u32,
    /// Whether the peer's last answer said that its request threads are running late.
    pub is_busy: bool,
}

impl ProbeStatus {
    /// Whether the peer answers, and is not busy.
    pub fn is_well(self) -> bool {
        self.silent_ticks == 0 && !self.is_busy
    }
}

pub struct Prober {
    dialer: Arc<Dialer>,
    probes: Arc<RunningProbes>,
}

type RunningProbes = Mutex<BTreeMap<NodeEpoch, RunningProbe>>;

struct RunningProbe {
    status: ProbeStatus,
    ticks_since_wanted: u32,
    _task: Task<()>,
}

impl Prober {
    pub(super) fn new(dialer: Arc<Dialer>) -> Self {
        Self { dialer, probes: Arc::default() }
    }

    /// Starts probing `node`, or keeps doing so. The probe ends some ticks after the last call.
    pub fn probe(&self, node: NodeEpoch) -> ProbeStatus {
        let mut probes = self.probes.lock();
        let probe = probes.entry(node).or_insert_with(|| {
            let host = &self.dialer.context.host;
            host.note(Event::PeerProbed);
            let task = ProbeTask { node, dialer: self.dialer.clone(), probes: self.probes.clone() };
            let _task = host.spawn(ThreadPool::Control, task.run_until_unwanted());
            RunningProbe { status: ProbeStatus::default(), ticks_since_wanted: 0, _task }
        });
        probe.ticks_since_wanted = 0;
        probe.status
    }

    /// What the probe of `node` has found. A peer that is not being probed counts as healthy.
    pub(super) fn status(&self, node: NodeEpoch) -> ProbeStatus {
        self.probes.lock().get(&node).map(|probe| probe.status).unwrap_or_default()
    }
}

/// The task behind one probe, which makes one round trip in each tick.
struct ProbeTask {
    node: NodeEpoch,
    dialer: Arc<Dialer>,
    probes: Arc<RunningProbes>,
}

impl ProbeTask {
    async fn run_until_unwanted(self) {
        let mut connection = None;
        while self.update(|probe| probe.ticks_since_wanted < PROBE_LINGER_TICKS) == Some(true) {
            let mut tick = self.host().sleep(PEER_TICK);
            let round_trip = self.round_trip(connection.take());
            let answer = tokio::select! {
                biased;
                answer = round_trip => answer.ok(),
                () = self.count_silence(&mut tick) => continue,
            };
            if let Some((open, is_busy)) = answer {
                connection = Some(open);
                self.update(|probe| probe.status = ProbeStatus { silent_ticks: 0, is_busy });
            }
            tick.await;
            self.end_tick(connection.is_some());
        }
        let _ended = self.probes.lock().remove(&self.node);
    }

    /// Counts the ticks that pass without an answer, and returns when it is time to reconnect.
    async fn count_silence(&self, tick: &mut BoxFuture<'static, ()>) {
        for _ in 0..PROBE_RECONNECT_AFTER_TICKS {
            tick.as_mut().await;
            *tick = self.host().sleep(PEER_TICK);
            self.end_tick(false);
        }
    }

    fn end_tick(&self, was_answered: bool) {
        self.update(|probe| {
            probe.ticks_since_wanted += 1;
            probe.status.silent_ticks += u32::from(!was_answered);
        });
    }

    /// Probes once, connecting first if need be. Returns the connection, and whether the peer is busy.
    async fn round_trip(&self, open: Option<Connection>) -> io::Result<(Connection, bool)> {
        let mut connection = match open {
            Some(connection) => connection,
            None => {
                let connected = self.dialer.connect(self.node, Purpose::Probe).await?;
                connected.ok_or(io::ErrorKind::ConnectionRefused)?.connection
            }
        };
        let is_busy = probe::ask_if_busy(&mut connection).await?;
        Ok((connection, is_busy))
    }

    fn update<T>(&self, change: impl FnOnce(&mut RunningProbe) -> T) -> Option<T> {
        self.probes.lock().get_mut(&self.node).map(change)
    }

    fn host(&self) -> &Host {
        &self.dialer.context.host
    }
}
