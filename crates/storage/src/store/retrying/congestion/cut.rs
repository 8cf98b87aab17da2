//! A limit that was lowered, and how it grows back.

use freshet_host::Instant;

use crate::timing;

#[derive(Clone, Copy, Debug)]
pub(super) struct LimitCut {
    pub at: Instant,
    pub to: f64,
}

impl LimitCut {
    /// The limit at `now`. As in TCP CUBIC, it grows with the time since the cut, slowly at first
    /// and then fast: by a seventh in 1 s, threefold in 3 s, and a thousandfold in 6 s.
    pub fn limit(&self, now: Instant) -> f64 {
        let seconds = (now - self.at).as_secs_f64();
        self.to * (0.1 * seconds + 0.03 * seconds.powi(3)).exp()
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        now - self.at < timing::CUT_IS_RECENT_FOR
    }
}
