//! What the commands print: results on standard output, and progress only to a terminal.

use std::fmt::Display;
use std::io::{self, Write, stdout};
use std::process::ExitCode;

use clap::Args;
use clap_complete::Shell;
use freshet_client::Timestamp;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;

use crate::timing;

#[derive(Args, Clone, Copy)]
pub struct OutputFormat {
    /// Print JSON, one value on each line
    #[arg(long, global = true)]
    pub json: bool,
}

impl OutputFormat {
    /// Unlike `println!`, this does not panic when the pipe is closed.
    pub fn print(self, json: impl Display, text: impl Display) -> anyhow::Result<()> {
        Ok(if self.json { writeln!(stdout(), "{json}") } else { writeln!(stdout(), "{text}") }?)
    }
}

/// A bar on standard error, if that is a terminal. It vanishes when it is dropped.
pub fn progress(template: &str, length: Option<u64>) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("templates are fixed");
    let bar = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(timing::REDRAW_PROGRESS_EVERY);
    }
    bar
}

/// Runs `work`, and meanwhile shows what `describe` says on standard error. A terminal gets one line
/// that changes, and a log gets a line now and then.
pub async fn with_progress<T>(work: impl Future<Output = T>, describe: impl Fn() -> String) -> T {
    let bar = progress("{spinner} {elapsed} {msg}", None);
    let show = async {
        loop {
            if bar.is_hidden() {
                tokio::time::sleep(timing::LOG_PROGRESS_EVERY).await;
                eprintln!("{}", describe());
            } else {
                tokio::time::sleep(timing::REDRAW_PROGRESS_EVERY).await;
                bar.set_message(describe());
            }
        }
    };
    tokio::select! {
        result = work => result,
        never = show => never,
    }
}

/// Resolves when nobody reads standard output any more, which a write might never find out.
pub async fn stdout_closed() {
    let watch = || {
        let out = stdout();
        // A pipe's errors are reported whether or not they are asked for.
        let mut watched = [PollFd::new(&out, PollFlags::empty())];
        rustix::io::retry_on_intr(|| poll(&mut watched, None)).is_ok()
            && watched[0].revents().intersects(PollFlags::ERR | PollFlags::HUP)
    };
    if !tokio::task::spawn_blocking(watch).await.unwrap_or(false) {
        std::future::pending().await
    }
}

/// An upper bound on the bytes of standard output that wait for their reader in this machine's kernel.
pub fn unread_stdout_bytes() -> u64 {
    match fstat(stdout()).map(|it| FileType::from_raw_mode(it.st_mode)) {
        Ok(FileType::Fifo) => ioctl_fionread(stdout()).unwrap_or(u64::MAX),
        #[cfg(target_os = "linux")]
        Ok(FileType::Socket) => unread_socket_bytes().unwrap_or(u64::MAX),
        _ => 0,
    }
}

/// The size of the send queue of standard output, with the kernel's overhead. A Unix socket keeps data
/// there until it is read. `None` if the reader has gone, since that empties the queue too.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix has no function for this ioctl")]
fn unread_socket_bytes() -> Option<u64> {
    use rustix::ioctl::{Getter, Opcode, ioctl};

    let out = stdout();
    // SAFETY: on a socket this is SIOCOUTQ, which writes one `int`.
    let queued = unsafe { ioctl(&out, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) };
    let mut watched = [PollFd::new(&out, PollFlags::empty())];
    let has_reader = poll(&mut watched, Some(&Default::default())) == Ok(0);
    u64::try_from(queued.ok()?).ok().filter(|_| has_reader)
}

pub fn time(time: Timestamp) -> String {
    freshet_core::rfc3339::write(time)
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Lines whose cells are padded into columns.
pub fn table<const N: usize>(rows: &[[String; N]]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}

pub fn print_completions(shell: Shell, mut command: clap::Command) -> ExitCode {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "freshet", &mut script);
    let printed: io::Result<()> = stdout().write_all(&script);
    printed.map_or_else(|error| super::failure::report(&error.into()), |()| ExitCode::SUCCESS)
}
