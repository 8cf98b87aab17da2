//! The size of the model, and its safeguards, each of which a test can take away.

#[derive(Clone, Copy, Debug)]
pub struct Design {
    /// How many batches the writer cuts.
    pub batches: u8,
    /// The writer starts slot `n` only while `n < d + window`.
    pub window: u8,
    /// A sealer needs this many slots from `d` on to be taken.
    pub fences: u8,
    /// The collector keeps this many of the highest slots.
    pub kept: u8,
    /// The writer does not take "already exists" for success.
    pub reads_back: bool,
    /// The writer deletes a slot only after a checkpoint that covers it has been committed.
    pub commits_before_trimming: bool,
    pub seals_before_reading_trim: bool,
    /// A sealer takes a hole for damage only when it has looked again, after fencing.
    pub looks_again: bool,
    pub finishes_before_collecting: bool,
}

impl Design {
    /// The design as it is built.
    pub fn sound(batches: u8, window: u8) -> Self {
        Self {
            batches,
            window,
            fences: window,
            kept: window,
            reads_back: true,
            commits_before_trimming: true,
            seals_before_reading_trim: true,
            looks_again: true,
            finishes_before_collecting: true,
        }
    }
}
