//! With whole heads, a lookup needs only a stream's newest row, and still finds the sum of all.

use freshet_core::stream::{ContentType, StreamHead};
use freshet_storage::lsm::checkpoint::HeadNotes;

use freshet_storage::lsm::TableSource;

use super::*;

const ACTIVE_STREAMS: u64 = 40;

#[derive(Default)]
struct NotedBatch {
    entries: Vec<Entry>,
    notes: HeadNotes,
}

impl LogPart for NotedBatch {
    fn entries(&self) -> &[Entry] {
        &self.entries
    }

    fn head_notes(&self) -> Option<&HeadNotes> {
        Some(&self.notes)
    }
}

/// A shard, and its streams' heads as their owner has them.
struct Owner {
    shard: Fixture,
    heads: Vec<StreamHead>,
}

impl Owner {
    async fn new() -> Self {
        let heads = vec![StreamHead::default(); ACTIVE_STREAMS as usize];
        let mut this = Self { shard: Fixture::empty(), heads };
        this.checkpoint(&[false]).await;
        this
    }

    /// Appends a record to each stream for each of `is_noted`.
    async fn checkpoint(&mut self, is_noted: &[bool]) {
        let mut batch = NotedBatch::default();
        for &is_noted in is_noted {
            for (head, stream) in self.heads.iter_mut().zip(0..) {
                let mut entry = entry(stream, head.next.0);
                if let Change::Write(Write { creation, span, .. }) = &mut entry.change {
                    creation.iter_mut().for_each(|it| it.settings = ContentType::JSON.into());
                    span.timestamp = Timestamp(1 + span.first.0);
                }
                head.apply(&entry);
                if is_noted {
                    batch.notes.note(batch.entries.len(), head);
                }
                batch.entries.push(entry);
            }
        }
        self.shard.checkpoint_part(batch).await;
    }

    async fn compact(&mut self, runs: Range<usize>) {
        let inputs = self.shard.manifest.runs[runs].to_vec();
        let all = self.shard.compaction(SIZES, SpillPolicy::by_size(usize::MAX));
        let compaction = Compaction { inputs, from_oldest: false, ..all };
        let output = Run::new(compaction.run().await.unwrap().tables);
        self.shard.manifest = self.shard.manifest.with(&compaction.inputs, output);
    }

    fn new_reader(&self) -> RunReader {
        RunReader::new(self.shard.run_reader.bucket().clone(), CACHE_SIZES).with_segments(4096)
    }

    async fn assert_head(&self, run_reader: &RunReader, stream: u64) {
        let (name, manifest) = (name(stream), &self.shard.manifest);
        let head = run_reader.head(Tenant::DEFAULT, manifest, &name, SEED.hash(&name)).await;
        assert_eq!(head.unwrap(), self.heads[stream as usize]);
    }

    /// The directory blocks that a lookup fetches on a node that has only the filters.
    async fn gets_of_a_lookup(&self) -> usize {
        let run_reader = self.new_reader();
        let mut manifest = self.shard.manifest.clone();
        // A checkpoint's filter would bring its directory along.
        for run in &mut manifest.runs {
            *run = Run::new(vec![Table {
                source: TableSource::Compaction,
                ..run.tables()[0].clone()
            }]);
        }
        run_reader.load_older_filters(&[manifest.into()]).await;
        let before = self.shard.store.gets.load(Relaxed);
        self.assert_head(&run_reader, 7).await;
        self.shard.store.gets.load(Relaxed) - before
    }
}

#[tokio::test]
async fn a_lookup_ends_at_the_newest_whole_head_in_checkpoints_and_after_merges() {
    let mut owner = Owner::new().await;
    for is_noted in [&[false][..], &[true], &[false], &[false, true, false]] {
        owner.checkpoint(is_noted).await;
    }
    assert_eq!(owner.gets_of_a_lookup().await, 1);
    owner.checkpoint(&[false]).await;
    assert_eq!(owner.gets_of_a_lookup().await, 2);

    // The later row is added to the whole head.
    owner.compact(3..6).await;
    assert_eq!(owner.gets_of_a_lookup().await, 1);
    let found = verify::shard(&owner.shard.run_reader, SEED, &owner.shard.manifest).await.unwrap();
    assert_eq!((found.problems, found.records), (Vec::new(), 8 * ACTIVE_STREAMS));
}

#[tokio::test]
async fn a_whole_head_does_not_outlive_its_stream() {
    let mut owner = Owner::new().await;
    owner.checkpoint(&[true]).await;
    let change = Change::Delete { cleared: LogicalTime::default(), at: Timestamp(0) };
    let delete = Entry { change, ..entry(7, 0) };
    owner.heads[7].apply(&delete);
    owner.shard.checkpoint(vec![delete]).await;
    owner.assert_head(&owner.new_reader(), 7).await;
    owner.compact(1..3).await;
    owner.assert_head(&owner.new_reader(), 7).await;
}

#[tokio::test]
async fn a_whole_head_that_is_not_the_sum_of_its_rows_is_reported() {
    let mut owner = Owner::new().await;
    owner.heads[7].appended_bytes += 1;
    owner.checkpoint(&[true]).await;
    let found = verify::shard(&owner.shard.run_reader, SEED, &owner.shard.manifest).await.unwrap();
    assert_eq!(found.problems, ["s/7 has a whole head that is not the sum of its rows"]);
}

#[tokio::test(start_paused = true)]
async fn a_salvage_keeps_the_heads_that_lookups_have_shown_in_spite_of_a_lost_run() {
    let mut owner = Owner::new().await;
    owner.checkpoint(&[true]).await;
    owner.checkpoint(&[false]).await;
    let creations = owner.shard.manifest.tables().next().unwrap().object_key();
    owner.shard.store.delete(&[creations]).await.unwrap();
    owner.assert_head(&owner.new_reader(), 7).await;

    let compaction = owner.shard.compaction(SIZES, SpillPolicy::by_size(usize::MAX));
    let salvaged = Run::new(
        compaction.salvage(Some(freshet_core::ClusterLife::new(|| 1)), drop).await.unwrap().tables,
    );
    owner.shard.manifest.runs = vec![salvaged];
    owner.assert_head(&owner.new_reader(), 7).await;
}

#[tokio::test]
async fn a_warmed_shard_needs_no_get_for_its_active_streams_and_warming_it_again_needs_none() {
    let mut owner = Owner::new().await;
    for _ in 0..3 {
        owner.checkpoint(&[true]).await;
    }
    owner.compact(1..4).await;
    let (run_reader, manifests) = (owner.new_reader(), [owner.shard.manifest.clone().into()]);
    run_reader.warm(&manifests).await;

    let before = owner.shard.store.gets.load(Relaxed);
    run_reader.warm(&manifests).await;
    join_all((0..ACTIVE_STREAMS).map(|stream| owner.assert_head(&run_reader, stream))).await;
    assert_eq!(owner.shard.store.gets.load(Relaxed), before);
}
