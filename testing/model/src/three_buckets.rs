//! A second model: a log in three buckets, one of which may be emptied at any moment.
//!
//! It has a writer that carries, one recovery, and stray fences and torn uploads in any slot, which
//! stand for all other recoveries. Trimming and collection work in each bucket as they do in one.
//! A request and the look at the cookie that follows it are one step here. That allows more than the
//! two steps do, since a bucket that is intact later was intact then.

use stateright::{Model, Property};

use crate::NOTHING_BEYOND_THE_END;
use crate::bucket::{Set, Slot};

const BUCKETS: u8 = 3;
const BATCHES: u8 = 2;
const WINDOW: u8 = 2;

/// The safeguards, each of which a test can take away.
#[derive(Clone, Copy, Debug)]
pub struct ThreeBuckets {
    /// An object counts once this many intact buckets have taken it.
    pub copies: u32,
    /// A slot counts as fenced once this many buckets have closed it.
    pub fenced_buckets: u32,
    /// The copies of a batch count only if they are of one object, since slots are fenced one by one.
    pub counts_by_object: bool,
    pub writer_checks_cookie: CookieCheck,
    pub recovery_checks_cookie: bool,
    /// The recovery takes a batch of which it has found a single copy.
    pub recovers_single_copies: bool,
}

/// When the writer looks for a bucket's cookie, relative to each of its writes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CookieCheck {
    Never,
    Before,
    After,
}

impl ThreeBuckets {
    /// The design as it is built.
    pub const SOUND: Self = Self {
        copies: 2,
        fenced_buckets: 2,
        counts_by_object: true,
        writer_checks_cookie: CookieCheck::After,
        recovery_checks_cookie: true,
        recovers_single_copies: true,
    };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Zones {
    slots: [SlotState; BATCHES as usize],
    started: u8,
    /// Whether bucket 0 has been emptied. The buckets are alike, so it stands for any one.
    is_emptied: bool,
    committed_end: Option<u8>,
}

/// One slot, in the buckets and as the two actors know it. The sets are of buckets, but for `batches`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct SlotState {
    contents: [Slot; BUCKETS as usize],
    /// The batches in the writer's object.
    batches: Set,
    was_started_after_emptying: bool,
    /// The buckets that have taken the object, and have passed the writer's check.
    counted: Set,
    /// The buckets in which the recovery has found the object.
    found_in: Set,
    /// The buckets in which the recovery has found or put a fence, and that have passed its check.
    closed_in: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ZoneStep {
    Start {
        carry: Set,
    },
    Land {
        slot: u8,
        bucket: u8,
    },
    /// A fence of any recovery lands, or an upload is torn.
    Close {
        slot: u8,
        bucket: u8,
    },
    Read {
        slot: u8,
        bucket: u8,
    },
    Finish,
    EmptyBucket,
}

impl ThreeBuckets {
    /// The writer's durable prefix. Every batch before it has been acknowledged.
    fn durable(&self, zones: &Zones) -> u8 {
        let is_durable = |&batch: &u8| {
            let mut carriers = zones.slots.iter().filter(|slot| slot.batches.has(batch));
            if self.counts_by_object {
                carriers.any(|it| it.counted.count() >= self.copies)
            } else {
                carriers.fold(Set::default(), |all, it| all | it.counted).count() >= self.copies
            }
        };
        (0..BATCHES).take_while(is_durable).count() as u8
    }

    /// The end of the log, once each slot of the window from there on is known or fenced.
    fn end(&self, zones: &Zones) -> Option<u8> {
        let needed = if self.recovers_single_copies { 1 } else { 2 };
        let found = zones.slots.iter().filter(|slot| slot.found_in.count() >= needed);
        let end = found.fold(Set::default(), |all, slot| all | slot.batches).prefix();
        let is_settled = |slot: &SlotState| {
            slot.found_in.count() >= needed
                || (slot.closed_in | slot.found_in).count() >= self.fenced_buckets
        };
        zones.slots.iter().skip(end.into()).take(WINDOW.into()).all(is_settled).then_some(end)
    }
}

impl Model for ThreeBuckets {
    type State = Zones;
    type Action = ZoneStep;

    fn init_states(&self) -> Vec<Zones> {
        vec![Zones::default()]
    }

    fn actions(&self, zones: &Zones, steps: &mut Vec<ZoneStep>) {
        let durable = self.durable(zones);
        if zones.started < BATCHES.min(durable + WINDOW) {
            let carries = Set::span(durable..zones.started).subsets();
            steps.extend(carries.map(|carry| ZoneStep::Start { carry }));
        }
        for (slot, state) in (0..).zip(&zones.slots) {
            for (bucket, content) in (0..).zip(state.contents) {
                if content == Slot::Absent {
                    steps.extend((slot < zones.started).then_some(ZoneStep::Land { slot, bucket }));
                    steps.push(ZoneStep::Close { slot, bucket });
                } else if zones.committed_end.is_none() {
                    steps.push(ZoneStep::Read { slot, bucket });
                }
            }
        }
        steps.extend([ZoneStep::Finish, ZoneStep::EmptyBucket]);
    }

    fn next_state(&self, before: &Zones, step: ZoneStep) -> Option<Zones> {
        let mut zones = *before;
        let is_lost = |bucket| bucket == 0 && before.is_emptied;
        match step {
            ZoneStep::Start { carry } => {
                let state = &mut zones.slots[usize::from(zones.started)];
                state.batches = carry | Set::of(zones.started);
                state.was_started_after_emptying = zones.is_emptied;
                zones.started += 1;
            }
            ZoneStep::Land { slot, bucket } => {
                let state = &mut zones.slots[usize::from(slot)];
                state.contents[usize::from(bucket)] = Slot::Data;
                let is_noticed = match self.writer_checks_cookie {
                    CookieCheck::Never => false,
                    CookieCheck::Before => state.was_started_after_emptying,
                    CookieCheck::After => true,
                };
                if !(is_lost(bucket) && is_noticed) {
                    state.counted = state.counted | Set::of(bucket);
                }
            }
            ZoneStep::Close { slot, bucket } => {
                zones.slots[usize::from(slot)].contents[usize::from(bucket)] = Slot::Void;
            }
            ZoneStep::Read { slot, bucket } => {
                let state = &mut zones.slots[usize::from(slot)];
                if state.contents[usize::from(bucket)] == Slot::Data {
                    state.found_in = state.found_in | Set::of(bucket);
                } else if !(is_lost(bucket) && self.recovery_checks_cookie) {
                    state.closed_in = state.closed_in | Set::of(bucket);
                }
            }
            ZoneStep::Finish => {
                zones.committed_end = zones.committed_end.or(self.end(before));
                zones.committed_end?;
                // Forgetting what can no longer matter makes equal states of those that behave alike.
                for state in &mut zones.slots {
                    state.found_in = Set::default();
                    state.closed_in = Set::default();
                }
            }
            ZoneStep::EmptyBucket => {
                zones.is_emptied = true;
                zones.slots.iter_mut().for_each(|state| state.contents[0] = Slot::Absent);
            }
        }
        (zones != *before).then_some(zones)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_BEYOND_THE_END, |model: &Self, zones: &Zones| {
                zones.committed_end.is_none_or(|end| model.durable(zones) <= end)
            }),
            Property::sometimes(
                "every batch is acknowledged without one bucket",
                |model: &Self, zones: &Zones| {
                    model.durable(zones) == BATCHES
                        && zones.slots.iter().all(|it| !it.counted.has(2))
                },
            ),
            // This is why only the committed end may be shown.
            Property::sometimes(
                "a later recovery would find an earlier end",
                |_, zones: &Zones| {
                    let is_fenced = |slot: &SlotState| slot.contents[1..] == [Slot::Void; 2];
                    zones.committed_end > Some(0) && zones.slots.iter().all(is_fenced)
                },
            ),
        ]
    }
}
