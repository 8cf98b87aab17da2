//! Creates a population through the batch call, so that the nodes write and compact it as they would any other.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use freshet_client::{
    Answer, Append, Bodies, Client, Config, ContentType, Expiry, Item, Op, ProducerId, Seq, Stamp,
    Token,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::calls::create;
use super::population::{Kind, Population};
use crate::Share;

const STREAMS_PER_BATCH: u64 = 6_000;
const BURSTS_PER_BATCH: u64 = 400;
/// A history is written in this many appends, spread evenly over the seeding, so it lies in runs of every age.
const BURSTS_PER_HISTORY: u64 = 12;
const OLD_ANSWERS_TTL: Expiry = Expiry::Idle { seconds: 86_400 };
const PATIENCE: Duration = Duration::from_secs(300);

/// Writes one share of the population, and checks every answer. Tells `progress` of each batch's streams.
pub async fn seed(
    population: Population,
    share: Share,
    urls: &[String],
    token: Option<Token>,
    batches_in_flight: usize,
    progress: impl Fn(u64),
) -> Result<()> {
    let config = Config { token, patience: PATIENCE, ..Config::default() };
    // A node reads each connection on one thread.
    let clients = (0..4).map(|_| Client::connect_with(urls, config.clone()));
    let clients = futures::future::try_join_all(clients).await?;
    let streams = part(0..population.streams, share.index, share.count);
    let users = part(0..population.histories, share.index, share.count);
    let batches = (streams.end - streams.start).div_ceil(STREAMS_PER_BATCH * BURSTS_PER_HISTORY);
    let batches = batches.max((users.end - users.start).div_ceil(BURSTS_PER_BATCH));
    for burst in 0..BURSTS_PER_HISTORY {
        let streams = part(streams.clone(), burst, BURSTS_PER_HISTORY);
        let write = |batch: u64| {
            let [streams, users] = [&streams, &users].map(|all| part(all.clone(), batch, batches));
            let client = clients[batch as usize % clients.len()].clone();
            tokio::spawn(async move {
                let creates = streams.clone().filter_map(|stream| idle(population, stream));
                let bursts = users.map(|user| burst_of(population, user, burst));
                store(&client, creates.chain(bursts).collect()).await?;
                anyhow::Ok(streams.end - streams.start)
            })
        };
        let mut written = stream::iter(0..batches).map(write).buffer_unordered(batches_in_flight);
        while let Some(count) = written.try_next().await? {
            progress(count?);
        }
    }
    Ok(())
}

/// One of `count` nearly equal parts of `whole`.
fn part(whole: Range<u64>, index: u64, count: u64) -> Range<u64> {
    let bound = |index| whole.start + (whole.end - whole.start) * index / count;
    bound(index)..bound(index + 1)
}

/// The create of an idle stream, and the stream's length then. A history is created by its first burst instead.
fn idle(population: Population, stream: u64) -> Option<(Item, Seq)> {
    let op = match Kind::of(stream) {
        Kind::Chat if population.is_history(stream) => return None,
        Kind::Chat | Kind::Device => create(Expiry::Never, false),
        Kind::Answer => create(OLD_ANSWERS_TTL, true),
    };
    Some((Item { name: population.idle_name(stream), op }, Seq(0)))
}

fn burst_of(population: Population, user: u64, burst: u64) -> (Item, Seq) {
    let (stream, messages) = population.history_of(user);
    let (numbers, content) =
        (part(0..messages, burst, BURSTS_PER_HISTORY), population.content(stream));
    let records = Vec::from_iter(numbers.clone().map(|number| content.record(number)));
    let producer = ProducerId::new("seeding").expect("a valid ID");
    let append = Append {
        content_type: ContentType::JSON,
        bodies: Bodies::new(&records).expect("small records"),
        stamp: Some(Stamp { producer, epoch: 0, counter: burst }),
        or_create: (burst == 0).then_some(Expiry::Never),
        ..Append::default()
    };
    (Item { name: population.idle_name(stream), op: Op::Append(append) }, Seq(numbers.end))
}

async fn store(client: &Client, (items, lengths): (Vec<Item>, Vec<Seq>)) -> Result<()> {
    let names = Vec::from_iter(items.iter().map(|item| item.name.clone()));
    for ((result, length), name) in client.batch(items).await.into_iter().zip(lengths).zip(names) {
        match result {
            // A create that was sent twice finds its own stream.
            Ok(Answer::Created(info) | Answer::Found(info)) if info.next == length => {}
            Ok(Answer::Appended(ack))
                if ack.records.as_ref().is_some_and(|it| it.end == length) => {}
            other => bail!("seeding {name} up to {length} gave {other:?}"),
        }
    }
    Ok(())
}
