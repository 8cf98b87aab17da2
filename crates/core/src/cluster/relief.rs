//! Relief: how a node that is much slower than its peers gives them some of its work.
//!
//! The balancer takes nodes of equal weight to be equally fast. A node on a slow or crowded machine is not, and
//! its queues would set the whole cluster's p99. So each node compares how [busy](NodeReport::busy_percent) it is
//! with the median of its peers, and how [late](super::wake_delay) its machine wakes it. A writer's peers are the other
//! writers, since standbys are idler by design.
//!
//! | The node is | It |
//! |---|---|
//! | Nearly full, and most peers have room; or far later than most peers | Asks some of its clients to connect again, which a load balancer sends elsewhere |
//! | A writer that is far later than both the best writers and a standby | Waives over half of its weight, so that this standby takes its place |
//! | A writer, and still nearly full after it has dismissed clients | Waives a part of its weight, so that the balancer takes shards from it. If its machine is to blame and standbys have room, one of those takes its place. |
//! | Still nearly full with the clients that it has [taken from failed nodes](super::expected_nodes), which are back | Closes all connections. It would take half a minute over their backlog, which the others share in a second. |
//! | No busier than most writers | Takes that weight back, in small steps |
//!
//! Nothing happens while all nodes are full or late, since moving work would only add to it. Between waiving weight and taking it back lies a
//! band in which the weight stays as it is, so a node that stays slow comes to rest.

use std::time::Duration;

use super::median::median;
use super::waiver::{REPLACED_PARTS, WEIGHT_PARTS};
use super::wake_delay::limit_us;
use super::{ClusterMap, Heartbeats, NodeReport, writers};
use crate::NodeEpoch;
use crate::timing::{
    DISMISS_CLIENTS_EVERY, GIVE_UP_SHARDS_AFTER, LONGEST_DISMISSAL_PAUSE, REGAIN_WEIGHT_EVERY,
    RELIEF_AFTER, REPLACE_LATE_WRITER_AFTER, SHED_OTHERS_CLIENTS_EVERY,
};

/// A node's connections are dismissed in this many groups, one after another.
pub const CLIENT_GROUPS: usize = 8;

/// From this load on, a node's requests begin to queue.
pub(super) const NEARLY_FULL_PERCENT: u8 = 80;
/// Peers have room if they are not nearly full, and are this much less busy.
const ROOM_PERCENT: u8 = 20;
/// They also do if they are idle for this many times as long. Near 100% a node works in ever larger batches, so a
/// few points stand for much.
const ROOM_FACTOR: f64 = 2.5;
/// A node that is at most this busy takes its weight back, however idle its peers are.
const EASY_PERCENT: u8 = 50;

/// A writer with fewer requests a second stays on a late machine, since too few would gain by a move.
const FEWEST_OPS_PER_S_TO_REPLACE: u64 = 10;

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
    /// Whether the node's machine wakes it far later than most of its peers.
    pub is_late: bool,
    /// A writer's wake delay over the limit from which its successor would do clearly better. It is 0 if it has none.
    pub lateness: f64,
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
        let is_writer = owners.contains(&node);
        let likes =
            if is_writer { Vec::from_iter(writers.clone()) } else { peers.clone().collect() };
        let usual_traffic = median(writers.clone().map(NodeReport::ops_per_s));
        let usual_traffic = usual_traffic.unwrap_or(own.ops_per_s());
        let usual_delay = median(likes.iter().map(|report| report.wake_delay.recent_us));
        // A node that is well again without its shards may have been slow for their sake.
        let others_relieved = peers.filter(|it| it.waived_parts > 0 && !it.wake_delay.is_harmful());
        let may_waive = is_writer
            && own.ops_per_s() <= usual_traffic * 3 / 2
            && (own.waived_parts > 0 || others_relieved.count() * 3 < owners.len())
            && !map.is_failing_over();
        Some(Self {
            busy_percent: own.busy_percent,
            peers_percent: median(likes.iter().map(|report| report.busy_percent)),
            writers_percent: median(writers.map(|report| report.busy_percent)),
            shards: map.shards_of(node).count(),
            may_waive,
            is_late: usual_delay.is_some_and(|it| own.wake_delay.recent_us > limit_us(it)),
            lateness: may_waive
                .then(|| lateness(map, heartbeats, node, &likes))
                .flatten()
                .unwrap_or_default(),
            is_replaceable: standbys_percent.is_some_and(|it| it <= EASY_PERCENT)
                && own.ops_per_s() <= usual_traffic * 6 / 5,
        })
    }
}

/// See [`Standing::lateness`]. The better quarter of the `other_writers` show what a writer's load does to a good machine. An
/// only writer has no such comparison, so it must have little load. With more it gets other writers.
fn lateness(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writer: NodeEpoch,
    other_writers: &[&NodeReport],
) -> Option<f64> {
    let own = &heartbeats.get(&writer)?.report;
    if !own.wake_delay.is_harmful() || own.ops_per_s() < FEWEST_OPS_PER_S_TO_REPLACE {
        return None;
    }
    let mut delays = Vec::from_iter(other_writers.iter().map(|it| it.wake_delay.recent_us));
    delays.sort_unstable();
    let under_load = delays.get(delays.len() / 4).copied();
    let under_load = under_load.or((own.busy_percent <= EASY_PERCENT).then_some(0))?;
    let successor = &heartbeats.get(&writers::successor(map, heartbeats, writer)?)?.report;
    let limit = limit_us(under_load.max(successor.wake_delay.expected_us()));
    (successor.busy_percent <= EASY_PERCENT)
        .then(|| f64::from(own.wake_delay.recent_us) / f64::from(limit))
}

/// Whether a node that is so busy is nearly full, while its peers have room.
fn is_far_busier(percent: u8, peers_percent: Option<u8>) -> bool {
    let idle = |percent: u8| 100.0 - f64::from(percent);
    let has_room =
        |peers| peers <= percent - ROOM_PERCENT || idle(peers) >= idle(percent) * ROOM_FACTOR;
    percent >= NEARLY_FULL_PERCENT
        && peers_percent.is_some_and(|it| it <= NEARLY_FULL_PERCENT && has_room(it))
}

/// One node's decisions. Times are readings of its own clock.
#[derive(Debug, Default)]
pub struct Relief {
    waived_parts: u8,
    shards: usize,
    /// Since when the first and the last row of the module's table have applied, and led to no step.
    crowded: Spell,
    easy: Spell,
    /// For how much longer the third row has applied than not. A starved node's readings dip now and then.
    strained_for: Duration,
    /// The same for the second row, where each moment counts by how far the delay was over or under its limit.
    late_for_s: f64,
    measured_at: Option<Duration>,
    /// How many groups of clients have been dismissed without a long calm between, and when the node was last crowded.
    dismissals: usize,
    last_crowded: Duration,
    last_shed: Option<Duration>,
}

impl Relief {
    /// Takes in one measurement, and returns how many parts of its weight the node now waives.
    pub fn waive(&mut self, now: Duration, standing: Standing) -> u8 {
        // A move is work too, and its effect takes some seconds to show.
        let is_steady = std::mem::replace(&mut self.shards, standing.shards) == standing.shards;
        let is_strained =
            standing.may_waive && is_far_busier(standing.busy_percent, standing.writers_percent);
        let easy_percent = standing.writers_percent.unwrap_or(100).max(EASY_PERCENT);
        let is_easy = standing.busy_percent <= easy_percent && !standing.is_late;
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
            let most = if standing.is_replaceable { REPLACED_PARTS } else { WEIGHT_PARTS };
            let kept = ((WEIGHT_PARTS - self.waived_parts) * 2 / 3).clamp(1, most);
            (self.waived_parts, self.strained_for) = (WEIGHT_PARTS - kept, Duration::ZERO);
        }
        let excess = (standing.lateness - 1.0).min(3.0);
        self.late_for_s = (self.late_for_s + excess * elapsed.as_secs_f64()).max(0.0);
        if self.late_for_s >= REPLACE_LATE_WRITER_AFTER.as_secs_f64() {
            self.waived_parts = self.waived_parts.max(WEIGHT_PARTS - REPLACED_PARTS);
            (self.late_for_s, self.easy) = (0.0, Spell::default());
        }
        if self.easy.has_lasted(now, is_easy, REGAIN_WEIGHT_EVERY) {
            self.waived_parts = self.waived_parts.saturating_sub(1);
        }
        self.waived_parts
    }

    /// Whether a node that has the clients of others, and is so busy, is to close all their connections now.
    pub fn must_shed_clients(&mut self, now: Duration, busy_percent: u8) -> bool {
        let is_due = busy_percent >= NEARLY_FULL_PERCENT
            && self.last_shed.is_none_or(|at| now - at >= SHED_OTHERS_CLIENTS_EVERY);
        self.last_shed = is_due.then_some(now).or(self.last_shed);
        is_due
    }

    /// Takes in one measurement, and returns whether to dismiss the next group of clients.
    ///
    /// Clients that know only this node come straight back. So each time that all groups have had their turn, the
    /// pace is halved.
    pub fn must_dismiss_clients(&mut self, now: Duration, standing: Standing) -> bool {
        let is_crowded =
            standing.is_late || is_far_busier(standing.busy_percent, standing.peers_percent);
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
