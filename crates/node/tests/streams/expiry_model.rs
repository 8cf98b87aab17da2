//! Checks TTLs and retentions against a model, in random histories of uses, forks, changed settings, evictions,
//! moves, splits, pauses, stops, crashes and reboots.
//!
//! The model has only what docs/protocol.md promises: for each stream and each record, a time before which it must
//! be there, and a time from which it must be gone.

use std::ops::Range;
use std::time::Duration;

use freshet_core::cluster::{Command, Plan};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{
    Answer, Configure, Create, Expiry, Info, Op, Refusal, Retention, Settings,
};
use freshet_core::{Seq, StreamName};
use freshet_host::Instant;
use freshet_node::Node;
use freshet_rig::clocks::{Skewed, rig_with_one_clock};
use freshet_rig::seeded::run_with_seed;
use freshet_rig::{Rig, TTL_LAG, append, name, owns, plan_shard, read_all};

const SECOND: Duration = Duration::from_secs(1);

/// How much later a lifetime may count from after a replay, or after its retention is shortened.
const CALL: Duration = Duration::from_secs(10);

const STREAMS: usize = 8;

struct ModelStream {
    name: StreamName,
    ttl: Option<Duration>,
    retention: Option<Duration>,
    /// With a TTL, the stream must exist before these times, and be gone after them.
    expiry: Range<Instant>,
    /// The earliest and the latest time from which each record's age may count, by its number.
    births: Vec<Range<Instant>>,
    first: usize,
    appends: u64,
    /// The last use or replay, which a crash may replay.
    logged_at: Instant,
}

impl ModelStream {
    fn note_use(&mut self, call: &Range<Instant>) {
        let ttl = self.ttl.unwrap_or_default();
        self.expiry = call.start + ttl..self.expiry.end.max(call.end + ttl * 17 / 16);
        self.logged_at = call.end;
    }

    /// The shard was out for all of the time `certain`, and perhaps for all of `possible`.
    fn note_outage(&mut self, certain: &Range<Instant>, possible: &Range<Instant>) {
        let ttl = self.ttl.unwrap_or_default();
        let put_off = |time: Instant, Range { start, end }: Range<Instant>, ttl| {
            if start < time { time.max(end + (end - start).min(ttl)) } else { time }
        };
        self.expiry = put_off(self.expiry.start, certain.clone(), ttl)
            ..put_off(self.expiry.end, possible.clone(), ttl * 17 / 16);
    }

    /// No uptime has seen this time pass, so it need not count. By the clock, it was an outage of an hour.
    fn note_reboot(&mut self, Range { start, end }: Range<Instant>) {
        let length = end - start + SECOND;
        if start < self.expiry.end + SECOND {
            self.expiry.end = end + CALL + self.ttl.unwrap_or_default() * 17 / 16;
        }
        self.births.iter_mut().for_each(|birth| birth.end = birth.end + length);
    }

    /// What was logged `since` then may have been replayed by `now`.
    fn note_replay(&mut self, since: Instant, now: Instant) {
        if self.logged_at < since {
            return;
        }
        self.logged_at = now;
        self.expiry.end = self.expiry.end.max(now + CALL + self.ttl.unwrap_or_default() * 17 / 16);
        // A record leaves together with those of the sixteenth before it.
        let together = CALL + self.retention.unwrap_or_default() / 16;
        for birth in self.births.iter_mut().filter(|birth| since <= birth.end + together) {
            birth.end = now + CALL;
        }
    }

    /// Checks the first record that a `call` has found.
    fn check_first(&mut self, first: Seq, call: &Range<Instant>) {
        let (first, name) = (first.0 as usize, &self.name);
        for birth in &self.births[self.first..first] {
            let is_due = self.retention.is_some_and(|it| birth.start + it <= call.end);
            assert!(is_due, "a record of {name} from {birth:?} has left by {call:?}");
        }
        if let (Some(retention), Some(birth)) = (self.retention, self.births.get(first)) {
            let due = birth.end + retention * 17 / 16;
            assert!(call.start <= due, "record {first} of {name} was due at {due:?}: {call:?}");
        }
        self.first = first;
    }
}

struct History {
    rig: Rig,
    /// The machine of a cluster that has only one clock, which jumps an hour ahead in each reboot.
    machine: Option<Skewed>,
    reboots: u32,
    nodes: Vec<Node>,
    streams: Vec<ModelStream>,
    /// The latest time for which a shard may have been out.
    outage: Range<Instant>,
    names: usize,
    expired: usize,
    trimmed: usize,
}

impl History {
    fn pick<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.rig.host.random() as usize % choices.len()]
    }

    fn random_settings(&self) -> Settings {
        let [ttl, retention] = [(); 2].map(|()| self.pick(&[0, 16, 16, 32, 64, 640]));
        let expiry = if ttl == 0 { Expiry::Never } else { Expiry::Idle { seconds: ttl } };
        Settings { expiry, retention: Retention::from_secs(retention).ok(), ..Settings::default() }
    }

    /// Inspects a stream, and checks it against the model. Forgets it if it has expired.
    async fn check(&mut self, index: usize) -> Option<Info> {
        let (stream, began) = (&mut self.streams[index], self.rig.host.now());
        let outcome = self.nodes[0].call(stream.name.clone(), Op::Inspect).await;
        let call = began..self.rig.host.now();
        let about = format!("{} expires in {:?}, and it is {call:?}", stream.name, stream.expiry);
        match outcome {
            Ok(Answer::Found(info)) => {
                let lag = if self.nodes.len() > 1 { TTL_LAG.end } else { Duration::ZERO };
                assert!(
                    stream.ttl.is_none() || call.start <= stream.expiry.end + lag,
                    "late: {about}"
                );
                self.trimmed += info.first.0 as usize - stream.first;
                stream.check_first(info.first, &call);
                Some(info)
            }
            Err(Refusal::NotFound | Refusal::Gone) => {
                assert!(stream.ttl.is_some() && stream.expiry.start <= call.end, "early: {about}");
                self.streams.remove(index);
                self.expired += 1;
                None
            }
            other => panic!("{other:?}"),
        }
    }

    /// Adds a new stream, or a fork of `source`.
    async fn create(&mut self, source: Option<StreamName>) {
        self.names += 1;
        let (name, began) = (name(self.names), self.rig.host.now());
        let create = Create { settings: self.random_settings(), ..Create::default() };
        let outcome = match source {
            Some(source) => self.nodes[0].fork(name.clone(), Fork::of(source)).await,
            None => self.nodes[0].call(name.clone(), Op::Create(create)).await,
        };
        let Ok(Answer::Created(info)) = outcome else { panic!("{outcome:?}") };
        let (call, (ttl, retention)) = (began..self.rig.host.now(), lifetimes(&info.settings));
        println!("{call:?}: {name} is created with {ttl:?} and {retention:?}");
        let (births, first) = (vec![call.clone(); info.next.0 as usize], info.first.0 as usize);
        let (expiry, logged_at) = (call.clone(), call.end);
        let mut stream =
            ModelStream { name, ttl, retention, expiry, births, first, appends: 0, logged_at };
        stream.note_use(&call);
        self.streams.push(stream);
    }

    async fn use_a_stream(&mut self) {
        let index = self.rig.host.random() as usize % self.streams.len();
        let Some(info) = self.check(index).await else { return };
        let kind = self.pick(&["append", "append", "append", "read", "configure", "fork", "look"]);
        let (settings, host, node) = (self.random_settings(), &self.rig.host, &self.nodes[0]);
        let (began, stream) = (host.now(), &mut self.streams[index]);
        // The stream may expire at any moment, so the call could fail.
        if stream.ttl.is_some() && stream.expiry.start < began + SECOND {
            return;
        }
        println!("{began:?}: {kind} {}", stream.name);
        match kind {
            "append" => {
                append(node, &stream.name, stream.appends, &info.next.0.to_string()).await;
                // A replayed record holds up no later one of its producer.
                stream.births.iter_mut().for_each(|birth| birth.end = birth.end.min(host.now()));
                stream.births.push(began..host.now());
                stream.appends += 1;
            }
            "read" => {
                let records = read_all(node, &stream.name).await.unwrap();
                let numbers = info.next.0 - records.len() as u64..info.next.0;
                assert_eq!(records, Vec::from_iter(numbers.clone().map(|it| it.to_string())));
                stream.check_first(Seq(numbers.start), &(began..host.now()));
            }
            "configure" => {
                let retention = Some(settings.retention.map(Retention::seconds));
                let change = Configure {
                    stream: Some(info.id),
                    expiry: Some(settings.expiry),
                    retention,
                    keep_last: None,
                };
                let outcome = node.call(stream.name.clone(), Op::Configure(change)).await;
                let Ok(Answer::Found(info)) = outcome else { panic!("{outcome:?}") };
                stream.check_first(info.first, &(began..host.now()));
                reconfigure(stream, &settings, began..host.now());
            }
            "fork" => {
                let source = stream.name.clone();
                return self.create(Some(source)).await;
            }
            _ => return,
        }
        stream.note_use(&(began..host.now()));
    }

    async fn start_nodes(&mut self) {
        let Some(machine) = &self.machine else {
            return self.nodes.extend(self.rig.start(2 - self.nodes.len()).await);
        };
        while self.nodes.len() < 2 {
            self.nodes.push(machine.in_boot(self.reboots.into()).start(&mut self.rig).await);
        }
        // A use just after a step may count from when all nodes must have made the step.
        self.rig.host.sleep(CALL).await;
    }

    async fn disturb(&mut self) {
        let kind =
            self.pick(&["move", "move", "split", "pause", "stop", "crash", "crash", "failover"]);
        let length = SECOND * self.pick(&[3, 10, 30, 100]);
        let (rig, name) = (&self.rig, self.streams[0].name.clone());
        let began = rig.host.now();
        let mut certain = began..began;
        println!("{began:?}: {kind} {length:?}");
        match kind {
            "move" => {
                self.nodes.sort_by_key(|node| owns(node, &name));
                let (to, shard) = (&self.nodes[0], self.nodes[0].seed().hash(&name));
                to.propose(Command::Pin { shard, node: to.epoch() }).await.unwrap();
                rig.until("the move", async || owns(to, &name)).await;
                to.propose(Command::Pin { shard, node: None }).await.unwrap();
            }
            "split" => plan_shard(&self.nodes[0], &name, Plan::Split).await,
            "pause" => {
                tokio::time::advance(length).await;
                certain.end = began + length;
            }
            "failover" => drop(self.nodes.remove(0)),
            _ => {
                for node in std::mem::take(&mut self.nodes).into_iter().filter(|_| kind == "stop") {
                    node.drain().await;
                }
                certain = rig.host.now()..rig.host.now() + length;
                rig.host.sleep(length).await;
            }
        }
        if let Some(machine) = &self.machine
            && self.nodes.is_empty()
            && self.pick(&[false, true])
        {
            self.reboots += 1;
            println!("{began:?}: with a reboot");
            machine.wall.set(3_600_000 * i64::from(self.reboots));
            self.streams.iter_mut().for_each(|stream| stream.note_reboot(began..rig.host.now()));
        }
        self.start_nodes().await;
        let rig = &self.rig;
        rig.until("balance", async || self.nodes.iter().all(Node::is_balanced)).await;
        // This meets no stream, and is answered once every shard is open.
        self.nodes[0].list("none/", None, 1).await.unwrap();
        let now = rig.host.now();
        let before = |length: Duration| Instant(began.0.saturating_sub(length));
        // Outages with no time between them are one.
        let follows = before(SECOND) <= self.outage.end;
        self.outage = if follows { self.outage.start } else { before(SECOND) }..now;
        for stream in &mut self.streams {
            stream.note_outage(&certain, &self.outage);
            if !matches!(kind, "move" | "split") {
                stream.note_replay(before(rig.config.checkpoint_every * 2 + SECOND * 3), now);
            }
        }
    }
}

fn lifetimes(settings: &Settings) -> (Option<Duration>, Option<Duration>) {
    let ttl = if let Expiry::Idle { seconds } = settings.expiry { Some(seconds) } else { None };
    (ttl.map(Duration::from_secs), settings.retention.map(|it| Duration::from_secs(it.as_secs())))
}

fn reconfigure(stream: &mut ModelStream, settings: &Settings, call: Range<Instant>) {
    let (ttl, retention) = lifetimes(settings);
    println!("to {ttl:?} and {retention:?}");
    for birth in &mut stream.births {
        match stream.retention {
            None => *birth = call.clone(),
            old if retention < old => birth.end = birth.end + CALL,
            _ => {}
        }
    }
    // A replay's renewal, which may lie ahead, holds under the new TTL too.
    let renewed =
        (stream.expiry.end - call.end).saturating_sub(stream.ttl.unwrap_or_default() * 17 / 16);
    let end = call.end + renewed.min(CALL) + ttl.unwrap_or_default() * 17 / 16;
    (stream.ttl, stream.retention, stream.expiry.end) = (ttl, retention, end);
}

/// Returns how many streams have expired, and how many records have been trimmed.
async fn run_history(has_one_clock: bool) -> (usize, usize) {
    let (rig, machine) = has_one_clock.then(rig_with_one_clock).unzip();
    let mut history = History {
        rig: rig.unwrap_or_else(Rig::new),
        machine,
        reboots: 0,
        nodes: Vec::new(),
        streams: Vec::new(),
        outage: Instant(Duration::ZERO)..Instant(Duration::ZERO),
        names: 0,
        expired: 0,
        trimmed: 0,
    };
    history.rig.config.checkpoint_every = SECOND * history.pick(&[1, 5]);
    history.rig.config.idle_after = SECOND * history.pick(&[1, 1, 1000]);
    history.rig.config.reclaim_within = SECOND * history.pick(&[60, 86_400]);
    history.start_nodes().await;
    for _ in 0..200 {
        match history.rig.host.random() % 16 {
            _ if history.streams.len() < STREAMS => history.create(None).await,
            0 => history.disturb().await,
            1..=4 => history.rig.host.sleep(SECOND * history.pick(&[1, 2, 4, 9])).await,
            _ => history.use_a_stream().await,
        }
    }
    (history.expired, history.trimmed)
}

#[test]
fn nothing_expires_sooner_or_later_than_promised() {
    check_histories(false);
}

#[test]
fn nothing_expires_sooner_or_later_than_promised_though_the_only_clock_jumps_in_reboots() {
    check_histories(true);
}

/// `FRESHET_EXPIRY_HISTORIES` asks for more histories.
fn check_histories(has_one_clock: bool) {
    const FIRST_SEED: u64 = 1_800_000_000_000_000_000;
    let count = std::env::var("FRESHET_EXPIRY_HISTORIES").map_or(6, |it| it.parse().unwrap());
    let (mut expired, mut trimmed) = (0, 0);
    for seed in FIRST_SEED..FIRST_SEED + count {
        let seen = run_with_seed(seed, run_history(has_one_clock));
        (expired, trimmed) = (expired + seen.0, trimmed + seen.1);
    }
    assert!(expired >= 20 && trimmed >= 20, "only {expired} expiries and {trimmed} trims");
}
