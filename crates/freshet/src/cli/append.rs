//! `freshet append`: standard input into a stream, each record once and in order.

use std::io::{BufReader, IsTerminal, stdin};
use std::ops::Range;

use anyhow::Context;
use clap::Args;
use freshet_client::{Ack, Append, Error, Offset, Producer, ProducerConfig};
use freshet_client::{Receipt, Refusal, StreamName};
use indicatif::{HumanCount, ProgressBar};
use rustix::fs::{FileType, fstat};
use serde_json::json;
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::failure::About;
use super::gatherer::Gatherer;
use super::input;
use super::interruptible::InterruptibleInput;
use super::output::{count, progress};
use super::streams::{SettingsFlags, StreamFlags, boundary, look_up};

/// How many records are read ahead while the producer's buffer is full.
const READ_AHEAD: usize = 64;
/// The same while a claim's holder, which has one append in flight, waits for that.
const CLAIM_READ_AHEAD: usize = 1024;
/// The most receipts that are awaited. It is more than a producer's buffer holds, so that the
/// buffer sets the pace.
const UNSETTLED: usize = 1 << 17;

#[derive(Args)]
#[command(mut_group("settings", |group| group.requires("create")))]
pub struct AppendFlags {
    /// Create the stream if it does not exist, with the settings below
    #[arg(long)]
    create: bool,
    /// Close the stream once all of the input is stored
    #[arg(long)]
    close: bool,
    /// Claim the stream first, and fail once another writer has claimed it
    #[arg(long, conflicts_with_all = ["if_next", "trim", "key"])]
    claim: bool,
    /// Store all of the input at once, and only if the stream ends at this `next_offset` or number
    #[arg(long, value_name = "POSITION", value_parser = boundary)]
    if_next: Option<Offset>,
    /// Store all of the input at once, and with it drop all earlier records
    #[arg(long)]
    trim: bool,
    /// Store all of the input at once, unless an append with this key has done so in the last day
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    settings: SettingsFlags,
    #[command(flatten)]
    stream: StreamFlags,
}

/// The beginning of the input, as far as it is known to be durable.
#[derive(Default)]
struct StoredPrefix {
    records: u64,
    /// The range of their offsets. Other writers' records may lie among them.
    offsets: Option<Range<Offset>>,
}

impl StoredPrefix {
    fn add(&mut self, offsets: Range<Offset>) {
        self.records += offsets.end.seq - offsets.start.seq;
        self.offsets.get_or_insert(offsets.clone()).end = offsets.end;
    }
}

pub async fn append(
    AppendFlags { create, close, claim, if_next, trim, key, settings, stream: flags }: AppendFlags,
) -> anyhow::Result<()> {
    let name = &flags.name;
    let client = flags.connection.open().await?;
    let stream = client.stream(name.as_str())?;
    let found = match stream.info().await {
        // A token that may only write is refused `info`, but `create` describes the stream too.
        Err(Error::Refused(Refusal::NotFound) | Error::Rejected { status: 403, .. }) if create => {
            stream.create(settings.settings()).await
        }
        found => found,
    };
    let content_type = found.about(name)?.settings.content_type;
    let cut = if content_type.is_json() { input::values } else { input::lines };
    // The records and the closing are for this stream, and for no later one of the name.
    let last_deletion = look_up(&client, name).await?;
    let stream = stream.pinned_to(last_deletion);
    let mut holder = if claim { Some(stream.claim().await.about(name)?) } else { None };
    let template = Append { content_type: content_type.clone(), ..Append::default() };

    let bar = bar();
    let mut stored = StoredPrefix::default();
    let read_ahead = if claim { CLAIM_READ_AHEAD } else { READ_AHEAD };
    let ((records, inbox), (receipts, settling)) =
        (mpsc::channel(read_ahead), mpsc::channel(UNSETTLED));
    let interruptible = InterruptibleInput::new()?;
    let source = BufReader::new(interruptible.clone());
    let reader = tokio::task::spawn_blocking(move || {
        let take = move |record| records.blocking_send(record).is_ok();
        cut(source, take)
    });
    let whole_input = async { reader.await?.and_then(|()| Ok(interruptible.check()?)) };
    if trim || if_next.is_some() || key.is_some() {
        let bodies = Gatherer::new(inbox).all().await?;
        whole_input.await.context(format!("{name}: stored nothing"))?;
        let mut append = Append { bodies, close, trim, ..template };
        if let Some(key) = &key {
            append = append.with_key(key)?;
        }
        let ack = match if_next {
            Some(next) => stream.append_if(next, append).await,
            None => stream.append_with(append).await,
        };
        ack.about(name)?.offsets().into_iter().for_each(|offsets| stored.add(offsets));
        drop(bar);
        return report(&flags, stored, close);
    }
    let sent = match &mut holder {
        Some(holder) => {
            let note = |ack: Ack, bytes| {
                ack.offsets().into_iter().for_each(|offsets| stored.add(offsets));
                bar.inc(bytes);
                bar.set_message(HumanCount(stored.records).to_string());
            };
            Gatherer::new(inbox).append_as(holder, template, note).await
        }
        None => {
            let config = ProducerConfig {
                last_deletion: Some(last_deletion),
                ..ProducerConfig::of(content_type)
            };
            let sending = send(client.producer(config), name, inbox, receipts);
            tokio::try_join!(sending, settle(settling, &mut stored, &bar)).map(drop)
        }
    };
    drop(bar);
    let records = count(stored.records, "record");
    let so_far = format!("{name}: stopped with the first {records} of the input stored");
    sent.about(&so_far)?;
    whole_input.await.context(so_far)?;
    if close {
        let closed = match &mut holder {
            Some(holder) => {
                holder.append(Append { close: true, ..Append::default() }).await.map(drop)
            }
            None => stream.close().await.map(drop),
        };
        closed.about(format_args!("{name}: stored all {records}, but cannot close"))?;
    }
    report(&flags, stored, close)
}

fn report(flags: &StreamFlags, stored: StoredPrefix, close: bool) -> anyhow::Result<()> {
    let (name, records) = (&flags.name, count(stored.records, "record"));
    let (first, next) = stored.offsets.as_ref().map(|it| (it.start.seq, it.end.seq)).unzip();
    let next_offset = stored.offsets.and_then(|it| it.end.text_to_save());
    flags.format.print(
        json!({
            "stream": name,
            "records": stored.records,
            "first": first,
            "next": next,
            "next_offset": next_offset,
        }),
        format_args!("appended {records} to {name}{}", if close { ", and closed it" } else { "" }),
    )
}

async fn send(
    producer: Producer,
    name: &StreamName,
    mut records: Receiver<Vec<u8>>,
    receipts: Sender<(Receipt, usize)>,
) -> Result<(), Error> {
    while let Some(record) = records.recv().await {
        let bytes = record.len();
        _ = receipts.send((producer.append(name, record).await?, bytes)).await;
    }
    Ok(())
}

async fn settle(
    mut receipts: Receiver<(Receipt, usize)>,
    stored: &mut StoredPrefix,
    bar: &ProgressBar,
) -> Result<(), Error> {
    while let Some((receipt, bytes)) = receipts.recv().await {
        stored.add(receipt.offsets().await?);
        bar.inc(bytes as u64);
        if stored.records.is_multiple_of(1024) || receipts.is_empty() {
            bar.set_message(HumanCount(stored.records).to_string());
        }
    }
    Ok(())
}

fn bar() -> ProgressBar {
    let file = fstat(stdin()).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file());
    let bar = match file.and_then(|file| file.st_size.try_into().ok()) {
        _ if stdin().is_terminal() => {
            eprintln!("Type the records, and end with Ctrl-D.");
            ProgressBar::hidden()
        }
        None => progress("{spinner} {msg} records stored, {bytes} at {bytes_per_sec}", None),
        length => progress("{wide_bar} {msg} records stored, {bytes_per_sec}, {eta} left", length),
    };
    bar.with_message("0")
}
