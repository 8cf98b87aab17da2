//! Progress bars for the long phases of a benchmark.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Shows a phase of `steps` steps. Off a terminal, it only says that the phase has begun.
pub fn progress(phase: &'static str, steps: u64) -> ProgressBar {
    let template = "{prefix:<28} {wide_bar} {human_pos}/{human_len} {elapsed} {msg}";
    let style = ProgressStyle::with_template(template).expect("a fixed template");
    let bar = ProgressBar::new(steps).with_style(style).with_prefix(phase);
    if bar.is_hidden() {
        eprintln!("{phase}");
    }
    bar.with_finish(ProgressFinish::Abandon)
}

pub async fn wait(phase: &'static str, duration: Duration) {
    let (bar, end) = (progress(phase, duration.as_secs()), tokio::time::Instant::now() + duration);
    while tokio::time::timeout_at(end, tokio::time::sleep(Duration::from_secs(1))).await.is_ok() {
        bar.inc(1);
    }
}
