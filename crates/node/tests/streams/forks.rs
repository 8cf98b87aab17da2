//! Which records a source stream keeps for its forks, and for how long.

use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Create, Expiry, Op, Refusal, Retention, Settings, Start};
use freshet_core::{Seq, StreamName};
use freshet_host::Event;
use freshet_node::Node;
use freshet_rig::{Rig, append, create, name, name_at, read_all};
use futures::FutureExt;

/// Compacts as soon as there is anything to reclaim.
fn thrifty() -> Rig {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(1);
    rig.config.idle_after = Duration::from_millis(100);
    rig
}

async fn fill(node: &Node, name: &StreamName, records: u64) {
    create(node, name).await;
    for record in 0..records {
        append(node, name, record, &record.to_string()).await;
    }
}

async fn fork(node: &Node, name: StreamName, fork: Fork) {
    let created = node.fork(name, fork).await;
    assert!(matches!(created, Ok(Answer::Created(_))), "{created:?}");
}

fn at(source: usize, point: u64) -> Fork {
    Fork { offset: Some(Seq(point)), ..Fork::of(name(source)) }
}

async fn until_stored(rig: &Rig, records: u64) {
    rig.until("the records to be counted", async || {
        let found = rig.verify().await;
        assert_eq!(found.problems, [""; 0]);
        found.records == records
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_source_keeps_exactly_the_records_that_its_forks_need() {
    for stream_object_bytes in [0, 1 << 20] {
        let mut rig = thrifty();
        rig.config.stream_object_bytes = stream_object_bytes;
        let node = &rig.start(3).await[0];
        fill(node, &name(0), 10).await;
        fork(node, name(1), at(0, 2)).await;
        node.call(name(0), Op::Trim { before: Seq(5) }).await.unwrap();
        fork(node, name(2), at(0, 6)).await;
        node.call(name(0), Op::Trim { before: Seq(9) }).await.unwrap();
        until_stored(&rig, 4).await;

        node.call(name(0), Op::Delete).await.unwrap();
        until_stored(&rig, 3).await;
        let compacted = rig.host.count(Event::Compacted);
        rig.until("another compaction", async || rig.host.count(Event::Compacted) > compacted + 1)
            .await;
        assert_eq!(read_all(node, &name(1)).await.unwrap(), ["0", "1"]);
        assert_eq!(read_all(node, &name(2)).await.unwrap(), ["5"]);

        node.call(name(1), Op::Delete).await.unwrap();
        until_stored(&rig, 1).await;
        node.call(name(2), Op::Delete).await.unwrap();
        until_stored(&rig, 0).await;
        rig.until("no stream object", async || rig.keys("streams/").await.is_empty()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_ages_by_its_own_retention_or_else_by_its_sources() {
    let rig = thrifty();
    let node = &rig.start(2).await[0];
    let seconds = |seconds| Retention::from_secs(seconds).ok();
    let settings = Settings { retention: seconds(10), ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    append(node, &name(0), 0, "old").await;
    fork(node, name(1), at(0, 1)).await;
    fork(node, name(2), Fork { retention: seconds(1000), ..at(0, 1) }).await;
    for aging in [name(0), name(1)] {
        rig.until("a trim", async || read_all(node, &aging).await.unwrap().is_empty()).await;
    }
    let compacted = rig.host.count(Event::Compacted);
    rig.until("more compactions", async || rig.host.count(Event::Compacted) > compacted + 4).await;
    assert_eq!(read_all(node, &name(2)).await.unwrap(), ["old"]);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_source_is_not_listed() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    fill(node, &name(0), 1).await;
    fork(node, name(1), at(0, 1)).await;
    rig.until_trimmed().await;
    node.call(name(0), Op::Delete).await.unwrap();
    let page = node.list("", None, 10).await.unwrap();
    assert_eq!(Vec::from_iter(page.streams.into_iter().map(|listed| listed.name)), [name(1)]);
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_nobody_touches_again_goes_when_its_last_fork_expires() {
    let rig = thrifty();
    let node = &rig.start(3).await[0];
    fill(node, &name(0), 3).await;
    fork(node, name(1), at(0, 3)).await;
    fork(node, name(2), Fork { expiry: Some(Expiry::Idle { seconds: 20 }), ..at(1, 3) }).await;
    node.call(name(0), Op::Delete).await.unwrap();
    node.call(name(1), Op::Delete).await.unwrap();
    until_stored(&rig, 3).await;
    until_stored(&rig, 0).await;
    create(node, &name(0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_compaction_finds_the_fork_ref_whose_release_died_with_a_node() {
    let rig = thrifty();
    let node = rig.start(1).await.remove(0);
    fill(&node, &name(0), 3).await;
    fork(&node, name(1), at(0, 3)).await;
    node.call(name(0), Op::Delete).await.unwrap();
    until_stored(&rig, 3).await;
    node.call(name(1), Op::Delete).await.unwrap();
    drop(node);
    assert_eq!(rig.host.count(Event::ForkRefDropped), 0);

    let _new_owner = rig.start(1).await;
    until_stored(&rig, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_tail_of_a_fork_crosses_the_fork_point_after_its_sources_owner_has_died() {
    let rig = Rig::new();
    let mut nodes = rig.start(3).await;
    let (source, branch) = (name_at(&nodes[0]), name_at(&nodes[1]));
    fill(&nodes[2], &source, 2).await;
    fork(&nodes[2], branch.clone(), Fork::of(source.clone())).await;
    append(&nodes[2], &source, 2, "the source's").await;
    drop(nodes.remove(0));

    let mut tail = nodes[1].tail(branch.clone(), Start::Oldest);
    assert_eq!(Vec::from_iter(tail.next().await.unwrap().bodies()), [b"0", b"1"]);
    append(&nodes[0], &branch, 0, "own").await;
    assert_eq!(Vec::from_iter(tail.next().await.unwrap().bodies()), [b"own"]);
}

#[tokio::test(start_paused = true)]
async fn the_deepest_chain_reads_whole_and_cannot_be_forked() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    let deepest = usize::from(Fork::MAX_DEPTH);
    fill(node, &name(0), 1).await;
    for depth in 1..=deepest {
        fork(node, name(depth), Fork::of(name(depth - 1))).await;
        append(node, &name(depth), 0, &depth.to_string()).await;
    }
    let expected = Vec::from_iter((0..=deepest).map(|depth| depth.to_string()));
    assert_eq!(read_all(node, &name(deepest)).await.unwrap(), expected);
    let refused = node.fork(name(deepest + 1), Fork::of(name(deepest))).await;
    assert_eq!(refused, Err(Refusal::ForkTooDeep));
}

#[tokio::test(start_paused = true)]
async fn a_read_goes_all_the_way_up_a_chain_on_a_full_node() {
    const DEPTH: usize = 8;
    let mut rig = Rig::new();
    rig.config.memory_bytes = 256 << 10;
    let (node, faults) = rig.start_faulty().await;
    fill(&node, &name(0), 1).await;
    for depth in 1..=DEPTH {
        fork(&node, name(depth), Fork::of(name(depth - 1))).await;
    }

    let _stuck = faults.hold("put log/");
    let create = |number| node.call(name(number), Op::Create(Create::default()));
    let calls = Vec::from_iter((100..20_000).map(create));
    let gauges = node.gauges();
    assert!(gauges.waiting_bytes > gauges.waiting_limit_bytes);
    assert_eq!(read_all(&node, &name(DEPTH)).await.unwrap(), ["0"]);
    assert!(calls.into_iter().all(|call| call.now_or_never().is_none()), "the read outwaited them");
}

/// Each ancestor has to be loaded at its new owner.
#[tokio::test(start_paused = true)]
async fn a_new_tail_of_a_cold_fork_has_its_records_within_two_seconds_after_its_shards_have_moved()
{
    assert_cold_fork_is_tailed_within_two_seconds(name).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_tail_of_a_cold_fork_has_its_records_within_two_seconds_though_the_names_are_long() {
    let long = |number| StreamName::new(&format!("{number:0>512}")).unwrap();
    assert_cold_fork_is_tailed_within_two_seconds(long).await;
}

async fn assert_cold_fork_is_tailed_within_two_seconds(name: fn(usize) -> StreamName) {
    const GENERATIONS: usize = 64;
    let rig = Rig::new();
    let old_owner = rig.start(1).await.remove(0);
    fill(&old_owner, &name(0), 1).await;
    for generation in 1..GENERATIONS {
        fork(&old_owner, name(generation), Fork::of(name(generation - 1))).await;
        append(&old_owner, &name(generation), 0, "own").await;
        rig.until_trimmed().await;
    }
    let (node, faults) = rig.start_faulty().await;
    faults.delay_reads(Duration::from_millis(150));
    old_owner.drain().await;

    let began = rig.host.now();
    let chunk = node.tail(name(GENERATIONS - 1), Start::Oldest).next().await.unwrap();
    assert_eq!(chunk.end(), Seq(GENERATIONS as u64));
    let waited = rig.host.now() - began;
    assert!(waited <= Duration::from_secs(2), "bug 69: {waited:?}");
}

/// The names are too long for a head to hold them all, and some records too large for a prefetch.
#[tokio::test(start_paused = true)]
async fn a_fork_has_the_records_of_all_its_ancestors_whatever_their_names_and_sizes() {
    let rig = Rig::new();
    let node = rig.start(2).await.remove(0);
    let long = |number: usize| StreamName::new(&format!("{number:0>512}")).unwrap();
    fill(&node, &long(0), 1).await;
    let mut expected = vec!["0".to_owned()];
    for generation in 1..=usize::from(Fork::MAX_DEPTH) {
        // Some forks begin before their source's own records.
        expected.truncate(expected.len() - if generation % 9 == 0 { 3 } else { 0 });
        let offset = Some(Seq(expected.len() as u64));
        fork(&node, long(generation), Fork { offset, ..Fork::of(long(generation - 1)) }).await;
        let repeats = if generation % 5 == 0 { 20_000 } else { 1 };
        expected.push(generation.to_string().repeat(repeats));
        append(&node, &long(generation), 0, expected.last().unwrap()).await;
        assert!(read_all(&node, &long(generation)).await.unwrap() == expected, "{generation}");
    }
    drop(node);
    let node = &rig.start(1).await[0];
    assert!(read_all(node, &long(Fork::MAX_DEPTH.into())).await.unwrap() == expected);
}

#[tokio::test(start_paused = true)]
async fn a_forks_first_append_does_not_renew_the_retention_of_what_it_inherited() {
    for is_checkpointed_between in [false, true] {
        let mut rig = thrifty();
        if !is_checkpointed_between {
            rig.config.checkpoint_every = Duration::from_secs(3600);
        }
        let node = rig.start(1).await.remove(0);
        fill(&node, &name(0), 2).await;
        fork(&node, name(1), Fork { retention: Retention::from_secs(80).ok(), ..at(0, 2) }).await;
        rig.host.sleep(Duration::from_secs(70)).await;
        append(&node, &name(1), 0, "own").await;
        assert_eq!(read_all(&node, &name(1)).await.unwrap(), ["0", "1", "own"]);

        if !is_checkpointed_between {
            // One checkpoint takes both writes. A recovery would renew the fork's creation itself.
            node.drain().await;
        }
        drop(node);
        rig.host.sleep(Duration::from_secs(15)).await;
        assert_eq!(read_all(&rig.start(1).await[0], &name(1)).await.unwrap(), ["own"]);
    }
}

#[tokio::test(start_paused = true)]
async fn inherited_records_age_from_when_their_fork_has_become_durable() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    fill(&node, &name(0), 2).await;
    // The fork's creation follows the source's entry for it, whose batch this holds first.
    let answers = faults.hold_answers("put log/");
    let slow_store = async {
        rig.host.sleep(Duration::from_millis(30)).await;
        answers.caught(1).await;
        let _outage = faults.hold("put log/");
        drop(answers);
        rig.host.sleep(Duration::from_secs(3)).await;
    };
    let brief = Fork { retention: Retention::from_secs(2).ok(), ..at(0, 2) };
    tokio::join!(fork(&node, name(1), brief), slow_store);
    assert_eq!(read_all(&node, &name(1)).await.unwrap(), ["0", "1"]);
    rig.host.sleep(Duration::from_millis(2200)).await;
    assert_eq!(read_all(&node, &name(1)).await.unwrap(), [""; 0]);
}
