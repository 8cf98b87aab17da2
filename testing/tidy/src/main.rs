//! Prints every violation in the repository that holds the current directory, sorted by file.

use std::env;
use std::process::ExitCode;

use anyhow::{Context, Result};
use freshet_tidy::{Repository, checks};

fn main() -> Result<ExitCode> {
    let directory = env::current_dir()?;
    let root = directory.ancestors().find(|ancestor| ancestor.join("crates").is_dir());
    let repository = Repository::read(root.context("run this inside the repository")?)?;
    let mut violations = Vec::new();
    for check in checks::ALL {
        violations.extend(check(&repository)?);
    }
    violations.sort();
    for violation in &violations {
        println!("{violation}");
    }
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
