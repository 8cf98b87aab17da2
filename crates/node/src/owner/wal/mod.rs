//! The write-ahead log.

pub(super) mod buffer;
pub(super) mod carry_budget;
pub(super) mod lag_limit;
pub(super) mod writer;
