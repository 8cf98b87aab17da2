//! What a sealer makes of each kind of log, and what that leaves a writer able to do.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::stream::{Change, Entry};
use freshet_core::{BatchNo, NodeEpoch, StreamId, StreamName, Timestamp};
use freshet_host::{Host, RealMachine};
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::{
    Landing, RecoveryBudget, SealedLog, SlotObject, WalBuckets, WalRecovery, WalWindow,
    encode_batch, read_finished, write_slot,
};
use freshet_storage::{ObjectStoreBackend, Put, RetryingStore, Store, frame};

const LOG: WalKeys = WalKeys { node: NodeEpoch(7), window: 4 };
/// That log, of a writer that never checkpointed and whose heartbeat says nothing.
const SEALED: SealedLog =
    SealedLog { log: LOG, trim: BatchNo(0), reported: BatchNo(0), report_age: Duration::ZERO };
const ROOMY: usize = 64 << 20;

struct Writer {
    store: Arc<ObjectStoreBackend>,
    buckets: WalBuckets,
    window: WalWindow,
    cut: u64,
}

impl Writer {
    fn new(carry_bytes: usize) -> Self {
        let store = Arc::new(ObjectStoreBackend::in_memory());
        let bucket =
            RetryingStore::new(store.clone(), Host::new(RealMachine::on_current_runtime()));
        Self {
            store,
            buckets: WalBuckets::main(&bucket),
            window: WalWindow::new(LOG, carry_bytes),
            cut: 0,
        }
    }

    /// Each batch has one entry, whose time is the batch's number.
    fn cut(&mut self) -> SlotObject {
        let (name, change) =
            (StreamName::new("s").unwrap(), Change::Touch { at: Timestamp(self.cut) });
        self.cut += 1;
        self.window.cut(encode_batch(&[Entry::new(name, StreamId::default(), change)]), false)
    }

    async fn write(&mut self, object: &SlotObject) -> Landing {
        let landing = write_slot(&self.buckets, LOG, object).await;
        if landing == Landing::Landed {
            self.window.landed(object);
        }
        landing
    }

    async fn write_next(&mut self) -> SlotObject {
        let object = self.cut();
        assert_eq!(self.write(&object).await, Landing::Landed);
        object
    }

    async fn tamper(&self, object: &SlotObject, change: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = object.to_bytes().to_vec();
        change(&mut bytes);
        self.store
            .put(&LOG.slot(object.slot), vec![Bytes::from(bytes)], Put::Overwrite)
            .await
            .unwrap();
    }

    async fn write_many(&mut self, count: u64) {
        for _ in 0..count {
            self.write_next().await;
        }
    }

    async fn lose(&self, slots: Range<u64>) {
        let keys: Vec<_> = slots.map(|slot| LOG.slot(BatchNo(slot))).collect();
        self.store.delete(&keys).await.unwrap();
    }

    /// The batches that a sealer recovers, and whether it reports damage.
    async fn seal(&self, trim: u64) -> (Vec<u64>, bool) {
        finish(self.recovery(ROOMY, SealedLog { trim: BatchNo(trim), ..SEALED }).await).await
    }

    async fn recovery(&self, budget_bytes: usize, sealed: SealedLog) -> WalRecovery {
        WalRecovery::open(&self.buckets, &RecoveryBudget::new(budget_bytes), sealed).await
    }
}

async fn finish(mut recovery: WalRecovery) -> (Vec<u64>, bool) {
    let mut numbers = Vec::new();
    while let Some(range) = recovery.next_range(usize::MAX).await.unwrap() {
        numbers.extend(range.batches.iter().flatten().map(number));
        assert_eq!(numbers.last(), Some(&(range.end.0 - 1)));
    }
    (numbers, recovery.outcome().is_err())
}

fn number(entry: &Entry) -> u64 {
    let Change::Touch { at } = entry.change else { unreachable!() };
    at.0
}

#[tokio::test]
async fn whichever_object_lands_first_makes_its_carried_batches_durable() {
    let mut writer = Writer::new(1 << 20);
    let (_slow, _failed) = (writer.cut(), writer.cut());
    writer.write_next().await;
    assert_eq!(writer.window.durable(), BatchNo(3));
    assert_eq!(writer.seal(0).await, (vec![0, 1, 2], false));
    assert_eq!(writer.seal(1).await, (vec![1, 2], false));
}

#[tokio::test]
async fn an_object_beyond_a_hole_counts_for_nothing() {
    let mut writer = Writer::new(0);
    writer.write_next().await;
    let hole = writer.cut();
    writer.write_next().await;
    assert_eq!(writer.window.durable(), BatchNo(1));
    assert_eq!(writer.seal(0).await, (vec![0], false));
    assert_eq!(writer.write(&hole).await, Landing::Fenced);
}

#[tokio::test]
async fn no_slot_that_a_sealed_writer_may_start_is_free() {
    let mut writer = Writer::new(1 << 20);
    writer.write_next().await;
    assert_eq!(writer.seal(0).await, (vec![0], false));
    for _ in 0..2 * LOG.window {
        if writer.window.has_room() {
            let object = writer.cut();
            assert_eq!(writer.write(&object).await, Landing::Fenced);
        }
    }
    assert_eq!(writer.window.durable(), BatchNo(1));
}

#[tokio::test]
async fn data_that_beats_a_fence_is_recovered_and_fenced_past() {
    let mut writer = Writer::new(1 << 20);
    let mut recovery = writer.recovery(ROOMY, SEALED).await;
    recovery.advance().await;
    writer.write_many(6).await;
    assert_eq!(finish(recovery).await, ((0..6).collect(), false));
    let late = writer.cut();
    assert_eq!(writer.write(&late).await, Landing::Fenced);
}

#[tokio::test]
async fn neither_the_heartbeats_age_nor_the_budget_changes_what_is_found() {
    for (reported, budget_bytes) in [(0, ROOMY), (5, 0), (300, 2000), (700, 40_000)] {
        let mut writer = Writer::new(1 << 20);
        // Only every fourth object lands, so most batches are found in a later slot than their own.
        for _ in 0..175 {
            let _slow = [(); 3].map(|()| writer.cut());
            writer.write_next().await;
        }
        let sealed = SealedLog { trim: BatchNo(2), reported: BatchNo(reported), ..SEALED };
        let found = finish(writer.recovery(budget_bytes, sealed).await).await;
        assert_eq!(found, ((2..700).collect(), false));
    }
}

#[tokio::test]
async fn batches_that_were_evicted_while_an_earlier_one_was_late_are_read_again() {
    let mut writer = Writer::new(0);
    let late = writer.cut();
    writer.write_many(3).await;
    let mut recovery = writer.recovery(0, SEALED).await;
    // The first reads, and then each of the three objects alone.
    for _ in 0..4 {
        recovery.advance().await;
    }
    assert_eq!(writer.write(&late).await, Landing::Landed);
    assert_eq!(finish(recovery).await, (vec![0, 1, 2, 3], false));
}

#[tokio::test]
async fn a_batch_that_lands_after_its_slot_was_read_is_not_called_lost() {
    let mut writer = Writer::new(0);
    let mut recovery = writer.recovery(ROOMY, SEALED).await;
    recovery.advance().await;
    writer.write_many(40).await;
    assert_eq!(finish(recovery).await, ((0..40).collect(), false));
}

#[tokio::test]
async fn lost_objects_that_the_last_heartbeat_calls_durable_are_damage_though_none_follows() {
    let mut writer = Writer::new(0);
    writer.write_many(3).await;
    writer.lose(1..3).await;
    let recovery = writer.recovery(ROOMY, SealedLog { reported: BatchNo(2), ..SEALED }).await;
    assert_eq!(finish(recovery).await, (vec![0], true));
}

#[tokio::test(start_paused = true)]
async fn a_run_of_lost_objects_that_is_longer_than_the_window_is_damage() {
    // The first survivor is within reach of the reads. Only the listing can find the second.
    for (survivor, report_age) in [(32, Duration::ZERO), (300, Duration::from_secs(60))] {
        let mut writer = Writer::new(0);
        writer.write_many(survivor + 1).await;
        writer.lose(1..survivor).await;
        let recovery = writer.recovery(ROOMY, SealedLog { report_age, ..SEALED }).await;
        assert_eq!(finish(recovery).await, (vec![0], true));
    }
}

#[tokio::test]
async fn a_finished_log_is_read_as_far_as_collection_has_left_it() {
    let mut writer = Writer::new(0);
    writer.write_many(100).await;
    writer.seal(0).await;
    writer.lose(0..50).await;
    for budget in [0, ROOMY].map(RecoveryBudget::new) {
        let mut found = Vec::new();
        let take = |_, entries: Option<Vec<_>>| found.push(entries.map(|all| number(&all[0])));
        read_finished(&writer.buckets, &budget, LOG, BatchNo(10)..BatchNo(100), take).await;
        assert_eq!(found, (10..100).map(|n| (n >= 50).then_some(n)).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn a_writer_tells_its_own_earlier_attempt_from_a_torn_one() {
    let mut writer = Writer::new(0);
    let (whole, torn) = (writer.cut(), writer.cut());
    writer.tamper(&whole, |_| {}).await;
    writer.tamper(&torn, |bytes| bytes.truncate(bytes.len() - 1)).await;
    assert_eq!(writer.write(&whole).await, Landing::Landed);
    assert_eq!(writer.write(&torn).await, Landing::Spoiled);
    assert_eq!(writer.seal(0).await, (vec![0], false));
}

#[tokio::test]
async fn a_lost_object_is_read_from_one_that_carries_its_batch() {
    let mut writer = Writer::new(1 << 20);
    let (first, second) = (writer.cut(), writer.cut());
    writer.write(&first).await;
    writer.write(&second).await;
    writer.write_next().await;
    writer.store.delete(&[LOG.slot(first.slot)]).await.unwrap();
    assert_eq!(writer.seal(0).await, (vec![0, 1, 2], false));
}

#[tokio::test]
async fn a_lost_batch_that_a_later_object_calls_durable_is_damage() {
    let mut writer = Writer::new(0);
    let objects = [writer.write_next().await, writer.write_next().await, writer.write_next().await];
    writer.store.delete(&[LOG.slot(objects[1].slot)]).await.unwrap();
    assert_eq!(writer.seal(0).await, (vec![0], true));
}

#[tokio::test]
async fn no_flipped_bit_in_the_last_object_passes_for_the_end_of_the_log() {
    for bit in 0.. {
        let mut writer = Writer::new(0);
        writer.write_next().await;
        let last = writer.write_next().await;
        if bit / 8 == last.to_bytes().len() {
            break;
        }
        writer.tamper(&last, |bytes| bytes[bit / 8] ^= 1 << (bit % 8)).await;
        assert_eq!(writer.seal(0).await, (vec![0], true), "bit {bit}");
    }
}

#[tokio::test]
async fn a_log_of_another_release_is_not_taken_for_damage() {
    let mut writer = Writer::new(0);
    let object = writer.write_next().await;
    let newer = |bytes: &mut Vec<u8>| {
        bytes.clear();
        frame::write(bytes, |preamble| preamble.extend(b"FWLz and so."));
    };
    writer.tamper(&object, newer).await;
    assert!(writer.recovery(ROOMY, SEALED).await.next_range(usize::MAX).await.is_err());
}
