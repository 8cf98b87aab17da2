//! What the clients observed in a run: its history, and any wrong answers.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use freshet_checker::{Micros, Operation};

/// An operation, and the node that it was sent to.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Attempt {
    #[serde(flatten)]
    pub op: Operation,
    pub via: usize,
}

#[derive(Default)]
pub struct Observations {
    pub attempts: Vec<Attempt>,
    /// When a node said that stored data is damaged, and in which words.
    pub damage: Vec<(Micros, String)>,
    /// Answers that the protocol has no place for, and streams that could not be read in the end.
    pub wrongs: Vec<String>,
}

impl Observations {
    pub fn by_stream(&self) -> impl Iterator<Item = Vec<&Attempt>> {
        let mut streams = HashMap::<&str, Vec<_>>::new();
        for attempt in &self.attempts {
            streams.entry(&attempt.op.stream).or_default().push(attempt);
        }
        streams.into_values()
    }

    /// Writes each attempt as a line of JSON.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        for attempt in &self.attempts {
            serde_json::to_writer(&mut file, attempt)?;
            writeln!(file)?;
        }
        Ok(file.flush()?)
    }
}
