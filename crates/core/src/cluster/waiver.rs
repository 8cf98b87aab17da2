//! The part of its weight that a node has given up in its [relief](super::relief), as the balancer reads it.

use super::Heartbeats;
use crate::NodeEpoch;

/// A node's weight is waived in this many parts.
pub const WEIGHT_PARTS: u8 = 8;
/// What a writer keeps of its weight if a standby is to take its place.
pub(super) const REPLACED_PARTS: u8 = WEIGHT_PARTS / 2 - 1;

/// Whether the node has waived over half of its weight. A standby then takes its place as a writer.
pub fn is_slow(heartbeats: &Heartbeats, node: NodeEpoch) -> bool {
    kept_parts(heartbeats, node) <= REPLACED_PARTS
}

/// How many of the [`WEIGHT_PARTS`] of its weight the node has not waived. It is at least one.
pub fn kept_parts(heartbeats: &Heartbeats, node: NodeEpoch) -> u8 {
    let waived = heartbeats.get(&node).map_or(0, |heartbeat| heartbeat.report.waived_parts);
    WEIGHT_PARTS.saturating_sub(waived).max(1)
}
