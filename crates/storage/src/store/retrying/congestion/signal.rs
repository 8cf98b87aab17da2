//! The delay signal of one priority class: whether nearly all of its requests have been late.

/// The samples needed for a decision, of which [`LATE_SHARE`] must be late to show congestion. A
/// healthy store has a long tail and loses requests, but only a queue delays nearly all of them.
const SAMPLES: f64 = 16.0;
const LATE_SHARE: f64 = 0.8;
const BYTES_PER_SAMPLE: f64 = 250e3;

#[derive(Default)]
pub(super) struct DelaySignal {
    samples: f64,
    late_samples: f64,
    /// Whether the latest sample was late. If not, the others may show congestion that is long
    /// over.
    is_current: bool,
}

impl DelaySignal {
    /// Records whether a request was late. A large one counts as several, up to a third of
    /// [`SAMPLES`]: it has tested the store's bandwidth for longer, and a class of few large
    /// requests would otherwise be slow to decide.
    pub fn sample(&mut self, bytes: u64, is_late: bool) {
        let weight = (1.0 + bytes as f64 / BYTES_PER_SAMPLE).min(SAMPLES / 3.0);
        self.samples += weight;
        self.late_samples += weight * f64::from(is_late);
        self.is_current = is_late;
    }

    pub fn is_mostly_prompt(&self) -> bool {
        self.late_samples < self.samples / 2.0
    }

    /// Decides whether the samples show congestion, if there are enough. Half of [`SAMPLES`] is
    /// kept for the next decision, which makes that one smoother and sooner.
    pub fn take_is_congested(&mut self) -> bool {
        if self.samples < SAMPLES {
            return false;
        }
        let late_share = self.late_samples / self.samples;
        self.samples = SAMPLES / 2.0;
        self.late_samples = late_share * self.samples;
        late_share >= LATE_SHARE && self.is_current
    }
}
