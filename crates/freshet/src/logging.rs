//! The log on standard error: lines for people, or JSON for collectors.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, stderr};
use std::panic::PanicHookInfo;

use clap::ValueEnum;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use crate::log_queue::LogQueue;

#[derive(Clone, Copy, Default, PartialEq, Eq, ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    /// One object on each line
    Json,
}

impl LogFormat {
    fn start(self, writer: BoxMakeWriter) {
        let filter = EnvFilter::builder()
            .with_env_var("FRESHET_LOG")
            .with_default_directive(LevelFilter::INFO.into())
            .from_env_lossy();
        // A level that no filter names is skipped with one comparison. Otherwise each of the many
        // traces that h2 has on a request's path would look up its own state.
        let most_verbose = filter.max_level_hint().unwrap_or(LevelFilter::TRACE);
        let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
        // Libraries' debug logs include request headers and SQL parameters, which hold secrets.
        let without_secrets = Targets::new()
            .with_target("freshet", most_verbose)
            .with_target("aws_", LevelFilter::ERROR)
            .with_default(LevelFilter::INFO);
        match self {
            Self::Text => {
                log.with_ansi(stderr().is_terminal()).finish().with(without_secrets).init()
            }
            Self::Json => log.json().flatten_event(true).finish().with(without_secrets).init(),
        }
    }
}

/// The log of this process.
#[derive(Clone, Copy)]
pub enum ProcessLog {
    /// A command waits for each line, which keeps the lines in order with its other output.
    OfCommand,
    /// A node never waits for the log's reader.
    OfNode(LogFormat, LogQueue),
}

impl ProcessLog {
    pub fn start_for_command() -> Self {
        LogFormat::Text.start(BoxMakeWriter::new(stderr));
        Self::OfCommand
    }

    pub fn start_for_node(format: LogFormat) -> Self {
        let queue = LogQueue::start();
        format.start(BoxMakeWriter::new(move || queue));
        let log = Self::OfNode(format, queue);
        // The usual hook would wait for standard error, and so keep the process from ending.
        std::panic::set_hook(Box::new(move |panic| {
            log.write_last_words("", &describe_panic(panic));
            log.finish();
        }));
        log
    }

    /// Says why the process is about to end.
    pub fn log_fatal_error(self, error: &anyhow::Error) {
        self.write_last_words("freshet: ", &format!("{error:#}"));
    }

    fn write_last_words(self, label: &str, words: &str) {
        match self {
            Self::OfCommand => eprintln!("{label}{words}"),
            Self::OfNode(LogFormat::Text, queue) => queue.push(format!("{label}{words}\n").into()),
            Self::OfNode(LogFormat::Json, _) => tracing::error!("{words}"),
        }
    }

    /// Gives the last lines time to be written. Call this before the process ends.
    pub fn finish(self) {
        if let Self::OfNode(_, queue) = self {
            queue.drain();
        }
    }
}

fn describe_panic(panic: &PanicHookInfo) -> String {
    let thread = std::thread::current();
    let words = format!("thread '{}' {panic}", thread.name().unwrap_or_default());
    let backtrace = Backtrace::capture();
    match backtrace.status() {
        BacktraceStatus::Captured => format!("{words}\n{backtrace}"),
        _ => words,
    }
}
