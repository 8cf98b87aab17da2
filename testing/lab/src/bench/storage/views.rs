//! `bench views`: the first screens of a product. They are a user's latest chats, the last values of many devices, and
//! a state that has a snapshot.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use freshet_client::{
    Annotate, Append, Bodies, Client, ConditionalItem, ContentType, Item, Meta, Op, Start,
    StreamName, View,
};
use freshet_core::listing::MAX_LIMIT;
use futures::{StreamExt, TryStreamExt, stream};

use super::RigOptions;
use super::rig::Rig;

const LATEST: u64 = 50;
const STATE_KEYS: u64 = 100;
/// A warm figure is the median of so many requests.
const WARM_SAMPLES: usize = 21;
const ITEMS_PER_BATCH: usize = 2000;

#[derive(Args, Debug)]
pub struct ViewsOptions {
    /// One user's chats, of which the latest 50 are asked for
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(LATEST..))]
    chats: u64,
    /// Devices, whose last values are all asked for
    #[arg(long, default_value_t = 100_000)]
    devices: u64,
    /// Updates to a state of 100 keys, which has a snapshot after every 100
    #[arg(long, default_value_t = 100_000)]
    updates: u64,
    #[command(flatten)]
    rig: RigOptions,
}

pub async fn run(ViewsOptions { chats, devices, updates, rig }: ViewsOptions) -> Result<()> {
    rig.run(async |rig| {
        let chat = |number| append(format!("users/ann/{number}"), number, Some(title(number)));
        append_all(&rig.client, (0..chats - LATEST).map(chat)).await?;
        // A change has its time to the millisecond, and owners' clocks may differ by a few.
        tokio::time::sleep(Duration::from_millis(50)).await;
        append_all(&rig.client, (chats - LATEST..chats).map(chat)).await?;
        for reading in 0..2 {
            let device = |number| append(device_name(number), number + reading, None);
            append_all(&rig.client, (0..devices).map(device)).await?;
        }
        let states = [("state_after_100", STATE_KEYS), ("state_after_all", updates)];
        for (name, updates) in states {
            write_state(&rig.client, name, updates).await?;
        }

        rig.settle().await?;
        rig.replace_nodes(rig.nodes).await?;
        rig.settle().await?;
        measure(rig, "latest_chats", WARM_SAMPLES, async |client| {
            latest_chats(client, chats).await
        })
        .await?;
        measure(rig, "last_values", 3, async |client| last_values(client, devices).await).await?;
        for (name, updates) in states {
            measure(rig, name, WARM_SAMPLES, async |client| {
                open_state(client, name, updates).await
            })
            .await?;
        }
        Ok(())
    })
    .await
}

/// Notes how long `ask` takes the first time, and then usually.
async fn measure(
    rig: &mut Rig,
    label: &str,
    samples: usize,
    ask: impl AsyncFn(&Client) -> Result<()>,
) -> Result<()> {
    let mut times = Vec::new();
    for _ in 0..=samples {
        let began = Instant::now();
        ask(&rig.client).await?;
        times.push(began.elapsed().as_secs_f64() * 1e3);
    }
    rig.note(format!("{label}_cold_ms"), times.remove(0));
    times.sort_by(f64::total_cmp);
    rig.note(format!("{label}_warm_ms"), times[samples / 2]);
    Ok(())
}

fn title(chat: u64) -> Meta {
    format!(r#"{{"title":"The chat with the number {chat}","unread":true}}"#)
        .parse()
        .expect("it is small")
}

fn device_name(number: u64) -> String {
    format!("devices/{number:09}")
}

fn append(name: String, value: u64, meta: Option<Meta>) -> ConditionalItem {
    let append = Append {
        content_type: ContentType::JSON,
        bodies: Bodies::new(&[value.to_string()]).expect("it is small"),
        or_create: Some(Default::default()),
        ..Append::default()
    };
    let item = Item { name: StreamName::new(&name).expect("a plain name"), op: Op::Append(append) };
    ConditionalItem { annotate: Annotate { meta, snapshot: None }.into_term(), ..item.into() }
}

async fn append_all(client: &Client, items: impl Iterator<Item = ConditionalItem>) -> Result<()> {
    let batches = stream::iter(items).chunks(ITEMS_PER_BATCH);
    let results = batches.map(|items| client.batch_with_conditions(items)).buffer_unordered(8);
    Ok(results.flat_map(stream::iter).try_for_each(async |_| Ok(())).await?)
}

async fn latest_chats(client: &Client, chats: u64) -> Result<()> {
    let view = View { with_meta: true, is_ordered: true, ..View::default() };
    let page = client.view("users/ann/", None, LATEST as usize, view).await?;
    ensure!(page.streams.len() as u64 == LATEST, "the view has {} chats", page.streams.len());
    for stream in page.streams {
        let number: u64 = stream.listed.name.as_str()["users/ann/".len()..].parse()?;
        ensure!(
            number >= chats - LATEST && stream.meta == Some(title(number)),
            "it has {stream:?}"
        );
    }
    Ok(())
}

async fn last_values(client: &Client, devices: u64) -> Result<()> {
    let (mut after, mut number) = (None, 0);
    loop {
        let view = View { with_last: true, ..View::default() };
        let page = client.view("devices/", after, MAX_LIMIT, view).await?;
        for stream in page.streams {
            let is_right = stream.listed.name.as_str() == device_name(number)
                && stream.last == Some((number + 1).to_string().into());
            ensure!(is_right, "device {number} is {stream:?}");
            number += 1;
        }
        after = page.next_after;
        if after.is_none() {
            ensure!(number == devices, "the view has {number} devices");
            return Ok(());
        }
    }
}

/// Update N sets the key N mod 100 to N. Each snapshot is followed by the next 100 updates.
async fn write_state(client: &Client, name: &str, updates: u64) -> Result<()> {
    let stream = client.stream(name)?;
    stream.create(ContentType::JSON).await?;
    let round = |first| {
        let append = Append {
            content_type: ContentType::JSON,
            bodies: state_round(first),
            ..Append::default()
        };
        let annotate =
            Annotate { meta: None, snapshot: Some(freshet_client::SnapshotMark::FirstRecord) };
        let item = Item { name: stream.name().clone(), op: Op::Append(append) };
        ConditionalItem { annotate: annotate.into_term(), ..item.into() }
    };
    let rounds = Vec::from_iter((0..updates).step_by(STATE_KEYS as usize));
    for rounds in rounds.chunks(100) {
        for result in client.batch_with_conditions(rounds.iter().copied().map(round)).await {
            result?;
        }
    }
    Ok(())
}

/// The snapshot before update `first`, and the updates from there on.
fn state_round(first: u64) -> Bodies {
    let snapshot = format!("{:?}", Vec::from_iter(first.saturating_sub(STATE_KEYS)..first));
    let updates = (first..first + STATE_KEYS).map(|it| format!("[{},{it}]", it % STATE_KEYS));
    Bodies::new(&Vec::from_iter([snapshot].into_iter().chain(updates))).expect("they are small")
}

async fn open_state(client: &Client, name: &str, updates: u64) -> Result<()> {
    let chunk = client.stream(name)?.read(Start::Snapshot).await?;
    let expected = state_round((updates - 1) / STATE_KEYS * STATE_KEYS);
    ensure!(chunk.is_up_to_date() && chunk.bodies().eq(expected.iter()), "{name} has {chunk:?}");
    Ok(())
}
