//! Producers that write once and come back much later, when their state has long left memory.

use std::collections::BTreeMap;

use freshet_core::StreamName;
use freshet_core::stream::{Append, ProducerId, Stamp};
use parking_lot::Mutex;

use crate::world::dice;

/// For each stream, its producers with every append that each has sent.
#[derive(Default)]
pub struct OccasionalProducers(Mutex<BTreeMap<StreamName, Vec<Vec<Append>>>>);

impl OccasionalProducers {
    /// Some appends to send at once, in any order: retries of old ones, and new ones. A new producer
    /// gets `fresh` as its ID.
    pub fn draw(&self, name: &StreamName, fresh: u64, new: impl Fn() -> Append) -> Vec<Append> {
        let mut streams = self.0.lock();
        let producers = streams.entry(name.clone()).or_default();
        if producers.is_empty() || dice::percent(40) {
            let producer = ProducerId::new(&fresh.to_string()).expect("a valid ID");
            let first = Append { stamp: Some(Stamp { producer, epoch: 0, counter: 0 }), ..new() };
            producers.push(vec![first.clone()]);
            return vec![first];
        }
        let mut appends = Vec::new();
        for _ in 0..dice::scale(1..6) {
            let producer = dice::below(producers.len());
            let sent = &mut producers[producer];
            if dice::percent(50) {
                appends.push(dice::pick(sent));
                continue;
            }
            let last = sent[sent.len() - 1].stamp.clone().expect("all are stamped");
            let stamp = if dice::percent(20) {
                Stamp { epoch: last.epoch + 1, counter: 0, ..last }
            } else {
                Stamp { counter: last.counter + 1, ..last }
            };
            sent.push(Append { stamp: Some(stamp), ..new() });
            appends.extend(sent.last().cloned());
        }
        appends
    }
}
