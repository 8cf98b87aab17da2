//! No message is too large for a link, and no number of them closes it or exhausts the owner.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::feed::{FeedQuery, FeedStart};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Op, Refusal, Shortage, Start};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_host::{Event, Network, Task, ThreadPool};
use freshet_node::{Feed, Node, Requester, Tail};
use freshet_rig::faults::Hold;
use freshet_rig::links::{Pair, Wire};
use freshet_rig::producers::{by, create_with_producers};
use freshet_rig::{Rig, append, create, impatient, name, name_at, read_all, soon};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const LARGEST: usize = Bodies::MAX_RECORD_BYTES;

/// A small relay and eight owners, each with a stream of one of the largest records.
struct ManyOwners {
    relay: Node,
    names: Vec<StreamName>,
    wire: Arc<Wire>,
    _owners: Vec<Node>,
    _networks: Vec<Task<()>>,
}

impl ManyOwners {
    async fn start(rig: &mut Rig) -> Self {
        let owners = rig.start(8).await;
        let names = Vec::from_iter(owners.iter().map(name_at));
        let wire = Arc::<Wire>::default();
        let mut networks = Vec::new();
        for (owner, name) in owners.iter().zip(&names) {
            create(owner, name).await;
            append_largest(owner, std::slice::from_ref(name)).await;
            let address = format!("owner of {name}");
            let middle = rig.intercept(owner, &address);
            let carrying = wire.clone().carry_all(rig.host.clone(), middle, address);
            networks.push(rig.host.spawn(ThreadPool::Requests, carrying));
        }
        rig.config.weight = 0;
        rig.config.set_process_memory(256 << 20);
        let relay = rig.start(1).await.remove(0);
        join_all(names.iter().map(|name| relay.call(name.clone(), Op::Inspect))).await;
        Self { relay, names, wire, _owners: owners, _networks: networks }
    }
}

fn largest_record() -> Bodies {
    Bodies::one(&vec![b'x'; LARGEST]).unwrap()
}

/// Makes the appends at once, one for each name.
async fn append_largest(node: &Node, names: &[StreamName]) {
    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    for outcome in join_all(names.iter().map(|name| node.call(name.clone(), op.clone()))).await {
        assert!(matches!(outcome, Ok(Answer::Appended(_))), "{outcome:?}");
    }
}

async fn create_many(node: &Node, count: usize) -> Vec<StreamName> {
    let names = Vec::from_iter((1..=count).map(name));
    join_all(names.iter().map(|name| create(node, name))).await;
    names
}

async fn open_feed(node: &Node, from: FeedStart) -> Feed {
    let query = FeedQuery { prefix: "streams/".to_owned(), with_records: true };
    node.streams(Tenant::DEFAULT).feed(query, from).await.unwrap()
}

/// Gives the source so many forks, with names that are nearly as long as any.
async fn fork_many(node: &Node, source: &StreamName, count: usize) {
    let fork = async |number| {
        let name = StreamName::new(&format!("{source}/{number:0>490}")).unwrap();
        node.fork(name, Fork::of(source.clone())).await.unwrap();
    };
    for numbers in Vec::from_iter(0..count).chunks(100) {
        join_all(numbers.iter().copied().map(fork)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn tails_get_more_large_appends_at_once_than_their_link_can_hold() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 512).await;
    let names = create_many(&pair.owner, 4).await;
    let mut tails =
        Vec::from_iter(names.iter().map(|it| pair.relay.tail(it.clone(), Start::Oldest)));
    join_all(tails.iter_mut().map(async |tail| tail.next().await.unwrap())).await;

    append_largest(&pair.owner, &names).await;
    for chunk in soon(join_all(tails.iter_mut().map(|tail| tail.next()))).await {
        assert_eq!(Vec::from_iter(chunk.unwrap().bodies().map(<[u8]>::len)), [LARGEST]);
    }
    append(&pair.owner, &names[3], 0, "pushed again").await;
    assert_eq!(soon(tails[3].next_pushed()).await.unwrap().end(), Seq(2));
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn one_streams_held_appends_go_on_only_as_fast_as_the_link_takes_them() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 4096).await;
    append_largest(&pair.relay, &vec![name(0); 18]).await;
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn a_feed_catches_up_over_large_records_one_at_a_time() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    let names = create_many(&pair.owner, 6).await;
    append_largest(&pair.owner, &names).await;
    rig.until_trimmed().await;

    let mut feed = open_feed(&pair.relay, FeedStart::Start).await;
    let mut records = 0;
    while !feed.is_up_to_date() {
        let page = rig.host.timeout(Duration::from_secs(2), feed.next()).await;
        let changes = page.expect("the feed is stuck").unwrap().changes;
        let in_page = changes.iter().flat_map(|change| change.bodies()).count();
        assert!(in_page <= 1, "a page has {in_page} of the largest records");
        records += in_page;
    }
    assert_eq!(records, names.len());
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn a_fork_of_two_of_the_largest_records_can_be_read_through_a_relay() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    append_largest(&pair.owner, &[name(0)]).await;
    let sub_offset = LARGEST as u64 - 1;
    let fork =
        Fork { offset: Some(Seq(0)), sub_offset, bodies: largest_record(), ..Fork::of(name(0)) };
    pair.owner.fork(name(1), fork).await.unwrap();

    let records = read_all(&pair.relay, &name(1)).await.unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(String::len)), [LARGEST - 1, LARGEST]);
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn listings_of_forks_wait_for_the_owners_memory() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    let source = name(0);
    fork_many(&pair.owner, &source, 1000).await;

    let hasty = pair.owner.streams(impatient(Tenant::DEFAULT));
    let pages = join_all((0..100).map(|_| hasty.relatives(&source, None))).await;
    let refusals = Vec::from_iter(pages.into_iter().filter_map(Result::err));
    assert!((80..100).contains(&refusals.len()), "{} were refused", refusals.len());
    assert!(refusals.iter().all(|it| *it == Refusal::Overloaded(Shortage::Memory)));

    let patient = pair.relay.streams(Tenant::DEFAULT);
    for page in join_all((0..100).map(|_| patient.relatives(&source, None))).await {
        assert_eq!(page.unwrap().fork_refs.len(), 1000);
    }
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_vanishes_with_a_large_page_on_its_way_soon_holds_no_memory() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    let large = create_many(&pair.owner, 1).await;
    append(&pair.owner, &name(0), 0, "small").await;
    let mut feed = open_feed(&pair.relay, FeedStart::Now).await;
    while rig.host.timeout(Duration::from_millis(50), feed.next()).await.is_some() {}

    pair.wire.silence_open_links();
    drop(pair.relay);
    append_largest(&pair.owner, &large).await;
    rig.host.sleep(Duration::from_millis(100)).await;
    let began = rig.host.now();
    assert_eq!(read_all(&pair.owner, &name(0)).await.unwrap(), ["small"]);
    assert!(rig.host.now() - began < Duration::from_millis(3500));
}

#[tokio::test(start_paused = true)]
async fn tails_get_their_records_in_time_although_their_link_has_died_silently() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    let mut tail = pair.relay.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    rig.host.sleep(Duration::from_secs(1)).await;

    pair.wire.silence_open_links();
    let mut late_tail = pair.relay.tail(name(0), Start::Oldest);
    for counter in 0..50 {
        append(&pair.owner, &name(0), counter, "x").await;
        let delivery = async |tail: &mut Tail| {
            while tail.next().await.unwrap().end() <= Seq(counter) {}
        };
        let deliveries = join_all([&mut tail, &mut late_tail].map(delivery));
        let delivered = rig.host.timeout(Duration::from_millis(1500), deliveries).await;
        assert!(delivered.is_some(), "record {counter} is late");
        rig.host.sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(pair.wire.links.load(Relaxed), 2);
}

/// Runs `work` while a stream that the relay tails gets a record after each `pause`.
async fn amid_pushes(rig: &Rig, pair: &Pair, pause: Duration, work: impl Future<Output = ()>) {
    let pushed = create_many(&pair.owner, 1).await.remove(0);
    let mut tail = pair.relay.tail(pushed.clone(), Start::Oldest);
    tail.next().await.unwrap();
    let pushes = async {
        for counter in 0.. {
            append(&pair.owner, &pushed, counter, "x").await;
            rig.host.sleep(pause).await;
        }
    };
    let reader = async {
        loop {
            tail.next().await.unwrap();
        }
    };
    tokio::select! {
        biased;
        () = work => {}
        () = pushes => {}
        () = reader => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_carries_only_the_owners_pushes_is_given_up_like_a_silent_one() {
    for pause_ms in [10, 100, 400, 1000] {
        let mut rig = Rig::new();
        let pair = Pair::start(&mut rig, 2048).await;
        append(&pair.owner, &name(0), 0, "before").await;
        let new_tail = async {
            let mut tail = pair.relay.tail(name(0), Start::Oldest);
            let chunk = rig.host.timeout(Duration::from_secs(2), tail.next()).await;
            assert_eq!(chunk.expect("the record is late").unwrap().end(), Seq(1));
        };
        let relayed_append = async {
            // One push starts the owner's timer, and a later one carries its report.
            let limit = Duration::from_millis(4200 + 2 * pause_ms);
            let appended = rig.host.timeout(limit, append(&pair.relay, &name(0), 1, "after")).await;
            assert!(appended.is_some(), "the append is late, with pushes every {pause_ms} ms");
        };
        let work = async {
            rig.host.sleep(Duration::from_secs(1)).await;
            pair.wire.one_way_links.store(1, Relaxed);
            tokio::join!(new_tail, relayed_append);
        };
        amid_pushes(&rig, &pair, Duration::from_millis(pause_ms), work).await;
        assert_eq!(read_all(&pair.relay, &name(0)).await.unwrap(), ["before", "after"]);
        assert_eq!(pair.wire.links.load(Relaxed), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_whose_pings_wait_behind_a_large_append_lasts_amid_pushes() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    // The append then takes 4 s, which is longer than a silent link is kept.
    pair.wire.slow_links.store(1, Relaxed);
    let names = [name(0)];
    amid_pushes(&rig, &pair, Duration::from_millis(100), append_largest(&pair.relay, &names)).await;
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn a_link_whose_pongs_wait_behind_pushes_lasts() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    let mut tail = pair.relay.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    // The records then take 12 s.
    pair.wire.slow_links.store(1, Relaxed);
    let bodies = Bodies::one(&vec![b'x'; 100_000]).unwrap();
    let op = Op::Append(Append { bodies, ..Append::default() });
    let writer = async {
        let appends = (0..240).map(|_| pair.owner.call(name(0), op.clone()));
        assert!(join_all(appends).await.iter().all(Result::is_ok));
    };
    let reader = async { while tail.next().await.unwrap().end() < Seq(240) {} };
    let began = rig.host.now();
    tokio::join!(writer, reader);
    // A tail link would not be slow.
    assert!(rig.host.now() - began > Duration::from_secs(10), "the tail has left its link");
    pair.assert_link_has_lasted();
}

/// Deletes a stream through the relay, and at its owner if that ends in doubt. Then creates it again, lets
/// any stalled links go on, and returns whether the new stream lasts.
async fn outlasts_an_earlier_deletion(rig: &Rig, pair: &Pair) -> bool {
    if let Err(refusal) = pair.relay.call(name(0), Op::Delete).await {
        assert_eq!(refusal, Refusal::Unknown);
        pair.owner.call(name(0), Op::Delete).await.unwrap();
    }
    create(&pair.owner, &name(0)).await;
    append(&pair.owner, &name(0), 0, "new").await;
    pair.wire.is_stalled.store(false, Relaxed);
    rig.host.sleep(Duration::from_secs(60)).await;
    read_all(&pair.owner, &name(0)).await.is_ok_and(|records| records == ["new"])
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_waits_on_a_slow_link_does_not_run_after_its_answer() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    let names = create_many(&pair.owner, 1).await;
    // The append then takes 40 s.
    pair.wire.first_link_rate.store(200_000, Relaxed);
    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    let _large = pair.relay.call(names[0].clone(), op);
    assert!(outlasts_an_earlier_deletion(&rig, &pair).await);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_does_not_run_after_its_answer_though_no_new_link_can_be_made() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    pair.wire.is_stalled.store(true, Relaxed);
    assert!(outlasts_an_earlier_deletion(&rig, &pair).await, "bug 115: the deletion ran late");
}

#[tokio::test(start_paused = true)]
async fn a_deletion_does_not_run_after_its_answer_though_its_relay_is_cut_off_or_stops() {
    for is_stopped in [false, true] {
        let mut rig = Rig::new();
        let pair = Pair::start(&mut rig, 2048).await;
        pair.wire.is_stalled.store(true, Relaxed);
        pair.wire.are_probes_lost.store(!is_stopped, Relaxed);
        let deletion = pair.relay.call(name(0), Op::Delete);
        let _database = pair.relay_faults.hold("sql");
        let _relay = (!is_stopped).then_some(pair.relay);
        assert_eq!(deletion.await, Err(Refusal::Unknown));

        append(&pair.owner, &name(0), 0, "later").await;
        pair.wire.is_stalled.store(false, Relaxed);
        rig.host.sleep(Duration::from_secs(20)).await;
        assert_eq!(read_all(&pair.owner, &name(0)).await.unwrap(), ["later"]);
    }
}

/// Cuts a relay off just as it sends an append of this size, and checks that its client has time to go elsewhere.
async fn assert_cut_off_relay_answers_in_time(bytes: usize) {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    pair.wire.is_stalled.store(true, Relaxed);
    pair.wire.are_probes_lost.store(true, Relaxed);
    let bodies = Bodies::one(&vec![b'x'; bytes]).unwrap();
    let outcome = pair.relay.call(name(0), Op::Append(Append { bodies, ..Append::default() }));
    let _database = pair.relay_faults.hold("sql");
    let outcome = rig.host.timeout(Duration::from_millis(7500), outcome).await;
    assert_eq!(outcome.expect("bug 210: the answer is late"), Err(Refusal::Unknown));

    pair.wire.is_stalled.store(false, Relaxed);
    rig.host.sleep(Duration::from_secs(20)).await;
    assert!(read_all(&pair.owner, &name(0)).await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_relay_ends_a_change_that_it_has_sent_in_time_for_a_retry_elsewhere() {
    assert_cut_off_relay_answers_in_time(100).await;
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_relay_ends_a_large_append_in_time_for_a_retry_elsewhere() {
    assert_cut_off_relay_answers_in_time(2 << 20).await;
}

#[tokio::test(start_paused = true)]
async fn a_relay_whose_probes_pass_while_no_link_opens_turns_unready_until_one_does() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    let epoch = pair.owner.epoch();
    pair.wire.silent_links.store(usize::MAX - 1, Relaxed);
    rig.host.sleep(Duration::from_secs(10)).await;
    assert!(!pair.relay.is_ready(), "bug 831");

    pair.wire.silent_links.store(0, Relaxed);
    rig.until("a link", async || pair.relay.is_ready()).await;
    append(&pair.relay, &name(0), 0, "x").await;
    assert_eq!(pair.owner.epoch(), epoch);
}

#[tokio::test(start_paused = true)]
async fn a_large_append_and_the_changes_behind_it_may_take_longer_than_a_lease() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    // The large append then takes over 7 s.
    pair.wire.first_link_rate.store(280_000, Relaxed);
    let sizes = [2_000_000, 1, 2, 3];
    let began = rig.host.now();
    let calls = sizes.map(|size| {
        let bodies = Bodies::one(&vec![b'x'; size]).unwrap();
        pair.relay.call(name(0), Op::Append(Append { bodies, ..Append::default() }))
    });
    for outcome in join_all(calls).await {
        outcome.unwrap();
    }
    assert!(rig.host.now() - began > Duration::from_secs(7));
    let records = read_all(&pair.owner, &name(0)).await.unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(String::len)), sizes);
}

/// Starts a pair whose owner makes all calls for `name(1)` wait behind a GET, until the hold is dropped.
async fn start_with_waiting_stream(rig: &mut Rig) -> (Pair, Hold) {
    let first = rig.start(1).await.remove(0);
    create_with_producers(rig, &first, &name(1), 5000).await;
    first.leave().await;
    let pair = Pair::start(rig, 2048).await;
    pair.owner.call(name(1), Op::Inspect).await.unwrap();
    let fetch = pair.owner_faults.hold("get runs/");
    drop(pair.owner.call(name(1), by(1000, 0)));
    fetch.caught(1).await;
    (pair, fetch)
}

#[tokio::test(start_paused = true)]
async fn an_append_that_waits_at_its_owner_does_not_run_after_its_link_is_replaced() {
    let mut rig = Rig::new();
    let (pair, fetch) = start_with_waiting_stream(&mut rig).await;
    let op = Op::Append(Append { bodies: Bodies::one(b"late").unwrap(), ..Append::default() });
    let outcome = pair.relay.call(name(1), op);
    rig.host.sleep(Duration::from_millis(100)).await;
    pair.wire.silence_open_links();
    assert_eq!(outcome.await, Err(Refusal::Unknown));
    drop(fetch);
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_ne!(read_all(&pair.owner, &name(1)).await.unwrap().last().unwrap(), "late");
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_waits_at_its_own_node_does_not_run_after_its_answer() {
    let mut rig = Rig::new();
    // The request has queued, so its deadline comes before the owner is sealed for its stalled GET.
    let requester = Requester { arrived: Some(rig.host.now()), ..Requester::default() };
    rig.host.sleep(Duration::from_secs(8)).await;
    let (pair, fetch) = start_with_waiting_stream(&mut rig).await;
    let outcome = pair.owner.streams(requester).call(name(1), Op::Delete).await;
    assert_eq!(outcome, Err(Refusal::Unknown));
    drop(fetch);
    pair.owner.call(name(1), Op::Inspect).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_last_step_of_a_fork_does_not_run_after_its_answer() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    let requester = Requester { arrived: Some(rig.host.now()), ..Requester::default() };
    rig.host.sleep(Duration::from_secs(8)).await;

    let reference = pair.owner_faults.hold("put log/");
    let stall = async {
        reference.caught(1).await;
        pair.wire.is_stalled_to_owner.store(true, Relaxed);
        drop(reference);
    };
    let fork = pair.relay.streams(requester).fork(name(1), Fork::of(name(0)));
    assert_eq!(tokio::join!(fork, stall).0, Err(Refusal::Unknown));
    pair.wire.is_stalled_to_owner.store(false, Relaxed);
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_eq!(pair.owner.call(name(1), Op::Inspect).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_new_tail_is_in_time_although_a_long_call_fills_its_link() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    append(&pair.owner, &name(0), 0, "x").await;
    let names = create_many(&pair.owner, 1).await;
    pair.wire.first_link_rate.store(200_000, Relaxed);
    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    let _large = pair.relay.call(names[0].clone(), op);
    let mut tail = pair.relay.tail(name(0), Start::Oldest);
    let chunk = rig.host.timeout(Duration::from_secs(2), tail.next()).await;
    chunk.expect("bug 112: the record is late").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_tail_is_in_time_although_the_link_that_it_took_in_a_jam_falls_silent() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    let names = create_many(&pair.owner, 1).await;
    pair.wire.first_link_rate.store(200_000, Relaxed);
    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    let _large = pair.relay.call(names[0].clone(), op);
    let mut tail = pair.relay.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();

    pair.wire.silent_tail_links.store(pair.wire.tail_links.load(Relaxed), Relaxed);
    append(&pair.owner, &name(0), 0, "x").await;
    let chunk = rig.host.timeout(Duration::from_secs(2), tail.next()).await;
    chunk.expect("the record is late").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_comes_over_a_tail_link_overtakes_no_record_of_an_older_tail() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    let busy = create_many(&pair.owner, 1).await.remove(0);
    let mut older = pair.relay.tail(name(0), Start::Oldest);
    older.next().await.unwrap();
    pair.wire.first_link_rate.store(200_000, Relaxed);
    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    let _large = pair.relay.call(busy, op);
    rig.until("a tail link", async || pair.wire.tail_links.load(Relaxed) > 0).await;

    append(&pair.owner, &name(0), 0, &"x".repeat(200_000)).await;
    let mut newer = pair.relay.tail(name(0), Start::Last(0));
    newer.next().await.unwrap();
    pair.owner.call(name(0), Op::Delete).await.unwrap();
    assert_eq!(older.next().await.map(|chunk| chunk.end()), Ok(Seq(1)));
    assert_eq!(older.next().await, Err(Refusal::NotFound));
    assert_eq!(newer.next().await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_long_call_that_has_expired_does_not_keep_its_link_from_later_ones() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    // The append then takes 40 s.
    pair.wire.first_link_rate.store(200_000, Relaxed);
    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    assert_eq!(pair.relay.call(name(0), op).await, Err(Refusal::Unknown));
    let next =
        rig.host.timeout(Duration::from_secs(1), append(&pair.relay, &name(0), 0, "next")).await;
    assert!(next.is_some(), "the next append is late");
}

#[tokio::test(start_paused = true)]
async fn tails_are_in_time_before_during_and_after_a_queue_of_small_calls_on_their_link() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    let busy = create_many(&pair.owner, 1).await.remove(0);
    let mut tails = vec![pair.relay.tail(name(0), Start::Oldest)];
    tails[0].next().await.unwrap();
    // The appends then take 8 s.
    pair.wire.first_link_rate.store(200_000, Relaxed);
    let bodies = Bodies::one(&[b'x'; 2000]).unwrap();
    let op = Op::Append(Append { bodies, ..Append::default() });
    let _queue = Vec::from_iter((0..800).map(|_| pair.relay.call(busy.clone(), op.clone())));

    for counter in 0..30 {
        append(&pair.owner, &name(0), counter, "x").await;
        tails.push(pair.relay.tail(name(0), Start::Oldest));
        let delivery = async |tail: &mut Tail| {
            while tail.next().await.unwrap().end() <= Seq(counter) {}
        };
        let deliveries = join_all(tails.iter_mut().map(delivery));
        let delivered = rig.host.timeout(Duration::from_millis(1500), deliveries).await;
        assert!(delivered.is_some(), "record {counter} is late");
        rig.host.sleep(Duration::from_millis(500)).await;
    }
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_lasts_although_the_owner_briefly_heard_nothing() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8192).await;
    let mut tail = pair.relay.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    let other = create_many(&pair.relay, 1).await.remove(0);
    pair.wire.first_link_rate.store(10_000, Relaxed);
    // To the owner, this is a pause of the relay.
    pair.wire.is_stalled_to_owner.store(true, Relaxed);
    let writer = async {
        for counter in 0..12 {
            append(&pair.owner, &name(0), counter, "x").await;
            rig.host.sleep(Duration::from_millis(100)).await;
        }
        // The record then takes 5 s.
        append(&pair.owner, &name(0), 12, &"x".repeat(50_000)).await;
        pair.wire.is_stalled_to_owner.store(false, Relaxed);
    };
    let reader = async { while tail.next().await.unwrap().end() < Seq(13) {} };
    let op = Op::Append(Append { bodies: Bodies::one(b"x").unwrap(), ..Append::default() });
    let (outcome, ..) = tokio::join!(pair.relay.call(other, op), writer, reader);
    outcome.expect("bug 111: the link was replaced");
}

#[tokio::test(start_paused = true)]
async fn a_tail_that_waited_for_the_owners_memory_leaves_a_link_that_has_died_silently() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 128).await;
    let large = create_many(&pair.owner, 1).await;
    append_largest(&pair.owner, &large).await;
    append(&pair.owner, &name(0), 0, "x").await;
    rig.host.sleep(Duration::from_secs(1)).await;

    // A large answer fills the owner's memory while it waits for the read barrier.
    let barrier = [pair.owner_faults.hold("sql"), pair.owner_faults.hold("put log/")];
    let _large_read = pair.owner.call(large[0].clone(), Op::read(Start::Oldest));
    rig.host.sleep(Duration::from_millis(50)).await;
    let mut tail = pair.relay.tail(name(0), Start::Oldest);
    assert!(rig.host.timeout(Duration::from_millis(50), tail.next()).await.is_none());
    assert!(rig.host.count(Event::Overloaded) > 0);

    pair.wire.silence_open_links();
    drop(barrier);
    let chunk = rig.host.timeout(Duration::from_millis(1500), tail.next()).await;
    assert_eq!(chunk.expect("the record is late").unwrap().end(), Seq(1));
}

#[tokio::test(start_paused = true)]
async fn tails_miss_and_repeat_nothing_while_their_link_stalls_and_recovers() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    // Every third record is too large to be pushed.
    let sizes = Vec::from_iter((1..=45).map(|it| if it % 3 == 0 { (3 << 20) + it } else { it }));
    let writer = async {
        for &size in &sizes {
            let bodies = Bodies::one(&vec![b'x'; size]).unwrap();
            let op = Op::Append(Append { bodies, ..Append::default() });
            pair.owner.call(name(0), op).await.unwrap();
            rig.host.sleep(Duration::from_millis(250)).await;
        }
    };
    let stalls = async {
        for stall_ms in [700, 900, 1100, 1300, 1800] {
            rig.host.sleep(Duration::from_secs(1)).await;
            pair.wire.is_stalled.store(true, Relaxed);
            rig.host.sleep(Duration::from_millis(stall_ms)).await;
            pair.wire.is_stalled.store(false, Relaxed);
        }
    };
    let reader = async |pause_ms| {
        let mut tail = pair.relay.tail(name(0), Start::Oldest);
        let mut seen = Vec::new();
        while seen.len() < sizes.len() {
            seen.extend(soon(tail.next()).await.unwrap().bodies().map(<[u8]>::len));
            rig.host.sleep(Duration::from_millis(pause_ms)).await;
        }
        assert_eq!(seen, sizes);
    };
    tokio::join!(writer, stalls, join_all([0, 0, 130, 700].map(reader)));
    pair.assert_link_has_lasted();
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_node_does_not_blame_overload_for_the_calls_that_it_had_deferred() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 8).await;
    let bodies = Bodies::one(&vec![b'x'; 1 << 20]).unwrap();
    let append = || {
        let op = Op::Append(Append { bodies: bodies.clone(), ..Append::default() });
        pair.relay.call(name(0), op)
    };
    let _full_wal = pair.owner_faults.hold("put runs/");
    append().await.unwrap();
    let _refused = append();
    rig.until("a refusal", async || rig.host.count(Event::Overloaded) > 0).await;
    rig.host.sleep(Duration::from_millis(10)).await;

    let _database = pair.relay_faults.hold("sql");
    pair.wire.is_cut.store(true, Relaxed);
    let outcome = rig.host.timeout(Duration::from_secs(4), append()).await;
    assert_eq!(outcome, Some(Err(Refusal::Unavailable)));
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_only_small_packets_reach_loses_its_shards() {
    let mut rig = Rig::new();
    let nodes = rig.start(3).await;
    let stream = name_at(&nodes[2]);
    create(&nodes[0], &stream).await;
    let wire = Arc::<Wire>::default();
    let middle = rig.intercept(&nodes[2], "owner");
    let carrying = wire.clone().carry_all(rig.host.clone(), middle, "owner".to_owned());
    let _network = rig.host.spawn(ThreadPool::Requests, carrying);
    // Only the nodes that join now reach that owner over the wire.
    rig.config.weight = 0;
    let relays = rig.start(4).await;
    let relay = &relays[0];
    append(relay, &stream, 0, "small").await;

    wire.drops_large_packets.store(true, Relaxed);
    let body = "x".repeat(2000);
    join_all(relays.iter().map(|relay| append(relay, &stream, 1, &body))).await;
}

#[tokio::test(start_paused = true)]
async fn a_small_owner_receives_only_a_few_large_appends_at_a_time() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    let relays = rig.start(12).await;
    join_all(relays.iter().map(|relay| relay.call(name(0), Op::Inspect))).await;

    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    let appends = Vec::from_iter(relays.iter().map(|relay| relay.call(name(0), op.clone())));
    // No append has arrived whole by then, so the owner still holds all that it has received.
    rig.host.sleep(Duration::from_millis(100)).await;
    let received = pair.wire.bytes.load(Relaxed);
    assert!(received <= 4 * LARGEST, "the owner holds {received} bytes");

    let links = pair.wire.links.load(Relaxed);
    assert!(join_all(appends).await.iter().all(Result::is_ok));
    assert_eq!(pair.wire.links.load(Relaxed), links);
}

#[tokio::test(start_paused = true)]
async fn a_small_relay_receives_only_a_few_large_answers_at_a_time() {
    let mut rig = Rig::new();
    let cluster = ManyOwners::start(&mut rig).await;
    let reads = cluster.names.iter().map(|name| read_all(&cluster.relay, name));
    let check = async {
        rig.host.sleep(Duration::from_millis(100)).await;
        let received = cluster.wire.bytes.load(Relaxed);
        assert!(received <= 4 * LARGEST, "the relay holds {received} bytes");
    };
    let (reads, ()) = tokio::join!(join_all(reads), check);
    assert!(reads.into_iter().all(|records| records.unwrap()[0].len() == LARGEST));
}

#[tokio::test(start_paused = true)]
async fn answers_that_wait_long_for_room_delay_no_small_call_and_close_no_link() {
    let mut rig = Rig::new();
    let cluster = ManyOwners::start(&mut rig).await;
    let links = cluster.wire.links.load(Relaxed);
    // Three answers then take 4 s, and the others wait for longer than a silent link is kept.
    cluster.wire.slow_links.store(links, Relaxed);
    let reads = cluster.names[..6].iter().map(|name| read_all(&cluster.relay, name));
    let small_calls = async {
        for _ in 0..20 {
            rig.host.sleep(Duration::from_millis(200)).await;
            let calls = cluster.names.iter().map(|it| cluster.relay.call(it.clone(), Op::Inspect));
            let outcomes = rig.host.timeout(Duration::from_millis(500), join_all(calls)).await;
            assert!(outcomes.expect("a small call is late").iter().all(Result::is_ok));
        }
    };
    let (reads, ()) = tokio::join!(join_all(reads), small_calls);
    assert!(reads.iter().all(Result::is_ok));
    assert_eq!(cluster.wire.links.load(Relaxed), links);
}

#[tokio::test(start_paused = true)]
async fn relays_that_vanish_amid_large_appends_delay_no_small_call_and_soon_hold_no_room() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    let names = create_many(&pair.owner, 4).await;
    let vanishing = rig.start(8).await;
    join_all(vanishing.iter().map(|relay| relay.call(name(0), Op::Inspect))).await;
    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    let _lost = Vec::from_iter(vanishing.iter().map(|relay| relay.call(name(0), op.clone())));
    rig.host.sleep(Duration::from_millis(50)).await;
    pair.wire.silence_open_links();
    drop((vanishing, pair.relay));

    let relay = rig.start(1).await.remove(0);
    relay.call(name(0), Op::Inspect).await.unwrap();
    let links = pair.wire.links.load(Relaxed);
    let small_appends = async {
        for counter in 0..20 {
            let began = rig.host.now();
            append(&relay, &name(0), counter, "small").await;
            assert!(rig.host.now() - began < Duration::from_millis(600));
        }
    };
    let appends = async { tokio::join!(append_largest(&relay, &names), small_appends) };
    assert!(rig.host.timeout(Duration::from_secs(5), appends).await.is_some());
    assert!(rig.host.count(Event::Overloaded) > 0);
    assert_eq!(pair.wire.links.load(Relaxed), links);
}

#[tokio::test(start_paused = true)]
async fn large_and_small_appends_keep_their_order_while_relays_compete_for_room() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 512).await;
    let relays = rig.start(12).await;
    let names = create_many(&pair.owner, relays.len()).await;
    let write_and_read_back = async |(relay, name): (&Node, &StreamName)| {
        let mut tail = relay.tail(name.clone(), Start::Oldest);
        tail.next().await.unwrap();
        let sizes = [1, LARGEST, 2, 300 << 10, 3, 4 << 20, 1 << 20, 4];
        let calls = sizes.map(|size| {
            let bodies = Bodies::one(&vec![b'x'; size]).unwrap();
            relay.call(name.clone(), Op::Append(Append { bodies, ..Append::default() }))
        });
        let mut stored = Vec::new();
        for (size, outcome) in sizes.into_iter().zip(join_all(calls).await) {
            assert!(matches!(outcome, Ok(_) | Err(Refusal::Overloaded(_))), "{outcome:?}");
            stored.extend(outcome.is_ok().then_some(size));
        }
        let mut seen = Vec::new();
        while seen.len() < stored.len() {
            seen.extend(soon(tail.next()).await.unwrap().bodies().map(<[u8]>::len));
        }
        assert_eq!(seen, stored);
    };
    join_all(relays.iter().zip(&names).map(write_and_read_back)).await;
}

/// Appends records of these sizes and deletes their stream, all at once, under a tail that has caught up.
async fn assert_tail_gets_records_before_deletion(sizes: &[usize]) {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    let mut tail = pair.relay.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();

    let appends = sizes.iter().map(|&size| {
        let bodies = Bodies::one(&vec![b'x'; size]).unwrap();
        Op::Append(Append { bodies, ..Append::default() })
    });
    let calls = appends.chain([Op::Delete]).map(|op| pair.owner.call(name(0), op));
    let reader = async {
        let mut seen = Vec::new();
        while let Ok(chunk) = tail.next().await {
            seen.extend(chunk.bodies().map(<[u8]>::len));
        }
        seen
    };
    let (outcomes, seen) = tokio::join!(join_all(calls), reader);
    assert!(outcomes.iter().all(Result::is_ok));
    assert_eq!(seen, sizes);
}

#[tokio::test(start_paused = true)]
async fn a_tail_gets_large_records_although_a_deletion_follows_at_once() {
    assert_tail_gets_records_before_deletion(&[5 << 20, 1, 5 << 20, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_large_record_overtakes_no_small_ones_on_its_way_to_a_tail() {
    let small = [40 << 10; 100];
    let sizes = [&small[..], &[5 << 20], &small, &[5 << 20]].concat();
    assert_tail_gets_records_before_deletion(&sizes).await;
}

#[tokio::test(start_paused = true)]
async fn an_append_that_takes_seconds_to_cross_its_link_does_not_close_it() {
    // The append exceeds the first owner's window, and is a single packet for the second.
    for memory_mib in [256, 16 << 10] {
        let mut rig = Rig::new();
        let pair = Pair::start(&mut rig, memory_mib).await;
        pair.wire.slow_links.store(1, Relaxed);
        append_largest(&pair.relay, &[name(0)]).await;
        pair.assert_link_has_lasted();
    }
}

#[tokio::test(start_paused = true)]
async fn slow_links_delay_no_large_append_of_a_healthy_relay() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    let slow = rig.start(3).await;
    join_all(slow.iter().map(|relay| relay.call(name(0), Op::Inspect))).await;
    pair.wire.slow_links.store(pair.wire.links.load(Relaxed), Relaxed);
    let healthy = rig.start(1).await.remove(0);
    healthy.call(name(0), Op::Inspect).await.unwrap();

    let op = Op::Append(Append { bodies: largest_record(), ..Append::default() });
    let _crossing = Vec::from_iter(slow.iter().map(|relay| relay.call(name(0), op.clone())));
    rig.host.sleep(Duration::from_millis(100)).await;
    let outcome = rig.host.timeout(Duration::from_secs(2), healthy.call(name(0), op)).await;
    outcome.expect("bug 79: the slow links hold all of the room").unwrap();
}

#[tokio::test(start_paused = true)]
async fn links_that_have_proved_slow_leave_room_for_a_healthy_relay_however_many_they_are() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 256).await;
    let slow = rig.start(6).await;
    join_all(slow.iter().map(|relay| relay.call(name(0), Op::Inspect))).await;
    pair.wire.slow_links.store(pair.wire.links.load(Relaxed), Relaxed);
    let op = |bodies| Op::Append(Append { bodies, ..Append::default() });
    for relay in &slow {
        relay.call(name(0), op(Bodies::one(&vec![b'x'; 1 << 20]).unwrap())).await.unwrap();
    }
    let healthy = rig.start(1).await.remove(0);

    let _crossing = Vec::from_iter(slow.iter().map(|it| it.call(name(0), op(largest_record()))));
    for _ in 0..3 {
        rig.host.sleep(Duration::from_millis(100)).await;
        let append = healthy.call(name(0), op(largest_record()));
        rig.host.timeout(Duration::from_secs(1), append).await.expect("it has no room").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn much_forked_streams_are_loaded_only_as_far_as_they_fit_in_memory() {
    let mut rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let sources = create_many(&first, 10).await;
    for source in &sources {
        fork_many(&first, source, 500).await;
    }
    create(&first, &name(0)).await;
    fork_many(&first, &name(0), 20).await;
    first.leave().await;

    // The names of one source's forks alone take a 16th of this.
    rig.config.memory_bytes = 4 << 20;
    let node = rig.start(1).await.remove(0);
    let mut tails = Vec::from_iter(sources.iter().map(|it| node.tail(it.clone(), Start::Oldest)));
    let opened = join_all(tails.iter_mut().map(|tail| tail.next())).await;
    let refusals = Vec::from_iter(opened.into_iter().filter_map(Result::err));
    assert!((6..10).contains(&refusals.len()), "{} tails were refused", refusals.len());
    assert!(refusals.iter().all(|it| *it == Refusal::Overloaded(Shortage::Memory)));
    let other_tenant = node.streams(impatient(Tenant::from_hash(1)));
    other_tenant.call(name(0), Op::Inspect).await.unwrap();

    drop(tails);
    for outcome in join_all(sources.iter().map(|it| node.call(it.clone(), Op::Inspect))).await {
        outcome.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn tailed_streams_get_forks_only_as_far_as_those_fit_in_memory() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 4 << 20;
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let mut tails = Vec::new();
    let mut forks = 0;
    for source in create_many(&node, 10).await {
        let mut tail = node.tail(source.clone(), Start::Oldest);
        tail.next().await.unwrap();
        tails.push(tail);
        let fork = |number| {
            let name = StreamName::new(&format!("{source}/{number:0>490}")).unwrap();
            node.fork(name, Fork::of(source.clone()))
        };
        forks += join_all((0..300).map(fork)).await.iter().flatten().count();
    }
    assert!((600..2000).contains(&forks), "{forks} forks");
}

#[tokio::test(start_paused = true)]
async fn silent_connections_to_the_peer_port_keep_no_newcomer_waiting() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let network = rig.intercept(node, "node");
    let mut crowd = Vec::new();
    for _ in 0..10_000 {
        crowd.push(network.connect("node").await.unwrap());
    }
    let mut newcomer = network.connect("node").await.unwrap();
    newcomer.write_all(&[0; 64]).await.unwrap();
    let answer = rig.host.timeout(Duration::from_millis(100), newcomer.read_u8()).await;
    assert!(answer.is_some(), "the node has not looked at the greeting");
}
