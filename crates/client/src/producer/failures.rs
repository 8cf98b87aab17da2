//! The failures of a producer's records, which are kept until a flush has reported them.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::Error;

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

    pub fn take(&self) -> Option<Error> {
        self.0.lock().take()
    }
}
