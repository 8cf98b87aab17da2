//! `freshet read` and `freshet tail`: a stream's records on standard output.

use std::io::{BufWriter, IsTerminal, Write, stdout};
use std::time::SystemTime;

use clap::Args;
use freshet_client::{Chunk, Error, Offset, Start, Timestamp};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use indicatif::ProgressBar;
use rustix::fs::{FileType, fstat};

use super::failure::About;
use super::output::{progress, stdout_closed};
use super::records::records;
use super::streams::{StreamFlags, instant, position};

#[derive(Args)]
pub struct ReadFlags {
    /// Begin at a `next_offset` that --json has printed, or at the record with this number
    #[arg(long, value_name = "POSITION", group = "start", value_parser = position)]
    from: Option<Offset>,
    /// Begin this many records before the end
    #[arg(short = 'n', long, value_name = "COUNT", group = "start")]
    last: Option<u64>,
    /// Begin at a time, such as 2030-01-31T12:00:00Z, or this long ago, such as 15m
    #[arg(long, value_name = "WHEN", group = "start", value_parser = since)]
    since: Option<Timestamp>,
    /// Stop after this many records
    #[arg(long, value_name = "COUNT")]
    limit: Option<u64>,
    #[command(flatten)]
    stream: StreamFlags,
}

pub fn since(text: &str) -> Result<Timestamp, &'static str> {
    let Ok(ago) = humantime::parse_duration(text) else {
        return instant(text).map_err(|_| "give a time such as 2030-01-31T12:00:00Z, or 15m");
    };
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Ok(Timestamp(0) + now.saturating_sub(ago))
}

pub async fn read(flags: ReadFlags) -> anyhow::Result<()> {
    let chunks = flags.stream.open().await?.replay(flags.start().unwrap_or(Start::Oldest));
    // Show a bar only when writing to a file. Otherwise the records may reach the same terminal.
    let bar = if fstat(stdout()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file()) {
        progress("{wide_bar} {human_pos} of {human_len} records, {eta} left", None)
    } else {
        ProgressBar::hidden()
    };
    flags.print(chunks, bar).await
}

pub async fn tail(flags: ReadFlags) -> anyhow::Result<()> {
    let chunks = flags.stream.open().await?.tail(flags.start().unwrap_or(Start::Last(10)));
    tokio::select! {
        printed = flags.print(chunks, ProgressBar::hidden()) => printed,
        () = stdout_closed() => Ok(()),
    }
}

impl ReadFlags {
    fn start(&self) -> Option<Start> {
        let at = self.from.map(Start::from);
        at.or(self.last.map(Start::Last)).or(self.since.map(Start::Time))
    }

    async fn print(
        &self,
        mut chunks: BoxStream<'_, Result<Chunk, Error>>,
        bar: ProgressBar,
    ) -> anyhow::Result<()> {
        let mut out = BufWriter::with_capacity(64 << 10, stdout());
        let mut wanted = self.limit.unwrap_or(u64::MAX);
        let mut in_mid_line = false;
        while let Some(chunk) = chunks.try_next().await.about(&self.stream.name)? {
            bar.set_length(bar.position() + wanted.min(chunk.info.next - chunk.start));
            let count = wanted.min(chunk.end() - chunk.start);
            let json = chunk.info.settings.content_type.is_json();
            for record in records(&chunk.spans).take(count as usize) {
                match (self.stream.format.json, json) {
                    (true, _) => record.write_described(&mut out, "", chunk.info.id, json)?,
                    (false, true) => record.write_value(&mut out).and_then(|()| writeln!(out))?,
                    (false, false) => {
                        out.write_all(record.body)?;
                        in_mid_line = !record.body.ends_with(b"\n");
                    }
                }
            }
            out.flush()?;
            bar.inc(count);
            wanted -= count;
            if wanted == 0 {
                break;
            }
        }
        if in_mid_line && stdout().is_terminal() {
            writeln!(out)?;
        }
        Ok(out.flush()?)
    }
}
