//! Tells a client's producers of the client's own deletions, as each returns.
//!
//! A record that is given after that is for a later stream. Of anybody else's deletion, a producer cannot
//! tell whether it came before a record or after it.

use std::sync::Arc;

use freshet_core::StreamName;
use parking_lot::Mutex;

#[derive(Clone)]
pub enum DeletedNames {
    One(StreamName),
    Prefix(String),
}

pub trait DeletionListener: Send {
    fn is_listening(&self) -> bool;
    fn hear(&self, deleted: &DeletedNames);
}

#[derive(Clone, Default)]
pub struct OwnDeletions(Arc<Mutex<Vec<Box<dyn DeletionListener>>>>);

impl OwnDeletions {
    pub fn listen(&self, listener: impl DeletionListener + 'static) {
        let mut listeners = self.0.lock();
        listeners.retain(|it| it.is_listening());
        listeners.push(Box::new(listener));
    }

    pub fn tell(&self, deleted: &DeletedNames) {
        self.0.lock().iter().for_each(|listener| listener.hear(deleted));
    }
}
