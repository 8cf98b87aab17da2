//! Objects that exist only in this node's memory, and are read as if the bucket had them.
//!
//! A new owner serves from such runs until it has uploaded them. So no reader of runs needs to know of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(crate) struct HeldObjects(Arc<Mutex<BTreeMap<String, Bytes>>>);

/// The object is held until this is dropped.
pub(crate) struct HeldObject {
    all: HeldObjects,
    key: String,
}

impl HeldObjects {
    pub fn hold(&self, key: String, body: Bytes) -> HeldObject {
        let earlier = self.0.lock().insert(key.clone(), body);
        assert!(earlier.is_none(), "no object ID is used twice");
        HeldObject { all: self.clone(), key }
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().values().map(Bytes::len).sum()
    }

    /// Like a store, it gives as much of the `range` as the object has.
    pub(super) fn get(&self, key: &str, range: &Range<u64>) -> Option<Bytes> {
        let body = self.0.lock().get(key)?.clone();
        let [start, end] = [range.start, range.end].map(|at| body.len().min(at as usize));
        Some(body.slice(start..end))
    }
}

impl Drop for HeldObject {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.key);
    }
}
