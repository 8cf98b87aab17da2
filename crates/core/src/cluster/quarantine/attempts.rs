//! The failure history of one job.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::job::WalGap;
use crate::{BatchNo, NodeEpoch};

/// The attempts at one job since it last succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempts {
    /// The nodes that have declared the job and not reported back, each with the reason why its
    /// attempt is overdue, if it is.
    pub nodes: BTreeMap<NodeEpoch, Option<String>>,
    /// The number of crashes at which the job is suspended.
    pub budget: usize,
    /// How many times the budget has been raised.
    pub retries: u32,
    /// The gap at which an attempt last stopped.
    pub gap: Option<WalGap>,
    /// How many attempts have stopped at a gap.
    pub stops: u32,
    /// Whether an attempt has stopped at a gap since the last retry.
    pub is_stopped: bool,
    /// The batch from which an operator has accepted the loss of the WAL.
    pub accepted_end: Option<BatchNo>,
}

impl Attempts {
    pub fn is_accepted(&self, gap: &WalGap) -> bool {
        self.accepted_end.is_some_and(|end| end <= gap.from)
    }

    pub fn stop_at_gap(&mut self, node: NodeEpoch, gap: &WalGap) {
        self.nodes.remove(&node);
        if !self.is_accepted(gap) {
            let stated_before = self.gap.as_ref().map(|earlier| earlier.stated_end);
            let stated_end = gap.stated_end.max(stated_before.unwrap_or_default());
            self.gap = Some(WalGap { stated_end, ..gap.clone() });
            self.stops = self.stops.saturating_add(1);
            self.is_stopped = true;
        }
    }

    /// Allows one more attempt at a job that has had this many `crashes`.
    pub fn retry(&mut self, crashes: usize) {
        self.is_stopped = false;
        if self.budget <= crashes {
            self.budget = crashes + 1;
            self.retries = self.retries.saturating_add(1);
        }
    }
}
