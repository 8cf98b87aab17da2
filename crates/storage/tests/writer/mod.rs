//! A WAL's writer whose steps a test takes one by one.

use bytes::Bytes;
use freshet_core::cluster::Rings;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::{
    KnownLog, Landing, RingStore, SlotObject, WalBuckets, WalShape, WalWindow, WriterProtocol,
};

pub const LOG: WalKeys = WalKeys { node: NodeEpoch(7), window: 4 };
/// One bucket, in which one object is enough for a batch.
pub const SHAPE: WalShape = WalShape {
    window: LOG.window,
    ring_size: 100,
    lookahead: 48,
    buckets: 1,
    has_two_objects: false,
};

pub struct SteppedWriter {
    pub protocol: WriterProtocol,
    /// The rings before the first slot was cut, as the cluster map would have them.
    first_rings: Rings,
    window: WalWindow,
    store: RingStore,
}

impl SteppedWriter {
    pub async fn new(buckets: &WalBuckets, shape: WalShape, carry_bytes: usize) -> Self {
        let mut this = Self {
            protocol: WriterProtocol::new(shape),
            first_rings: Rings::default(),
            window: WalWindow::new(LOG.node, Default::default(), carry_bytes),
            store: RingStore::new(buckets, LOG, || async {}),
        };
        this.make_keys().await;
        this.first_rings = this.protocol.rings().clone();
        this
    }

    pub async fn make_keys(&mut self) {
        while self.protocol.choose_key().is_some() {}
        for bucket in 0..self.store.bucket_count() {
            let keys = Vec::from_iter(self.protocol.unmade_keys(bucket));
            futures::future::join_all(keys.iter().map(|&key| self.store.put_blank(bucket, key)))
                .await;
            for key in self.store.confirm_keys(bucket, &keys).await.unwrap() {
                self.protocol.note_ready(bucket, key);
            }
        }
    }

    pub fn cut(&mut self, frame: Bytes) -> SlotObject {
        self.window.cut(&mut self.protocol, frame, false, false)
    }

    pub async fn write(&mut self, object: &SlotObject) -> Landing {
        let landing = self.store.write(object).await;
        if landing == Landing::Landed {
            self.window.landed(&mut self.protocol, object);
        }
        landing
    }

    /// What is known of the WAL if its writer never checkpointed, and its heartbeat says nothing.
    pub fn known(&self) -> KnownLog {
        KnownLog { log: LOG, trim: BatchNo(0), stated: BatchNo(0), rings: self.first_rings.clone() }
    }
}
