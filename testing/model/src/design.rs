//! The size of the model, its faults, and the safeguard that a test takes away.

use freshet_storage::wal::{ReadPurpose, WalShape};

#[derive(Clone, Copy, Debug)]
pub struct Design {
    pub shape: WalShape,
    /// How many batches the writer cuts.
    pub batches: usize,
    pub carry: Carry,
    /// Whether the writer commits checkpoints, and so may use keys again.
    pub trims: bool,
    /// Whether the last bucket gets its keys at any later time, and not with the others.
    pub has_late_bucket: bool,
    pub readers: &'static [ReadPurpose],
    /// Whether a reader waits for every answer. Otherwise it may conclude as soon as it is allowed to.
    pub is_patient: bool,
    pub faults: &'static [Fault],
    /// How many times one of those may happen.
    pub most_faults: u8,
    /// Whether the PUTs of blanks may arrive again, after their keys have gone.
    pub repeats_blanks: bool,
    pub witness: Witness,
    pub flaw: Option<Flaw>,
}

/// Whether an object carries spare copies of the batches that are not durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carry {
    Always,
    /// Some batches are too large, or the store is short of bandwidth.
    Sometimes,
    Never,
}

/// How the database or a peer takes the writer's word of how far the WAL goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    Answering,
    /// The writer may give up on it for any batch.
    Fitful,
    /// Each batch is acknowledged as soon as it is stored.
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    TornUpload,
    LostKey,
    /// An object or a fence gives way to what its key held before.
    ForgottenWrite,
    /// A PUT lands whatever its key holds.
    IgnoredCondition,
    /// The last bucket loses its keys and its cookie.
    EmptiedBucket,
    /// The witness crashes, or a late heartbeat replaces a newer one.
    ForgottenStatement,
}

/// A mistake in what surrounds the state machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TakesRefusalForSuccess,
    OneBucketIsEnough,
    ReusesKeysBeforeCommit,
    ReadsTrimBeforeSeal,
    FencesOneSlotTooFew,
    TakesMissingKeyForFence,
    IgnoresCookie,
    SweepsFences,
    /// The witness is told of a batch beside its PUTs.
    StatesCutBatches,
    /// The witness is told of a batch beside the PUT of its second copy.
    StatesFirstCopies,
    WitnessIgnoresSeal,
}

impl Design {
    /// The design as it is built, in the smallest rings, with one sealer, no witness to rely on, and no fault.
    pub fn sound(buckets: usize, window: u16, batches: usize) -> Self {
        let lookahead = u32::from(window) + 1;
        let (ring_size, has_two_objects) = (lookahead + 2, buckets == 1);
        Self {
            shape: WalShape { window, ring_size, lookahead, buckets, has_two_objects },
            batches,
            carry: Carry::Always,
            trims: false,
            has_late_bucket: false,
            readers: &[ReadPurpose::Seal],
            is_patient: false,
            faults: &[],
            most_faults: 1,
            repeats_blanks: false,
            witness: Witness::Silent,
            flaw: None,
        }
    }

    pub(crate) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}
