//! The log on standard error: lines for people, or JSON for collectors.

use std::io::{IsTerminal, stderr};

use clap::ValueEnum;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, Default, PartialEq, Eq, ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    /// One object on each line
    Json,
}

impl LogFormat {
    pub fn start(self) {
        let filter = EnvFilter::builder()
            .with_env_var("FRESHET_LOG")
            .with_default_directive(LevelFilter::INFO.into())
            .from_env_lossy();
        // A level that no filter names is skipped with one comparison. Otherwise each of the many
        // traces that h2 has on a request's path would look up its own state.
        let most_verbose = filter.max_level_hint().unwrap_or(LevelFilter::TRACE);
        let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
        // Libraries' debug logs include request headers and SQL parameters, which hold secrets.
        let without_secrets = Targets::new()
            .with_target("freshet", most_verbose)
            .with_target("aws_", LevelFilter::ERROR)
            .with_default(LevelFilter::INFO);
        match self {
            Self::Text => {
                log.with_ansi(stderr().is_terminal()).finish().with(without_secrets).init()
            }
            Self::Json => {
                log.json().flatten_event(true).finish().with(without_secrets).init();
                std::panic::set_hook(Box::new(|panic| tracing::error!("{panic}")));
            }
        }
    }

    /// Says why the process is about to end.
    pub fn log_fatal_error(self, error: &anyhow::Error) {
        match self {
            Self::Text => eprintln!("freshet: {error:#}"),
            Self::Json => tracing::error!("{error:#}"),
        }
    }
}
