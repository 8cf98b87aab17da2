//! A few real producers of npm's `@durable-streams/client`, beside the load's model of them.
//!
//! They run in Node.js, with the package that `testing/conformance/` has installed. A machine without
//! either does without them, and the report says so.

use std::fmt;
use std::ops::AddAssign;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::process::{Child, Command};

use crate::{ClientKind, Plan, Workload};

const PRODUCERS: usize = 4;
const PACKAGE: &str = "node_modules/@durable-streams/client";
/// The variable that names the directory in which the package is installed.
const DIRECTORY_VARIABLE: &str = "FRESHET_NPM_DIR";

/// What became of the real producers' records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NpmTally {
    pub producers: u64,
    pub sent: u64,
    pub stored: u64,
    /// How many of their appends got a 429 or 503.
    pub refused: u64,
    pub wrong: Vec<String>,
    /// Why they were not run.
    pub absent: Option<String>,
}

/// The process that runs the producers, or why there is none.
pub struct NpmProducers(Result<Child>);

impl NpmProducers {
    /// Starts them, if the plan has a steady load of stock clients.
    pub fn start(plan: &Plan, urls: &[String]) -> Option<Self> {
        let is_wanted =
            plan.workload == Workload::Steady && plan.clients.contains(&ClientKind::Stock);
        is_wanted.then(|| Self(spawn(plan, urls)))
    }

    /// Stops them, and waits until they have read their streams back.
    pub async fn finish(self) -> NpmTally {
        let outcome = match self.0 {
            Ok(child) => tally_of(child).await,
            Err(why) => {
                return NpmTally { absent: Some(format!("{why:#}")), ..NpmTally::default() };
            }
        };
        let failed = |error| vec![format!("npm's producers failed: {error:#}")];
        outcome.unwrap_or_else(|error| NpmTally { wrong: failed(error), ..NpmTally::default() })
    }
}

fn spawn(plan: &Plan, urls: &[String]) -> Result<Child> {
    let usual = concat!(env!("CARGO_MANIFEST_DIR"), "/../conformance");
    let directory = PathBuf::from(std::env::var_os(DIRECTORY_VARIABLE).unwrap_or(usual.into()));
    ensure!(directory.join(PACKAGE).exists(), "set {DIRECTORY_VARIABLE} to where {PACKAGE} is");
    let authorization = |producer| {
        let token = plan.tokens.iter().cycle().nth(producer)?;
        token.header().to_str().ok().map(str::to_owned)
    };
    let tokens = Vec::from_iter((0..PRODUCERS).map(authorization));
    let name = format!("npm-{:x}-{}", plan.seed, plan.share.index);
    Command::new("node")
        .args(["--input-type=module", "--eval", include_str!("npm.mjs")])
        .env(
            "FRESHET_LAB_PLAN",
            json!({ "urls": urls, "tokens": tokens, "name": name }).to_string(),
        )
        .current_dir(directory)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("starting node")
}

/// Waiting closes the process's standard input, which tells it to stop.
async fn tally_of(child: Child) -> Result<NpmTally> {
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "node ended with {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

impl AddAssign for NpmTally {
    fn add_assign(&mut self, other: Self) {
        self.producers += other.producers;
        self.sent += other.sent;
        self.stored += other.stored;
        self.refused += other.refused;
        self.wrong.extend(other.wrong);
        self.absent = self.absent.take().or(other.absent);
    }
}

impl fmt::Display for NpmTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { producers, sent, stored, refused, .. } = self;
        write!(f, "npm: {producers} real producers, {sent} records, {} lost", sent - stored)?;
        write!(f, ", refused {refused}")?;
        self.absent.iter().try_for_each(|why| write!(f, " (NOT RUN: {why})"))
    }
}
