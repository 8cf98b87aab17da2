//! The task behind a producer: sorts records into outboxes, and turns outboxes into requests.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::pin::pin;

use freshet_core::StreamName;
use freshet_core::batch::Item;
use freshet_core::stream::{Answer, Append, Op, ProducerId, Stamp};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::outbox::Outbox;
use super::{ProducerConfig, Record};
use crate::{Client, Error};

/// A request is sent once it has this much. Several small ones keep more of a node's cores busy.
const REQUEST_ITEMS: usize = 1024;
const REQUEST_BYTES: usize = 1 << 20;

type Flight = (Vec<Item>, Vec<Result<Answer, Error>>);

pub struct Pump {
    client: Client,
    config: ProducerConfig,
    id: ProducerId,
    next_epoch: u64,
    outboxes: HashMap<StreamName, Outbox>,
    /// Every outbox that has something to send is among these.
    due: Vec<StreamName>,
    flights: JoinSet<Flight>,
}

impl Pump {
    pub fn new(client: Client, config: ProducerConfig) -> Self {
        let id = format!("{:020x}", rand::random::<u128>() >> 48);
        let id = ProducerId::new(&id).expect("20 bytes fit");
        let (outboxes, due, flights) = Default::default();
        Self { client, config, id, next_epoch: 0, outboxes, due, flights }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<(StreamName, Record)>) {
        let (mut lingering, mut arrivals) = (pin!(sleep(self.config.linger)), Vec::new());
        let mut open = true;
        loop {
            let was_quiet = self.due.is_empty();
            tokio::select! {
                biased;
                () = &mut lingering, if !was_quiet => self.dispatch(),
                Some(flight) = self.flights.join_next() => match flight {
                    Ok(flight) => self.land(flight),
                    Err(_) => return,
                },
                count = inbox.recv_many(&mut arrivals, REQUEST_ITEMS), if open => {
                    open = count > 0;
                    arrivals.drain(..).for_each(|(name, record)| self.take(name, record));
                }
                else => return,
            }
            if was_quiet && !self.due.is_empty() {
                lingering.as_mut().reset(Instant::now() + self.config.linger);
            }
        }
    }

    fn take(&mut self, name: StreamName, record: Record) {
        if self.config.halt_on_failure
            && let Some(error) = record.waiter.room.buffer.first_error()
        {
            return record.waiter.settle(Err(error));
        }
        let outbox = self.outboxes.entry(name.clone()).or_insert_with(|| {
            self.next_epoch += 1;
            Outbox::new(self.next_epoch)
        });
        let was_due = outbox.has_something_to_send();
        outbox.push(record);
        if !was_due && outbox.has_something_to_send() {
            self.due.push(name);
        }
    }

    fn dispatch(&mut self) {
        let mut items = Vec::with_capacity(self.due.len());
        for name in self.due.drain(..) {
            let Some(outbox) = self.outboxes.get_mut(&name) else { continue };
            let epoch = outbox.epoch;
            outbox.drain(|counter, bodies| {
                let append = Append {
                    content_type: self.config.content_type.clone(),
                    bodies,
                    stamp: Some(Stamp { producer: self.id.clone(), epoch, counter }),
                    or_create: self.config.or_create,
                    retention: self.config.retention,
                    ..Append::default()
                };
                items.push(Item { name: name.clone(), op: Op::Append(append) });
            });
        }
        for group in self.client.router.view().group(items, |item| &item.name) {
            let (mut request, mut bytes) = (Vec::new(), 0);
            for item in group {
                if request.len() == REQUEST_ITEMS || bytes >= REQUEST_BYTES {
                    self.launch(std::mem::take(&mut request));
                    bytes = 0;
                }
                bytes += item.op.bytes();
                request.push(item);
            }
            self.launch(request);
        }
    }

    fn launch(&mut self, items: Vec<Item>) {
        let client = self.client.clone();
        self.flights.spawn(async move {
            let results = client.settle(&items).await;
            (items, results)
        });
    }

    fn land(&mut self, (items, results): Flight) {
        for (Item { name, op }, result) in items.into_iter().zip(results) {
            // The outbox that sent the append may have failed since.
            if let Op::Append(Append { stamp: Some(stamp), .. }) = op
                && let Entry::Occupied(mut outbox) = self.outboxes.entry(name)
                && outbox.get().epoch == stamp.epoch
            {
                outbox.get_mut().answer(stamp.counter, result);
                if outbox.get().is_empty() {
                    outbox.remove();
                } else if outbox.get().has_something_to_send() {
                    self.due.push(outbox.key().clone());
                }
            }
        }
    }
}
