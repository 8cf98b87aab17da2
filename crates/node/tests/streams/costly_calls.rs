//! Calls whose work must not grow with what their stream holds, since each is charged as one call and is
//! decided under a lock that other tenants need.

use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Create, Expiry, Op, Start};
use freshet_core::{Bodies, StreamName};
use freshet_host::Event;
use freshet_rig::producers::by;
use freshet_rig::{Rig, create, name, soon, stamped};
use futures::FutureExt;
use futures::future::{join, join_all};

/// The CPU time of this thread, which runs all nodes, in hundredths of a second. A busy machine adds little.
fn cpu_time() -> u64 {
    let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let (_, fields) = status.rsplit_once(')').unwrap();
    fields.split_whitespace().nth(11).unwrap().parse().unwrap()
}

async fn cost_of<F: Future>(call: impl Fn() -> F) -> u64 {
    let before = cpu_time();
    join_all((0..10_000).map(|_| call())).await;
    cpu_time() - before
}

async fn assert_first_stream_costs_no_more<F: Future>(call: impl Fn(StreamName) -> F) {
    let (cost, usual) = (cost_of(|| call(name(0))).await, cost_of(|| call(name(1))).await);
    assert!(cost < 5 * usual + 20, "{cost} against {usual}");
}

#[tokio::test(start_paused = true)]
async fn a_call_costs_no_more_while_thousands_of_producers_wait_for_their_predecessors() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    join(create(node, &name(0)), create(node, &name(1))).await;
    let early = join_all((0..4000).map(|producer| node.call(name(0), by(producer, 1))));
    let others = async {
        rig.host.sleep(Duration::from_millis(100)).await;
        assert_first_stream_costs_no_more(|name| node.call(name, Op::Inspect)).await;
        join_all((0..4000).map(|producer| node.call(name(0), by(producer, 0)))).await
    };
    let (second, first) = soon(join(early, others)).await;
    assert!(first.iter().chain(&second).all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_batchs_call_costs_no_more_while_thousands_of_its_earlier_ones_wait() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let long = |name: StreamName| StreamName::new(&format!("{:x>500}", name.as_str())).unwrap();
    join(create(node, &long(name(0))), create(node, &long(name(1)))).await;
    let batch = node.ordered_calls();
    let early = join_all((0..4000).map(|producer| batch.call(long(name(0)), by(producer, 1))));
    let others = async {
        rig.host.sleep(Duration::from_millis(100)).await;
        assert_first_stream_costs_no_more(|name| batch.call(long(name), Op::Inspect)).await;
        join_all((0..4000).map(|producer| node.call(long(name(0)), by(producer, 0)))).await
    };
    let (second, first) = soon(join(early, others)).await;
    assert!(first.iter().chain(&second).all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_batchs_call_costs_no_more_while_thousands_of_other_reads_wait_for_the_store() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(3));
    let (node, faults) = rig.start_faulty().await;
    join(create(&node, &name(0)), create(&node, &name(1))).await;
    node.call(name(0), stamped(0, "x")).await.unwrap();
    rig.until_spilled().await;

    let gets = faults.hold("get streams/");
    let batch = node.ordered_calls();
    let reads = join_all((0..30_000).map(|_| node.call(name(0), Op::read(Start::Oldest))));
    gets.caught(1).await;
    rig.host.sleep(Duration::from_millis(100)).await;
    assert_first_stream_costs_no_more(|name| batch.call(name, Op::Inspect)).await;
    assert!(reads.now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_forks_prevent_costs_no_more_for_thousands_of_them() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    join(create(node, &name(0)), create(node, &name(1))).await;
    let fork = |number| node.fork(name(number), Fork::of(name(usize::from(number == 2))));
    for hundred in 0..20 {
        let forks = join_all((2..102).map(|number| fork(hundred * 100 + number))).await;
        assert!(forks.iter().all(Result::is_ok));
    }
    assert_first_stream_costs_no_more(|name| node.call(name, Op::DeleteUnlessForked)).await;
}

#[tokio::test(start_paused = true)]
async fn many_readers_of_one_stream_are_passed_few_updates_before_they_must_catch_up_by_reading() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let mut tails = Vec::from_iter((0..1000).map(|_| node.tail(name(0), Start::Oldest)));
    join_all(tails.iter_mut().map(|tail| tail.next())).await;
    for (round, counters) in [(1, 0..100), (2, 100..200)] {
        let end = counters.end;
        join_all(counters.map(|counter| node.call(name(0), stamped(counter, "x")))).await;
        assert_eq!(rig.host.count(Event::ReaderLagged), round * 1000);
        for chunk in join_all(tails.iter_mut().map(|tail| tail.next())).await {
            assert_eq!(chunk.map(|it| it.start.0..it.end().0), Ok(end - 100..end));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_waits_for_its_predecessor_through_few_creations_and_deletions_of_its_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let Op::Append(append) = by(0, 1) else { unreachable!() };
    let append = Append { or_create: Some(Expiry::Never), ..append };
    let early = node.call(name(0), Op::Append(append));
    let lives = (0..5).flat_map(|_| [Op::Create(Create::default()), Op::Delete]);
    let since = rig.host.now();
    let (early, _) = join(early, join_all(lives.map(|op| node.call(name(0), op)))).await;
    assert!(early.is_err() && rig.host.now() - since < Duration::from_secs(1), "{early:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_the_store_are_charged_for_the_recent_appends_that_they_hold() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.memory_bytes) = (0, 128 << 20);
    rig.config.reclaim_within = Duration::from_secs(3);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let append = Append { bodies: Bodies::one(b"x").unwrap(), ..Append::default() };
    node.call(name(0), Op::Append(append.clone())).await.unwrap();
    rig.until_spilled().await;

    let (_checkpoints, gets) = (faults.hold("put runs/"), faults.hold("get streams/"));
    join_all((0..3000).map(|_| node.call(name(0), Op::Append(append.clone())))).await;
    let reads = join_all((0..500).map(|_| node.call(name(0), Op::read(Start::Oldest))));
    let release = async {
        gets.caught(1).await;
        rig.host.sleep(Duration::from_millis(20)).await;
        // If all of them waited, their lists of those appends would take 80 MiB.
        assert!(rig.host.count(Event::Overloaded) > 0, "all reads were let in");
        drop(gets);
    };
    for read in join(reads, release).await.0 {
        assert!(matches!(read, Ok(Answer::Read(chunk)) if chunk.bodies().count() == 3001));
    }
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_fork_are_charged_for_the_inherited_appends_that_they_wait_with() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 128 << 20;
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let append = |body: &[u8]| {
        Op::Append(Append { bodies: Bodies::one(body).unwrap(), ..Append::default() })
    };
    for _ in 0..3000 {
        node.call(name(0), append(b"x")).await.unwrap();
        rig.host.sleep(Duration::from_millis(1)).await;
    }
    let large = Vec::from_iter((0..25_000).flat_map(|_| rig.host.random().to_le_bytes()));
    node.fork(name(1), Fork::of(name(0))).await.unwrap();
    node.call(name(1), append(&large)).await.unwrap();
    rig.until_trimmed().await;
    drop(node);
    let (node, faults) = rig.start_faulty().await;
    node.call(name(0), Op::read(Start::Oldest)).await.unwrap();
    node.call(name(1), Op::Inspect).await.unwrap();

    let _forks_own_records = faults.hold("get runs/");
    for _ in 0..300 {
        let read = node.call(name(1), Op::read(Start::Oldest));
        if let Some(read) = rig.host.timeout(Duration::from_millis(20), read).await {
            let Ok(Answer::Read(chunk)) = read else { panic!("{read:?}") };
            return assert_eq!(chunk.end().0, 3000);
        }
    }
    panic!("all reads wait, with lists that take 50 MiB");
}
