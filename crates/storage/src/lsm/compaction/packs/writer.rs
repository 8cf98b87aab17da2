//! Filling a pack for each class of expiry, and uploading those that are full.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_core::{HashRange, NodeEpoch, ObjectId};
use freshet_host::{Event, Task, ThreadPool};

use super::policy::{ExpiryClass, Outlook, PackJudge};
use crate::lsm::{Extent, PackRef, TableSizes};
use crate::{ObjectIdLease, RetryingStore, keys};

/// Together they also have no more than half a table's bytes.
const PARALLEL_UPLOADS: usize = 64;

pub(crate) struct PackWriter {
    bucket: RetryingStore,
    lease: Arc<ObjectIdLease>,
    shard: HashRange,
    sizes: TableSizes,
    judge: PackJudge,
    open: [Option<OpenPack>; ExpiryClass::COUNT],
    /// Oldest first.
    uploads: VecDeque<(PackNumber, Task<ObjectId>)>,
    /// Every pack that has been begun, with its ID once it is uploaded.
    packs: Vec<(Option<ObjectId>, PackRef)>,
}

/// Names one of a writer's packs, which has no ID until it is uploaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PackNumber(u32);

/// Where a block has been put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PackPlace {
    pub pack: PackNumber,
    pub offset: u32,
}

struct OpenPack {
    number: PackNumber,
    bytes: Vec<u8>,
}

impl PackPlace {
    /// Moves the extent here. It is of no use until it has been [completed](PackWriter::complete).
    pub fn give_to(self, extent: &mut Extent) {
        // No node has the epoch 0, and the serial 0 is that of lost records.
        extent.object = Some(ObjectId { node: NodeEpoch(0), serial: u64::from(self.pack.0) + 1 });
        extent.pack = Some(PackRef::default());
        extent.block.offset = self.offset;
    }
}

impl PackWriter {
    pub fn new(
        bucket: RetryingStore,
        lease: Arc<ObjectIdLease>,
        shard: HashRange,
        sizes: TableSizes,
        judge: PackJudge,
    ) -> Self {
        let (open, uploads, packs) = Default::default();
        Self { bucket, lease, shard, sizes, judge, open, uploads, packs }
    }

    /// Adds a block as it is stored. Call [`Self::until_there_is_room`] now and then.
    pub fn add(&mut self, block: &[u8], Outlook { class, alive_at }: Outlook) -> PackPlace {
        let full_bytes = self.judge.pack_bytes(class, self.sizes);
        if self.open[class.0].as_ref().is_some_and(|it| it.bytes.len() + block.len() > full_bytes) {
            self.start_upload(class);
        }
        let OpenPack { number, bytes } = self.open[class.0].get_or_insert_with(|| {
            let pack = PackRef { halvings: PackRef::halvings_of(self.shard), bytes: 0, alive_at };
            assert_eq!(pack.shard(self.shard.start), self.shard, "shards are made by halving");
            self.packs.push((None, pack));
            OpenPack { number: PackNumber(self.packs.len() as u32 - 1), bytes: Vec::new() }
        });
        let needed = bytes.len() + block.len();
        if needed > bytes.capacity() {
            bytes.reserve_exact((2 * needed).min(full_bytes).max(needed) - bytes.len());
        }
        bytes.extend_from_slice(block);
        let (_, pack) = &mut self.packs[number.0 as usize];
        pack.alive_at = pack.alive_at.min(alive_at);
        PackPlace { pack: *number, offset: std::mem::replace(&mut pack.bytes, needed as u32) }
    }

    fn start_upload(&mut self, class: ExpiryClass) {
        let Some(OpenPack { number, bytes }) = self.open[class.0].take() else { return };
        let (bucket, lease, shard) = (self.bucket.clone(), self.lease.clone(), self.shard);
        let upload = async move {
            let object = bucket.upload(&lease, |it| keys::pack(shard, it), &[bytes.into()]).await;
            bucket.host().note(Event::PackWritten);
            object
        };
        self.uploads.push_back((number, self.bucket.host().spawn(ThreadPool::Background, upload)));
    }

    pub async fn until_there_is_room(&mut self) {
        loop {
            let bytes =
                self.uploads.iter().map(|(it, _)| self.packs[it.0 as usize].1.bytes as usize);
            if bytes.len() < PARALLEL_UPLOADS && bytes.sum::<usize>() <= self.sizes.object_bytes / 2
            {
                return;
            }
            self.await_oldest_upload().await;
        }
    }

    async fn await_oldest_upload(&mut self) {
        let (number, upload) = self.uploads.front_mut().expect("an upload is under way");
        self.packs[number.0 as usize].0 = Some(upload.await);
        self.uploads.pop_front();
    }

    /// Uploads all that has been added.
    pub async fn flush(&mut self) {
        (0..ExpiryClass::COUNT).for_each(|class| self.start_upload(ExpiryClass(class)));
        self.await_uploads().await;
    }

    pub async fn await_uploads(&mut self) {
        while !self.uploads.is_empty() {
            self.await_oldest_upload().await;
        }
    }

    /// If the extent has been [given a place](PackPlace::give_to), tells it of that pack, which must be flushed.
    pub fn complete(&self, extent: &mut Extent) {
        if let (Some(ObjectId { node: NodeEpoch(0), serial }), Some(PackRef { bytes: 0, .. })) =
            (extent.object, extent.pack)
        {
            let (object, pack) = self.packs[serial as usize - 1];
            extent.object = Some(object.expect("the pack has been flushed"));
            extent.pack = Some(pack);
        }
    }

    /// The keys of the packs that have been uploaded.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        self.packs.iter().filter_map(|(object, _)| Some(keys::pack(self.shard, (*object)?)))
    }
}
