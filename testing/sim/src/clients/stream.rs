//! One name, and the way in which clients treat it throughout a seed.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::stream::{Chunk, Expiry, Retention, Start};
use freshet_core::timing::CALL_ENDS_WITHIN;
use freshet_core::{Seq, StreamName, Timestamp};

use super::transcript::Transcript;
use crate::plan::Plan;
use crate::world::{Machine, dice, executor};

pub struct Stream {
    pub name: StreamName,
    pub(super) habit: Habit,
    /// The earlier stream that this one is nearly always created as a fork of.
    pub source: Option<usize>,
    /// Every stream of this name begins with the same, and a fork has one if its source does.
    pub retention: Option<Retention>,
    /// The last tail that anybody saw, as a guess at where to read and trim.
    tail: AtomicU64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Habit {
    /// Is never asked to drop a record, so that without a retention all are read back at the end.
    Kept,
    Trimmed,
    /// Is closed, deleted and created again.
    Churned,
    Idle {
        seconds: u64,
    },
    Dated,
}

impl Stream {
    pub fn draw_all(plan: &Plan) -> Vec<Self> {
        let mut streams = Vec::new();
        for _ in 0..plan.streams {
            streams.push(Self::draw(plan, &streams));
        }
        streams
    }

    pub fn name(number: usize) -> StreamName {
        StreamName::new(&format!("s{number}")).expect("a valid name")
    }

    fn draw(plan: &Plan, earlier: &[Self]) -> Self {
        let number = earlier.len();
        let idle = Habit::Idle { seconds: dice::within(1..5) };
        let habits = [Habit::Kept, Habit::Kept, Habit::Trimmed, Habit::Churned, Habit::Churned];
        let habit =
            if dice::percent(15) { dice::pick(&[idle, Habit::Dated]) } else { dice::pick(&habits) };
        let name = Self::name(number);
        let is_fork = number > 0 && dice::percent(plan.forks_percent);
        // Either a hot stream, or the next link of a chain.
        let source = is_fork.then(|| dice::pick(&[dice::below(number.min(3)), number - 1]));
        let ages = source.is_some_and(|source| earlier[source].retention.is_some())
            || dice::percent(plan.retention_percent);
        let retention = ages.then(|| Retention::from_secs(dice::scale(1..20)).expect("not zero"));
        let keeps_last = plan.extensions_percent > 0 && dice::percent(50);
        let keep_last = if keeps_last { dice::scale(1..30) as u32 } else { 0 };
        let retention = retention.map(|retention| retention.keeping_last(keep_last));
        Self { name, habit, source, retention, tail: AtomicU64::new(0) }
    }

    pub fn is_never_deleted(&self) -> bool {
        matches!(self.habit, Habit::Kept | Habit::Trimmed)
    }

    pub fn expiry(&self) -> Expiry {
        match self.habit {
            Habit::Idle { seconds } => Expiry::Idle { seconds },
            Habit::Dated => Expiry::At(Machine::ORIGIN + executor::now() + dice::millis(50..8000)),
            Habit::Kept | Habit::Trimmed | Habit::Churned => Expiry::Never,
        }
    }

    pub(super) fn note_tail(&self, tail: Seq) {
        self.tail.store(tail.0, Relaxed);
    }

    /// No read that began at `asked`, by the owner's clock, may give what was due by then. A record
    /// ages from when it is durable, which it was at the latest when a client first heard of it.
    ///
    /// A retention may count from 10 s after a WAL was `replayed`. That holds for records written within those
    /// 10 s too, since a trim cannot pass the renewed records before them.
    pub(super) fn check_ages(
        &self,
        chunk: &Chunk,
        asked: Timestamp,
        replayed: Option<Timestamp>,
        transcript: &Transcript,
    ) {
        // What a fork inherits counts as no older than the fork, whatever its timestamps.
        let retention = chunk.info.settings.retention.filter(|_| self.source.is_none());
        let (Some(retention), Some(oldest)) = (retention, chunk.spans.first()) else { return };
        let is_spared = chunk.info.next - oldest.first <= retention.keep_last().into();
        if is_spared || transcript.is_configured(self.name.as_str()) {
            return;
        }
        let longest = Duration::from_secs(retention.as_secs()) * 17 / 16;
        let first_heard = || transcript.first_heard_of(oldest);
        let renewed = replayed.map(|at| at + CALL_ENDS_WITHIN).filter(|&at| at > oldest.timestamp);
        let is_young = asked < renewed.unwrap_or(oldest.timestamp) + longest
            || first_heard().is_none_or(|durable| asked < durable + longest);
        assert!(is_young, "record {} of {} outlasted its retention", oldest.first, self.name);
    }

    pub(super) fn somewhere(&self) -> Seq {
        let tail = self.tail.load(Relaxed);
        Seq(if dice::percent(40) { tail } else { dice::within(0..tail + 2) })
    }

    pub(super) fn start(&self) -> Start {
        match dice::below(8) {
            0 | 1 => Start::Oldest,
            2 => Start::Last(dice::within(0..10)),
            3 => Start::Time(Machine::ORIGIN + executor::now() / 8 * dice::below(9) as u32),
            _ => Start::At(self.somewhere()),
        }
    }
}
