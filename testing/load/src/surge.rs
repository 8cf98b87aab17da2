//! Appends that are each tried once, so that a server gets exactly the planned rate of requests,
//! however many it refuses.
//!
//! Clients that retry until they succeed turn a burst into a backlog, which takes as long to work
//! off as the burst lasted. Here each arrival borrows an idle stream and sends that stream's next
//! record. If that fails, the stream's next borrower sends the same record with the same counter.
//!
//! Batching clients are the exception: their producer takes every record, for each stream in turn.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use tokio::task::spawn_local;

use crate::producer;
use crate::stream::Stream;
use crate::worker::Worker;

/// One worker's streams that have no request in flight.
pub struct Surge {
    worker: Rc<Worker>,
    idle: RefCell<VecDeque<Arc<Stream>>>,
}

impl Surge {
    pub fn new(worker: Rc<Worker>, streams: Vec<Arc<Stream>>) -> Rc<Self> {
        Rc::new(Self { worker, idle: RefCell::new(streams.into()) })
    }

    /// Sends one append, unless every stream is waiting for an answer already.
    pub fn offer(self: &Rc<Self>, due: Instant) {
        let Some(stream) = self.idle.borrow_mut().pop_front() else { return };
        if self.worker.producer.is_some() {
            producer::schedule(&self.worker, &stream, 1, due);
            return self.idle.borrow_mut().push_back(stream);
        }
        let surge = self.clone();
        stream.pending().has_producer = true;
        spawn_local(async move {
            let outcome = producer::try_once(&surge.worker, &stream, due).await;
            surge.worker.judge(&stream, outcome);
            stream.pending().has_producer = false;
            surge.idle.borrow_mut().push_back(stream);
        });
    }
}
