//! A listing reads only the runs that have names with its prefix, and misses none of those names.

use freshet_core::listing::NameRange;
use freshet_storage::lsm::ListQuery;

use super::*;

const RUNS: u64 = 8;

/// Each run has the names of 200 users of its own, which sort between those of the others.
async fn shard_of(names_of: impl Fn(u64) -> Vec<String>) -> (Fixture, Vec<String>) {
    let (mut shard, mut all) = (Fixture::empty(), Vec::new());
    let first = entry(0, 0);
    for run in 0..RUNS {
        let names = Vec::from_iter((0..200).flat_map(|user| names_of(user * RUNS + run)));
        let create = |name: &String| {
            Entry::new(StreamName::new(name).unwrap(), StreamId::default(), first.change.clone())
        };
        shard.checkpoint(names.iter().map(create).collect()).await;
        all.extend(names);
    }
    all.sort();
    (shard, all)
}

async fn list(shard: &Fixture, prefix: &str) -> Vec<String> {
    let names = &NameRange { prefix: prefix.to_owned(), after: None };
    let query = ListQuery {
        tenant: Tenant::DEFAULT,
        seed: SEED,
        hashes: HashRange::ALL,
        names,
        limit: 10_000,
    };
    let plan = query.plan(&shard.run_reader, &shard.manifest);
    let scan = query.take(&shard.run_reader, &plan).await.unwrap();
    Vec::from_iter(scan.heads.keys().map(StreamName::to_string))
}

#[tokio::test]
async fn listing_one_user_reads_only_the_run_that_has_the_user() {
    for separator in ['/', ':'] {
        let prefix = |user| format!("acme/users/{user}{separator}");
        let (shard, _) = shard_of(|user| vec![prefix(user) + "chat"]).await;
        assert!(list(&shard, "other/").await.is_empty());
        let before = shard.store.gets.load(Relaxed);
        assert_eq!(list(&shard, &prefix(555)).await, [prefix(555) + "chat"]);
        assert!(list(&shard, &prefix(12_345)).await.is_empty());
        assert_eq!(shard.store.gets.load(Relaxed) - before, 1);
    }
}

#[tokio::test]
async fn every_prefix_of_a_name_lists_it_however_deep_the_filters_go() {
    let names_of = |user| match user % 4 {
        0 => vec![format!("u/{user}"), format!("u/{user}:é:{user}")],
        _ => vec![format!("u/{user}/{}end", "a/b:".repeat(user as usize % 9))],
    };
    let (mut shard, all) = shard_of(names_of).await;
    for _before_and_after_compaction in 0..2 {
        for name in all.iter().step_by(97) {
            for prefix in (3..=name.len()).filter_map(|length| name.get(..length)) {
                let expected = all.iter().filter(|it| it.starts_with(prefix));
                assert_eq!(
                    list(&shard, prefix).await,
                    Vec::from_iter(expected.cloned()),
                    "{prefix}"
                );
            }
        }
        let sizes = TableSizes { object_bytes: 20_000, ..SIZES };
        shard.compact_all_with(sizes, SpillPolicy::by_size(usize::MAX)).await;
    }
}
