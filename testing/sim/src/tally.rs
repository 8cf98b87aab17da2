//! Counts what was done to the cluster, so that a fault that never happens is noticed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;

use freshet_host::Event;

macro_rules! faults {
    ($($fault:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Fault {
            $($fault,)*
        }

        impl Fault {
            pub const ALL: &[Self] = &[$(Self::$fault,)*];
        }
    };
}

faults! {
    Crash,
    PowerLoss,
    MassCrash,
    WrongStore,
    CopiedStore,
    Drill,
    DrillOnRealBucket,
    RivalDatabase,
    RivalJoined,
    DatabaseRestart,
    Drain,
    Join,
    Pause,
    FrozenPause,
    CutFromPeers,
    CutOneLink,
    CutFromDatabase,
    CutFromStore,
    DatabaseOutage,
    StoreOutage,
    LogBucketDown,
    LogBucketSlow,
    LogBucketEmptied,
    CutFromLogBuckets,
    ZoneLoss,
    DisjointLogBuckets,
    ConnectionReset,
    ClockJump,
    MoveOrdered,
    SplitOrdered,
    Pinned,
    Unpinned,
    PurgeRequested,
    Reweigh,
    CallSlow,
    CallFailedBefore,
    CallFailedAfter,
    CallLandedLate,
    CallHung,
    WalKeyLost,
    WalWriteForgotten,
    SpuriousExists,
    TornUpload,
    PutDuplicated,
    FlippedBit,
    ObjectLost,
    ObjectCorrupted,
    DatabaseRestored,
    DatabaseRebuilt,
    RebuildKilled,
    BackupTaken,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub faults: BTreeMap<Fault, u64>,
    pub events: BTreeMap<Event, u64>,
    pub operations: u64,
    /// For each seed at peak load, the thousandths of the cores' time that its load took before the trouble.
    pub quiet_loads: Vec<u32>,
}

/// The mean of [`Tally::quiet_loads`] rises with the nodes' cost of a request, and must stay under this.
const HIGHEST_MEAN_LOAD: f64 = 783.0;

thread_local! {
    static FAULTS: RefCell<BTreeMap<Fault, u64>> = RefCell::default();
    static QUIET_LOADS: RefCell<Vec<u32>> = RefCell::default();
}

pub(crate) fn count(fault: Fault) {
    FAULTS.with_borrow_mut(|faults| *faults.entry(fault).or_default() += 1);
}

/// The faults of this thread's seed so far.
pub(crate) fn faults() -> BTreeMap<Fault, u64> {
    FAULTS.with_borrow(Clone::clone)
}

pub(crate) fn note_quiet_load(share: f64) {
    QUIET_LOADS.with_borrow_mut(|loads| loads.push((share * 1000.0).round() as u32));
}

pub(crate) fn quiet_loads() -> Vec<u32> {
    QUIET_LOADS.with_borrow(Clone::clone)
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        other.faults.iter().for_each(|(&key, n)| *self.faults.entry(key).or_default() += n);
        other.events.iter().for_each(|(&key, n)| *self.events.entry(key).or_default() += n);
        self.operations += other.operations;
        self.quiet_loads.extend(&other.quiet_loads);
    }

    /// Fails if the nodes spend too much on a request. The load of a single seed scatters too far to tell.
    pub fn check_mean_load(&self) -> Result<(), String> {
        let seeds = self.quiet_loads.len();
        let mean = f64::from(self.quiet_loads.iter().sum::<u32>()) / seeds.max(1) as f64;
        if mean < HIGHEST_MEAN_LOAD {
            return Ok(());
        }
        Err(format!("the load of {seeds} seeds took {:.1}% of the cores on average", mean / 10.0))
    }

    pub fn never_reached(&self) -> Vec<String> {
        self.rows().filter(|&(_, count)| count == 0).map(|(name, _)| name).collect()
    }

    fn rows(&self) -> impl Iterator<Item = (String, u64)> {
        let faults = Fault::ALL.iter().map(|f| (format!("fault {f:?}"), self.faults.get(f)));
        let events = Event::ALL.iter().map(|e| (format!("event {e:?}"), self.events.get(e)));
        faults.chain(events).map(|(name, count)| (name, count.copied().unwrap_or(0)))
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rows().try_for_each(|(name, count)| writeln!(f, "{count:>12}  {name}"))?;
        write!(f, "{:>12}  operations checked", self.operations)
    }
}
