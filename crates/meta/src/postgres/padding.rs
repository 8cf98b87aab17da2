//! Pads some of a node's smallest statements, to find a way to the database that drops large packets.
//!
//! This is the black hole detection of RFC 4821. Behind a wrong MTU a node's heartbeats would pass while
//! its commits and its reads of manifests hang, and nothing would take its shards away.

use std::sync::atomic::{AtomicU32, Ordering};

use crate::Answered;

/// More than the largest packet of a network with jumbo frames holds.
const PADDING_BYTES: usize = 9000;

/// How many statements go unpadded before a padded one.
const UNPADDED_STATEMENTS: u32 = 15;

/// The text that a padded statement sends, and selects back.
pub fn padding() -> String {
    " ".repeat(PADDING_BYTES)
}

#[derive(Default)]
pub struct PaddingSchedule {
    /// The statements since a padded one was last answered.
    statements: AtomicU32,
}

impl PaddingSchedule {
    /// Runs a statement with its padding, which is mostly empty. Once padding is due, every statement
    /// has it until one is answered. So a node behind a black hole falls silent.
    pub async fn run<T>(&self, statement: impl AsyncFnOnce(String) -> Answered<T>) -> Answered<T> {
        if self.statements.fetch_add(1, Ordering::Relaxed) < UNPADDED_STATEMENTS {
            return statement(String::new()).await;
        }
        let answer = statement(padding()).await?;
        self.statements.store(0, Ordering::Relaxed);
        Ok(answer)
    }
}
