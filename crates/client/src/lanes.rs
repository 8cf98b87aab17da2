//! Stamps for single appends, so that a retry of one learns whether it was stored.
//!
//! A stream remembers every producer for ever, so a new ID for each append would make it grow. A *lane* is
//! an ID that one append uses at a time, each with a new epoch. That also fences late copies of its earlier ones.

use freshet_core::stream::{ProducerId, Stamp};
use parking_lot::Mutex;

/// The last stamp of each lane that is not in use. There are as many lanes as there have been appends at once.
static IDLE: Mutex<Vec<Stamp>> = Mutex::new(Vec::new());

pub struct StampLane(Stamp);

impl StampLane {
    pub fn take() -> Self {
        let Some(last) = IDLE.lock().pop() else {
            let id = format!("{:020x}", rand::random::<u128>() >> 48);
            let producer = ProducerId::new(&id).expect("it has 20 bytes");
            return Self(Stamp { producer, epoch: 0, counter: 0 });
        };
        Self(Stamp { epoch: last.epoch + 1, ..last })
    }

    pub fn stamp(&self) -> Stamp {
        self.0.clone()
    }
}

impl Drop for StampLane {
    fn drop(&mut self) {
        IDLE.lock().push(self.stamp());
    }
}
