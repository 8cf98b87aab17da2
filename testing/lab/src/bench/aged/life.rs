//! The target's life: when each stream is created, written to and deleted. No I/O.
//!
//! At full size there are 40 million streams, which take 1 TB a day in records of 100 bytes. Each
//! day 1% of them are deleted, whatever their age, and replaced. Sizes are log-normal.
//!
//! | Kind | Streams | Mean size | How it is written |
//! |---|---|---|---|
//! | Device | 5% | 250 KB a day | Steadily. A quarter have a retention of 7 days, and a quarter of 30. |
//! | Conversation | 45% | 2.75 MB | In one to five sessions of 50 records a second, days apart |
//! | Order | 50% | 25 KB | In five bursts, about a day apart |

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::reduction::DAY;

const RECORD_BYTES: f64 = 100.0;
const MEAN_LIFETIME: f64 = 100.0 * DAY;
const BURST_RECORDS_PER_S: f64 = 50.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Device,
    Conversation,
    Order,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Device, Self::Conversation, Self::Order];

    /// The kind of the streams that follow each other in this place of the population.
    pub fn at(place: usize) -> Self {
        match place % 20 {
            0 => Self::Device,
            1..10 => Self::Conversation,
            _ => Self::Order,
        }
    }

    pub fn prefix(self) -> &'static str {
        match self {
            Self::Device => "devices/",
            Self::Conversation => "conversations/",
            Self::Order => "orders/",
        }
    }
}

/// One stream's life. Times are in seconds since the first day began.
pub struct Biography {
    pub retention: Option<f64>,
    pub deleted_at: f64,
    /// In order, and without overlaps.
    bursts: Vec<Burst>,
}

struct Burst {
    start: f64,
    records_per_s: f64,
    records: f64,
}

impl Biography {
    /// The records that the stream has by this time. It is created with one.
    pub fn records_by(&self, time: f64) -> u64 {
        let written = |it: &Burst| ((time - it.start) * it.records_per_s).clamp(0.0, it.records);
        1 + self.bursts.iter().map(written).sum::<f64>() as u64
    }

    /// When a stream with so many records gets another, or is deleted.
    pub fn next_change(&self, records: u64) -> f64 {
        let mut left = records as f64;
        for burst in &self.bursts {
            if left <= burst.records {
                return self.deleted_at.min(burst.start + left / burst.records_per_s);
            }
            left -= burst.records;
        }
        self.deleted_at
    }
}

/// The source of biographies.
pub struct Life {
    random: Xoshiro256PlusPlus,
    shrink: f64,
    /// How many streams of each kind there have been.
    births: [u32; 3],
}

impl Life {
    pub fn new(seed: u64, shrink: u32) -> Self {
        Self { random: SeedableRng::seed_from_u64(seed), shrink: shrink.into(), births: [0; 3] }
    }

    /// A stream that is older than the cluster, and brings none of its past with it. So the first day
    /// has the same load as any other.
    pub fn first_generation(&mut self, kind: Kind) -> Biography {
        let age = if kind == Kind::Device { 0.0 } else { self.exponential(MEAN_LIFETIME) };
        let mut biography = self.birth(kind, -age);
        biography.deleted_at += age;
        biography.bursts.retain(|burst| burst.start >= 0.0);
        biography
    }

    pub fn birth(&mut self, kind: Kind, now: f64) -> Biography {
        self.births[kind as usize] += 1;
        let serial = self.births[kind as usize];
        let records = |mean_bytes, sigma| log_normal(serial, mean_bytes, sigma) / RECORD_BYTES;
        let bursts = match kind {
            Kind::Device => {
                let records_per_s = records(250e3, 1.2) / self.shrink / DAY;
                let start = now + self.random.random::<f64>() / records_per_s;
                vec![Burst { start, records_per_s, records: f64::INFINITY }]
            }
            Kind::Conversation => self.bursts(now, records(2.75e6, 1.7), 1 + serial % 5, 2.0 * DAY),
            Kind::Order => self.bursts(now, records(25e3, 1.0), 5, DAY),
        };
        let retention = match (kind, serial % 4) {
            (Kind::Device, 0) => Some(7.0 * DAY),
            (Kind::Device, 1) => Some(30.0 * DAY),
            _ => None,
        };
        Biography { retention, deleted_at: now + self.exponential(MEAN_LIFETIME), bursts }
    }

    fn bursts(&mut self, mut start: f64, records: f64, count: u32, mean_pause: f64) -> Vec<Burst> {
        let records = records / f64::from(count) / self.shrink;
        let records_per_s = BURST_RECORDS_PER_S / self.shrink;
        let burst = |_| {
            let burst = Burst { start, records_per_s, records };
            start += records / records_per_s + self.exponential(mean_pause);
            burst
        };
        (0..count).map(burst).collect()
    }

    fn exponential(&mut self, mean: f64) -> f64 {
        -mean * (1.0 - self.random.random::<f64>()).ln()
    }
}

/// The draw with this number from a log-normal distribution. Successive draws step through the
/// quantiles by the golden ratio, so that a few hundred streams have about the right mix of sizes.
fn log_normal(serial: u32, mean: f64, sigma: f64) -> f64 {
    let quantile = (f64::from(serial) * 0.618_033_988_749_895).fract();
    // Tukey's lambda distribution, which is close to the normal one and has a simple inverse.
    let deviations = 4.91 * (quantile.powf(0.14) - (1.0 - quantile).powf(0.14));
    mean * (sigma * deviations - sigma * sigma / 2.0).exp()
}
