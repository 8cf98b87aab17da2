//! Finds WAL objects by what they hold, and damages them.
//!
//! A ring's keys exist before their objects and are used again, so a name tells nothing. Each function here
//! asserts that it has done damage, or a test could pass without any.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_storage::keys::{self, WalKeys};
use freshet_storage::wal::{BLANK_BYTES, Contents, Preamble, blank_body, decode_batch};
use freshet_storage::{Put, Store};
use futures::future::join_all;

/// A sound object with batches.
#[derive(Clone, PartialEq)]
pub struct WalObject {
    pub key: String,
    pub body: Bytes,
    pub node: NodeEpoch,
    pub slot: BatchNo,
    /// Those of its batches that have entries.
    pub batches: Vec<BatchNo>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    /// The key is missing.
    Lost,
    /// The store has forgotten the write, so the key is open again.
    Forgotten,
    Corrupted,
}

impl Harm {
    pub const ALL: [Self; 3] = [Self::Lost, Self::Forgotten, Self::Corrupted];
}

impl WalObject {
    fn parse(key: String, body: Bytes) -> Option<Self> {
        let Preamble { node, slot, .. } = Preamble::parse(&body)?;
        let Contents::Batches { mut batches, .. } = Contents::parse(node, slot, &body) else {
            return None;
        };
        batches
            .retain(|(_, it)| it.as_ref().is_some_and(|it| !decode_batch(it).unwrap().is_empty()));
        Some(Self { key, body, node, slot, batches: batches.iter().map(|it| it.0).collect() })
    }

    /// Whether the slot's own batch has entries.
    pub fn has_new_entries(&self) -> bool {
        self.batches.contains(&self.slot)
    }

    pub fn is_of_first_lap(&self) -> bool {
        WalKeys::parse_key(&self.key).unwrap().1.first_slot() == self.slot
    }

    pub async fn is_in(&self, store: &dyn Store) -> bool {
        store.get(&self.key, None).await.as_ref() == Ok(&self.body)
    }

    pub async fn harm(&self, store: &dyn Store, harm: Harm) {
        assert!(self.is_in(store).await, "{} is not there to be harmed", self.key);
        let body = match harm {
            Harm::Lost => return store.delete(std::slice::from_ref(&self.key)).await.unwrap(),
            Harm::Forgotten => blank_body(self.node, self.slot.0),
            Harm::Corrupted => self.body.iter().map(|byte| byte ^ 1).collect(),
        };
        store.put(&self.key, vec![body], Put::Overwrite).await.unwrap();
    }

    pub async fn restore(&self, store: &dyn Store) {
        store.put(&self.key, vec![self.body.clone()], Put::Overwrite).await.unwrap();
    }
}

/// The objects of all WALs in the store, by node and slot.
pub async fn wal_objects(store: &dyn Store) -> Vec<WalObject> {
    let mut listed = store.list(keys::LOG, keys::LOG.."~").await.unwrap();
    listed.retain(|it| it.bytes > BLANK_BYTES);
    let read = async |key: String| {
        let body = store.get(&key, None).await.ok()?;
        WalObject::parse(key, body).map(|it| ((it.node, it.slot), it))
    };
    let found = join_all(listed.into_iter().map(|it| read(it.key))).await;
    BTreeMap::from_iter(found.into_iter().flatten()).into_values().collect()
}

/// The objects that hold one batch of the store's only WAL. It is the `nth` of those with entries.
pub async fn holders_of_change(store: &dyn Store, nth: usize) -> Vec<WalObject> {
    let mut objects = wal_objects(store).await;
    let batch = objects.iter().filter(|it| it.has_new_entries()).nth(nth).unwrap().slot;
    objects.retain(|it| it.batches.contains(&batch));
    objects
}

/// The keys that hold blanks, in the order in which a WAL's first lap would use them.
pub async fn blank_keys(store: &dyn Store) -> Vec<String> {
    let listed = store.list(keys::LOG, keys::LOG.."~").await.unwrap();
    listed.into_iter().filter(|it| it.bytes == BLANK_BYTES).map(|it| it.key).collect()
}

/// How far a node's WAL went at some moment.
#[derive(Clone, Copy)]
pub struct WalMark {
    node: NodeEpoch,
    next: BatchNo,
}

impl WalMark {
    pub async fn now(store: &dyn Store, node: NodeEpoch) -> Self {
        let last = wal_objects(store).await.into_iter().rfind(|it| it.node == node);
        Self { node, next: last.map_or(BatchNo(0), |it| it.slot + 1) }
    }

    /// The objects that the node has written since, of which some must have entries.
    pub async fn later_objects(self, store: &dyn Store) -> Vec<WalObject> {
        let mut objects = wal_objects(store).await;
        objects.retain(|it| it.node == self.node && it.slot >= self.next);
        assert!(objects.iter().any(WalObject::has_new_entries), "nothing has been logged since");
        objects
    }

    pub async fn harm_later_objects(self, store: &dyn Store, harm: Harm) {
        for object in self.later_objects(store).await {
            object.harm(store, harm).await;
        }
    }
}
