//! The streams that exist, led through their lives on a cluster. Every answer is checked.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use freshet_client::Item;
use freshet_core::listing::ListPage;
use freshet_core::stream::{Answer, Chunk, Op, Refusal, Start};
use freshet_core::{Seq, StreamName};
use freshet_load::{Content, Sizes};
use futures::future::try_join_all;

use super::life::{Biography, Kind, Life};
use super::reduction::{DAY, Reduction};
use super::remains::DeadRecords;
use super::stream::Stream;

const MOST_RECORDS_PER_APPEND: u64 = 4000;
const PARALLEL_READS: usize = 32;
const LISTING_PAGE: usize = 100;
/// The 10 s that docs/protocol.md states, and time for the failover.
const RENEWAL_AFTER_KILL: Duration = Duration::from_secs(12);

/// A cluster as its clients see it, and its clock.
#[async_trait]
pub trait Servers: Send + Sync {
    /// Whether a stream of this name would go to a shard that is to be used.
    fn takes(&self, name: &StreamName) -> bool;
    fn now(&self) -> Duration;
    async fn sleep(&self, duration: Duration);
    /// Makes the calls at once, but those of one stream in order.
    async fn batch(&self, items: Vec<Item>) -> Result<Vec<Result<Answer, Refusal>>>;
    async fn list(&self, prefix: &str, after: Option<StreamName>, limit: usize)
    -> Result<ListPage>;
}

/// Calls, each with the place and the records of an append, or with nothing for a deletion.
type Changes = Vec<(Item, Option<(usize, Range<u64>)>)>;

pub struct Population {
    reduction: Reduction,
    seed: u64,
    life: Life,
    /// A new stream takes the place of each that is deleted.
    streams: Vec<Stream>,
    names_tried: u64,
    /// Each place, by the step in which its stream changes next.
    agenda: BinaryHeap<Reverse<(u64, usize)>>,
    steps: u64,
    /// When the next step is due on the nodes' clock.
    next_step_at: Duration,
    /// The streams that have been deleted since the last [`Self::take_dead_records`], and when.
    deleted: Vec<(Stream, Duration)>,
    /// The size of all records that have been appended, before compression.
    pub appended_bytes: u64,
}

impl Population {
    pub fn new(reduction: Reduction, seed: u64, servers: &impl Servers) -> Self {
        let places = 0..reduction.streams as usize;
        let mut population = Self {
            reduction,
            seed,
            life: Life::new(seed, reduction.shrink),
            streams: Vec::new(),
            names_tried: 0,
            agenda: places.clone().map(|place| Reverse((0, place))).collect(),
            steps: 0,
            next_step_at: servers.now(),
            deleted: Vec::new(),
            appended_bytes: 0,
        };
        for kind in places.map(Kind::at) {
            let biography = population.life.first_generation(kind);
            let stream = population.new_stream(servers, kind, biography);
            population.streams.push(stream);
        }
        population
    }

    fn new_stream(&mut self, servers: &impl Servers, kind: Kind, biography: Biography) -> Stream {
        loop {
            self.names_tried += 1;
            let content = Content::new(self.seed, self.names_tried, Sizes::Small);
            let name = StreamName::new(&format!("{}{:016x}", kind.prefix(), content.key()));
            let name = name.expect("a word and a number");
            if servers.takes(&name) {
                return Stream::new(name, content, biography, self.reduction);
            }
        }
    }

    fn seconds_per_step(&self) -> f64 {
        DAY / f64::from(self.reduction.steps_per_day)
    }

    pub async fn live(&mut self, servers: &impl Servers, days: u32) -> Result<()> {
        for _ in 0..days * self.reduction.steps_per_day {
            self.wait_for_step(servers).await;
            self.step(servers).await?;
        }
        Ok(())
    }

    /// A step that is late is not made up for, so the nodes always have a step's time for its work.
    pub async fn wait_for_step(&mut self, servers: &impl Servers) {
        let due = self.next_step_at.max(servers.now());
        servers.sleep(due.saturating_sub(servers.now())).await;
        self.next_step_at = due + self.reduction.step();
    }

    /// Makes the changes of the next step.
    pub async fn step(&mut self, servers: &impl Servers) -> Result<()> {
        let time = self.steps as f64 * self.seconds_per_step();
        let mut changes = Changes::default();
        let mut deleted = Vec::new();
        while let Some(&Reverse((step, place))) = self.agenda.peek()
            && step <= self.steps
        {
            self.agenda.pop();
            if self.streams[place].biography.deleted_at <= time && self.steps > 0 {
                let biography = self.life.birth(Kind::at(place), time);
                let successor = self.new_stream(servers, Kind::at(place), biography);
                let stream = std::mem::replace(&mut self.streams[place], successor);
                changes.push((Item { name: stream.name.clone(), op: Op::Delete }, None));
                deleted.push(stream);
            }
            self.append(place, self.streams[place].biography.records_by(time), &mut changes);
            let stream = &self.streams[place];
            let next =
                (stream.biography.next_change(stream.records) / self.seconds_per_step()).ceil();
            self.agenda.push(Reverse(((next as u64).max(self.steps + 1), place)));
        }
        self.steps += 1;

        self.send(servers, changes).await?;
        self.deleted.extend(deleted.into_iter().map(|stream| (stream, servers.now())));
        Ok(())
    }

    /// Notes that the writer has just been killed. The retention of the writes that its successor replays counts anew.
    pub fn note_kill(&mut self, now: Duration) {
        let time = now.saturating_sub(self.reduction.step() * 2)..now + RENEWAL_AFTER_KILL;
        self.streams.iter_mut().for_each(|stream| stream.note_renewal(time.clone()));
    }

    /// Appends a record to each of the first devices, ahead of its time.
    pub async fn append_to_devices(&mut self, servers: &impl Servers, count: usize) -> Result<()> {
        let mut changes = Changes::default();
        for place in (0..self.streams.len()).filter(|&it| Kind::at(it) == Kind::Device).take(count)
        {
            self.append(place, self.streams[place].records + 1, &mut changes);
        }
        self.send(servers, changes).await
    }

    /// Adds the appends that bring the stream in this place up to so many records.
    fn append(&mut self, place: usize, due: u64, changes: &mut Changes) {
        let stream = &mut self.streams[place];
        while stream.records < due {
            let records = stream.records..due.min(stream.records + MOST_RECORDS_PER_APPEND);
            let (op, bytes) = stream.append(records.end);
            self.appended_bytes += bytes;
            changes.push((Item { name: stream.name.clone(), op }, Some((place, records))));
        }
    }

    async fn send(&mut self, servers: &impl Servers, changes: Changes) -> Result<()> {
        let (items, appends): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        let sent = servers.now();
        let outcomes = servers.batch(items).await?;
        let answered = servers.now();
        for (outcome, append) in outcomes.into_iter().zip(appends) {
            match (outcome, append) {
                (Ok(Answer::Appended(ack)), Some((place, records)))
                    if ack.records == Some(Seq(records.start)..Seq(records.end)) =>
                {
                    self.streams[place].note_stored(records, sent..answered);
                }
                (Ok(Answer::Deleted | Answer::DeletedForGood(_)), None) => {}
                (outcome, append) => bail!("{outcome:?} is no answer to {append:?}"),
            }
        }
        Ok(())
    }

    /// Reads the first chunk of a conversation or a device that has more than its first record, the
    /// first from this place on. Returns how long that took.
    pub async fn read_first_chunk(&self, servers: &impl Servers, place: usize) -> Result<Duration> {
        let places = (place..place + self.streams.len()).map(|it| it % self.streams.len());
        let mut histories = places.filter(|&it| Kind::at(it) != Kind::Order);
        let place = histories.find(|&it| self.streams[it].records > 1).context("no history")?;
        let began = servers.now();
        read(servers, &self.streams[place], Start::Oldest).await?;
        Ok(servers.now() - began)
    }

    /// Reads all records of the streams that will be deleted within so many days. Returns their number.
    pub async fn read_back(&self, servers: &impl Servers, days: f64) -> Result<u64> {
        let horizon = self.steps as f64 * self.seconds_per_step() + days * DAY;
        let streams = self.streams.iter().filter(|it| it.biography.deleted_at <= horizon);
        let mut records = 0;
        for group in Vec::from_iter(streams).chunks(PARALLEL_READS) {
            let reads = group.iter().map(|stream| replay(servers, stream));
            records += try_join_all(reads).await?.into_iter().sum::<u64>();
        }
        Ok(records)
    }

    /// Lists one page of the streams of the kind in this place, after the stream that is there.
    /// Returns how long that took.
    pub async fn list_page(&self, servers: &impl Servers, place: usize) -> Result<Duration> {
        let began = servers.now();
        let after = Some(self.streams[place].name.clone());
        self.list(servers, Kind::at(place).prefix(), after, LISTING_PAGE).await?;
        Ok(servers.now() - began)
    }

    /// Lists every stream.
    pub async fn list_all(&self, servers: &impl Servers) -> Result<()> {
        for kind in Kind::ALL {
            let mut after = self.list(servers, kind.prefix(), None, 1000).await?;
            while after.is_some() {
                after = self.list(servers, kind.prefix(), after, 1000).await?;
            }
        }
        Ok(())
    }

    /// Checks one page of a listing, and returns where the next begins.
    async fn list(
        &self,
        servers: &impl Servers,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<Option<StreamName>> {
        let page = servers.list(prefix, after.clone(), limit).await?;
        let is_on_page = |Stream { name, .. }: &&Stream| {
            name.as_str().starts_with(prefix)
                && after.as_ref().is_none_or(|after| name > after)
                && page.next_after.as_ref().is_none_or(|last| name <= last)
        };
        let streams = self.streams.iter().filter(is_on_page);
        let mut expected = Vec::from_iter(streams.map(|it| (&it.name, Seq(it.records))));
        expected.sort();
        let listed = page.streams.iter().map(|it| (&it.name, it.next));
        ensure!(listed.eq(expected), "the listing of {prefix} after {after:?} is wrong");
        Ok(page.next_after)
    }

    /// A sample of the records that have been deleted or have expired. Those that died before
    /// `forget_before` are in no later sample.
    pub fn take_dead_records(&mut self, forget_before: Duration) -> DeadRecords {
        let mut dead = DeadRecords::default();
        for (stream, at) in &self.deleted {
            for number in [0, stream.records / 2, stream.records - 1] {
                dead.add(&stream.content.record(number), *at);
            }
        }
        self.deleted.retain(|(_, at)| *at >= forget_before);
        for stream in &mut self.streams {
            stream.expiries().for_each(|(number, at)| dead.add(&stream.content.record(number), at));
            stream.forget_expired(forget_before);
        }
        dead
    }
}

/// Reads and checks one chunk. It has none if the records at `from` have expired meanwhile.
async fn read(servers: &impl Servers, stream: &Stream, from: Start) -> Result<Option<Chunk>> {
    let began = servers.now();
    let item = Item { name: stream.name.clone(), op: Op::read(from) };
    let outcome = servers.batch(vec![item]).await?.remove(0);
    let time: Range<Duration> = began..servers.now();
    match (outcome, from) {
        (Ok(Answer::Read(chunk)), _) => {
            match from {
                Start::At(at) => ensure!(chunk.start == at, "{} skips {at}", stream.name),
                _ => stream.check_oldest(chunk.start, time)?,
            }
            stream.check_chunk(&chunk)?;
            Ok(Some(chunk))
        }
        (Err(Refusal::Trimmed { first }), Start::At(at)) if first > at => {
            stream.check_oldest(first, time).map(|()| None)
        }
        (outcome, _) => bail!("reading {} from {from:?} gave {outcome:?}", stream.name),
    }
}

/// Reads and checks a whole stream, and returns the number of its records.
async fn replay(servers: &impl Servers, stream: &Stream) -> Result<u64> {
    let mut from = Start::Oldest;
    let mut records = 0;
    loop {
        let chunk = read(servers, stream, from).await?;
        records += chunk.as_ref().map_or(0, |it| it.end().0 - it.start.0);
        from = match chunk {
            Some(chunk) if chunk.is_up_to_date() => return Ok(records),
            Some(chunk) => Start::At(chunk.end()),
            None => Start::Oldest,
        };
    }
}
