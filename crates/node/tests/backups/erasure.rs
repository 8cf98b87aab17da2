//! Erasing streams with their forks, and purging their records from the bucket.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::{Plan, PurgeStage};
use freshet_core::erasure::PrefixError;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Create, Expiry, Op, Refusal, Settings};
use freshet_core::{Bodies, NodeEpoch, ObjectId, Seq, StreamId, StreamName};
use freshet_host::Event;
use freshet_meta::{Database, Wanted};
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::erasure::{has_completed, purge};
use freshet_rig::faults::Faults;
use freshet_rig::log_stores::ZONES;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::{Rig, append, create, name, name_at, plan_shard, read_all, soon};
use freshet_storage::markers::Roots;
use freshet_storage::{Put, RetryingStore, keys};
use futures::future::join_all;

fn named(name: &str) -> StreamName {
    StreamName::new(name).unwrap()
}

async fn fork(node: &Node, name: &str, source: &str) {
    let created = node.fork(named(name), Fork::of(named(source))).await;
    assert!(matches!(created, Ok(Answer::Created(_))), "{created:?}");
}

/// Erases every page, trying again as a client would. Returns the streams that are kept.
async fn erase(node: &Node, prefix: &str, may_delete: fn(&StreamName) -> bool) -> Vec<StreamName> {
    let mut kept = Vec::new();
    let mut after = None;
    loop {
        let page = node.streams(Tenant::DEFAULT).erase_prefix(prefix, after.clone(), &may_delete);
        let Ok(page) = page.await else { continue };
        kept.extend(page.kept);
        after = page.next_after;
        if after.is_none() {
            return kept;
        }
    }
}

/// Makes streams under `alice/` with forks of every kind, and returns all that an erasure must delete.
async fn make_family(node: &Node, forks_of_one: usize) -> Vec<String> {
    for source in ["alice/chat", "alice/removed", "alice/wide", "bob/chat"] {
        create(node, &named(source)).await;
        append(node, &named(source), 0, "text").await;
    }
    let mut doomed = Vec::from(["alice/chat", "alice/removed", "alice/wide"].map(String::from));
    for (name, source) in [
        ("alice/retry", "alice/chat"),
        ("shared/1", "alice/chat"),
        ("shared/2", "shared/1"),
        ("shared/3", "shared/2"),
        ("shared/4", "alice/removed"),
        ("alice/of-bob", "bob/chat"),
    ] {
        fork(node, name, source).await;
        doomed.push(name.to_owned());
    }
    let wide = Vec::from_iter((0..forks_of_one).map(|n| format!("wide/{n}")));
    join_all(wide.iter().map(|name| fork(node, name, "alice/wide"))).await;
    for removed in ["alice/removed", "shared/2"] {
        node.call(named(removed), Op::Delete).await.unwrap();
    }
    [doomed, wide].concat()
}

/// A stream that is only soft-deleted answers `Gone`.
async fn assert_erased(node: &Node, names: &[String]) {
    let found = join_all(names.iter().map(|name| node.call(named(name), Op::Inspect))).await;
    for (name, found) in names.iter().zip(found) {
        assert_eq!(found, Err(Refusal::NotFound), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_every_fork_wherever_it_is_and_nothing_else() {
    let rig = Rig::new();
    let node = &rig.start(3).await[0];
    let mut doomed = make_family(node, 1100).await;
    let plain = Vec::from_iter((0..1100).map(|n| format!("alice/plain/{n}")));
    join_all(plain.iter().map(async |name| create(node, &named(name)).await)).await;
    doomed.extend(plain);

    let streams = node.streams(Tenant::DEFAULT);
    let first = streams.relatives(&named("alice/wide"), None).await.unwrap();
    let last = first.fork_refs.last().map(|(id, _)| *id);
    let rest = streams.relatives(&named("alice/wide"), last).await.unwrap();
    assert_eq!((first.fork_refs.len(), first.has_more), (1000, true));
    assert_eq!((rest.fork_refs.len(), rest.has_more), (100, false));

    assert_eq!(soon(erase(node, "alice/", |_| true)).await, []);
    assert_erased(node, &doomed).await;
    assert_eq!(read_all(node, &named("bob/chat")).await.unwrap(), ["text"]);
    assert_eq!(streams.relatives(&named("bob/chat"), None).await.unwrap().fork_refs, []);
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_the_client_may_not_delete_stays_and_its_source_is_reported() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let doomed = make_family(node, 3).await;
    let kept = soon(erase(node, "alice/", |fork| fork.as_str() != "shared/3")).await;
    assert_eq!(kept, [named("alice/chat")]);
    assert_eq!(read_all(node, &named("shared/3")).await.unwrap(), ["text"]);

    assert_eq!(soon(erase(node, "alice/", |_| true)).await, []);
    assert_erased(node, &doomed).await;
}

#[tokio::test(start_paused = true)]
async fn forks_that_the_client_may_not_delete_hide_no_others_from_an_erasure() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    // With this many roots, a pass looks at two forks of each.
    let roots = Vec::from_iter((0..500).map(|n| named(&format!("alice/{n}"))));
    join_all(roots.iter().map(|root| create(node, root))).await;
    let mut doomed = Vec::new();
    for n in 0..6 {
        fork(node, &format!("bob/{n}"), "alice/0").await;
        fork(node, &format!("between/{n}"), "alice/0").await;
        fork(node, &format!("bob/far/{n}"), &format!("between/{n}")).await;
        doomed.push(format!("shared/{n}"));
        fork(node, &doomed[n], "alice/0").await;
    }
    let kept = soon(erase(node, "alice/", |fork| !fork.as_str().starts_with("bob/"))).await;
    assert_eq!(kept, [named("alice/0")]);
    assert_erased(node, &doomed).await;
    assert_eq!(node.call(named("between/5"), Op::Inspect).await, Err(Refusal::Gone));
    assert!(node.call(named("bob/far/5"), Op::Inspect).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn an_erasure_whose_node_dies_at_any_step_is_completed_through_another() {
    for milliseconds in (0..200).step_by(20) {
        let rig = Rig::new();
        let mut nodes = rig.start(3).await;
        let doomed = make_family(&nodes[0], 5).await;
        let time = Duration::from_millis(milliseconds);
        rig.host.timeout(time, erase(&nodes[0], "alice/", |_| true)).await;
        drop(nodes.remove(0));
        assert_eq!(soon(erase(&nodes[0], "alice/", |_| true)).await, []);
        assert_erased(&nodes[1], &doomed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_on_any_page_stops_the_erasure_of_a_prefix_before_it_begins() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let own = Vec::from_iter((0..1100).map(|n| format!("users/4/{n}")));
    join_all(own.iter().map(async |name| create(node, &named(name)).await)).await;
    // One sorts before the folder, and one after it.
    for neighbour in ["users/4-old", "users/42/chat"].map(named) {
        create(node, &neighbour).await;
        let erased = node.streams(Tenant::DEFAULT).erase_prefix("users/4", None, &|_| true).await;
        node.call(neighbour.clone(), Op::Delete).await.unwrap();
        assert_eq!(erased, Err(PrefixError::InsideSegment { prefix: "users/4".into(), neighbour }));
        node.call(named(&own[0]), Op::Inspect).await.unwrap();
    }
    soon(erase(node, "users/4", |_| true)).await;
    assert_erased(node, &own).await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_keeps_the_shards_that_a_repair_has_finished() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &named("source")).await;
    join_all((0..200).map(async |n| fork(&node, &format!("forks/{n}"), "source").await)).await;
    drop(node);
    lose_and_rebuild(&rig).await;
    let awaited = |node: &Node| {
        let map = node.map();
        let is_awaited = |shard: &_| map.ref_repair().is_some_and(|it| it.awaits(shard));
        map.shards().iter().filter(|shard| is_awaited(shard)).count()
    };

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.delay_writes(Duration::from_millis(200));
    let node = rig.try_start_with(faults.clone(), faults).await.unwrap();
    let all = node.map().shards().len();
    rig.until("the first report", async || awaited(&node) < all).await;
    let left = awaited(&node);
    assert!(left > 0, "no shard was reported before the last had finished");
    drop(node);
    let node = &rig.start(1).await[0];
    assert!(awaited(node) <= left);
    soon(erase(node, "source", |_| true)).await;
    assert_erased(node, &["forks/0".to_owned()]).await;
}

/// Random bytes, which compression leaves as they are.
fn secret(rig: &Rig) -> Vec<u8> {
    Vec::from_iter((0..256).flat_map(|_| rig.host.random().to_le_bytes()))
}

async fn store(node: &Node, name: StreamName, record: &[u8]) {
    let bodies = Bodies::one(record).unwrap();
    let append = Append { bodies, or_create: Some(<_>::default()), ..Append::default() };
    node.call(name, Op::Append(append)).await.unwrap();
}

async fn keys_holding(rig: &Rig, secret: &[u8]) -> Vec<String> {
    let mut holding = Vec::new();
    for key in rig.keys("").await {
        let object = rig.store.get(&key, None).await.unwrap_or_default();
        if object.windows(16).any(|window| window == &secret[1000..1016]) {
            holding.push(key);
        }
    }
    holding
}

#[tokio::test(start_paused = true)]
async fn an_expired_stream_leaves_the_bucket_in_time_though_its_run_is_compacted_with_newer_ones() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(12);
    rig.config.stream_object_bytes = 1 << 30;
    let node = rig.start(1).await.remove(0);
    let shard = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
    let neighbour = (1..).map(name).find(|other| shard(other) == shard(&name(0))).unwrap();
    // The shard's oldest run is so large that the later compactions of tiers leave it out.
    let large = Vec::from_iter((0..500).flat_map(|_| secret(&rig)));
    store(&node, neighbour.clone(), &large).await;
    rig.host.sleep(rig.config.reclaim_within).await;

    let secret = secret(&rig);
    let lifetime = Duration::from_secs(1);
    let settings = Settings { expiry: Expiry::At(rig.host.wall() + lifetime), ..<_>::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    store(&node, name(0), &secret).await;
    let appends = async {
        loop {
            store(&node, neighbour.clone(), b"small").await;
            rig.host.sleep(Duration::from_millis(100)).await;
        }
    };
    rig.host.timeout(lifetime + rig.config.reclaim_within, appends).await;
    assert!(rig.host.count(Event::Compacted) > 5);
    assert_eq!(keys_holding(&rig, &secret).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn when_a_purge_completes_no_object_holds_a_deleted_record() {
    let stages = [PurgeStage::Checkpoint, PurgeStage::Compaction, PurgeStage::Sweep];
    for (stream_object_bytes, crash_at) in [0, 1 << 20].into_iter().flat_map(|bytes| {
        stages.map(Some).into_iter().chain([None]).map(move |stage| (bytes, stage))
    }) {
        let mut rig = Rig::new();
        rig.config.stream_object_bytes = stream_object_bytes;
        let mut nodes = rig.start(3).await;
        let node = nodes.pop().unwrap();
        let secret = secret(&rig);
        let doomed = |n: usize| named(&format!("alice/{n}"));
        join_all((0..100).map(async |n| create(&node, &name(n)).await)).await;
        // The records end up in compacted runs, in a split shard's, in checkpoints, and in the WAL.
        for round in 0..9 {
            let kept =
                join_all((0..100).map(async |n| append(&node, &name(n), round, "kept").await));
            tokio::join!(kept, join_all((0..4).map(|n| store(&node, doomed(n), &secret))));
            if round == 7 {
                plan_shard(&node, &doomed(0), Plan::Split).await;
            }
            rig.until_trimmed().await;
        }
        // Crashed compactions have left copies behind.
        let object = ObjectId { node: NodeEpoch(1_000_000), serial: 0 };
        let orphan = keys::stream_object(node.seed().hash(&doomed(0)), StreamId::default(), object);
        for key in [keys::run_object(object), orphan] {
            rig.store.put(&key, vec![secret.clone().into()], Put::Overwrite).await.unwrap();
        }
        store(&node, doomed(4), &secret).await;
        erase(&node, "alice/", |_| true).await;
        assert!(keys_holding(&rig, &secret).await.len() > 4);

        let id = node.request_purge().await.unwrap();
        let purge = async {
            if crash_at.is_some() {
                let stage = || node.map().purges().running.as_ref().map(|purge| purge.stage);
                rig.until("the stage", async || stage() == crash_at).await;
                drop(nodes.remove(0));
            }
            rig.until("the purge", async || has_completed(&node, id)).await;
        };
        // Other streams go on being written and deleted, which must not hold the purge up.
        let churn = async {
            for n in 100.. {
                store(&node, name(n), b"other").await;
                _ = node.call(name(n), Op::Delete).await;
            }
        };
        tokio::select! {
            biased;
            () = purge => {}
            () = churn => {}
        }
        assert_eq!(keys_holding(&rig, &secret).await, [""; 0], "after a crash at {crash_at:?}");
        for n in 0..100 {
            assert_eq!(read_all(&node, &name(n)).await.unwrap(), ["kept"; 9]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_waits_for_the_store_to_delete_and_covers_no_later_deletion() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let secrets = [secret(&rig), secret(&rig)];
    join_all([0, 1].map(|n| store(&node, name(n), &secrets[n]))).await;
    rig.until_trimmed().await;

    let deletes = faults.hold("delete");
    node.call(name(0), Op::Delete).await.unwrap();
    let first = node.request_purge().await.unwrap();
    rig.host.sleep(Duration::from_secs(30)).await;
    assert!(!has_completed(&node, first));
    node.call(name(1), Op::Delete).await.unwrap();
    let second = node.request_purge().await.unwrap();
    drop(deletes);
    for (id, secret) in [first, second].into_iter().zip(&secrets) {
        rig.until("the purge", async || has_completed(&node, id)).await;
        assert_eq!(keys_holding(&rig, secret).await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_is_not_confirmed_while_a_log_bucket_cannot_be_listed() {
    let mut rig = Rig::new();
    rig.config.log_stores = ZONES.map(String::from).into();
    let node = &rig.start(1).await[0];
    store(node, name(0), b"secret").await;
    rig.log_stores.take_down("a");
    node.call(name(0), Op::Delete).await.unwrap();
    let id = node.request_purge().await.unwrap();
    rig.host.sleep(Duration::from_secs(100)).await;
    assert!(!has_completed(node, id));
    rig.log_stores.bring_up("a", Duration::ZERO);
    rig.until("the purge", async || has_completed(node, id)).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_removes_a_deleted_source_whose_references_a_crash_has_left_behind() {
    let rig = Rig::new();
    let nodes = rig.start(3).await;
    let secrets = [secret(&rig), secret(&rig)];
    for (family, secret) in ["doomed", "kept"].into_iter().zip(&secrets) {
        let member = |depth: usize| format!("{family}/{depth}");
        store(&nodes[0], named(&member(0)), secret).await;
        for depth in 1..=4 {
            fork(&nodes[0], &member(depth), &member(depth - 1)).await;
            nodes[0].call(named(&member(depth - 1)), Op::Delete).await.unwrap();
        }
    }
    rig.until_trimmed().await;
    nodes[0].call(named("doomed/4"), Op::Delete).await.unwrap();
    drop(nodes);

    let node = &rig.start(2).await[0];
    purge(&rig, node).await;
    assert_eq!(keys_holding(&rig, &secrets[0]).await, [""; 0]);
    assert_eq!(read_all(node, &named("kept/4")).await.unwrap().len(), 1);
}

/// Stores ten secrets in the stream `source`, and returns them.
async fn store_ten_secrets(rig: &Rig, node: &Node) -> Vec<Vec<u8>> {
    let secrets = Vec::from_iter((0..10).map(|_| secret(rig)));
    for secret in &secrets {
        store(node, named("source"), secret).await;
    }
    secrets
}

/// The numbers of the `secrets` that some object holds.
async fn still_stored(rig: &Rig, secrets: &[Vec<u8>]) -> Vec<usize> {
    let holding = join_all(secrets.iter().map(|secret| keys_holding(rig, secret))).await;
    (0..secrets.len()).filter(|&number| !holding[number].is_empty()).collect()
}

async fn fork_at(node: &Node, name: &str, source: &str, point: u64) {
    let fork = Fork { offset: Some(Seq(point)), ..Fork::of(named(source)) };
    node.fork(named(name), fork).await.unwrap();
}

async fn delete_all(node: &Node, names: &[&str]) {
    for name in names {
        node.call(named(name), Op::Delete).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_removes_what_only_deleted_forks_in_the_middle_of_a_chain_had_inherited() {
    for loses_queued_checks in [false, true] {
        let rig = Rig::new();
        let mut nodes = rig.start(3).await;
        let node = &nodes[0];
        let secrets = store_ten_secrets(&rig, node).await;
        fork_at(node, "upper", "source", 10).await;
        node.call(named("upper"), Op::Trim { before: Seq(1) }).await.unwrap();
        fork_at(node, "lower", "upper", 9).await;
        // The reference that keeps most is on a later page than those that are still needed.
        join_all((0..70).map(async |n| fork_at(node, &format!("short/{n}"), "lower", 3).await))
            .await;
        fork_at(node, "long", "lower", 7).await;
        delete_all(node, &["source", "upper", "lower"]).await;
        rig.until_trimmed().await;
        assert_eq!(read_all(node, &named("long")).await.unwrap().len(), 6);
        delete_all(node, &["long"]).await;
        if loses_queued_checks {
            drop(nodes);
            nodes = rig.start(2).await;
        }

        purge(&rig, &nodes[0]).await;
        assert_eq!(still_stored(&rig, &secrets).await, [1, 2]);
        assert_eq!(read_all(&nodes[0], &named("short/0")).await.unwrap().len(), 2);

        // The narrowed reference goes for good.
        erase(&nodes[0], "short/", |_| true).await;
        purge(&rig, &nodes[0]).await;
        assert_eq!(still_stored(&rig, &secrets).await, [0; 0]);
        assert_erased(&nodes[0], &["source".to_owned()]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_only_a_deleted_fork_had_inherited_leaves_within_the_time_for_reclaiming() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(60);
    let node = &rig.start(1).await[0];
    let secrets = store_ten_secrets(&rig, node).await;
    fork_at(node, "middle", "source", 10).await;
    fork_at(node, "short", "middle", 2).await;
    delete_all(node, &["source", "middle"]).await;
    rig.host.sleep(rig.config.reclaim_within).await;
    assert_eq!(still_stored(&rig, &secrets).await, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_removes_what_lies_between_the_records_that_forks_of_a_deleted_fork_inherit() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let secrets = store_ten_secrets(&rig, node).await;
    fork_at(node, "middle", "source", 10).await;
    fork_at(node, "early", "middle", 2).await;
    node.call(named("middle"), Op::Trim { before: Seq(5) }).await.unwrap();
    fork_at(node, "late", "middle", 7).await;
    delete_all(node, &["source", "middle"]).await;
    purge(&rig, node).await;
    assert_eq!(still_stored(&rig, &secrets).await, [0, 1, 5, 6], "bug 105");
}

#[tokio::test(start_paused = true)]
async fn the_gaps_between_what_forks_inherit_pass_up_a_chain_and_through_a_backup() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    let secrets = store_ten_secrets(&rig, node).await;
    fork_at(node, "upper", "source", 10).await;
    fork_at(node, "lower", "upper", 10).await;
    for (fork, first) in [("a", 1), ("b", 4), ("c", 7)] {
        node.call(named("lower"), Op::Trim { before: Seq(first) }).await.unwrap();
        fork_at(node, fork, "lower", first + 2).await;
    }
    delete_all(node, &["source", "upper", "lower"]).await;
    purge(&rig, node).await;
    assert_eq!(still_stored(&rig, &secrets).await, [1, 2, 4, 5, 7, 8]);
    delete_all(node, &["b"]).await;
    purge(&rig, node).await;
    assert_eq!(still_stored(&rig, &secrets).await, [1, 2, 7, 8]);
    assert_eq!(rig.verify().await.problems, [""; 0]);

    let vault = Vault::of(&rig);
    let (_rig, restored) = vault.restore(&vault.take().await).await;
    for fork in ["a", "c"].map(named) {
        let records = read_all(node, &fork).await.unwrap();
        assert_eq!((records.len(), read_all(&restored, &fork).await), (2, Ok(records)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_removes_an_upload_that_landed_late_in_a_nodes_last_checkpoint() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (drained, secret) = (&nodes[1], secret(&rig));
    store(drained, name_at(drained), b"last").await;
    drained.drain().await;
    let node = drained.epoch().unwrap();
    let snapshot = rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap();
    let late = keys::run_object(ObjectId { node, serial: snapshot.epoch(node).unwrap().floor });
    rig.store.put(&late, vec![secret.clone().into()], Put::IfAbsent).await.unwrap();
    purge(&rig, &nodes[0]).await;
    assert_eq!(keys_holding(&rig, &secret).await, [""; 0]);
}

fn with_log_buckets() -> Rig {
    let mut rig = Rig::new();
    rig.config.log_stores = ZONES.map(String::from).into();
    rig
}

async fn has_wal(rig: &Rig, bucket: &str) -> bool {
    rig.log_stores.wal_objects(bucket).await.iter().any(|object| !object.batches.is_empty())
}

#[tokio::test(start_paused = true)]
async fn a_purge_clears_the_log_buckets_that_no_node_uses_any_more() {
    for is_rebuilt in [false, true] {
        let mut rig = with_log_buckets();
        rig.config.checkpoint_every = Duration::from_secs(5);
        let old = rig.start(1).await.remove(0);
        rig.config.log_stores.clear();
        let node = if is_rebuilt {
            store(&old, name(0), b"secret").await;
            drop(old);
            lose_and_rebuild(&rig).await;
            rig.start(1).await.remove(0)
        } else {
            let node = rig.start(1).await.remove(0);
            store(&old, name_at(&old), b"secret").await;
            old.drain().await;
            old.leave().await;
            node
        };
        assert!(has_wal(&rig, "a").await);
        purge(&rig, &node).await;
        for bucket in ZONES {
            assert!(!has_wal(&rig, bucket).await, "in {bucket}; rebuilt: {is_rebuilt}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_clears_the_log_buckets_that_were_retired_before_a_rebuild() {
    let mut rig = with_log_buckets();
    let old = rig.start(1).await.remove(0);
    store(&old, name(0), b"secret").await;
    rig.until("the third copy", async || has_wal(&rig, "a").await).await;
    drop(old);
    rig.log_stores.take_down("a");
    rig.config.log_stores.clear();
    // The second rebuild finds only the markers of a node that never knew the old one.
    for _ in 0..2 {
        let node = rig.start(1).await.remove(0);
        rig.until("every shard's marker", async || {
            let roots = Roots::read(&RetryingStore::new(rig.store.clone(), rig.host.clone())).await;
            roots.all().iter().all(|root| Some(root.node) == node.epoch())
        })
        .await;
        drop(node);
        lose_and_rebuild(&rig).await;
    }
    rig.log_stores.bring_up("a", Duration::ZERO);
    assert!(has_wal(&rig, "a").await);
    purge(&rig, &rig.start(1).await[0]).await;
    for bucket in ZONES {
        assert!(!has_wal(&rig, bucket).await, "in {bucket}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_retired_log_bucket_that_is_deleted_or_has_been_cleared_holds_up_no_purge() {
    let mut rig = with_log_buckets();
    store(&rig.start(1).await[0], name(0), b"secret").await;
    rig.config.log_stores.clear();
    let node = &rig.start(1).await[0];
    rig.log_stores.delete("a");
    purge(&rig, node).await;
    rig.log_stores.take_down("b");
    purge(&rig, node).await;
}

#[tokio::test(start_paused = true)]
async fn a_wal_leaves_a_log_bucket_that_was_down_within_the_time_for_reclaiming() {
    let mut rig = with_log_buckets();
    rig.config.reclaim_within = Duration::from_secs(60);
    let node = &rig.start(1).await[0];
    // The sweep that a new coordinator makes is over by then.
    rig.host.sleep(Duration::from_secs(15)).await;
    store(node, name(0), b"secret").await;
    rig.until("the third copy", async || has_wal(&rig, "a").await).await;
    rig.log_stores.take_down("a");
    rig.host.sleep(Duration::from_secs(20)).await;
    rig.log_stores.bring_up("a", Duration::ZERO);
    rig.host.sleep(Duration::from_secs(40)).await;
    assert!(!has_wal(&rig, "a").await);
}

/// A sweep may miss an object that another task has unlinked, and has yet to sync.
#[tokio::test(start_paused = true)]
async fn a_purge_completes_only_once_the_deletions_that_it_has_seen_are_durable() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let syncs = faults.hold("sync deletions");
    let id = node.request_purge().await.unwrap();
    rig.host.sleep(Duration::from_secs(60)).await;
    assert!(!has_completed(&node, id));
    drop(syncs);
    rig.until("the purge", async || has_completed(&node, id)).await;
}
