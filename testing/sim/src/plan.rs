//! What a seed decides before it begins. Each turns some faults off and others far up, since a mix
//! of everything at once lets no single one go deep.

use std::num::NonZero;
use std::time::Duration;

use freshet_node::{NodeConfig, Tuning};
use freshet_storage::lsm::TableSizes;

use crate::Fault;
use crate::world::{Mishaps, dice, log_bucket_url};

/// What a storm is made of.
const BLOWS: &[Fault] = &[
    Fault::Crash,
    Fault::PowerLoss,
    Fault::MassCrash,
    Fault::Drain,
    Fault::Join,
    Fault::Pause,
    Fault::FrozenPause,
    Fault::CutFromPeers,
    Fault::CutOneLink,
    Fault::CutFromDatabase,
    Fault::CutFromStore,
    Fault::DatabaseOutage,
    Fault::StoreOutage,
    Fault::LogBucketDown,
    Fault::LogBucketSlow,
    Fault::LogBucketEmptied,
    Fault::CutFromLogBuckets,
    Fault::ZoneLoss,
    Fault::DisjointLogBuckets,
    Fault::ConnectionReset,
    Fault::ClockJump,
    Fault::Reweigh,
    Fault::WrongStore,
    Fault::CopiedStore,
    Fault::Drill,
    Fault::DatabaseRestart,
];

/// Those that the other nodes must get over within the promised time, even while they last.
const SURVIVABLE: &[Fault] = &[
    Fault::Crash,
    Fault::PowerLoss,
    Fault::Drain,
    Fault::Pause,
    Fault::FrozenPause,
    Fault::CutFromPeers,
    Fault::CutFromDatabase,
    Fault::CutFromStore,
    Fault::ZoneLoss,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WrongClocks {
    /// Those of all nodes, while the store has none.
    Nodes,
    Database,
    Store,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plot {
    /// Faults overlap, and service is owed once they are over.
    Storm,
    /// One machine fails at a time, and service is owed meanwhile.
    Handoffs,
    /// A storm in which objects are lost or corrupted.
    Damage,
    /// A storm in which the database goes back to a backup.
    RestoreWhileUp,
    /// A storm after which the cluster is started on a backup.
    RestoreWhileDown,
    /// A storm in which the database is lost, and is rebuilt while the old nodes still run.
    Rebuild,
    /// A storm in which nodes with a copy of the database try to take the bucket.
    Rival,
    /// One spell of trouble under a heavy load. It is never drawn, since it takes far longer.
    Peak(Trouble),
    /// Many nodes of a large, busy cluster fail at once.
    Mass(MassFailure),
}

impl Plot {
    /// Whether everything can be read in the end.
    pub fn spares_data(self) -> bool {
        !matches!(self, Self::Damage | Self::RestoreWhileUp)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Strikes one machine, whose node alone may be sealed.
    Blow(Fault),
    /// The load is five times as high, which is about three times the capacity.
    Burst,
    /// The store has a twentieth of its bandwidth, which is less than the load needs.
    SlowStore,
    /// A neighbour takes most of one machine's core.
    SlowCore,
}

impl Trouble {
    pub const ALL: &[Self] = &[
        Self::Blow(Fault::PowerLoss),
        Self::Blow(Fault::Crash),
        Self::Blow(Fault::Pause),
        Self::Blow(Fault::CutFromPeers),
        Self::Burst,
        Self::SlowStore,
        Self::SlowCore,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MassFailure {
    /// A third of the machines fall silent, and later return.
    ZoneLoss,
    /// All processes are killed, and start again over a few seconds.
    RestartOfAll,
    /// All but so many are killed, and start again a little over three seconds later.
    RestartSparing(usize),
}

impl MassFailure {
    /// The seeds take the kinds in turn, and every number of survivors among so many `machines`.
    pub fn of_seed(seed: u64, machines: usize) -> Self {
        let spared = 1 + (seed / 3) as usize % (machines - 1);
        [Self::ZoneLoss, Self::RestartOfAll, Self::RestartSparing(spared)][seed as usize % 3]
    }
}

#[derive(Debug)]
pub struct Plan {
    pub plot: Plot,
    pub storm: Duration,
    /// Those that run from the start.
    pub machines: usize,
    pub config: NodeConfig,
    /// How many log buckets there are: 0, 1 or 3.
    pub log_buckets: usize,
    /// How many of the processes write their WALs there, as a rolling restart would leave it.
    pub log_buckets_percent: u64,

    pub blows: Vec<Fault>,
    pub blow_every_ms: u64,
    pub order_every_ms: Option<u64>,
    /// How many of the orders pin a shard, or let one go.
    pub pins_percent: u64,
    pub store: Mishaps,
    pub database: Mishaps,
    /// The most that the wrong clocks are wrong by.
    pub skew: Duration,
    pub wrong_clocks: WrongClocks,
    /// The chance in a thousand that a task gets its turn late.
    pub sloth: u64,

    /// The longest one-way trips, when all is well.
    pub network_ms: u64,
    pub store_ms: u64,
    pub sql_ms: u64,
    pub socket_bytes: usize,

    pub streams: usize,
    /// How many of them are forks of others.
    pub forks_percent: u64,
    /// How many of them trim their records by age.
    pub retention_percent: u64,
    /// How many of the dabblers' requests are listings.
    pub listings_percent: u64,
    /// How many of them are from producers that write seldom, and so have to be read from the runs.
    pub occasional_percent: u64,
    /// How many of them page, claim, change settings, or append with a condition or a trim.
    pub extensions_percent: u64,
    pub dabblers: usize,
    pub producers: usize,
    pub tailers: usize,
    /// How many change feeds are read, each by one reader or by a group.
    pub feeds: usize,
    /// How many live views are watched.
    pub views: usize,
    pub rest_ms: u64,
    pub record_words: u64,
}

impl Plan {
    pub fn draw() -> Self {
        let plot = match dice::below(100) {
            0..58 => Plot::Storm,
            58..66 => Plot::Rebuild,
            66..72 => Plot::Rival,
            72..84 => Plot::Handoffs,
            84..92 => Plot::Damage,
            92..96 => Plot::RestoreWhileUp,
            _ => Plot::RestoreWhileDown,
        };
        let gentle = plot == Plot::Handoffs;
        let kinds = if gentle { SURVIVABLE } else { BLOWS };
        let mut blows = vec![dice::pick(kinds)];
        let share = dice::pick(&[15, 40, 80]);
        blows.extend(kinds.iter().filter(|_| dice::percent(share)));
        // What the design expects of a store on an ordinary day.
        let ordinary = Mishaps { fails_before: 5, fails_after: 5, ..Mishaps::default() };
        Self {
            plot,
            storm: dice::millis(4000..30_000),
            machines: if gentle {
                3 + dice::below(2)
            } else {
                dice::pick(&[1, 2, 2, 3, 3, 3, 4, 5])
            },
            config: config(),
            log_buckets: dice::pick(&[0, 0, 0, 0, 0, 1, 3, 3, 3, 3]),
            log_buckets_percent: dice::pick(&[100, 100, 60]),
            blows,
            blow_every_ms: dice::scale(500..6000),
            order_every_ms: dice::percent(70).then(|| dice::scale(100..3000)),
            store: if gentle { ordinary } else { mishaps() },
            database: if gentle { Mishaps::default() } else { mishaps() },
            skew: dice::pick(&[0, 0, 100, 2000, 3_600_000].map(Duration::from_millis)),
            wrong_clocks: WrongClocks::Nodes,
            sloth: dice::pick(&[0, 5, 50]),
            network_ms: dice::pick(&[1, 5, 20]),
            store_ms: dice::pick(&[5, 20, 75]),
            sql_ms: dice::pick(&[1, 5, 20]),
            socket_bytes: dice::pick(&[512, 1 << 16, 1 << 16]),
            streams: dice::scale(2..40) as usize,
            forks_percent: dice::pick(&[0, 0, 30, 80]),
            listings_percent: dice::pick(&[0, 10, 30]),
            dabblers: 1 + dice::below(6),
            producers: dice::below(4),
            tailers: dice::below(5),
            rest_ms: dice::pick(&[100, 300, 1000]),
            record_words: dice::pick(&[2, 16, 256]),
            retention_percent: dice::pick(&[0, 0, 20, 60]),
            pins_percent: dice::pick(&[0, 20, 60]),
            occasional_percent: dice::pick(&[0, 10, 50]),
            extensions_percent: 0,
            views: 0,
            feeds: dice::pick(&[0, 0, 1, 3]),
        }
    }

    /// The machine that is off at first, and may join later.
    pub fn joiner(&self) -> usize {
        self.machines
    }

    /// The most that a node's time of day may be wrong by. It is read from the database, so however
    /// wrong a clock is, it is off by no more than a call to the database may take.
    pub fn clock_error(&self) -> Duration {
        self.skew.min(Duration::from_secs(8))
    }

    pub fn config(&self, machine: usize) -> NodeConfig {
        let mut config = self.config.clone();
        config.zone = format!("zone {}", machine % 3);
        if dice::percent(self.log_buckets_percent) {
            config.log_stores = (0..self.log_buckets).map(log_bucket_url).collect();
        }
        if machine == self.joiner() {
            // The late joiner is a stranger: it may only relay, and its log has a window of its own.
            config.weight = dice::pick(&[0, 1, 3]);
            config.tuning.window = window();
            config.tuning.inline_producers = dice::pick(&[0, 1, 8]);
        }
        config
    }
}

fn window() -> u16 {
    dice::pick(&[2, 3, 4, 8, 32])
}

fn mishaps() -> Mishaps {
    let (share, most) = (dice::pick(&[0, 30, 60, 100]), dice::pick(&[20, 100, 250]));
    let chance = |most| if dice::percent(share) { dice::scale(2..most) } else { 0 };
    Mishaps {
        slow: chance(most),
        fails_before: chance(most),
        fails_after: chance(most),
        lands_late: chance(most),
        hangs: chance(most / 4),
        spurious_exists: chance(most),
        torn: chance(most),
        flipped: chance(most),
        duplicated: chance(most),
    }
}

fn config() -> NodeConfig {
    let bytes = |most| dice::scale(32..most) as usize;
    NodeConfig {
        memory_bytes: dice::pick(&[256 << 10, 2 << 20, 64 << 20, 1 << 30]),
        log_puts_per_s: dice::pick(&[10, 50, 200]),
        checkpoint_every: dice::millis(100..5000),
        stream_object_bytes: dice::pick(&[0, 64, 1024, 256 << 10]),
        reclaim_within: dice::millis(1000..60_000),
        feed_retention: Duration::from_secs(dice::pick(&[3, 86_400, 86_400])),
        sweep_every: dice::millis(500..20_000),
        idle_after: dice::millis(100..10_000),
        tuning: Tuning {
            packs_short_streams: true,
            window: window(),
            carry_bytes: dice::pick(&[0, 200, 2000, 2 << 20]),
            checkpoint_bytes: dice::pick(&[4 << 10, 32 << 20]),
            chunk_bytes: dice::pick(&[256, 4096, 4 << 20]),
            segment_bytes: Tuning::default().segment_bytes,
            inline_producers: dice::pick(&[0, 1, 8]),
            cached_producers: dice::pick(&[0, 0, 2, 256]),
            sizes: TableSizes {
                directory_block_bytes: bytes(4096),
                record_block_bytes: bytes(16 << 10),
                stream_block_bytes: bytes(16 << 10),
                object_bytes: dice::pick(&[256, 4096, 16 << 20]),
                ..TableSizes::default()
            },
            compaction_fan_in: 2 + dice::below(4),
            lowest_tier_bytes: dice::pick(&[128, 1024, 256 << 10]),
            small_object_bytes: Tuning::default().small_object_bytes,
            snapshot_every: dice::scale(2..100),
            runs_per_sweep_page: dice::pick(&[5, 30, 5000]),
            stream_objects_per_sweep_page: dice::pick(&[5, 30, 5000]),
        },
        writer_load: NonZero::new(dice::pick(&[0, 2, 20, 40_000])),
        ..NodeConfig::default()
    }
}
