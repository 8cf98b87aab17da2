//! Whether a client would rather wait or be refused.

use std::time::Duration;

use crate::timing::{
    IMPATIENT_MAX_CPU_WAIT, IMPATIENT_MAX_WAIT, MAX_RETRY_AFTER_S, MIN_RETRY_AFTER_S,
    PATIENT_MAX_WAIT,
};

/// How long a client is expected to wait for an answer, which decides whether it is queued or
/// refused under overload.
///
/// Making a client wait costs the node nothing, and refusing it costs nearly half as much CPU as an
/// append. But work for a client that has given up is wasted, and comes back as a retry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Patience {
    /// The client waits for the promised 10 s, and may well lose a record that is refused.
    #[default]
    Waits,
    /// The client times out within a few seconds, and sends the request again.
    GivesUp,
}

impl Patience {
    /// The longest that a request may wait for memory, or a batch call for CPU, before it is refused.
    pub const fn longest_wait(self) -> Duration {
        match self {
            Self::Waits => PATIENT_MAX_WAIT,
            Self::GivesUp => IMPATIENT_MAX_WAIT,
        }
    }

    /// The `Retry-After` in seconds, if a request is to be refused because of this `wait` for CPU. It
    /// grows with the backlog, or else refusing the retries would take all of the node's CPU.
    pub fn refusal_for_cpu(self, wait: Duration) -> Option<u32> {
        let is_too_long = self == Self::GivesUp && wait > IMPATIENT_MAX_CPU_WAIT;
        is_too_long.then(|| (wait.as_secs() as u32).clamp(MIN_RETRY_AFTER_S, MAX_RETRY_AFTER_S))
    }

    /// The `Retry-After`, in seconds, for a request that is refused because it would have had to
    /// `wait` so long for something else.
    pub fn retry_after_s(self, wait: Duration) -> u32 {
        (wait.div_duration_f32(self.longest_wait()).ceil() as u32)
            .clamp(MIN_RETRY_AFTER_S, MAX_RETRY_AFTER_S)
    }
}
