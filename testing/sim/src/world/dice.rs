//! The one source of chance. Each seed runs on a thread of its own, which has its own dice.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::trace;
use crate::tally::{self, Fault};

thread_local! {
    static DICE: RefCell<Xoshiro256PlusPlus> = RefCell::new(SeedableRng::seed_from_u64(0));
}

pub fn seed(seed: u64) {
    DICE.set(SeedableRng::seed_from_u64(seed));
}

pub fn any() -> u64 {
    traced(DICE.with_borrow_mut(Rng::next_u64))
}

pub fn within(range: Range<u64>) -> u64 {
    traced(DICE.with_borrow_mut(|dice| dice.random_range(range)))
}

fn traced(drawn: u64) -> u64 {
    trace::record(drawn);
    drawn
}

pub fn below(count: usize) -> usize {
    within(0..count as u64) as usize
}

pub fn percent(chance: u64) -> bool {
    per_mille(chance * 10)
}

pub fn per_mille(chance: u64) -> bool {
    chance > 0 && within(0..1000) < chance
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len())].clone()
}

/// Each order of magnitude is about as likely as any other, so extremes of both kinds are common.
pub fn scale(range: Range<u64>) -> u64 {
    let doublings = (range.end - 1).ilog2() - range.start.ilog2();
    let low = 1 << (range.start.ilog2() + within(0..u64::from(doublings) + 1) as u32);
    within(range.start.max(low)..range.end.min(low * 2))
}

/// Some milliseconds, drawn as by [`scale`].
pub fn millis(range: Range<u64>) -> Duration {
    Duration::from_micros(scale((range.start * 1000).max(10)..range.end * 1000))
}

/// Draws a chance in a thousand, and counts the fault if it comes up.
pub fn befalls(chance: u64, fault: Fault) -> bool {
    per_mille(chance).then(|| tally::count(fault)).is_some()
}
