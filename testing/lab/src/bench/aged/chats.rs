//! One shard's part of a large assistant's load: answers with a TTL, conversations, and devices.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use freshet_client::Item;
use freshet_core::stream::{Answer, Append, ContentType, Expiry, Op, Start};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_load::{Content, Sizes, scattered_name};
use freshet_sim::sandbox::random_within;

use super::population::Servers;

/// The target's rates at peak, each second. A turn replays a conversation, adds a message, and creates an answer.
pub const TURNS: f64 = 30_000.0;
pub const APPENDS: f64 = 2e6;
pub const WRITERS: f64 = 16.0;
pub const SHARDS: f64 = 256.0;
pub const MESSAGES: u64 = 180;
pub const TURNS_PER_SESSION: u64 = 15;
const CONVERSATIONS: f64 = 200e6;
const DEVICES: f64 = 20e6;
const RECORDS_PER_ANSWER: u64 = 60;
/// An answer takes 10 s.
const RECORDS_PER_STEP: u64 = 3;
pub const STEP: Duration = Duration::from_millis(500);
const STEPS_BETWEEN_TURNS: usize = 8;
/// Of answers and of conversations.
const SHARE_DELETED_EACH_DAY: f64 = 0.01;

pub struct ChatStream {
    pub name: StreamName,
    content: Content,
    pub records: u64,
}

pub struct ChatLoad {
    day: Duration,
    lasting_percent: u64,
    names_tried: u64,
    being_answered: Vec<ChatStream>,
    /// Those of the last day, oldest first, each with the time at which it ended.
    answers: VecDeque<(Duration, ChatStream)>,
    idle_conversations: Vec<ChatStream>,
    /// Each has the turns that are left of its session. The first is the next to take one.
    sessions: VecDeque<(ChatStream, u64)>,
    devices: Vec<ChatStream>,
    calls: ChatCalls,
}

/// The calls of one step, each with the end of its records if it is an append.
#[derive(Default)]
struct ChatCalls {
    items: Vec<(Item, Option<Seq>)>,
    appended_bytes: u64,
}

impl ChatCalls {
    fn append(&mut self, stream: &mut ChatStream, count: u64, expiry: Expiry, close: bool) {
        let numbers = stream.records..stream.records + count;
        let records = Vec::from_iter(numbers.map(|number| stream.content.record(number)));
        let bodies = Bodies::new(&records).expect("they are few");
        self.appended_bytes += bodies.bytes();
        let (content_type, or_create) =
            (ContentType::JSON, (stream.records == 0).then_some(expiry));
        let op = Op::Append(Append { content_type, bodies, or_create, close, ..Append::default() });
        stream.records += count;
        self.items.push((Item { name: stream.name.clone(), op }, Some(Seq(stream.records))));
    }

    fn delete(&mut self, stream: ChatStream) {
        self.items.push((Item { name: stream.name, op: Op::Delete }, None));
    }

    async fn send(&mut self, servers: &impl Servers) -> Result<()> {
        let (items, ends): (Vec<_>, Vec<_>) = self.items.drain(..).unzip();
        for (outcome, end) in servers.batch(items).await?.into_iter().zip(ends) {
            match outcome {
                Ok(Answer::Appended(ack)) if ack.records.as_ref().map(|it| it.end) == end => {}
                Ok(Answer::Deleted | Answer::DeletedForGood(_)) if end.is_none() => {}
                outcome => bail!("{outcome:?} is no answer to a call that ends at {end:?}"),
            }
        }
        Ok(())
    }
}

/// A whole number whose mean is `mean`.
fn about(mean: f64) -> usize {
    (mean + random_within(0..1000) as f64 / 1000.0) as usize
}

fn index_below(count: usize) -> usize {
    random_within(0..count as u64) as usize
}

impl ChatLoad {
    /// Creates the conversations and the devices. There are as many times fewer as `day` is shorter than a real one,
    /// so each gets as many records in a day as at full size.
    pub async fn new(servers: &impl Servers, day: Duration, lasting_percent: u64) -> Result<Self> {
        let (being_answered, answers, idle_conversations, sessions, devices, calls) =
            Default::default();
        let mut load = Self {
            day,
            lasting_percent,
            names_tried: 0,
            being_answered,
            answers,
            idle_conversations,
            sessions,
            devices,
            calls,
        };
        let share = day.as_secs_f64() / 86_400.0 / SHARDS;
        for count in 1..=about(CONVERSATIONS * share) {
            load.add_conversation(servers);
            if count % 100 == 0 {
                load.calls.send(servers).await?;
            }
        }
        load.devices = (0..about(DEVICES * share).max(1))
            .map(|_| load.new_stream(servers, "device"))
            .collect();
        load.calls.send(servers).await?;
        Ok(load)
    }

    pub fn appended_bytes(&self) -> u64 {
        self.calls.appended_bytes
    }

    fn new_stream(&mut self, servers: &impl Servers, kind: &str) -> ChatStream {
        loop {
            self.names_tried += 1;
            let name =
                StreamName::new(&scattered_name(kind, self.names_tried)).expect("a plain name");
            if servers.takes(&name) {
                return ChatStream {
                    name,
                    content: Content::new(0, self.names_tried, Sizes::Messages),
                    records: 0,
                };
            }
        }
    }

    fn add_conversation(&mut self, servers: &impl Servers) {
        let mut conversation = self.new_stream(servers, "chat");
        self.calls.append(&mut conversation, random_within(1..2 * MESSAGES), Expiry::Never, false);
        self.idle_conversations.push(conversation);
    }

    /// A conversation such as the next session will begin with.
    pub fn idle_conversation(&self) -> &ChatStream {
        &self.idle_conversations[index_below(self.idle_conversations.len())]
    }

    pub async fn step(&mut self, servers: &impl Servers) -> Result<()> {
        let (begun, share) = (servers.now(), STEP.as_secs_f64() / SHARDS);
        for _ in 0..about(TURNS * share) {
            self.take_turn((TURNS * share) as usize * STEPS_BETWEEN_TURNS);
            let answer = self.new_stream(servers, "answer");
            self.being_answered.push(answer);
        }
        for answer in &mut self.being_answered {
            let is_lasting = answer.content.key() % 100 < self.lasting_percent;
            let expiry = if is_lasting {
                Expiry::Never
            } else {
                Expiry::Idle { seconds: self.day.as_secs() }
            };
            let is_last = answer.records + RECORDS_PER_STEP == RECORDS_PER_ANSWER;
            self.calls.append(answer, RECORDS_PER_STEP, expiry, is_last);
        }
        for _ in 0..about((APPENDS - TURNS * (RECORDS_PER_ANSWER + 1) as f64) * share) {
            let device = index_below(self.devices.len());
            self.calls.append(&mut self.devices[device], 1, Expiry::Never, false);
        }
        self.delete_some(servers);
        self.calls.send(servers).await?;
        let ended = self.being_answered.extract_if(.., |it| it.records == RECORDS_PER_ANSWER);
        self.answers.extend(ended.map(|answer| (begun, answer)));
        servers.sleep((begun + STEP).saturating_sub(servers.now())).await;
        Ok(())
    }

    /// Begins a session if there are fewer than `sessions`.
    fn take_turn(&mut self, sessions: usize) {
        let is_full = self.sessions.len() >= sessions || self.idle_conversations.len() == 1;
        let (mut conversation, turns) =
            self.sessions.pop_front_if(|_| is_full).unwrap_or_else(|| {
                let idle = index_below(self.idle_conversations.len());
                (self.idle_conversations.swap_remove(idle), random_within(1..2 * TURNS_PER_SESSION))
            });
        self.calls.append(&mut conversation, 1, Expiry::Never, false);
        match turns {
            1 => self.idle_conversations.push(conversation),
            _ => self.sessions.push_back((conversation, turns - 1)),
        }
    }

    fn delete_some(&mut self, servers: &impl Servers) {
        let may_expire =
            |(ended, _): &mut (Duration, _)| *ended + self.day <= servers.now() + 4 * STEP;
        while self.answers.pop_front_if(may_expire).is_some() {}
        let share = SHARE_DELETED_EACH_DAY * STEP.div_duration_f64(self.day);
        for _ in 0..about(self.answers.len() as f64 * share) {
            let (_, answer) =
                self.answers.remove(index_below(self.answers.len())).expect("it is there");
            self.calls.delete(answer);
        }
        for _ in 0..about(self.idle_conversations.len() as f64 * share) {
            let idle = index_below(self.idle_conversations.len());
            self.calls.delete(self.idle_conversations.swap_remove(idle));
            self.add_conversation(servers);
        }
    }

    /// Reads and checks the conversations, and the newer half of the last day's answers.
    pub async fn read_back(&self, servers: &impl Servers) -> Result<u64> {
        let answers = self.answers.iter().skip(self.answers.len() / 2).map(|(_, answer)| answer);
        let streams = Vec::from_iter(answers.chain(&self.idle_conversations));
        for group in streams.chunks(512) {
            let read =
                |it: &&ChatStream| Item { name: it.name.clone(), op: Op::read(Start::Oldest) };
            let outcomes = servers.batch(group.iter().map(read).collect()).await?;
            for (outcome, ChatStream { name, content, records }) in outcomes.into_iter().zip(group)
            {
                let Ok(Answer::Read(chunk)) = outcome else {
                    bail!("reading {name} gave {outcome:?}")
                };
                ensure!(
                    chunk.bodies().eq((0..*records).map(|it| content.record(it))),
                    "{name} is wrong"
                );
            }
        }
        Ok(streams.iter().map(|stream| stream.records).sum())
    }
}
