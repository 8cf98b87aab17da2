//! Where a benchmark's report goes: to the terminal, to JSON, and to a file.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use serde_json::Value;

use super::figures::{Figures, print_figures};
use super::report::{Report, Timeline};

/// Where a report goes.
#[derive(Args, Debug)]
pub struct Output {
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// Begin with a line for each second
    #[arg(long)]
    timeline: bool,
    /// Keep the whole histograms in this file, for `bench merge`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

impl Output {
    /// Prints a report and some further figures, and then fails if an answer was wrong.
    pub fn publish(&self, report: &Report, mut further: Figures) -> anyhow::Result<()> {
        if self.timeline {
            println!("{}", Timeline(&report.tally));
        }
        print!("{report}");
        print_figures(&further);
        if let Some(file) = &self.save {
            fs::write(file, serde_json::to_vec(report)?)
                .with_context(|| format!("writing {}", file.display()))?;
        }
        if self.json {
            further.append(&mut report.json());
            println!("{}", Value::from(further));
        }
        report.tally.verdict()
    }
}
