//! `freshet append`: standard input into a stream, each record once and in order.

use std::io::{BufReader, IsTerminal, stdin};
use std::ops::Range;

use anyhow::Context;
use clap::Args;
use freshet_client::{Append, ConditionalItem, Error, Item, Op, Producer, ProducerConfig};
use freshet_client::{Receipt, Refusal, Seq, StreamName};
use indicatif::{HumanCount, ProgressBar};
use rustix::fs::{FileType, fstat};
use serde_json::json;
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::failure::About;
use super::input;
use super::output::{count, progress};
use super::streams::{SettingsFlags, StreamFlags, look_up};

/// How many records are read ahead while the producer's buffer is full.
const READ_AHEAD: usize = 64;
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
    #[command(flatten)]
    settings: SettingsFlags,
    #[command(flatten)]
    stream: StreamFlags,
}

/// The beginning of the input, as far as it is known to be durable.
#[derive(Default)]
struct StoredPrefix {
    records: u64,
    /// The range of their record numbers. Other writers' records may lie among them.
    numbers: Option<Range<Seq>>,
}

pub async fn append(
    AppendFlags { create, close, settings, stream: flags }: AppendFlags,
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
    let last_deletion = Some(look_up(&client, name).await?);
    let config = ProducerConfig { last_deletion, ..ProducerConfig::of(content_type) };

    let bar = bar();
    let mut stored = StoredPrefix::default();
    let ((records, inbox), (receipts, settling)) =
        (mpsc::channel(READ_AHEAD), mpsc::channel(UNSETTLED));
    let reader = tokio::task::spawn_blocking(move || {
        let take = move |record| records.blocking_send(record).is_ok();
        cut(BufReader::new(stdin().lock()), take)
    });
    let sent = tokio::try_join!(
        send(client.producer(config), name, inbox, receipts),
        settle(settling, &mut stored, &bar),
    );
    drop(bar);
    let records = count(stored.records, "record");
    let so_far = format!("{name}: stopped with the first {records} of the input stored");
    sent.about(&so_far)?;
    reader.await?.context(so_far)?;
    if close {
        let op = Op::Append(Append { close: true, ..Append::default() });
        let item = Item { name: name.clone(), op };
        let mut closed = client
            .batch_with_conditions([ConditionalItem { item, last_deletion, offsets: None }])
            .await;
        closed.remove(0).about(format_args!("{name}: stored all {records}, but cannot close"))?;
    }

    let (first, next) = stored.numbers.map(|numbers| (numbers.start, numbers.end)).unzip();
    flags.format.print(
        json!({ "stream": name, "records": stored.records, "first": first, "next": next }),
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
        let number = receipt.await?;
        stored.records += 1;
        stored.numbers.get_or_insert(number..number).end = number + 1;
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
