//! Holds a stored batch back until a witness outside the store knows of it.
//!
//! A store that forgets a writer's last objects holds what it would if it had never got them. So a recovery also
//! asks the witnesses how far the WAL went, and reports a WAL that ends earlier. A witness gives only a lower
//! bound, and is told only of batches that have all their copies. So it never makes a sound WAL look damaged.
//!
//! | The database | A batch waits for |
//! |---|---|
//! | Answers promptly | A heartbeat, which is sent at once |
//! | Is late | That or a peer, whichever answers first, however long that takes |
//! | Is silent, and the node is alone | Nothing, once one batch has waited in vain. Appends must outlast any outage of the database. |
//!
//! A recovery asks the peers that the stored heartbeat names. That is the last answered one, or any that has been sent since.
//! So a peer counts only while all of those name it. A heartbeat that leaves a peer out covers all that the peer has vouched for.
//!
//! A witness that a recovery may have asked already says that the epoch is sealed. Nothing more is then acknowledged.

#[cfg(test)]
mod model;

use std::time::Duration;

use freshet_core::BatchNo;
use freshet_core::cluster::NodeReport;
use freshet_host::{Host, Instant, watch};
use freshet_membership::timing::owner::{ASK_PEER_WITNESSES_AFTER, LONE_WRITER_PATIENCE};
use freshet_membership::wait::{until, while_awake};
use parking_lot::Mutex;

pub struct WalWitnesses {
    host: Host,
    state: watch::Sender<WitnessState>,
    /// Since when a batch has been waiting for a witness, if the database is late for it.
    waiting_since: Mutex<Option<Instant>>,
}

/// Each number is that of the first batch to which its comment does not apply.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct WitnessState {
    /// The batches that have had to wait for a witness.
    awaited: BatchNo,
    /// The batches that the database knew of before any seal.
    in_database: BatchNo,
    /// The batches that one of the `peers` knew of before any recovery asked it.
    at_peer: BatchNo,
    /// The addresses that the last answered heartbeat names, and all later ones too.
    peers: Vec<String>,
    /// Whether the last answered heartbeat, or a later one, names no peer.
    is_alone: bool,
    is_sealed: bool,
    /// Whether a heartbeat has been overdue since one was last answered.
    is_database_late: bool,
    /// Whether a batch has waited in vain since a heartbeat was last answered.
    is_database_silent: bool,
}

impl WitnessState {
    /// Whether `batch` may be acknowledged, unless it must wait.
    fn clearance(&self, batch: BatchNo) -> Option<bool> {
        if batch < self.in_database {
            Some(true)
        } else if self.is_sealed {
            Some(false)
        } else {
            (batch < self.at_peer || self.is_alone && self.is_database_silent).then_some(true)
        }
    }

    fn name_peers(&mut self, named: &[String]) {
        self.peers.retain(|peer| named.contains(peer));
        self.is_alone |= named.is_empty();
    }

    fn note_heartbeat(&mut self, stored: BatchNo, named: &[String], is_unsealed: bool) {
        (self.is_database_late, self.is_database_silent) = (false, false);
        self.is_sealed |= !is_unsealed;
        if is_unsealed {
            self.in_database = self.in_database.max(stored);
            (self.peers, self.is_alone) = (named.to_vec(), named.is_empty());
        }
    }

    fn note_peer(&mut self, address: &str, stored: BatchNo, is_unsealed: bool) {
        self.is_sealed |= !is_unsealed;
        if is_unsealed && self.peers.iter().any(|peer| peer == address) {
            self.at_peer = self.at_peer.max(stored);
        }
    }
}

impl WalWitnesses {
    pub(super) fn new(host: &Host) -> Self {
        Self {
            host: host.clone(),
            state: watch::Sender::default(),
            waiting_since: Mutex::default(),
        }
    }

    /// Waits until a stored batch may be shown and acknowledged. Returns `false` if the epoch is sealed.
    pub(super) async fn allow(&self, batch: BatchNo) -> bool {
        if let Some(clearance) = self.state.borrow().clearance(batch) {
            return clearance;
        }
        let began = self.host.now();
        self.state.send_modify(|state| state.awaited = batch + 1);
        let clearance = || until(&self.state, |state| state.clearance(batch));
        if let Some(is_allowed) = self.host.timeout(ASK_PEER_WITNESSES_AFTER, clearance()).await {
            return is_allowed;
        }
        *self.waiting_since.lock() = Some(began);
        let is_allowed = loop {
            // The answer to an earlier heartbeat takes both notes back, and the next may never be answered.
            self.note_late_database();
            match while_awake(&self.host, LONE_WRITER_PATIENCE, clearance()).await {
                Some(is_allowed) => break is_allowed,
                None => self.state.send_modify(|state| state.is_database_silent = true),
            }
        };
        *self.waiting_since.lock() = None;
        is_allowed
    }

    /// How long a batch has been waiting for a witness. It is zero while the database is prompt.
    pub(super) fn lag(&self) -> Duration {
        self.waiting_since.lock().map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// Whether the epoch was still unsealed when the database heard of `batch`.
    pub(super) fn is_known_to_database(&self, batch: BatchNo) -> bool {
        batch < self.state.borrow().in_database
    }

    /// Waits until a heartbeat is worth sending ahead of its time.
    pub async fn until_database_is_needed(&self) {
        until(&self.state, |it| (it.awaited > it.in_database && !it.is_sealed).then_some(())).await
    }

    /// Waits until a peer is to be told more than it `knows`. That includes what the database knows already,
    /// since a heartbeat is not flushed, and the database may have crashed.
    pub async fn until_peer_is_needed(&self, knows: BatchNo) {
        until(&self.state, |it| (it.is_database_late && it.awaited > knows).then_some(())).await
    }

    /// Returns the addresses of the peers whose word counts, once they differ from the `known` ones.
    pub async fn until_other_peers_than(&self, known: &[String]) -> Vec<String> {
        until(&self.state, |it| (it.peers != known).then(|| it.peers.clone())).await
    }

    /// Notes the peers that the next heartbeat names. Its durable prefix must be read afterwards.
    pub fn name_peers(&self, named: &[String]) {
        // The peers are usually the same, and a batch that waits for this heartbeat would be woken for nothing.
        self.state.send_if_modified(|state| {
            let before = (state.peers.len(), state.is_alone);
            state.name_peers(named);
            (state.peers.len(), state.is_alone) != before
        });
    }

    /// Notes the answer to the latest heartbeat.
    pub fn note_heartbeat(&self, sent: &NodeReport, is_unsealed: bool) {
        self.state.send_modify(|it| it.note_heartbeat(sent.durable, &sent.witnesses, is_unsealed));
    }

    /// Notes the answer of a peer that was told of the batches before `stored`.
    pub fn note_peer(&self, address: &str, stored: BatchNo, is_unsealed: bool) {
        self.state.send_modify(|state| state.note_peer(address, stored, is_unsealed));
    }

    /// Has peers told of the WAL until a heartbeat is answered again.
    pub fn note_late_database(&self) {
        self.state.send_modify(|state| state.is_database_late = true);
    }
}
