//! The owner's detection of a half-open link, which carries its packets but none of the relay's.
//!
//! The relay cannot tell that alone: its pong may just be waiting behind other messages, in either
//! direction. But a relay that gets packets sends a ping or a keep-alive in each tick, so the owner can.
//! It only [reports](super::wire::PeerResponse::Unheard) the silence, and the relay decides what to do.

use freshet_host::Instant;
use freshet_membership::timing::relay::{PEER_TICK, REPORT_SILENCE_AFTER};

/// Times how long a relay has left the owner's packets without a reaction.
pub struct SilenceTimer {
    last_read: Instant,
    /// When the first packet that calls for a reaction was written since then.
    prompted: Option<Instant>,
}

impl SilenceTimer {
    /// Starts when bytes have come from the relay.
    pub fn start(now: Instant) -> Self {
        Self { last_read: now, prompted: None }
    }

    /// Notes that a packet is being written, and if the relay's reaction is overdue, returns for how
    /// many ticks it has been awaited.
    pub fn note_packet(&mut self, now: Instant) -> Option<u32> {
        // A packet this early may be a pong, after which an idle relay is rightly silent.
        if now - self.last_read < PEER_TICK {
            return None;
        }
        let silence = now - *self.prompted.get_or_insert(now);
        (silence >= REPORT_SILENCE_AFTER).then(|| silence.div_duration_f64(PEER_TICK) as u32)
    }
}
