//! The failures of a producer's records, which are kept until a flush has reported them.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use tokio::task;

use crate::Error;

/// The least number of callers whose own failures are kept. Many tasks end without a flush.
const REMEMBERED_CALLERS: usize = 100_000;

/// The one error that stands for some failed records: the first, unless a later record may have been
/// stored. Clones share it.
#[derive(Clone, Default)]
pub struct FailureReport(Arc<Mutex<Option<Error>>>);

impl FailureReport {
    pub fn add(&self, error: &Error) {
        let mut kept = self.0.lock();
        if kept.is_none() || *error == Error::UNKNOWN {
            *kept = Some(error.clone());
        }
    }

    pub fn get(&self) -> Option<Error> {
        self.0.lock().clone()
    }
}

/// The task, or outside of one the thread, that appends or flushes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ProducerCaller {
    Task(task::Id),
    Thread(ThreadId),
}

impl ProducerCaller {
    pub fn current() -> Self {
        task::try_id().map_or_else(|| Self::Thread(thread::current().id()), Self::Task)
    }
}

/// The failures of each caller's records since its own last flush. Another caller's flush may report
/// them first.
#[derive(Default)]
pub struct FailuresByCaller {
    newer: HashMap<ProducerCaller, FailureReport>,
    older: HashMap<ProducerCaller, FailureReport>,
}

impl FailuresByCaller {
    pub fn add(&mut self, caller: ProducerCaller, error: &Error) {
        let report = self.take(caller);
        report.add(error);
        if self.newer.len() == REMEMBERED_CALLERS {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(caller, report);
    }

    pub fn take(&mut self, caller: ProducerCaller) -> FailureReport {
        self.newer.remove(&caller).or_else(|| self.older.remove(&caller)).unwrap_or_default()
    }
}
