//! What a sealer makes of each kind of log, and what that leaves a writer able to do.

mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::{FinishedLog, Rings};
use freshet_core::stream::{Change, Entry};
use freshet_core::{BatchNo, StreamId, StreamName, Timestamp, codec};
use freshet_host::{Host, RealMachine};
use freshet_storage::wal::{
    KnownLog, Landing, ReadPurpose, RecoveryBudget, SlotObject, WalBuckets, WalReader, WalShape,
    add_stored_witnesses, audit, blank_body, encode_batch, end_copied_wal, fence_all_keys,
};
use freshet_storage::{ObjectStoreBackend, Put, RetryingStore, Store, frame, keys};
use writer::{LOG, SHAPE, SteppedWriter};

const ROOMY: usize = 64 << 20;
const CARRY: usize = 1 << 20;
const TWO_OBJECTS: WalShape = WalShape { has_two_objects: true, ..SHAPE };

struct Writer {
    store: Arc<ObjectStoreBackend>,
    bucket: RetryingStore,
    steps: SteppedWriter,
}

impl Writer {
    /// A writer that counts a batch once one object holds it, so that no hole is excused.
    async fn new(carry_bytes: usize) -> Self {
        Self::shaped(SHAPE, carry_bytes).await
    }

    async fn shaped(shape: WalShape, carry_bytes: usize) -> Self {
        let store = Arc::new(ObjectStoreBackend::in_memory());
        let bucket =
            RetryingStore::new(store.clone(), Host::new(RealMachine::on_current_runtime()));
        let steps = SteppedWriter::new(&WalBuckets::main(&bucket), shape, carry_bytes).await;
        Self { store, bucket, steps }
    }

    fn buckets(&self) -> WalBuckets {
        WalBuckets::main(&self.bucket)
    }

    fn durable(&self) -> u64 {
        self.steps.protocol.durable().0
    }

    fn key(&self, slot: u64) -> String {
        LOG.key(self.steps.protocol.rings().key(BatchNo(slot)).unwrap())
    }

    async fn cut(&mut self) -> SlotObject {
        self.steps.make_keys().await;
        self.steps.cut(batch(self.steps.protocol.next_slot().0))
    }

    async fn write(&mut self, object: &SlotObject) -> Landing {
        self.steps.write(object).await
    }

    async fn write_next(&mut self) -> SlotObject {
        let object = self.cut().await;
        assert_eq!(self.write(&object).await, Landing::Landed);
        object
    }

    async fn write_many(&mut self, count: u64) {
        for _ in 0..count {
            self.write_next().await;
        }
    }

    /// Tries every slot that the writer may start, and returns its durable prefix.
    async fn go_on(&mut self) -> u64 {
        for _ in 0..2 * LOG.window {
            if self.steps.protocol.has_room() {
                let object = self.cut().await;
                self.write(&object).await;
            }
        }
        self.durable()
    }

    async fn put(&self, key: &str, bytes: impl Into<Bytes>) {
        self.store.put(key, vec![bytes.into()], Put::Overwrite).await.unwrap();
    }

    async fn tamper(&self, object: &SlotObject, change: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = object.to_bytes().to_vec();
        change(&mut bytes);
        self.put(&LOG.key(object.cut.key), bytes).await;
    }

    async fn lose(&self, slots: Range<u64>) {
        self.store.delete(&Vec::from_iter(slots.map(|slot| self.key(slot)))).await.unwrap();
    }

    /// Makes the store forget the writes of these slots.
    async fn roll_back(&self, slots: Range<u64>) {
        for slot in slots {
            self.put(&self.key(slot), blank_body(LOG.node, slot)).await;
        }
    }

    /// What is known of the log if the writer has told a witness of this prefix just now.
    fn witnessed(&self, stated: u64) -> KnownLog {
        self.steps.known().witnessed(BatchNo(stated), self.steps.protocol.rings())
    }

    /// The batches that a sealer recovers, and whether it reports damage.
    async fn seal(&self, trim: u64) -> (Vec<u64>, bool) {
        let known = KnownLog { trim: BatchNo(trim), ..self.steps.known() };
        finish(self.recovery(ROOMY, known).await).await
    }

    /// A sealer whose first reads have been answered, and which has fenced nothing yet.
    async fn recovery(&self, budget_bytes: usize, known: KnownLog) -> WalReader {
        self.reader(budget_bytes, known, ReadPurpose::Seal).await
    }

    async fn reader(
        &self,
        budget_bytes: usize,
        known: KnownLog,
        purpose: ReadPurpose,
    ) -> WalReader {
        let budget = RecoveryBudget::new(budget_bytes);
        let reader = WalReader::open(&self.buckets(), &budget, known, purpose).await;
        self.bucket.host().sleep(Duration::from_millis(1)).await;
        reader
    }
}

/// Each batch has one entry, whose time is the batch's number. A replay adds no renewal to it.
fn batch(number: u64) -> Bytes {
    let (name, change) =
        (StreamName::new("s").unwrap(), Change::Claim { epoch: 0, at: Timestamp(number) });
    encode_batch(&[Entry::new(name, StreamId::default(), change)])
}

async fn finish(mut reader: WalReader) -> (Vec<u64>, bool) {
    let mut numbers = Vec::new();
    while let Some(range) = reader.next_range(usize::MAX).await.unwrap() {
        numbers.extend(range.batches.iter().flatten().map(number));
        assert_eq!(numbers.last(), Some(&(range.end.0 - 1)));
    }
    (numbers, reader.outcome().is_err())
}

fn number(entry: &Entry) -> u64 {
    let Change::Claim { at, .. } = entry.change else { unreachable!() };
    at.0
}

#[tokio::test(start_paused = true)]
async fn whichever_object_lands_first_makes_its_carried_batches_durable() {
    let mut writer = Writer::new(CARRY).await;
    let (_slow, _failed) = (writer.cut().await, writer.cut().await);
    writer.write_next().await;
    assert_eq!(writer.durable(), 3);
    assert_eq!(writer.seal(0).await, (vec![0, 1, 2], false));
    assert_eq!(writer.seal(1).await, (vec![1, 2], false));
}

#[tokio::test(start_paused = true)]
async fn an_object_beyond_a_hole_counts_for_nothing() {
    let mut writer = Writer::new(0).await;
    writer.write_next().await;
    let hole = writer.cut().await;
    writer.write_next().await;
    assert_eq!(writer.durable(), 1);
    assert_eq!(writer.seal(0).await, (vec![0], false));
    assert_eq!(writer.write(&hole).await, Landing::Fenced);
}

#[tokio::test(start_paused = true)]
async fn no_slot_that_a_sealed_writer_may_start_is_free() {
    let mut writer = Writer::new(CARRY).await;
    writer.write_next().await;
    assert_eq!(writer.seal(0).await, (vec![0], false));
    while writer.steps.protocol.has_room() {
        let object = writer.cut().await;
        assert_eq!(writer.write(&object).await, Landing::Fenced);
    }
    assert_eq!(writer.durable(), 1);
}

#[tokio::test(start_paused = true)]
async fn data_that_beats_a_fence_is_recovered_and_fenced_past() {
    let mut writer = Writer::new(CARRY).await;
    let recovery = writer.recovery(ROOMY, writer.steps.known()).await;
    writer.write_many(6).await;
    assert_eq!(finish(recovery).await, ((0..6).collect(), false));
    let late = writer.cut().await;
    assert_eq!(writer.write(&late).await, Landing::Fenced);
}

#[tokio::test(start_paused = true)]
async fn neither_the_heartbeats_age_nor_the_budget_changes_what_is_found() {
    for (stated, budget_bytes) in [(0, ROOMY), (5, 0), (300, 2000), (700, 40_000)] {
        let mut writer = Writer::new(CARRY).await;
        let mut known = writer.steps.known();
        // Only every fourth object lands, so most batches are found in a later slot than their own.
        for slot in 0..700 {
            let object = writer.cut().await;
            if slot % 4 == 3 {
                writer.write(&object).await;
            }
            if slot + 1 == stated {
                known = writer.witnessed(stated);
            }
        }
        let known = KnownLog { trim: BatchNo(2), ..known };
        let found = finish(writer.recovery(budget_bytes, known).await).await;
        assert_eq!(found, ((2..700).collect(), false));
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_lap_is_fenced_and_never_replayed() {
    let mut writer = Writer::new(0).await;
    for trim in (10..=250).step_by(10) {
        writer.write_many(10).await;
        writer.steps.protocol.note_trimmed(BatchNo(trim));
    }
    let known = KnownLog { trim: BatchNo(250), ..writer.witnessed(250) };
    writer.write_many(3).await;
    assert_eq!(writer.key(253), writer.key(53));
    assert_eq!(finish(writer.recovery(ROOMY, known).await).await, (vec![250, 251, 252], false));
    assert_eq!(writer.go_on().await, 253);
}

#[tokio::test(start_paused = true)]
async fn a_ring_that_only_the_log_names_is_fenced_in_place_of_the_batches_before_it() {
    for end in 94..106 {
        let mut writer = Writer::new(0).await;
        writer.write_many(end).await;
        for _ in 0..2 {
            assert_eq!(writer.seal(0).await, ((0..end).collect(), false));
        }
        assert_eq!(writer.go_on().await, end);
    }
}

#[tokio::test(start_paused = true)]
async fn batches_that_were_evicted_while_an_earlier_one_was_late_are_read_again() {
    let mut writer = Writer::new(0).await;
    let late = writer.cut().await;
    writer.write_many(3).await;
    let recovery = writer.recovery(0, writer.steps.known()).await;
    assert_eq!(writer.write(&late).await, Landing::Landed);
    assert_eq!(finish(recovery).await, (vec![0, 1, 2, 3], false));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_lands_after_its_slot_was_read_is_not_called_lost() {
    for purpose in [ReadPurpose::Seal, ReadPurpose::Observe { limit: BatchNo(1000) }] {
        let mut writer = Writer::new(0).await;
        writer.write_next().await;
        let reader = writer.reader(ROOMY, writer.steps.known(), purpose).await;
        writer.write_many(39).await;
        assert_eq!(finish(reader).await, ((0..40).collect(), false));
        assert_eq!(writer.go_on().await == 40, purpose == ReadPurpose::Seal);
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_objects_that_the_last_heartbeat_calls_durable_are_damage_though_none_follows() {
    let mut writer = Writer::new(0).await;
    writer.write_many(3).await;
    writer.roll_back(1..3).await;
    let recovery = writer.recovery(ROOMY, writer.witnessed(2)).await;
    assert_eq!(finish(recovery).await, (vec![0], true));
}

#[tokio::test(start_paused = true)]
async fn a_run_of_lost_objects_of_any_length_is_damage_for_every_sealer_without_a_witness() {
    for (lost, end) in [(1..2, 2), (1..3, 3), (1..32, 33), (1..300, 301), (1..300, 300)] {
        let mut writer = Writer::new(0).await;
        writer.write_many(end).await;
        writer.lose(lost).await;
        for _ in 0..2 {
            assert_eq!(writer.seal(0).await, (vec![0], true));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_of_forgotten_objects_shows_to_the_sealer_and_to_the_audit() {
    for survivor in [32, 80, 300] {
        let mut writer = Writer::new(0).await;
        writer.write_many(survivor + 1).await;
        writer.roll_back(1..survivor).await;
        assert_eq!(writer.seal(0).await, (vec![0], true));
        let (node, window, log_buckets) = (LOG.node, LOG.window, Default::default());
        let finished = FinishedLog { node, window, log_buckets, end: BatchNo(1) };
        let loss = audit(&writer.buckets(), &finished, writer.steps.known().rings).await.unwrap();
        assert!(loss.contains(&writer.key(1)) && loss.contains(&writer.key(survivor)), "{loss}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_fault_of_one_key_loses_a_batch_that_two_objects_hold_or_lets_the_writer_go_on() {
    for (slot, fault) in (0..12).flat_map(|slot| (0..3).map(move |fault| (slot, fault))) {
        let mut writer = Writer::shaped(TWO_OBJECTS, CARRY).await;
        writer.write_many(6).await;
        assert_eq!(writer.durable(), 5);
        match fault {
            0 => writer.lose(slot..slot + 1).await,
            1 => writer.roll_back(slot..slot + 1).await,
            _ => writer.put(&writer.key(slot), vec![7; 200]).await,
        }
        let end = if slot == 5 { 5 } else { 6 };
        assert_eq!(writer.seal(0).await, ((0..end).collect(), false), "{slot}, {fault}");
        assert!(writer.go_on().await <= end);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_hole_is_not_excused() {
    let mut writer = Writer::shaped(TWO_OBJECTS, CARRY).await;
    writer.write_many(6).await;
    writer.lose(4..6).await;
    assert_eq!(writer.seal(0).await, (vec![0, 1, 2, 3], true));
}

#[tokio::test(start_paused = true)]
async fn a_batch_beyond_the_limit_on_carry_outlasts_one_object_and_the_loss_of_both_shows() {
    for is_forgotten in [false, true] {
        for (harmed, found) in [(1..2, (vec![0, 1, 2, 3], false)), (1..3, (vec![0], true))] {
            let mut writer = Writer::shaped(TWO_OBJECTS, 0).await;
            writer.write_many(4).await;
            assert_eq!(writer.durable(), 3);
            if is_forgotten {
                writer.roll_back(harmed).await
            } else {
                writer.lose(harmed).await
            }
            assert_eq!(writer.seal(0).await, found);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_accepted_loss_stops_a_writer_that_is_beyond_the_gap_and_leaves_the_gap_to_show() {
    let mut writer = Writer::shaped(TWO_OBJECTS, CARRY).await;
    writer.write_many(250).await;
    writer.lose(3..250).await;
    assert_eq!(writer.seal(0).await, (vec![0, 1, 2], true));
    fence_all_keys(&writer.buckets(), LOG, BatchNo(0)).await;
    assert_eq!(writer.go_on().await, 249);
    assert_eq!(writer.seal(0).await, (vec![0, 1, 2], true));
}

#[tokio::test(start_paused = true)]
async fn a_copy_ends_at_the_first_key_that_was_copied_too_early_unless_the_database_knows_better() {
    // The heartbeat of prefix 8 tells of the keys up to slot 55, so only later ones can have been missed.
    let cases = [(10, 8, false), (60, 8, true), (10, 11, false), (10, 11, true), (10, 8, true)];
    for (hole, stated, is_missing) in cases {
        let mut writer = Writer::shaped(TWO_OBJECTS, CARRY).await;
        writer.write_many(stated).await;
        let known = writer.witnessed(stated);
        writer.write_many(150 - stated).await;
        if is_missing {
            writer.lose(hole..hole + 3).await
        } else {
            writer.roll_back(hole..hole + 50).await
        }
        end_copied_wal(&writer.bucket, &RecoveryBudget::new(ROOMY), known.clone()).await;
        let is_damaged = stated > hole || is_missing && hole < known.rings.ready[0].0;
        let (known, _) = add_stored_witnesses(&writer.bucket, &writer.buckets(), known).await;
        let found = finish(writer.recovery(ROOMY, known).await).await;
        assert_eq!(found, ((0..hole).collect(), is_damaged), "{hole}, {stated}, {is_missing}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_finished_log_is_read_as_far_as_collection_has_left_it() {
    let mut writer = Writer::new(0).await;
    for trim in 1..=130 {
        writer.write_next().await;
        writer.steps.protocol.note_trimmed(BatchNo(trim));
    }
    writer.lose(30..50).await;
    for budget in [0, ROOMY] {
        let mut found = Vec::new();
        let take = |_, entries: Option<Vec<_>>| found.push(entries.map(|all| number(&all[0])));
        let known = KnownLog { trim: BatchNo(10), ..writer.witnessed(130) };
        let reader = writer.reader(budget, known, ReadPurpose::Observe { limit: BatchNo(130) });
        reader.await.read_past_gaps(take).await;
        assert_eq!(found, (10..130).map(|n| (n >= 50).then_some(n)).collect::<Vec<_>>());
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_tells_its_own_earlier_attempt_from_a_torn_one() {
    let mut writer = Writer::new(0).await;
    let (whole, torn) = (writer.cut().await, writer.cut().await);
    writer.tamper(&whole, |_| {}).await;
    writer.tamper(&torn, |bytes| bytes.truncate(bytes.len() - 1)).await;
    assert_eq!(writer.write(&whole).await, Landing::Landed);
    assert_eq!(writer.write(&torn).await, Landing::Landed);
    assert_eq!(writer.seal(0).await, (vec![0, 1], false));
}

#[tokio::test(start_paused = true)]
async fn a_torn_upload_of_any_length_is_fenced_like_a_blank() {
    for (length, budget) in (0..140).flat_map(|length| [(length, 0), (length, ROOMY)]) {
        let mut writer = Writer::new(CARRY).await;
        let (_slow, _late, torn) = (writer.cut().await, writer.cut().await, writer.cut().await);
        assert!(length < torn.bytes());
        writer.tamper(&torn, |bytes| bytes.truncate(length)).await;
        let recovery = writer.recovery(budget, writer.steps.known()).await;
        assert_eq!(finish(recovery).await, (vec![], false));
        assert_eq!(writer.write(&torn).await, Landing::Fenced);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_is_read_from_one_that_carries_its_batch() {
    let mut writer = Writer::new(CARRY).await;
    let (first, second) = (writer.cut().await, writer.cut().await);
    writer.write(&first).await;
    writer.write(&second).await;
    writer.write_next().await;
    writer.lose(0..1).await;
    assert_eq!(writer.seal(0).await, (vec![0, 1, 2], false));
}

#[tokio::test(start_paused = true)]
async fn a_lost_batch_that_a_later_object_calls_durable_is_damage() {
    let mut writer = Writer::new(0).await;
    writer.write_many(3).await;
    writer.roll_back(1..2).await;
    assert_eq!(writer.seal(0).await, (vec![0], true));
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_in_the_last_object_passes_for_the_end_of_the_log() {
    for bit in 0.. {
        let mut writer = Writer::new(0).await;
        writer.write_next().await;
        let last = writer.write_next().await;
        if bit / 8 == last.to_bytes().len() {
            break;
        }
        writer.tamper(&last, |bytes| bytes[bit / 8] ^= 1 << (bit % 8)).await;
        assert_eq!(writer.seal(0).await, (vec![0], true), "bit {bit}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_of_another_release_is_not_taken_for_damage() {
    let mut writer = Writer::shaped(TWO_OBJECTS, 0).await;
    let object = writer.write_next().await;
    let newer = |bytes: &mut Vec<u8>| {
        bytes.clear();
        frame::write(bytes, |preamble| preamble.extend(b"FWLz and so."));
    };
    writer.tamper(&object, newer).await;
    let mut recovery = writer.recovery(ROOMY, writer.steps.known()).await;
    assert!(recovery.next_range(usize::MAX).await.is_err());
}

/// The object of a slot in a log from before the rings, which holds only its own batch.
fn earlier_object(version: u8, slot: u64) -> Vec<u8> {
    let (batch, mut header, mut object) = (batch(slot), Vec::new(), Vec::new());
    let fields = (LOG.node, slot, slot, vec![(slot, batch.len())]);
    frame::write(&mut header, |bytes| codec::encode(&fields, bytes));
    let length = (frame::HEADER_BYTES + 12 + header.len() + batch.len()) as u64;
    frame::write(&mut object, |it| {
        it.extend([b"FWL", &[version][..], &length.to_le_bytes()].concat())
    });
    [object, header, batch.into()].concat()
}

#[tokio::test(start_paused = true)]
async fn a_log_from_before_the_rings_is_fenced_and_its_losses_show() {
    let cases = [
        (b'6', 0..0, false, (200, false)),
        (b'9', 0..0, true, (200, false)),
        (b'6', 5..190, false, (5, true)),
        (b'9', 199..200, true, (199, true)),
    ];
    for (version, lost, has_receipt, (end, is_damaged)) in cases {
        let writer = Writer::new(0).await;
        writer.lose(0..SHAPE.lookahead.into()).await;
        for slot in (0..200).filter(|slot| !lost.contains(slot)) {
            writer.put(&LOG.slot(BatchNo(slot)), earlier_object(version, slot)).await;
        }
        if has_receipt {
            writer.put(&keys::wal_receipt(LOG.node, BatchNo(199)), "receipt").await;
        }
        let known = KnownLog { rings: Rings::default(), ..writer.steps.known() };
        let (known, _) = add_stored_witnesses(&writer.bucket, &writer.buckets(), known).await;
        let found = finish(writer.recovery(ROOMY, known).await).await;
        assert_eq!(found, ((0..end).collect(), is_damaged));
        for slot in (200..204).map(BatchNo) {
            assert_eq!(writer.store.get(&LOG.slot(slot), None).await, Ok(Bytes::new()));
        }
    }
}
