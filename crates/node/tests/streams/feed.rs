//! Following a prefix, wherever its changes happen to be: in the WAL, in runs, or between owners.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::Plan;
use freshet_core::feed::{
    Assignment, CommitRequest, FeedError, FeedPosition, FeedQuery, FeedSigner, FeedStart,
    GroupName, GroupRecord, GroupStatus, WorkerCommit, WorkerStatus,
};
use freshet_core::stream::{
    Answer, Append, ContentType, Create, Expiry, Op, Refusal, Retention, Settings, Start,
};
use freshet_core::{Bodies, Seq, StreamName, codec};
use freshet_host::Event;
use freshet_node::{Adoption, Feed, Node, PageRest, adopt};
use freshet_rig::backups::Vault;
use freshet_rig::feed::{CatchUp, PREFIX, catch_up, open};
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::{Rig, append, create, name, plan_shard, soon, stamped};
use futures::FutureExt;
use futures::future::join_all;

#[tokio::test(start_paused = true)]
async fn a_feed_gives_the_records_on_both_sides_of_skipped_numbers_their_own_numbers() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let mut node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "a").await;
    node.call(name(0), Op::Skip(Seq(1)..Seq(5))).await.unwrap();
    append(&node, &name(0), 1, "b").await;
    node.call(name(0), Op::Skip(Seq(6)..Seq(9))).await.unwrap();
    for _ in 0..2 {
        let changes = catch_up(&node, FeedStart::Start).await.changes;
        let with_records = changes.iter().filter(|change| !change.spans.is_empty());
        let numbers = Vec::from_iter(with_records.map(|change| change.first()..change.next));
        assert_eq!(numbers, [Seq(0)..Seq(1), Seq(5)..Seq(6)]);
        drop(node);
        node = rig.start(1).await.remove(0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_passes_skipped_numbers_that_have_a_run_to_themselves() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    append(node, &name(0), 0, "a").await;
    rig.until_trimmed().await;
    node.call(name(0), Op::Skip(Seq(1)..Seq(5))).await.unwrap();
    rig.until_trimmed().await;
    append(node, &name(0), 1, "b").await;
    rig.until_trimmed().await;
    assert_eq!(catch_up(node, FeedStart::Start).await.summary(), summary([(0, "ab")]));
}

fn summary<const N: usize>(streams: [(usize, &str); N]) -> BTreeMap<StreamName, String> {
    streams.into_iter().map(|(number, text)| (name(number), text.to_owned())).collect()
}

#[tokio::test(start_paused = true)]
async fn a_feed_gives_every_record_in_order_through_compactions_splits_moves_and_a_crash() {
    const ROUNDS: u64 = 24;
    let mut rig = Rig::new();
    rig.config.tuning.chunk_bytes = 2048;
    let mut nodes = rig.start(3).await;
    let names = Vec::from_iter((0..100).map(name));
    let reader = nodes[2].clone();
    let mut feed = open(&reader, FeedStart::Now).await;
    let write = async {
        join_all(names.iter().map(|name| create(&nodes[0], name))).await;
        create(&nodes[0], &StreamName::new("others/1").unwrap()).await;
        for round in 0..ROUNDS {
            let node = &nodes[round as usize % nodes.len()];
            let body = round.to_string();
            join_all(names.iter().map(|name| append(node, name, round, &body))).await;
            let moved = &names[round as usize];
            match round % 3 {
                _ if round == 13 => drop(nodes.remove(0)),
                0 => plan_shard(node, moved, Plan::Split).await,
                _ => plan_shard(node, moved, Plan::Move(node.epoch().unwrap())).await,
            }
            rig.host.sleep(Duration::from_millis(150)).await;
        }
    };
    let read = async {
        let mut reached = BTreeMap::from_iter(names.iter().map(|name| (name.clone(), 0)));
        for page in 1.. {
            for change in soon(feed.next()).await.unwrap().changes {
                let reached = reached.get_mut(&change.name).expect("it is under the prefix");
                assert!(change.first().0 <= *reached, "{change:?} follows {reached}");
                let numbers =
                    (change.first().0..change.next.0).map(|it| it.to_string().into_bytes());
                assert_eq!(Vec::from_iter(change.bodies()), Vec::from_iter(numbers));
                *reached = change.next.0.max(*reached);
            }
            if reached.values().all(|&reached| reached == ROUNDS) {
                break;
            } else if page % 50 == 0 {
                // It falls behind the WAL in memory, and goes on from its position.
                rig.host.sleep(Duration::from_millis(600)).await;
                feed = open(&reader, feed.position()).await;
            }
        }
    };
    tokio::join!(write, soon(read));
    assert!(rig.host.count(Event::FeedScanned) > 0 && rig.host.count(Event::Compacted) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_resumed_feed_reads_only_what_has_changed_although_all_is_in_one_run() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(2);
    rig.config.tuning.sizes.directory_block_bytes = 256;
    let node = rig.start(1).await.remove(0);
    join_all((0..5000).map(async |it| create(&node, &name(it)).await)).await;
    append(&node, &name(7), 0, "old").await;
    let position = catch_up(&node, FeedStart::Now).await.position;
    append(&node, &name(7), 1, "new").await;
    node.call(name(4000), Op::Delete).await.unwrap();
    // A deletion makes its shard compact all of its runs.
    let others =
        Vec::from_iter((0..200).map(|it| StreamName::new(&format!("others/{it}")).unwrap()));
    for op in [Op::Create(Create::default()), Op::Delete] {
        join_all(others.iter().map(|name| node.call(name.clone(), op.clone()))).await;
    }
    rig.until_trimmed().await;
    rig.until("one run in each shard", async || node.gauges().runs == node.gauges().shards).await;
    drop(node);

    let (node, faults) = rig.start_faulty().await;
    rig.host.sleep(rig.config.idle_after).await;
    let before = faults.calls("get runs/").len();
    let resumed = catch_up(&node, position).await;
    assert_eq!(resumed.summary(), summary([(7, "new"), (4000, "deleted")]));
    assert!(!resumed.has_forgotten_deletions);
    let gets = faults.calls("get runs/").len() - before;
    // Each shard may read the block in which the prefix begins.
    assert!(gets <= 4 + node.gauges().shards, "{gets} GETs");
    assert_eq!(catch_up(&node, resumed.position).await.changes, []);
    assert_eq!(catch_up(&node, FeedStart::Start).await.changes.len(), 5000);
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_outstays_the_tombstones_is_warned_and_still_gets_the_rest() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(2);
    rig.config.feed_retention = Duration::from_secs(30);
    let node = &rig.start(1).await[0];
    join_all([0, 1].map(async |it| create(node, &name(it)).await)).await;
    let old = catch_up(node, FeedStart::Start).await;
    join_all([0, 1].map(|it| node.call(name(it), Op::Delete))).await;
    create(node, &name(1)).await;
    append(node, &name(1), 0, "again").await;

    rig.host.sleep(Duration::from_secs(20)).await;
    let in_time = catch_up(node, old.position.clone()).await;
    assert_eq!(in_time.summary(), summary([(0, "deleted"), (1, "again")]));
    let created_again = in_time.changes.iter().find(|change| !change.deleted).unwrap();
    assert!(old.changes.iter().all(|change| change.id != created_again.id));
    assert!(!in_time.has_forgotten_deletions);

    rig.host.sleep(Duration::from_secs(60)).await;
    let late = catch_up(node, old.position).await;
    assert_eq!((late.summary(), late.has_forgotten_deletions), (summary([(1, "again")]), true));
    assert!(!catch_up(node, in_time.position).await.has_forgotten_deletions);
}

/// The reader has dealt with the stream, and has died before its next position.
#[tokio::test(start_paused = true)]
async fn a_feed_that_resumes_from_before_its_first_change_is_warned_of_forgotten_deletions() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(2);
    rig.config.feed_retention = Duration::from_secs(5);
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let saved = open(node, FeedStart::Start).await.position();
    node.call(name(0), Op::Delete).await.unwrap();
    rig.host.sleep(Duration::from_secs(100)).await;

    assert!(catch_up(node, saved).await.has_forgotten_deletions);
    assert!(!catch_up(node, FeedStart::Start).await.has_forgotten_deletions);
}

/// The group's saved position is still the start, but a worker may have had the stream.
#[tokio::test(start_paused = true)]
async fn a_group_that_has_saved_nothing_yet_hears_of_a_deletion_or_is_warned() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(2);
    rig.config.feed_retention = Duration::from_secs(5);
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let unsaved = catch_up(node, commit(node, "first", None).await.position.unwrap()).await;
    assert_eq!(unsaved.summary(), summary([(0, "")]));
    node.call(name(0), Op::Delete).await.unwrap();
    rig.host.sleep(Duration::from_secs(100)).await;

    let got = catch_up(node, commit(node, "second", None).await.position.unwrap()).await;
    assert!(got.has_forgotten_deletions || got.summary() == summary([(0, "deleted")]));
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_makes_no_feed_miss_a_deletion() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(2);
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let position = catch_up(&node, FeedStart::Start).await.position;
    node.call(name(0), Op::Delete).await.unwrap();
    drop(node);
    lose_and_rebuild(&rig).await;

    let node = &rig.start(1).await[0];
    rig.host.sleep(Duration::from_secs(20)).await;
    let resumed = catch_up(node, position).await;
    assert_eq!(resumed.summary(), summary([(0, "deleted")]));
    assert!(!resumed.has_forgotten_deletions);
}

#[tokio::test(start_paused = true)]
async fn a_position_outlives_the_database() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    join_all([0, 1, 2].map(async |it| create(&nodes[0], &name(it)).await)).await;
    append(&nodes[0], &name(0), 0, "seen").await;
    let position = catch_up(&nodes[1], FeedStart::Start).await.position;
    append(&nodes[0], &name(1), 0, "only in the WAL").await;
    drop(nodes);

    lose_and_rebuild(&rig).await;
    let node = &rig.start(1).await[0];
    append(node, &name(2), 0, "afterwards").await;
    let mut resumed = catch_up(node, position).await.summary();
    resumed.remove(&name(0));
    assert_eq!(resumed, summary([(1, "only in the WAL"), (2, "afterwards")]));
}

#[tokio::test(start_paused = true)]
async fn a_feed_shows_no_change_until_it_is_durable() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let log = faults.hold("put log/");
    let late = node.call(name(0), stamped(0, "late"));
    log.caught(1).await;
    rig.host.sleep(Duration::from_millis(500)).await;
    let early = catch_up(&node, FeedStart::Start).await;
    assert_eq!(early.summary(), summary([(0, "")]));
    drop(log);
    late.await.unwrap();
    assert_eq!(catch_up(&node, early.position).await.summary(), summary([(0, "late")]));
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_cannot_tell_whether_it_has_been_replaced_calls_no_feed_up_to_date() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let _cut_off = (faults.hold("sql"), faults.hold("put log/"));
    let caught_up = rig.host.timeout(Duration::from_secs(5), catch_up(&node, FeedStart::Start));
    assert!(caught_up.await.is_none());
}

#[tokio::test(start_paused = true)]
async fn feeds_that_nobody_reads_leave_memory_for_another_tenants() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 64 << 20;
    let node = &rig.start(1).await[0];
    let body = "x".repeat(50_000);
    for stream in 0..40 {
        create(node, &name(stream)).await;
        append(node, &name(stream), 0, &body).await;
    }
    let mut stalled = Vec::new();
    for _ in 0..300 {
        let mut feed = open(node, FeedStart::Start).await;
        rig.host.timeout(Duration::from_millis(20), feed.next()).await;
        stalled.push(feed);
    }
    let memory = node.admission().responses.memory();
    assert!((memory.limit() / 8..memory.limit() / 2).contains(&memory.used()), "{}", memory.used());
    let query = FeedQuery { prefix: PREFIX.to_owned(), with_records: true };
    let mut feed = node.streams(Tenant::from_hash(1)).feed(query, FeedStart::Start).await.unwrap();
    while !feed.is_up_to_date() {
        soon(feed.next()).await.unwrap();
    }
    drop((stalled, feed));
    assert_eq!(memory.used(), 0);
}

async fn commit(node: &Node, worker: &str, last: Option<&Assignment>) -> Assignment {
    let group = StreamName::new("groups/1").unwrap();
    let request = CommitRequest {
        generation: last.map(|last| last.generation),
        position: last.and_then(|last| last.position.clone()),
        ..CommitRequest::join(group, PREFIX.to_owned(), worker.to_owned())
    };
    node.streams(Tenant::DEFAULT).commit_feed(&request).await.unwrap()
}

/// Deals with the worker's share, and saves its position.
async fn work(
    node: &Node,
    worker: &str,
    assignment: &mut Assignment,
) -> BTreeMap<StreamName, String> {
    let got = catch_up(node, assignment.position.clone().unwrap()).await;
    assignment.position = Some(got.position.clone());
    *assignment = commit(node, worker, Some(assignment)).await;
    got.summary()
}

#[tokio::test(start_paused = true)]
async fn workers_divide_the_streams_and_one_takes_over_where_another_had_got_to() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let names = Vec::from_iter((0..60).map(name));
    join_all(names.iter().map(|name| create(&nodes[0], name))).await;
    let mut first = commit(&nodes[0], "first", None).await;
    let mut second = commit(&nodes[1], "second", None).await;
    assert_eq!((second.position.as_ref(), second.workers), (None, 2));
    // There are more commits than lie between two snapshots.
    for _ in 0..70 {
        first = commit(&nodes[0], "first", Some(&first)).await;
        second = commit(&nodes[1], "second", Some(&second)).await;
    }
    let shares =
        [work(&nodes[0], "first", &mut first).await, work(&nodes[1], "second", &mut second).await];
    assert!(shares.iter().all(|share| share.len() > 10));
    assert_eq!(shares[0].len() + shares[1].len(), names.len());
    assert!(names.iter().all(|name| shares.iter().any(|share| share.contains_key(name))));

    // The second worker deals with a change, and dies before it can commit.
    let orphan = shares[1].keys().next().unwrap();
    append(&nodes[0], orphan, 0, "unsaved").await;
    let unsaved = catch_up(&nodes[1], second.position.clone().unwrap()).await;
    while first.workers > 1 {
        rig.host.sleep(Duration::from_secs(1)).await;
        first = commit(&nodes[0], "first", Some(&first)).await;
    }
    commit(&nodes[1], "second", Some(&Assignment { position: Some(unsaved.position), ..second }))
        .await;
    let taken_over = catch_up(&nodes[0], first.position.unwrap()).await;
    assert_eq!(taken_over.summary(), BTreeMap::from([(orphan.clone(), "unsaved".to_owned())]));
    assert_eq!(taken_over.changes[0].next, Seq(1));
}

#[tokio::test(start_paused = true)]
async fn a_position_or_a_group_of_another_prefix_is_refused() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let streams = node.streams(Tenant::DEFAULT);
    let position = commit(node, "first", None).await.position.unwrap();
    let opened = streams.feed(FeedQuery::default(), position.into()).await;
    assert_eq!(opened.err(), Some(FeedError::BadPosition));
    create(node, &name(0)).await;
    for group in [StreamName::new("groups/1").unwrap(), name(0)] {
        let join = CommitRequest::join(group, "others/".to_owned(), "second".to_owned());
        assert_eq!(streams.commit_feed(&join).await, Err(FeedError::NotThisGroup));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_refuses_the_originals_positions_and_keeps_its_groups() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    commit(node, "first", None).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    append(node, &name(0), 0, "not in the backup").await;
    let later = catch_up(node, FeedStart::Start).await.position;

    let (_restored_rig, restored) = vault.restore(&backup).await;
    let query = FeedQuery { prefix: PREFIX.to_owned(), with_records: true };
    let refused = restored.streams(Tenant::DEFAULT).feed(query, later.into()).await;
    assert!(matches!(refused, Err(FeedError::BadPosition)));
    let mut assignment = commit(&restored, "first", None).await;
    assert_eq!(work(&restored, "first", &mut assignment).await, [(name(0), String::new())].into());
}

#[tokio::test(start_paused = true)]
async fn a_restored_group_hears_of_the_streams_that_were_left_out_as_erased() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let node = &nodes[0];
    let names = Vec::from_iter((0..40).map(name));
    join_all(names.iter().map(|name| create(node, name))).await;
    // One shard then has a far later epoch than the others.
    for owner in [1, 0, 1] {
        plan_shard(node, &name(0), Plan::Move(nodes[owner].epoch().unwrap())).await;
        rig.host.sleep(Duration::from_secs(10)).await;
    }
    let mut assignment = commit(node, "first", None).await;
    assert_eq!(work(node, "first", &mut assignment).await.len(), names.len());
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    node.streams(Tenant::DEFAULT).erase_prefix(PREFIX, None, &|_| true).await.unwrap();

    let other = rig.empty_beside();
    vault.restore_beside(Some(&vault.source()), &backup, &other).await.unwrap();
    let restored = &other.start(1).await[0];
    let mut assignment = commit(restored, "first", None).await;
    let deleted = BTreeMap::from_iter(names.into_iter().map(|it| (it, "deleted".to_owned())));
    assert_eq!(work(restored, "first", &mut assignment).await, deleted);
}

/// Whether the copy of a folder with a SQLite file and its bucket refuses a later position of the original.
async fn copied_folder_refuses_later_position(keeps_lineage: bool) -> bool {
    let mut rig = Rig::new();
    rig.config.bucket_name = "./bucket".to_owned();
    create(&rig.start(1).await[0], &name(0)).await;
    let copy = rig.copy().await;
    if keeps_lineage {
        copy.database.set_lineage(rig.pairing().await.lineage);
    }
    let node = rig.start(1).await.remove(0);
    append(&node, &name(0), 0, "not in the copy").await;
    let later = catch_up(&node, FeedStart::Start).await.position;
    drop(node);

    let query = || FeedQuery { prefix: PREFIX.to_owned(), with_records: true };
    let is_refused = async |rig: &Rig| {
        let node = rig.start(1).await.remove(0);
        let feed = node.streams(Tenant::DEFAULT).feed(query(), later.clone().into()).await;
        matches!(feed, Err(FeedError::BadPosition))
    };
    rig.restart_database();
    assert!(!is_refused(&rig).await);
    is_refused(&copy).await
}

#[tokio::test(start_paused = true)]
async fn a_copied_folder_refuses_the_originals_positions() {
    assert!(copied_folder_refuses_later_position(false).await);
}

#[tokio::test(start_paused = true)]
async fn an_adopted_database_in_one_folder_with_its_bucket_keeps_the_positions() {
    let mut rig = Rig::new();
    rig.config.bucket_name = "./bucket".to_owned();
    let position = catch_up(&rig.start(1).await[0], FeedStart::Start).await.position;
    let copy = rig.copy().await;
    let Rig { host, store, log_stores, database, config, .. } = &copy;
    let (opener, config) = (log_stores.opener(), config.clone());
    adopt(host.clone(), store.clone(), opener, database.clone(), config, Adoption::Database)
        .await
        .unwrap();
    open(&copy.start(1).await[0], position).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_a_volume_refuses_the_originals_later_positions() {
    assert!(copied_folder_refuses_later_position(true).await);
}

/// Appends records to the group's stream, as any client may that may commit.
async fn append_to_group(node: &Node, records: &[Vec<u8>]) {
    let append = Append {
        content_type: ContentType::new("application/vnd.freshet.feed-group").unwrap(),
        bodies: Bodies::new(records).unwrap(),
        ..Append::default()
    };
    node.call(StreamName::new("groups/1").unwrap(), Op::Append(append)).await.unwrap();
}

fn signed_commit(node: &Node, generation: u64, position: Option<FeedPosition>) -> Vec<u8> {
    let commit = WorkerCommit {
        worker: "first".to_owned(),
        generation: Some(generation),
        position,
        lease_s: 10,
        is_busy: false,
        is_leaving: false,
        counter: None,
    };
    FeedSigner { seed: node.seed(), life: None, prefix: PREFIX }
        .write_record(&GroupRecord::Commit(commit))
}

#[tokio::test(start_paused = true)]
async fn a_forged_commit_whose_position_has_no_hashes_is_passed_over() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let joined = commit(node, "first", None).await;
    let no_segments = codec::decode(&[0]).unwrap();
    append_to_group(node, &[signed_commit(node, joined.generation, Some(no_segments))]).await;
    assert_eq!(commit(node, "first", Some(&joined)).await, joined);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_stuffed_with_copies_of_a_commit_is_read_in_turns_and_in_counted_memory() {
    const COPIES: usize = 50_000;
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let joined = commit(node, "first", None).await;
    append_to_group(node, &vec![signed_commit(node, joined.generation, None); COPIES]).await;

    let memory = node.admission().requests.memory();
    let mut committing = pin!(commit(node, "first", Some(&joined)));
    let mut pauses_with_memory = 0;
    poll_fn(|context| {
        pauses_with_memory += usize::from(memory.used() > COPIES * size_of::<WorkerCommit>());
        committing.as_mut().poll(context)
    })
    .await;
    assert!(pauses_with_memory > COPIES / 1000, "{pauses_with_memory}");
}

#[tokio::test(start_paused = true)]
async fn a_feed_gives_no_record_past_its_retention_and_none_of_an_expired_stream() {
    let second = Duration::from_secs(1);
    // The records are in runs, with their streams in memory or not, or are still in the WAL.
    for (checkpoint_every, idle_after) in
        [(second / 5, second / 5), (second / 5, 60 * second), (60 * second, 60 * second)]
    {
        let mut rig = Rig::new();
        (rig.config.checkpoint_every, rig.config.idle_after) = (checkpoint_every, idle_after);
        let node = &rig.start(1).await[0];
        let retention = Retention::from_secs(8).ok();
        let expiry = Expiry::Idle { seconds: 4 };
        let kinds = [
            Settings { retention, ..Settings::default() },
            Settings { expiry, ..Settings::default() },
            Settings { expiry, ..Settings::default() },
            Settings::default(),
        ];
        for (number, settings) in kinds.into_iter().enumerate() {
            let create = Create { settings, ..Create::default() };
            node.call(name(number), Op::Create(create)).await.unwrap();
        }
        let mut tail = node.tail(name(2), Start::Oldest);
        tail.next().await.unwrap();
        rig.host.sleep(second).await;
        let after_creation = open(node, FeedStart::Now).await.position();
        join_all((0..4).map(async |number| append(node, &name(number), 0, "old").await)).await;
        rig.host.sleep(5 * second).await;
        append(node, &name(0), 1, "new").await;
        rig.host.sleep(5 * second).await;

        for from in [after_creation, "start".to_owned()] {
            let mut given = catch_up(node, from).await.summary();
            given.retain(|_, text| !text.is_empty() && text != "deleted");
            assert_eq!(given, summary([(0, "new"), (2, "old"), (3, "old")]));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_on_a_small_node_gets_past_a_cold_expired_stream_with_a_large_record() {
    let mut rig = Rig::new();
    rig.config.set_process_memory(256 << 20);
    rig.config.idle_after = Duration::from_secs(1);
    let node = &rig.start(1).await[0];
    let settings = Settings { expiry: Expiry::Idle { seconds: 20 }, ..Settings::default() };
    let bodies = Bodies::one(&vec![b'x'; Bodies::MAX_RECORD_BYTES]).unwrap();
    node.call(name(0), Op::Create(Create { settings, bodies, ..Create::default() })).await.unwrap();
    create(node, &name(1)).await;
    append(node, &name(1), 0, "small").await;
    rig.host.sleep(Duration::from_secs(25)).await;
    assert_eq!(node.gauges().warm_streams, 0);

    let mut given = soon(catch_up(node, FeedStart::Start)).await.summary();
    given.retain(|_, text| !text.is_empty() && text != "deleted");
    assert_eq!(given, summary([(1, "small")]));
}

async fn group_length(node: &Node) -> u64 {
    match node.call(StreamName::new("groups/1").unwrap(), Op::Inspect).await {
        Ok(Answer::Found(info)) => info.next - info.first,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_groups_stream_stays_short_although_every_commit_is_abandoned() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let joined = commit(node, "first", None).await;
    for _ in 0..1000 {
        assert!(commit(node, "first", Some(&joined)).now_or_never().is_none());
        rig.host.sleep(Duration::from_millis(10)).await;
    }
    assert!(group_length(node).await < 200);
}

#[tokio::test(start_paused = true)]
async fn a_group_goes_on_however_long_its_stream_has_become() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let joined = commit(node, "first", None).await;
    let record = signed_commit(node, joined.generation, None);
    let mebibyte = vec![record.clone(); (1 << 20) / record.len()];
    for _ in 0..14 {
        append_to_group(node, &mebibyte).await;
    }
    assert_eq!(commit(node, "first", Some(&joined)).await, joined);
    rig.until("a snapshot", async || group_length(node).await < 64).await;
    assert_eq!(commit(node, "first", Some(&joined)).await, joined);
}

#[tokio::test(start_paused = true)]
async fn a_retentions_trim_is_not_reported_after_a_compaction() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(2);
    let node = &rig.start(1).await[0];
    let settings = Settings { retention: Retention::from_secs(10).ok(), ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    append(node, &name(0), 0, "old").await;
    rig.host.sleep(Duration::from_secs(5)).await;
    let position = catch_up(node, FeedStart::Now).await.position;
    rig.host.sleep(Duration::from_secs(15)).await;
    assert_eq!(catch_up(node, position).await.changes, []);
}

#[tokio::test(start_paused = true)]
async fn a_feed_gets_its_turn_though_idle_ones_fill_the_owners_memory() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 256 << 10;
    let node = &rig.start(1).await[0];
    let feeds = join_all((0..20).map(|_| open(node, FeedStart::Start))).await;
    let follow = async |mut feed: Feed| {
        let pages = async {
            loop {
                feed.next().await.unwrap();
            }
        };
        rig.host.timeout(Duration::from_secs(60), pages).await;
        feed.is_up_to_date()
    };
    let are_up_to_date = join_all(feeds.into_iter().map(follow)).await;
    assert!(are_up_to_date.contains(&true));
    assert!(!are_up_to_date.contains(&false), "bug 213: {are_up_to_date:?}");
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_is_paused_after_each_page_gives_every_owner_its_turn() {
    let rig = Rig::new();
    let nodes = rig.start(3).await;
    rig.until("a balance", async || nodes.iter().all(Node::is_balanced)).await;
    let names = Vec::from_iter((0..40).map(name));
    join_all(names.iter().map(|name| create(&nodes[0], name))).await;
    let mut feed = open(&nodes[0], FeedStart::Now).await;
    let mut unseen = names.clone();
    for round in 0..30 {
        join_all(names.iter().map(|name| append(&nodes[0], name, round, "x"))).await;
        let page = feed.next().await.unwrap();
        unseen.retain(|name| page.changes.iter().all(|change| change.name != *name));
        feed.pause();
        rig.host.sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(unseen, []);
}

/// Reads `count` streams' changes, and leaves. The position may be within a page.
async fn read_some(node: &Node, from: impl Into<FeedStart>, count: usize) -> CatchUp {
    let mut feed = open(node, from).await;
    let mut got = CatchUp::default();
    while let wanted @ 1.. = count.saturating_sub(got.summary().len()) {
        let mut rest = PageRest::from(soon(feed.next()).await.unwrap());
        (0..wanted).for_each(|_| got.changes.extend(rest.take(1)));
        got.position = feed.position_before(&rest);
    }
    got
}

#[tokio::test(start_paused = true)]
async fn a_position_within_a_page_neither_repeats_nor_misses_a_stream() {
    // The changes move from the WAL to the runs before the first reader, between two, or never.
    for crash_before in 0..4 {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let mut node = rig.start(1).await.remove(0);
        let names = Vec::from_iter((0..300).map(name));
        join_all(names.iter().map(|name| create(&node, name))).await;
        join_all(names.iter().map(|name| append(&node, name, 0, "a"))).await;
        let mut got = CatchUp { position: "start".to_owned(), ..CatchUp::default() };
        for (reader, count) in [101, 2, 197].into_iter().enumerate() {
            if reader == crash_before {
                drop(node);
                node = rig.start(1).await.remove(0);
            }
            let more = read_some(&node, got.position, count).await;
            got.changes.extend(more.changes);
            got.position = more.position;
        }
        let expected = BTreeMap::from_iter(names.into_iter().map(|name| (name, "a".to_owned())));
        assert_eq!(got.summary(), expected, "{crash_before}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_is_resumed_while_it_catches_up_at_many_owners_repeats_nothing() {
    let mut rig = Rig::new();
    rig.config.tuning.chunk_bytes = 2048;
    let nodes = rig.start(8).await;
    let names = Vec::from_iter((0..1000).map(name));
    join_all(names.iter().map(|name| create(&nodes[0], name))).await;
    rig.until_trimmed().await;
    let first = read_some(&nodes[0], FeedStart::Start, 400).await;
    let rest = catch_up(&nodes[1], first.position.clone()).await.summary();
    assert_eq!(rest.len(), 600);
    assert!(first.summary().keys().all(|name| !rest.contains_key(name)));
}

#[tokio::test(start_paused = true)]
async fn a_groups_lag_grows_while_nobody_commits_and_is_dropped_with_the_group() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let group = StreamName::new("groups/1").unwrap();
    let named = GroupName { group: group.clone(), prefix: PREFIX.to_owned() };
    let status = async || nodes[0].streams(Tenant::DEFAULT).group_status(&named).await;
    let reported_s = || Vec::from_iter(nodes[0].group_lags().iter().map(|it| it.1.as_secs()));
    assert_eq!(status().await, Err(FeedError::Refused(Refusal::NotFound)));

    create(&nodes[0], &name(0)).await;
    let mut assignment = commit(&nodes[0], "a", None).await;
    assert!(status().await.unwrap().first_pass);
    work(&nodes[0], "a", &mut assignment).await;
    let GroupStatus { lag_ms, first_pass, workers, .. } = status().await.unwrap();
    assert!(lag_ms < 2000 && !first_pass, "{lag_ms}");
    assert_eq!(workers, [WorkerStatus { name: "a".into(), share: 1.0, lag_ms: Some(lag_ms) }]);

    append(&nodes[0], &name(0), 0, "waiting").await;
    rig.host.sleep(Duration::from_secs(60)).await;
    assert!(matches!(reported_s()[..], [60..=62]), "{:?}", reported_s());
    let GroupStatus { lag_ms, position, workers, .. } = status().await.unwrap();
    assert!((60_000..63_000).contains(&lag_ms) && workers.is_empty(), "{lag_ms}");
    assert_eq!(catch_up(&nodes[0], position).await.summary(), summary([(0, "waiting")]));

    // The first node hears of neither the commits at the second, nor the deletion.
    work(&nodes[1], "a", &mut assignment).await;
    rig.until("a short lag", async || matches!(reported_s()[..], [..20])).await;
    nodes[1].call(group, Op::Delete).await.unwrap();
    rig.until("no lag", async || reported_s().is_empty()).await;
}
