//! Tells whether a client's calls are so small that a relay had better gather them with other clients'.
//!
//! A call costs its node several packets however little it holds, while a relay's link sends one for each batch of the
//! WAL. Where a few owners serve many clients, those packets would be a third of an owner's work.

/// So many bytes count as one more item.
const BYTES_PER_ITEM: usize = 4096;
/// Calls become thin when their mean size falls under the first, and stay so until it passes the second. A change of
/// route lets a stream's calls overtake each other, so it should be rare.
const THIN_ITEMS: f64 = 4.0;
const THICK_ITEMS: f64 = 16.0;
/// The mean is over about so many calls.
const AVERAGED_CALLS: f64 = 16.0;

pub(crate) struct CallSizes {
    mean_items: f64,
    is_thin: bool,
}

impl Default for CallSizes {
    fn default() -> Self {
        Self { mean_items: THICK_ITEMS, is_thin: false }
    }
}

impl CallSizes {
    /// Takes in one more call, and returns whether the calls are thin.
    pub fn add(&mut self, items: usize, bytes: usize) -> bool {
        let items = (items + bytes / BYTES_PER_ITEM) as f64;
        // One large call among many small ones changes nothing.
        self.mean_items += (items.min(4.0 * THICK_ITEMS) - self.mean_items) / AVERAGED_CALLS;
        self.is_thin = self.mean_items < if self.is_thin { THICK_ITEMS } else { THIN_ITEMS };
        self.is_thin
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_thin_while_most_are_small() {
        let mut sizes = CallSizes::default();
        let mut after =
            |calls, items, bytes| (0..calls).fold(false, |_, _| sizes.add(items, bytes));
        assert!(!after(100, 8, 800));
        assert!(after(100, 1, 100));
        assert!(after(1, 1000, 1 << 20));
        assert!(after(100, 8, 800));
        assert!(!after(10, 1, 1 << 20));
    }
}
