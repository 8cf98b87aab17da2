//! The task that producers share: sorts records into a queue for each stream, and sends those in batch
//! calls.
//!
//! Each node has a window of calls in flight, like Kafka's `max.in.flight.requests.per.connection`.
//! Only the names of streams wait behind a full window. Their records stay in the stream queues
//! until a call has room for them. So the longer a node takes, the more streams share a call and
//! the more records share an append: a backlog makes records cheaper.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::time::Duration;

use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::stream::{Append, Op, ProducerId, Stamp};
use freshet_core::{LogPosition, StreamName};
use futures::future::join_all;
use tokio::sync::mpsc::{UnboundedReceiver, WeakUnboundedSender};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::ProducerConfig;
use super::buffer::QueuedRecord;
use super::openings::RememberedOpenings;
use super::stream_queue::{FirstOpening, OpeningNews, StreamQueue};
use super::window::CallWindow;
use crate::Error;
use crate::batch::{ItemAttempts, send_to_owner};
use crate::cluster::ClusterHandle;
use crate::deletions::{DeletedNames, DeletionListener};

/// The items and the bytes at which a call is full. Several small calls keep more of a node's cores
/// busy than one large one.
const CALL_ITEMS: usize = 1024;
const CALL_BYTES: usize = 1 << 20;

/// A node's URL. `None` stands for all owners that are unknown, and are reached through any node.
type OwnerUrl = Option<String>;

/// Deletions share the records' channel, so that the dispatcher sees which came first.
pub enum DispatcherInput {
    Record(QueuedRecord),
    Deletion(DeletedNames),
}

impl DeletionListener for WeakUnboundedSender<DispatcherInput> {
    fn is_listening(&self) -> bool {
        self.strong_count() > 0
    }

    fn hear(&self, deleted: &DeletedNames) {
        if let Some(inbox) = self.upgrade() {
            _ = inbox.send(DispatcherInput::Deletion(deleted.clone()));
        }
    }
}

/// The calls that are in flight to one node, and the streams that wait for the next.
struct Destination {
    window: CallWindow,
    queue: VecDeque<StreamName>,
}

struct SettledCall {
    owner: OwnerUrl,
    took: Duration,
    items: Vec<ConditionalItem>,
    results: Vec<ItemAttempts>,
}

pub struct Dispatcher {
    cluster: ClusterHandle,
    config: ProducerConfig,
    id: ProducerId,
    next_epoch: u64,
    stream_queues: HashMap<StreamName, StreamQueue>,
    openings: RememberedOpenings,
    /// The streams that wait for the linger timer. Every stream with something to send is here, or
    /// in a destination's queue.
    lingering: Vec<StreamName>,
    /// The nodes that have a call in flight.
    destinations: HashMap<OwnerUrl, Destination>,
    /// The position of the routes by which streams were put in the destinations' queues.
    queued_by_routes: LogPosition,
    calls: JoinSet<SettledCall>,
}

/// Sends a call. A node rejects all of it for one record's size or name, and then each stream gets its own.
async fn send_apart_if_rejected(
    cluster: &ClusterHandle,
    items: &[ConditionalItem],
) -> Vec<ItemAttempts> {
    let mut results = send_to_owner(cluster, items).await;
    let mut rejected = HashMap::<_, Vec<_>>::new();
    for (place, result) in results.iter().enumerate() {
        if let Err(Error::Rejected { status: status @ (400 | 403 | 413), .. }) = result.last {
            // A call that is too large has been halved already, unless it was in doubt.
            let alone = (status == 413 && result.in_doubt).then_some(place);
            rejected.entry((&items[place].item.name, alone)).or_default().push(place);
        }
    }
    if rejected.len() < 2 {
        return results;
    }
    let calls = rejected.into_values().map(|places| async move {
        let own = Vec::from_iter(places.iter().map(|&place| items[place].clone()));
        places.into_iter().zip(send_to_owner(cluster, &own).await)
    });
    for (place, again) in join_all(calls).await.into_iter().flatten() {
        results[place] =
            ItemAttempts { in_doubt: again.in_doubt || results[place].in_doubt, ..again };
    }
    results
}

impl Dispatcher {
    pub fn new(cluster: ClusterHandle, config: ProducerConfig) -> Self {
        let id = format!("{:020x}", rand::random::<u128>() >> 48);
        let id = ProducerId::new(&id).expect("20 bytes fit");
        let (stream_queues, lingering, destinations, queued_by_routes, calls) = Default::default();
        Self {
            openings: RememberedOpenings::new(config.buffer_bytes as usize, Instant::now()),
            cluster,
            config,
            id,
            next_epoch: 0,
            stream_queues,
            lingering,
            destinations,
            queued_by_routes,
            calls,
        }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<DispatcherInput>) {
        let mut linger = pin!(sleep(self.config.linger));
        let mut arrivals = Vec::new();
        let mut open = true;
        loop {
            let was_quiet = self.lingering.is_empty();
            tokio::select! {
                biased;
                () = &mut linger, if !was_quiet => self.enqueue(),
                Some(call) = self.calls.join_next() => match call {
                    Ok(call) => self.finish(call),
                    Err(_) => return,
                },
                count = inbox.recv_many(&mut arrivals, CALL_ITEMS), if open => {
                    open = count > 0;
                    self.openings.age(Instant::now());
                    arrivals.drain(..).for_each(|input| match input {
                        DispatcherInput::Record(record) => self.take(record),
                        DispatcherInput::Deletion(deleted) => self.note_deletion(&deleted),
                    });
                }
                else => return,
            }
            if was_quiet && !self.lingering.is_empty() {
                linger.as_mut().reset(Instant::now() + self.config.linger);
            }
        }
    }

    fn note_deletion(&mut self, deleted: &DeletedNames) {
        let note = |queue: &mut StreamQueue| _ = queue.after_deletion.get_or_insert_default();
        match deleted {
            DeletedNames::One(name) => self.stream_queues.get_mut(name).into_iter().for_each(note),
            DeletedNames::Prefix(prefix) => {
                let queues = self.stream_queues.iter_mut();
                queues.filter(|it| it.0.as_str().starts_with(prefix)).for_each(|it| note(it.1));
            }
        }
    }

    fn take(&mut self, record: QueuedRecord) {
        let name = record.waiter.name.clone();
        // Only this task fails records, so none can fail between this check and the queueing.
        let checked = record.waiter.permit.owner.failures.lock().check_stream(&name);
        if let Err(error) = checked {
            return record.waiter.settle(Err(error));
        }
        let stream_queue = self.stream_queues.entry(name.clone()).or_insert_with(|| {
            self.next_epoch += 1;
            let given = self.config.last_deletion.map(FirstOpening::Given);
            let known = given.or_else(|| self.openings.recall(&name).map(FirstOpening::Remembered));
            StreamQueue::new(self.next_epoch, known.unwrap_or(FirstOpening::LookUp))
        });
        if let Some(waiting) = &mut stream_queue.after_deletion {
            return waiting.push(record);
        }
        let was_due = !stream_queue.is_empty() && stream_queue.has_something_to_send();
        stream_queue.push(record);
        if !was_due && stream_queue.has_something_to_send() {
            self.lingering.push(name);
        }
    }

    /// Queues the streams that have lingered, each at its owner's window.
    fn enqueue(&mut self) {
        let view = self.cluster.router.view();
        let mut waiting = Vec::new();
        // A failed owner's window stays full for seconds, while its streams' new owners have room.
        if std::mem::replace(&mut self.queued_by_routes, view.position()) != view.position() {
            waiting.extend(self.destinations.values_mut().flat_map(|it| it.queue.drain(..)));
        }
        waiting.append(&mut self.lingering);
        for names in view.group(waiting, |name| name) {
            let owner = view.owner_url(&names[0]).map(str::to_owned);
            let mut destination = self.destinations.remove(&owner).unwrap_or_else(|| Destination {
                window: CallWindow::new(&self.config),
                queue: VecDeque::new(),
            });
            destination.queue.extend(names);
            self.fill(owner, destination);
        }
    }

    /// Starts calls until the window is full or the queue is empty, and keeps `destination` if it
    /// is still in use.
    fn fill(&mut self, owner: OwnerUrl, mut destination: Destination) {
        while destination.window.has_room() {
            let mut items = self.next_call(&mut destination.queue);
            if items.is_empty() {
                break;
            }
            destination.window.start_call();
            // A call is answered when all of its items are, so beside an append a look-up would wait for a commit.
            let is_look_up = |it: &ConditionalItem| !it.item.op.is_change();
            if destination.window.has_room()
                && items.iter().any(is_look_up)
                && !items.iter().all(is_look_up)
            {
                destination.window.start_call();
                self.start_call(&owner, items.extract_if(.., |it| is_look_up(it)).collect());
            }
            self.start_call(&owner, items);
        }
        if !destination.window.is_empty() {
            self.destinations.insert(owner, destination);
        }
    }

    fn start_call(&mut self, owner: &OwnerUrl, items: Vec<ConditionalItem>) {
        let (cluster, owner) = (self.cluster.clone(), owner.clone());
        self.calls.spawn(async move {
            let sent = Instant::now();
            let results = send_apart_if_rejected(&cluster, &items).await;
            SettledCall { owner, took: sent.elapsed(), items, results }
        });
    }

    /// Takes an append from each queued stream in turn, until they make a full call.
    fn next_call(&mut self, queue: &mut VecDeque<StreamName>) -> Vec<ConditionalItem> {
        let mut items = Vec::with_capacity(queue.len().min(CALL_ITEMS));
        let mut bytes = 0;
        while items.len() < CALL_ITEMS
            && bytes < CALL_BYTES
            && let Some(name) = queue.pop_front()
        {
            let Some(stream_queue) = self.stream_queues.get_mut(&name) else { continue };
            if stream_queue.begin_look_up() {
                let op = if self.config.or_create.is_some() { Op::LookUpName } else { Op::LookUp };
                items.push(Item { name, op }.into());
                continue;
            }
            let Some((counter, bodies)) = stream_queue.next_append() else { continue };
            if stream_queue.has_something_to_send() {
                queue.push_back(name.clone());
            }
            let op = Op::Append(Append {
                content_type: self.config.content_type.clone(),
                bodies,
                stamp: Some(Stamp {
                    producer: self.id.clone(),
                    epoch: stream_queue.epoch,
                    counter,
                }),
                or_create: self.config.or_create.filter(|_| stream_queue.creates()),
                retention: self.config.retention.filter(|_| stream_queue.creates()),
                ..Append::default()
            });
            bytes += op.bytes();
            let last_deletion = stream_queue.last_deletion;
            items.push(ConditionalItem {
                item: Item { name, op },
                last_deletion,
                offsets: None,
                annotate: None,
            });
        }
        items
    }

    fn finish(&mut self, SettledCall { owner, took, items, results }: SettledCall) {
        let bytes: usize = items.iter().map(|it| it.item.op.bytes()).sum();
        for (Item { name, op }, result) in items.into_iter().map(|it| it.item).zip(results) {
            let Entry::Occupied(mut entry) = self.stream_queues.entry(name) else { continue };
            let stream_queue = entry.get_mut();
            let was_due = stream_queue.has_something_to_send();
            let news = match op {
                Op::LookUp | Op::LookUpName => {
                    stream_queue.finish_look_up(result, op == Op::LookUpName);
                    OpeningNews::None
                }
                Op::Append(Append { stamp: Some(stamp), .. })
                    if stamp.epoch == stream_queue.epoch =>
                {
                    stream_queue.answer(stamp.counter, result)
                }
                // The queue that sent the append has failed or opened again since.
                _ => continue,
            };
            match news {
                OpeningNews::None => {}
                OpeningNews::WorthRemembering(time) => self.openings.remember(entry.key(), time),
                OpeningNews::Failed => self.openings.forget(entry.key()),
                OpeningNews::TooLarge => {
                    self.next_epoch += 1;
                    entry.get_mut().halve(self.next_epoch);
                }
                OpeningNews::Outdated => {
                    self.openings.forget(entry.key());
                    self.next_epoch += 1;
                    entry.get_mut().open_again(self.next_epoch);
                }
            }
            let stream_queue = entry.get();
            if stream_queue.is_empty() {
                entry.remove().after_deletion.into_iter().flatten().for_each(|it| self.take(it));
            } else if !was_due && stream_queue.has_something_to_send() {
                self.lingering.push(entry.key().clone());
            }
        }
        let mut destination = self.destinations.remove(&owner).expect("it has this call in flight");
        destination.window.finish_call(took, bytes >= CALL_BYTES);
        self.fill(owner, destination);
    }
}
