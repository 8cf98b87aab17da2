//! What the clients do, for as long as they are left running.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_checker::{Append, Expiry, Mark, Reply, Request, Stamp};
use freshet_load::arrivals::Arrivals;
use freshet_load::protocol::Mode;
use parking_lot::Mutex;
use rand::{random_bool, random_range};
use tokio::time::{Instant, sleep, sleep_until};

use super::tail;
use super::wire::Wire;

const PRODUCERS_PER_STREAM: u64 = 4;
const ZIPF_EXPONENT: f64 = 0.8;

/// A stream that lasts for the whole run.
pub struct Busy {
    pub name: Arc<str>,
    /// The highest tail that any client has been told of.
    known_tail: AtomicU64,
    /// The next stamps of the producers that have nothing in flight.
    idle_producers: Mutex<Vec<Stamp>>,
}

impl Busy {
    pub fn new(name: Arc<str>) -> Arc<Self> {
        let stamps = (0..PRODUCERS_PER_STREAM).map(first_stamp).collect();
        Arc::new(Self { name, known_tail: AtomicU64::new(0), idle_producers: Mutex::new(stamps) })
    }

    async fn serve_arrival(self: Arc<Self>, wire: Arc<Wire>) {
        let from = Some(self.known_tail.load(Relaxed).saturating_sub(random_range(0..8)));
        let reply = match random_range(0..100) {
            0..50 if let Some(stamp) = self.idle_producer() => self.produce(&wire, stamp).await,
            0..75 => wire.ask(&self.name, append(wire.fresh(), None)).await,
            75..90 => wire.ask(&self.name, Request::Read { from }).await,
            _ => wire.ask(&self.name, Request::Inspect).await,
        };
        if let Reply::Appended { records: Some(records), .. } = reply {
            self.known_tail.fetch_max(records.end, Relaxed);
        }
    }

    fn idle_producer(&self) -> Option<Stamp> {
        self.idle_producers.lock().pop()
    }

    async fn produce(&self, wire: &Arc<Wire>, stamp: Stamp) -> Reply {
        let request = append(wire.fresh(), Some(stamp));
        let reply = wire.retry_until_done(&self.name, request.clone()).await;
        if matches!(reply, Reply::Appended { .. }) {
            // As if the acknowledgement had been lost on its way.
            if random_bool(0.05) {
                wire.ask(&self.name, request).await;
            }
            self.idle_producers.lock().push(Stamp { counter: stamp.counter + 1, ..stamp });
        }
        reply
    }
}

/// Requests arrive whether or not earlier ones were answered, and mostly for the first streams.
pub async fn traffic(wire: Arc<Wire>, streams: Vec<Arc<Busy>>, seed: u64, requests_per_s: f64) {
    let weights = (1..=streams.len()).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
    let scale = requests_per_s / weights.clone().sum::<f64>();
    let begun = Instant::now();
    for arrival in Arrivals::new(seed, weights.map(|weight| weight * scale), 1) {
        sleep_until(begun + arrival.after_start).await;
        wire.launch(streams[arrival.seat].clone().serve_arrival(wire.clone()));
    }
}

/// Tails one stream, and keeps changing nodes.
pub async fn reader(wire: Arc<Wire>, stream: Arc<str>, mode: Mode) {
    let mut reached = 0;
    loop {
        let stay = Duration::from_millis(random_range(3_000..25_000));
        let before = reached;
        reached = tail::follow(&wire, &stream, reached, mode, stay).await;
        if reached == before {
            sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Creates, fills, closes and deletes one name over and over, racing with others who do the same.
pub async fn vandal(wire: Arc<Wire>, stream: Arc<str>) {
    loop {
        let request = match random_range(0..20) {
            0..4 => create(vec![wire.fresh()]),
            4..10 => append(wire.fresh(), None),
            10 => Request::Append(Append { close: true, ..Append::default() }),
            11..13 => Request::Delete,
            13..17 => Request::Read { from: Some(0) },
            17..19 => Request::Inspect,
            _ => {
                tail::follow(&wire, &stream, 0, Mode::Sse, Duration::from_secs(1)).await;
                continue;
            }
        };
        wire.ask(&stream, request).await;
        sleep(Duration::from_millis(random_range(20..200))).await;
    }
}

/// Appends to one stream at a steady beat, so that no outage of its shard can go unnoticed.
pub async fn sentry(wire: Arc<Wire>, stream: Arc<str>, every: Duration) {
    sleep(every.mul_f64(rand::random())).await;
    loop {
        let (caller, stream) = (wire.clone(), stream.clone());
        wire.launch(async move { caller.ask(&stream, append(caller.fresh(), None)).await });
        sleep(every).await;
    }
}

/// Asks for a stream that nobody has asked for since it was created.
pub async fn wake(wire: Arc<Wire>, stream: Arc<str>) {
    let mark = wire.fresh();
    let mut requests = [append(mark, Some(first_stamp(mark))), Request::Read { from: Some(0) }];
    requests.rotate_left(random_range(0..2));
    for request in requests {
        wire.retry_until_done(&stream, request).await;
    }
}

pub fn create(marks: Vec<Mark>) -> Request {
    Request::Create { marks, closed: false, expiry: Expiry::Never, retention: None }
}

fn append(mark: Mark, stamp: Option<Stamp>) -> Request {
    Request::Append(Append { marks: vec![mark], stamp, ..Append::default() })
}

fn first_stamp(producer: u64) -> Stamp {
    Stamp { producer, epoch: 0, counter: 0 }
}
