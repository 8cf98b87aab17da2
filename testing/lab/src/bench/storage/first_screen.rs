//! `bench first-screen`: what an application reads when a user comes back, with nothing of it cached.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use freshet_client::{
    Answer, Append, Bodies, Client, ContentType, Expiry, Item, Op, Seq, Start, StreamName,
};
use freshet_load::{Content, Latencies, Sizes, scattered_name};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::progress::progress;
use super::rig::Rig;
use super::{RigOptions, probe};

const ITEMS_PER_BATCH: u64 = 2_000;
const BATCHES_IN_FLIGHT: usize = 16;

#[derive(Args, Debug)]
pub struct FirstScreenOptions {
    /// What to time
    #[arg(value_enum, required = true)]
    screens: Vec<Screen>,
    /// Users
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    users: u64,
    /// Streams of each user
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    streams: u64,
    /// Records of each stream, of which no two are in one checkpoint
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    turns: u64,
    /// Requests a second, each for another user
    #[arg(long, default_value_t = 10.0)]
    rate: f64,
    /// Requests to time
    #[arg(long, default_value_t = 100)]
    samples: u64,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Screen {
    /// All records of one stream
    Read,
    /// A listing of a user's streams
    List,
}

#[derive(Clone, Copy)]
struct Users {
    seed: u64,
    users: u64,
    streams: u64,
    turns: u64,
}

pub async fn run(options: FirstScreenOptions) -> Result<()> {
    let FirstScreenOptions { screens, users, streams, turns, rate, samples, mut rig } = options;
    ensure!(samples <= users, "each request needs a user of its own");
    rig.own.node_flags.push("--checkpoint-every=3s".to_owned());
    rig.run(async |rig| {
        let all = Users { seed: rig.seed, users, streams, turns };
        all.fill(rig).await?;
        for screen in screens {
            // By then the idle nodes have let go of all but their filters.
            rig.settle().await?;
            sleep(rig.calm_for * 2).await;
            let (gauges, before) = (rig.gauges().await?, rig.stats().await?);
            let name = format!("{screen:?}").to_lowercase();
            let latencies = all.time(&rig.client, screen, samples, rate).await?;
            let after = rig.stats().await?;
            rig.note(format!("{name}_runs_per_shard"), gauges.runs as f64 / gauges.shards as f64);
            rig.note_latencies(&name, &latencies);
            rig.note(format!("{name}_p90_ms"), latencies.percentile_ms(90.0));
            rig.note(format!("{name}_gets_each"), (after.get - before.get) as f64 / samples as f64);
            let kilobytes = (after.bytes_out - before.bytes_out) as f64 / 1e3;
            rig.note(format!("{name}_kb_got_each"), kilobytes / samples as f64);
        }
        Ok(())
    })
    .await
}

impl Users {
    fn prefix(user: u64) -> String {
        format!("{}/", scattered_name("user", user))
    }

    fn name(user: u64, stream: u64) -> StreamName {
        StreamName::new(&format!("{}{stream:07}", Self::prefix(user))).expect("a plain name")
    }

    fn record(self, user: u64, stream: u64, turn: u64) -> Vec<u8> {
        Content::new(self.seed, user * self.streams + stream, Sizes::Messages).record(turn)
    }

    async fn fill(self, rig: &mut Rig) -> Result<()> {
        let (bar, count) = (progress("Writing turns", self.turns), self.users * self.streams);
        for turn in 0..self.turns {
            let send = |first: u64| {
                let (client, numbers) =
                    (rig.client.clone(), first..count.min(first + ITEMS_PER_BATCH));
                tokio::spawn(async move {
                    let items = Vec::from_iter(numbers.map(|number| self.append(number, turn)));
                    for answer in client.batch(items).await {
                        let expected = Some(Seq(turn)..Seq(turn + 1));
                        let is_right =
                            matches!(&answer, Ok(Answer::Appended(it)) if it.records == expected);
                        ensure!(is_right, "turn {turn} gave {answer:?}");
                    }
                    Ok(())
                })
            };
            let batches = stream::iter((0..count).step_by(ITEMS_PER_BATCH as usize));
            let mut answers = batches.map(send).buffer_unordered(BATCHES_IN_FLIGHT);
            while let Some(answer) = answers.try_next().await? {
                answer?;
            }
            while rig.gauges().await?.unchecked_bytes > 0 {
                sleep(Duration::from_millis(100)).await;
            }
            bar.inc(1);
        }
        Ok(())
    }

    fn append(self, number: u64, turn: u64) -> Item {
        let (user, stream) = (number / self.streams, number % self.streams);
        let name = Self::name(user, stream);
        let op = Op::Append(Append {
            content_type: ContentType::JSON,
            bodies: Bodies::one(&self.record(user, stream, turn)).expect("it is small"),
            or_create: Some(Expiry::Never),
            ..Append::default()
        });
        Item { name, op }
    }

    async fn time(
        self,
        client: &Client,
        screen: Screen,
        samples: u64,
        rate: f64,
    ) -> Result<Latencies> {
        let (bar, every) =
            (progress("Timing requests", samples), Duration::from_secs_f64(1.0 / rate));
        probe::time_every(every, samples, &bar, async |user| match screen {
            Screen::Read => self.read(client, user).await,
            Screen::List => self.list(client, user).await,
        })
        .await
    }

    async fn read(self, client: &Client, user: u64) -> Result<()> {
        let stream = user % self.streams;
        let name = Self::name(user, stream);
        let chunk = client.stream(name.as_str())?.read(Start::Oldest).await?;
        let records = chunk.spans.iter().flat_map(|span| span.bodies.iter());
        let expected = (0..self.turns).map(|turn| self.record(user, stream, turn));
        ensure!(records.eq(expected), "{name} has wrong records");
        Ok(())
    }

    async fn list(self, client: &Client, user: u64) -> Result<()> {
        let prefix = Self::prefix(user);
        let listed: Vec<_> =
            client.list_all(&prefix).map_ok(|it| (it.name, it.next)).try_collect().await?;
        let expected = (0..self.streams).map(|stream| (Self::name(user, stream), Seq(self.turns)));
        ensure!(listed.into_iter().eq(expected), "the listing of {prefix} is wrong");
        Ok(())
    }
}
