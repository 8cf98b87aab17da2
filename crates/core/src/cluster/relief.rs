//! Relief: how a node that is much busier than its peers gives them some of its work.
//!
//! The balancer takes nodes of equal weight to be equally fast. A node on a slow or crowded machine is not, and
//! its queues would set the whole cluster's p99. So each node compares how [busy](NodeReport::busy_percent) it is
//! with the median of its peers. A writer's peers are the other writers, since standbys are idler by design.
//!
//! | The node is | It |
//! |---|---|
//! | Nearly full, and most peers have room | Asks some of its clients to connect again, which a load balancer sends elsewhere |
//! | A writer, and still so after that | Waives a part of its weight, so that the balancer takes shards from it. If its machine is to blame and standbys have room, one of those takes its place. |
//! | No busier than most writers | Takes that weight back, in small steps |
//!
//! Nothing happens while all nodes are full, since moving work would only add to it. Between the last two rows lies a
//! band in which the weight stays as it is, so a node that stays slow comes to rest.

use std::time::Duration;

use super::{ClusterMap, Heartbeats, NodeReport};
use crate::NodeEpoch;
use crate::timing::{
    DISMISS_CLIENTS_EVERY, GIVE_UP_SHARDS_AFTER, LONGEST_DISMISSAL_PAUSE, REGAIN_WEIGHT_EVERY,
    RELIEF_AFTER,
};

/// A node's weight is waived in this many parts.
pub const WEIGHT_PARTS: u8 = 8;
/// A node's connections are dismissed in this many groups, one after another.
pub const CLIENT_GROUPS: usize = 8;

/// From this load on, a node's requests begin to queue.
const NEARLY_FULL_PERCENT: u8 = 80;
/// Peers have room if they are not nearly full, and are this much less busy.
const ROOM_PERCENT: u8 = 20;
/// They also do if they are idle for this many times as long. Near 100% a node works in ever larger batches, so a
/// few points stand for much.
const ROOM_FACTOR: f64 = 2.5;
/// A node that is at most this busy takes its weight back, however idle its peers are.
const EASY_PERCENT: u8 = 50;

/// Whether the node has waived over half of its weight. A standby then takes its place as a writer.
pub fn is_slow(heartbeats: &Heartbeats, node: NodeEpoch) -> bool {
    kept_parts(heartbeats, node) < WEIGHT_PARTS / 2
}

/// How many of the [`WEIGHT_PARTS`] of its weight the node has not waived. It is at least one.
pub fn kept_parts(heartbeats: &Heartbeats, node: NodeEpoch) -> u8 {
    let waived = heartbeats.get(&node).map_or(0, |heartbeat| heartbeat.report.waived_parts);
    WEIGHT_PARTS.saturating_sub(waived).max(1)
}

/// How one node compares with its peers, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    pub busy_percent: u8,
    /// The median of the other writers, or for a standby that of all other nodes, if there are any.
    pub peers_percent: Option<u8>,
    /// The median of the other writers, if there are any.
    pub writers_percent: Option<u8>,
    pub shards: usize,
    /// Whether fewer shards may help. They do not if a hot stream is the cause, which would make its next owner as
    /// busy, nor if a third of the writers have waived weight already. A failover's backlog passes by itself.
    pub may_waive: bool,
    /// Whether a standby would do better in the node's place: most have room, and the node's traffic is the usual.
    pub is_replaceable: bool,
}

impl Standing {
    /// All figures are from one reading of the `heartbeats`, so that a surge does not look like one node's trouble.
    pub fn of(map: &ClusterMap, heartbeats: &Heartbeats, node: NodeEpoch) -> Option<Self> {
        let own = &heartbeats.get(&node)?.report;
        let owners = map.owners();
        let peers = heartbeats.iter().filter(|&(&it, _)| it != node && map.takes_shards(it));
        let writers = peers.clone().filter(|(it, _)| owners.contains(it)).map(|(_, it)| &it.report);
        let standbys = peers.clone().filter(|(it, _)| !owners.contains(it));
        let standbys_percent = median(standbys.map(|(_, it)| it.report.busy_percent));
        let peers = peers.map(|(_, heartbeat)| &heartbeat.report);
        let usual_traffic = median(writers.clone().map(NodeReport::ops_per_s)).unwrap_or_default();
        let others_relieved = peers.clone().filter(|report| report.waived_parts > 0).count();
        let writers_percent = median(writers.map(|report| report.busy_percent));
        Some(Self {
            busy_percent: own.busy_percent,
            peers_percent: match owners.contains(&node) {
                true => writers_percent,
                false => median(peers.map(|report| report.busy_percent)),
            },
            writers_percent,
            shards: map.shards_of(node).count(),
            may_waive: owners.contains(&node)
                && own.ops_per_s() <= usual_traffic * 3 / 2
                && (own.waived_parts > 0 || others_relieved * 3 < owners.len())
                && !map.is_failing_over(),
            is_replaceable: standbys_percent.is_some_and(|it| it <= EASY_PERCENT)
                && own.ops_per_s() <= usual_traffic * 6 / 5,
        })
    }
}

/// Whether a node that is so busy is nearly full, while its peers have room.
fn is_far_busier(percent: u8, peers_percent: Option<u8>) -> bool {
    let idle = |percent: u8| 100.0 - f64::from(percent);
    let has_room =
        |peers| peers <= percent - ROOM_PERCENT || idle(peers) >= idle(percent) * ROOM_FACTOR;
    percent >= NEARLY_FULL_PERCENT
        && peers_percent.is_some_and(|it| it <= NEARLY_FULL_PERCENT && has_room(it))
}

/// The upper median, so that one idle node of two does not pass for most.
pub(super) fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// One node's decisions. Times are readings of its own clock.
#[derive(Debug, Default)]
pub struct Relief {
    waived_parts: u8,
    shards: usize,
    /// Since when the first and the last row of the module's table have applied, and led to no step.
    crowded: Spell,
    easy: Spell,
    /// For how much longer the second row has applied than not. A starved node's readings dip now and then.
    strained_for: Duration,
    measured_at: Option<Duration>,
    /// How many groups of clients have been dismissed without a long calm between, and when the node was last crowded.
    dismissals: usize,
    last_crowded: Duration,
}

impl Relief {
    /// Takes in one measurement, and returns how many parts of its weight the node now waives.
    pub fn waive(&mut self, now: Duration, standing: Standing) -> u8 {
        // A move is work too, and its effect takes some seconds to show.
        let is_steady = std::mem::replace(&mut self.shards, standing.shards) == standing.shards;
        let is_strained =
            standing.may_waive && is_far_busier(standing.busy_percent, standing.writers_percent);
        let easy_percent = standing.writers_percent.unwrap_or(100).max(EASY_PERCENT);
        let is_easy = standing.busy_percent <= easy_percent;
        let patience = if self.waived_parts == 0 { GIVE_UP_SHARDS_AFTER } else { RELIEF_AFTER };
        let elapsed = now - self.measured_at.replace(now).unwrap_or(now);
        // One reading after a pause of the process proves nothing.
        let elapsed = elapsed.min(RELIEF_AFTER / 3);
        self.strained_for = match (is_steady, is_strained) {
            (false, _) => Duration::ZERO,
            (true, true) => self.strained_for + elapsed,
            (true, false) => self.strained_for.saturating_sub(elapsed),
        };
        if self.strained_for >= patience {
            let most = if standing.is_replaceable { WEIGHT_PARTS / 2 - 1 } else { WEIGHT_PARTS };
            let kept = ((WEIGHT_PARTS - self.waived_parts) * 2 / 3).clamp(1, most);
            (self.waived_parts, self.strained_for) = (WEIGHT_PARTS - kept, Duration::ZERO);
        }
        if self.easy.has_lasted(now, is_easy, REGAIN_WEIGHT_EVERY) {
            self.waived_parts = self.waived_parts.saturating_sub(1);
        }
        self.waived_parts
    }

    /// Takes in one measurement, and returns whether to dismiss the next group of clients.
    ///
    /// Clients that know only this node come straight back. So each time that all groups have had their turn, the
    /// pace is halved.
    pub fn must_dismiss_clients(&mut self, now: Duration, standing: Standing) -> bool {
        let is_crowded = is_far_busier(standing.busy_percent, standing.peers_percent);
        if now - self.last_crowded > LONGEST_DISMISSAL_PAUSE {
            self.dismissals = 0;
        }
        if is_crowded {
            self.last_crowded = now;
        }
        let laps = (self.dismissals / CLIENT_GROUPS) as u32;
        let pause = match self.dismissals {
            0 => RELIEF_AFTER,
            _ => DISMISS_CLIENTS_EVERY.saturating_mul(2_u32.saturating_pow(laps)),
        };
        let is_due = self.crowded.has_lasted(now, is_crowded, pause.min(LONGEST_DISMISSAL_PAUSE));
        self.dismissals += usize::from(is_due);
        is_due
    }
}

/// Since when a condition has held without a break.
#[derive(Debug, Default)]
struct Spell(Option<Duration>);

impl Spell {
    /// Whether the condition, which now `holds` or not, has done so for `length`. If it has, a new spell begins.
    fn has_lasted(&mut self, now: Duration, holds: bool, length: Duration) -> bool {
        let since = self.0.unwrap_or(now);
        let has_lasted = holds && now - since >= length;
        self.0 = holds.then_some(if has_lasted { now } else { since });
        has_lasted
    }
}
