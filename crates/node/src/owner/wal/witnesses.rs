//! Holds a stored batch back until a witness outside the store knows of it.
//!
//! A store that forgets a writer's last objects holds what it would if it had never got them. So a recovery also
//! asks the witnesses how far the WAL went, and reports a WAL that ends earlier. A witness gives only a lower
//! bound, and is told only of batches that have all their copies. So it never makes a sound WAL look damaged.
//!
//! | The database | A batch waits for |
//! |---|---|
//! | Answers promptly | A heartbeat, which is sent at once |
//! | Is late | That or a peer, whichever answers first |
//! | Is silent, as are the peers | Nothing, once one batch has waited in vain. Appends must outlast any outage of the database. |
//!
//! A witness that a recovery may have asked already says that the epoch is sealed. Nothing more is then acknowledged.

use freshet_core::BatchNo;
use freshet_host::{Host, watch};

use crate::timing::owner::{ASK_PEER_WITNESSES_AFTER, PEER_WITNESS_PATIENCE};
use crate::wait::{until, while_awake};

pub(crate) struct WalWitnesses {
    host: Host,
    state: watch::Sender<WitnessState>,
}

/// Each number is that of the first batch to which its comment does not apply.
#[derive(Default)]
struct WitnessState {
    /// The batches that have had to wait for a witness.
    awaited: BatchNo,
    /// The batches that the database knew of before any seal.
    in_database: BatchNo,
    /// The batches that some peer knew of before any recovery asked it.
    at_peer: BatchNo,
    is_sealed: bool,
    /// Whether a heartbeat has been overdue since one was last answered.
    is_database_late: bool,
    /// Whether a batch has waited in vain since any witness last answered.
    are_all_silent: bool,
}

impl WitnessState {
    /// Whether `batch` may be acknowledged, unless it must wait.
    fn clearance(&self, batch: BatchNo) -> Option<bool> {
        if batch < self.in_database {
            Some(true)
        } else if self.is_sealed {
            Some(false)
        } else {
            (batch < self.at_peer || self.are_all_silent).then_some(true)
        }
    }

    /// Notes the answer of a witness that was told of the batches before `stored`, and returns what it vouches for.
    fn note_answer(&mut self, stored: BatchNo, is_unsealed: bool) -> BatchNo {
        self.are_all_silent = false;
        self.is_sealed |= !is_unsealed;
        if is_unsealed { stored } else { BatchNo(0) }
    }
}

impl WalWitnesses {
    pub(super) fn new(host: &Host) -> Self {
        Self { host: host.clone(), state: watch::Sender::default() }
    }

    /// Waits until a stored batch may be shown and acknowledged. Returns `false` if the epoch is sealed.
    pub(super) async fn allow(&self, batch: BatchNo) -> bool {
        if let Some(clearance) = self.state.borrow().clearance(batch) {
            return clearance;
        }
        self.state.send_modify(|state| state.awaited = batch + 1);
        let clearance = || until(&self.state, |state| state.clearance(batch));
        if self.host.timeout(ASK_PEER_WITNESSES_AFTER, clearance()).await.is_none() {
            self.note_late_database();
            if while_awake(&self.host, PEER_WITNESS_PATIENCE, clearance()).await.is_none() {
                self.state.send_modify(|state| state.are_all_silent = true);
            }
        }
        clearance().await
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

    /// Notes the answer to a heartbeat that told of the batches before `stored`.
    pub fn note_heartbeat(&self, stored: BatchNo, is_unsealed: bool) {
        self.state.send_modify(|state| {
            state.is_database_late = false;
            state.in_database = state.note_answer(stored, is_unsealed).max(state.in_database);
        });
    }

    /// Notes the answer of a peer that was told of the batches before `stored`.
    pub fn note_peer(&self, stored: BatchNo, is_unsealed: bool) {
        self.state.send_modify(|state| {
            state.at_peer = state.note_answer(stored, is_unsealed).max(state.at_peer);
        });
    }

    /// Has peers told of the WAL until a heartbeat is answered again.
    pub fn note_late_database(&self) {
        self.state.send_modify(|state| state.is_database_late = true);
    }
}
