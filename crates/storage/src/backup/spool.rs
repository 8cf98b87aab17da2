//! A spool: the ops with which a restore is about to replace a stream, kept where no prune can reach them.
//!
//! It is a redo log for a restore that may not [hold](super::BackupHold) its backup. A copy's first op is
//! written last and deleted first, so a copy that has it is whole.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::StreamName;
use freshet_core::cluster::ClusterVersion;
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::stream::{Op, ProducerId};
use serde::{Deserialize, Serialize};

use super::store::framed;
use crate::{Put, Store, StoreError, frame};

const FOLDER: &str = "ops/";

#[derive(Debug, thiserror::Error)]
pub enum SpoolError {
    #[error("the local copy cannot be kept: {0}")]
    Store(#[from] StoreError),
    #[error("{0} of the local copy is damaged, or of another release")]
    Damaged(String),
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Spool(pub Arc<dyn Store>);

/// The ops of one stream, which are numbered from 0.
pub struct SpooledCopy {
    store: Arc<dyn Store>,
    prefix: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SpooledOp {
    pub name: StreamName,
    pub op: Op,
}

impl Versioned for SpooledOp {
    const VERSION: u8 = 4;

    fn to_bytes_in(&self, _cluster: ClusterVersion) -> Bytes {
        // A spool stays on its machine, so even the mock of the next release writes this format.
        codec::with_version(Self::VERSION, self, ClusterVersion::V3)
    }

    /// The earlier versions have fewer kinds of op, and version 1 no retention that keeps the last records.
    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        if let 1..=3 = version { codec::decode(bytes) } else { Err(DecodeError::Version(version)) }
    }
}

impl Spool {
    /// A name for the spool of the streams under this prefix.
    pub fn name_for(prefix: &str) -> String {
        format!("restore-{:016x}", xxhash_rust::xxh3::xxh3_64(prefix.as_bytes()))
    }

    /// The place for the copy that `producer` writes to the stream with this `name`.
    pub fn copy_of(&self, name: &StreamName, producer: &ProducerId) -> SpooledCopy {
        let hash = xxhash_rust::xxh3::xxh3_128(format!("{name}\n{}", producer.as_str()).as_bytes());
        SpooledCopy { store: self.0.clone(), prefix: format!("{FOLDER}{hash:032x}") }
    }

    pub async fn whole_copies(&self) -> Result<Vec<SpooledCopy>, SpoolError> {
        let listed = self.0.list(FOLDER, "".."~").await?;
        let prefixes = listed.iter().filter_map(|object| object.key.strip_suffix("-0"));
        let copy = |prefix: &str| SpooledCopy { store: self.0.clone(), prefix: prefix.to_owned() };
        Ok(prefixes.map(copy).collect())
    }
}

impl SpooledCopy {
    pub async fn write(&self, index: u64, op: &SpooledOp) -> Result<(), SpoolError> {
        Ok(self.store.put(&self.key(index), vec![framed(op)], Put::Overwrite).await.map(drop)?)
    }

    /// Returns `None` beyond the last op.
    pub async fn read(&self, index: u64) -> Result<Option<SpooledOp>, SpoolError> {
        let object = match self.store.get(&self.key(index), None).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        let op = frame::read(&object).and_then(|payload| SpooledOp::from_bytes(&payload).ok());
        op.map(Some).ok_or_else(|| SpoolError::Damaged(self.key(index)))
    }

    /// What a failure leaves behind does no harm.
    pub async fn remove(&self) {
        let end = format!("{}~", self.prefix);
        if self.store.delete(&[self.key(0)]).await.is_ok()
            && let Ok(listed) = self.store.list(FOLDER, &self.prefix..&end).await
        {
            _ = self.store.delete(&Vec::from_iter(listed.into_iter().map(|it| it.key))).await;
        }
    }

    fn key(&self, index: u64) -> String {
        format!("{}-{index}", self.prefix)
    }
}
