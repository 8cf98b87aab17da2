//! A broken promise, with its evidence.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// What was acknowledged survives, and keeps its numbers.
    P1,
    /// Numbers rise without gaps, and every reader sees the same order.
    P2,
    /// A read sees all that was acknowledged before it, and a tailing reader soon does.
    P3,
    /// A stream has one owner at a time, and is never long without one.
    P4,
    /// Nothing is stored twice or against a refusal, and what has appeared stays.
    P5,
}

/// One fault often breaks several promises. `promise` is the one whose check noticed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breach {
    pub promise: Promise,
    pub what: String,
    /// Operations on one stream, or on a fork and its source, that show it.
    pub evidence: Vec<Operation>,
}

impl Promise {
    pub(crate) fn broken(self, what: impl Into<String>, evidence: &[&Operation]) -> Breach {
        let evidence = evidence.iter().copied().cloned().collect();
        Breach { promise: self, what: what.into(), evidence }
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)?;
        for Operation { stream, start, end, request, reply } in &self.evidence {
            write!(f, "\n  {stream} {start}..{end} {request:?} -> {reply:?}")?;
        }
        Ok(())
    }
}

impl std::error::Error for Breach {}
