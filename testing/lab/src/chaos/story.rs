//! What was done to the cluster and when, which decides where the promises about time apply.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_checker::Micros;

pub type Interval = Range<Micros>;

pub const SECOND: Micros = 1_000_000;

/// The name of the first phase, against which the others are measured.
pub const QUIET: &str = "quiet";

#[derive(Default)]
pub struct Story {
    /// Each lasts until the next begins.
    pub phases: Vec<(String, Micros)>,
    /// What a node does to its own clients while it is hurt counts for safety, but not for time.
    pub hurt: Vec<(usize, Interval)>,
    /// While nobody could serve: all nodes were dead, say, or the store was.
    pub excused: Vec<Interval>,
    /// Since when stored data has really been damaged.
    pub damaged_from: Option<Micros>,
    /// No request may fail, but for a late change whose stream has been deleted or created meanwhile.
    pub is_seamless: bool,
    /// The longest that a client may wait, if that is less than the promises allow.
    pub wait_limit: Option<Micros>,
    /// What the scenario itself found wrong.
    pub failures: Vec<String>,
    pub figures: BTreeMap<&'static str, f64>,
}

impl Story {
    pub fn phases_until(&self, end: Micros) -> impl Iterator<Item = (&str, Interval)> {
        let ends = self.phases.iter().skip(1).map(|&(_, start)| start).chain([end]);
        self.phases.iter().zip(ends).map(|((name, start), end)| (name.as_str(), *start..end))
    }
}

pub fn overlap(one: &Interval, another: &Interval) -> bool {
    one.start <= another.end && another.start <= one.end
}

/// What is left of `whole` without the `holes`.
pub fn without(whole: Interval, holes: impl IntoIterator<Item = Interval>) -> Vec<Interval> {
    let mut holes = Vec::from_iter(holes);
    holes.sort_by_key(|hole| hole.start);
    let (mut left, mut from) = (Vec::new(), whole.start);
    for hole in holes {
        left.push(from..hole.start.min(whole.end));
        from = from.max(hole.end);
    }
    left.push(from..whole.end);
    left.retain(|interval| !interval.is_empty());
    left
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_may_overlap_each_other_and_the_ends() {
        assert_eq!(without(10..100, [40..50, 0..20, 45..60, 90..Micros::MAX]), [20..40, 60..90]);
    }
}
