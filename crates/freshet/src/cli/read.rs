//! `freshet read` and `freshet tail`: a stream's records on standard output.

use std::io::{BufWriter, IsTerminal, Write, stdout};
use std::num::NonZeroU64;
use std::time::SystemTime;

use clap::Args;
use freshet_client::{Chunk, Error, Offset, Paging, Start, Timestamp};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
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

#[derive(Args)]
pub struct RangeFlags {
    /// End before this `next_offset`, or before the record with this number
    #[arg(long, value_name = "POSITION", value_parser = position)]
    before: Option<Offset>,
    /// End before the first record from this time, or from this long ago
    #[arg(long, value_name = "WHEN", value_parser = since, conflicts_with = "last")]
    until: Option<Timestamp>,
    /// Stop before the record that would bring the total beyond this many bytes, but give at least one
    #[arg(long, value_name = "BYTES")]
    max_bytes: Option<NonZeroU64>,
    /// Print the newest record first
    #[arg(long)]
    backwards: bool,
    #[command(flatten)]
    read: ReadFlags,
}

pub fn since(text: &str) -> Result<Timestamp, &'static str> {
    let Ok(ago) = humantime::parse_duration(text) else {
        return instant(text).map_err(|_| "give a time such as 2030-01-31T12:00:00Z, or 15m");
    };
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Ok(Timestamp(0) + now.saturating_sub(ago))
}

pub async fn read(range: RangeFlags) -> anyhow::Result<()> {
    let RangeFlags { before, until, max_bytes, backwards, read: flags } = range;
    let limit = flags.limit.map(|limit| NonZeroU64::new(limit).unwrap_or(NonZeroU64::MIN));
    let paging = Paging { before, until, limit, max_bytes, backwards };
    let (stream, from) = (flags.stream.open().await?, flags.start().unwrap_or(Start::Oldest));
    let chunks = match paging == Paging::default() {
        true => stream.replay(from),
        false => stream.pages(from, paging).map_ok(|page| page.chunk).boxed(),
    };
    // Show a bar only when writing to a file. Otherwise the records may reach the same terminal.
    let bar = if fstat(stdout()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file()) {
        progress("{wide_bar} {human_pos} of {human_len} records, {eta} left", None)
    } else {
        ProgressBar::hidden()
    };
    flags.print(chunks, paging, bar).await
}

pub async fn tail(flags: ReadFlags) -> anyhow::Result<()> {
    let chunks = flags.stream.open().await?.tail(flags.start().unwrap_or(Start::Last(10)));
    tokio::select! {
        printed = flags.print(chunks, Paging::default(), ProgressBar::hidden()) => printed,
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
        paging: Paging,
        bar: ProgressBar,
    ) -> anyhow::Result<()> {
        let mut out = BufWriter::with_capacity(64 << 10, stdout());
        let limit = self.limit.unwrap_or(u64::MAX);
        let mut wanted = limit;
        let mut room = paging.max_bytes.map_or(u64::MAX, NonZeroU64::get);
        let (mut in_mid_line, mut is_done) = (false, false);
        while let Some(chunk) = chunks.try_next().await.about(&self.stream.name)? {
            let end = paging.before.map_or(chunk.info.next, |it| it.seq.min(chunk.info.next));
            let left =
                if paging.backwards { chunk.end() - chunk.info.first } else { end - chunk.start };
            bar.set_length(bar.position() + wanted.min(left));
            let json = chunk.info.settings.content_type.is_json();
            let mut records = Vec::from_iter(records(&chunk.spans));
            if paging.backwards {
                records.reverse();
            }
            let wanted_before = wanted;
            for record in records {
                let bytes = (record.headers.packed().len() + record.body.len()) as u64;
                if wanted == 0 || bytes > room && wanted < limit {
                    is_done = true;
                    break;
                }
                (wanted, room) = (wanted - 1, room.saturating_sub(bytes));
                match (self.stream.format.json, json) {
                    (true, _) => {
                        record.write_described(&mut out, "", |seq| chunk.info.offset(seq), json)?
                    }
                    (false, true) => record.write_value(&mut out).and_then(|()| writeln!(out))?,
                    (false, false) => {
                        out.write_all(record.body)?;
                        in_mid_line = !record.body.ends_with(b"\n");
                    }
                }
            }
            out.flush()?;
            bar.inc(wanted_before - wanted);
            if is_done || wanted == 0 {
                break;
            }
        }
        if in_mid_line && stdout().is_terminal() {
            writeln!(out)?;
        }
        Ok(out.flush()?)
    }
}
