//! `freshet read` and `freshet tail`: a stream's records on standard output.

use std::io::{self, BufWriter, IsTerminal, Write, stdout};
use std::time::SystemTime;

use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use freshet_client::{Chunk, Error, Headers, Record, Seq, Start, Timestamp};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use indicatif::ProgressBar;
use rustix::fs::{FileType, fstat};
use serde_json::Value;

use super::failure::About;
use super::output::{progress, stdout_closed};
use super::streams::{StreamFlags, instant};

#[derive(Args)]
pub struct ReadFlags {
    /// Begin at the record with this number
    #[arg(long, value_name = "NUMBER", group = "start")]
    from: Option<u64>,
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

fn since(text: &str) -> Result<Timestamp, &'static str> {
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
        let at = self.from.map(|number| Start::At(Seq(number)));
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
            for record in records(&chunk).take(count as usize) {
                match (self.stream.format.json, json) {
                    (true, _) => record.write_described(&mut out, json)?,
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

struct PrintedRecord<'a> {
    number: u64,
    timestamp: Timestamp,
    headers: Headers<'a>,
    body: &'a [u8],
}

fn records(chunk: &Chunk) -> impl Iterator<Item = PrintedRecord<'_>> {
    chunk.spans.iter().flat_map(|span| {
        let numbered = (span.first.0..).zip(span.bodies.records());
        numbered.map(|(number, Record { headers, body })| PrintedRecord {
            number,
            timestamp: span.timestamp,
            headers,
            body,
        })
    })
}

impl PrintedRecord<'_> {
    /// Writes a JSON record on one line. In valid JSON, line breaks are only white space.
    fn write_value(&self, out: &mut impl Write) -> io::Result<()> {
        let lines = self.body.split(|byte| matches!(byte, b'\n' | b'\r'));
        lines.map(<[u8]>::trim_ascii).try_for_each(|line| out.write_all(line))
    }

    /// Writes the record as a JSON object, with the field names of a read with `format=records`.
    fn write_described(&self, out: &mut impl Write, json: bool) -> io::Result<()> {
        write!(out, r#"{{"seq":{},"timestamp_ms":{},"#, self.number, self.timestamp.0)?;
        if !self.headers.is_empty() {
            write!(out, r#""headers":{},"#, serde_json::to_string(&self.headers)?)?;
        }
        match str::from_utf8(self.body) {
            _ if json => write!(out, r#""json":"#).and_then(|()| self.write_value(out))?,
            Ok(text) => write!(out, r#""text":{}"#, Value::from(text))?,
            Err(_) => write!(out, r#""base64":"{}""#, BASE64_STANDARD.encode(self.body))?,
        }
        writeln!(out, "}}")
    }
}
