//! One thread's connections and requests, and all that the application can do with them.
//!
//! No method here calls the application. What that must hear waits among the news, which the
//! [turn](crate::turn) hands over. Nor does any method remove a connection, except at the turn's end.

mod backlog;
mod connection;
mod handler;
mod response;
mod upload;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::SystemTime;

use freshet_admission::{Admission, LATE_AFTER, Tenant};
use freshet_host::{Instant, prefetch};
use rustls::ServerConfig;
use slab::Slab;

pub(crate) use self::connection::{Reading, Tally};
pub use self::upload::PREPAID_BYTES;
use crate::backlog::Backlogs;
use crate::connection::DoorConnection;
use crate::framing::{self, Date, Head, ResetReason};
use crate::gathering::GatheringMeter;
use crate::mailbox::{Mailbox, Order};
use crate::ready::ReadyConnections;
use crate::request::{DoorRequest, Stage, UploadState};
use crate::socket::Poller;
use crate::storm::Storms;
use crate::timers::{Timer, Timers};
use crate::timing::{LOOK_FOR_ROOM_EVERY, NOTE_KEPT_AWAY_EVERY, RENEW_DATE_EVERY, next_look_after};
use crate::values::ConnectionId;
use crate::{Arrival, Body, BodyError, Notice, RequestHandle, RequestId};

/// One thread's side of a port. Every method ignores a request that is over.
pub struct Door {
    pub(crate) mailbox: Arc<Mailbox>,
    tls: Option<Arc<ServerConfig>>,
    first_tenant: Tenant,
    /// Made for the first TCP socket.
    poller: Option<Poller>,
    now: Instant,
    /// When the last turn began, and so looked at the sockets.
    looked_at: Instant,
    /// The earliest time at which the bytes can have come that this turn is the first to see.
    unwatched_since: Instant,
    date: (Instant, Date),
    connections: Slab<Box<DoorConnection>>,
    requests: Slab<DoorRequest>,
    /// The last generation that a request or a connection has got.
    generation: u32,
    timers: Timers,
    pub(crate) ready: ReadyConnections,
    pub(crate) storms: Storms,
    pub(crate) backlogs: Backlogs,
    /// The connections whose handshakes wait for a signature, oldest first, each with the time since when.
    handshakes: VecDeque<(ConnectionId, Instant)>,
    /// The connections to be settled at the end of this turn.
    touched: Vec<u32>,
    news: VecDeque<PendingNews>,
    /// An empty list, to exchange for the mailbox's.
    spare_orders: Vec<Order>,
    /// When the application may next hear that clients are kept away.
    next_kept_away: Instant,
    /// Whether a handler has begun since the orders were last obeyed.
    has_new_handler: bool,
    /// The estimated [cost](freshet_admission::cost) of the read that is being decoded.
    pub(crate) read_cost: u32,
    /// The requests and the pieces of responses in this turn.
    pub(crate) work: u32,
    pub(crate) gathering: GatheringMeter,
    pub(crate) is_hurried: bool,
    is_shutting_down: bool,
}

pub(crate) enum PendingNews {
    Notice(RequestId, Notice),
    Body(RequestId, Result<Body<'static>, BodyError>),
    KeptAway,
}

impl Door {
    /// The time, as it was read at the start of this part of the turn.
    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn admission(&self) -> &Arc<Admission> {
        &self.mailbox.admission
    }

    pub fn is_shutting_down(&self) -> bool {
        self.is_shutting_down
    }

    /// Says that the application has work left, so that the next turn waits for no tick.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Whether the request is still to be answered, and its client is there.
    pub fn is_open(&self, request: RequestId) -> bool {
        self.find(request).is_some_and(|it| it.is_open())
    }

    /// Starts to fetch the request into the processor's cache.
    pub fn prefetch(&self, request: RequestId) {
        self.requests.get(request.index()).into_iter().for_each(prefetch);
    }

    /// Fetches what the connection knows of a request that has been [prefetched](Self::prefetch). Called for many requests
    /// in a row, it lets the processor overlap their trips to memory.
    pub fn prefetch_stream(&self, request: RequestId) {
        if let Some(open) = self.find(request).filter(|it| it.is_open()) {
            let connection = &self.connections[open.connection as usize];
            prefetch(&**connection);
            connection.framing.prefetch(open.stream);
            if !open.is_live {
                connection.requests.get(&open.stream).into_iter().for_each(prefetch);
            }
        }
    }

    /// Names the tenant that pays for the request's bodies.
    ///
    /// A connection is charged to the tenant of its tokens. A gateway's connection brings the tokens of several
    /// tenants. It is charged to the default tenant, so that it is not evicted for what one of them does.
    pub fn admit(&mut self, request: RequestId, tenant: Tenant) {
        if let Some((request, connection)) = self.open(request) {
            request.tenant = tenant;
            connection.note_tenant(tenant);
        }
    }

    /// Notes that the request's client has said that it waits, which spares a new connection in a storm of retries.
    pub fn note_patience(&mut self, request: RequestId) {
        if let Some((_, connection)) = self.open(request) {
            connection.conduct.note_promise();
        }
    }

    /// Counts dear work that the application has done for a request's head, such as checking a signature. Its
    /// connection and its tenant are then read less in this turn.
    pub fn charge_cpu(&mut self, _request: RequestId, cost: u32) {
        self.read_cost = self.read_cost.saturating_add(cost);
    }

    pub fn arrival(&self, request: RequestId) -> Arrival {
        self.find(request).map_or(Arrival::default(), |it| it.arrival)
    }

    /// Sets the request's one deadline, for [`Notice::Deadline`]. Putting it off is nearly free.
    pub fn set_deadline(&mut self, request: RequestId, at: Instant) {
        if self.is_open(request) {
            self.timers.set(Timer::Deadline(request.index), at);
        }
    }

    pub fn clear_deadline(&mut self, request: RequestId) {
        if self.is_open(request) {
            self.timers.clear(Timer::Deadline(request.index));
        }
    }

    /// Ends the request at once, and drops what waits of its response. HTTP/1.1 can do that only by closing the
    /// connection.
    pub fn reset(&mut self, request: RequestId) {
        if self.is_open(request) {
            self.reset_stream(request.index);
            self.remove_request(request.index);
        }
    }

    /// A handle for other tasks. `None` if the request is over.
    pub fn handle(&self, request: RequestId) -> Option<RequestHandle> {
        self.is_open(request).then(|| self.handle_at(request.index))
    }

    pub(crate) fn new(
        mailbox: Arc<Mailbox>,
        tls: Option<Arc<ServerConfig>>,
        first_tenant: Tenant,
        backlogs: Backlogs,
    ) -> Self {
        let now = mailbox.admission.host.now();
        Self {
            mailbox,
            tls,
            first_tenant,
            poller: None,
            now,
            looked_at: now,
            unwatched_since: now,
            date: (now, SystemTime::now().into()),
            connections: Slab::new(),
            requests: Slab::new(),
            generation: 0,
            timers: Timers::default(),
            ready: ReadyConnections::default(),
            storms: Storms::default(),
            backlogs,
            handshakes: VecDeque::new(),
            touched: Vec::new(),
            news: VecDeque::new(),
            spare_orders: Vec::new(),
            next_kept_away: now,
            has_new_handler: false,
            read_cost: 0,
            work: 0,
            gathering: GatheringMeter::default(),
            is_hurried: false,
            is_shutting_down: false,
        }
    }

    /// Reads the clock before the sockets are looked at. A door that has been asleep was woken by their bytes, unless it has
    /// missed its [regular look](crate::timing::LOOK_AT_SOCKETS_EVERY).
    pub(crate) fn begin_turn(&mut self) {
        self.read_clock();
        let last_look = std::mem::replace(&mut self.looked_at, self.now);
        let has_missed = self.now - last_look >= LATE_AFTER && !self.connections.is_empty();
        self.unwatched_since = if has_missed { last_look } else { self.now };
    }

    pub(crate) fn read_clock(&mut self) {
        self.now = self.mailbox.admission.host.now();
        if self.now - self.date.0 >= RENEW_DATE_EVERY {
            self.date = (self.now, SystemTime::now().into());
        }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.is_shutting_down && self.connections.is_empty()
    }

    pub(crate) fn open_requests(&self) -> usize {
        self.requests.len()
    }

    /// Whether another turn would have work though nothing new happened.
    pub(crate) fn has_work_left(&self) -> bool {
        self.is_hurried
            || self.storms.has_waiting()
            || !(self.ready.is_empty()
                && self.handshakes.is_empty()
                && self.touched.is_empty()
                && self.news.is_empty())
    }

    pub(crate) fn earliest_timer(&self) -> Option<Instant> {
        let next_look = (self.backlogs.len() > 0).then(|| self.now + LOOK_FOR_ROOM_EVERY);
        let for_pauses = (!self.connections.is_empty()).then(|| next_look_after(self.looked_at));
        self.timers.earliest().into_iter().chain(next_look).chain(for_pauses).min()
    }

    pub(crate) fn poller(&self) -> Option<&Poller> {
        self.poller.as_ref()
    }

    /// Never 0, which the default ID has.
    fn next_generation(&mut self) -> u32 {
        self.generation = self.generation.checked_add(1).unwrap_or(1);
        self.generation
    }

    fn find(&self, request: RequestId) -> Option<&DoorRequest> {
        self.requests.get(request.index()).filter(|it| it.generation == request.generation)
    }

    /// The request and its connection, if the request is still to be answered.
    fn open(&mut self, request: RequestId) -> Option<(&mut DoorRequest, &mut DoorConnection)> {
        self.is_open(request).then(|| self.at(request.index))
    }

    /// The request at this index, which must not be gone, and its connection.
    fn at(&mut self, index: u32) -> (&mut DoorRequest, &mut DoorConnection) {
        let request = &mut self.requests[index as usize];
        debug_assert!(!matches!(request.stage, Stage::Gone));
        let connection = &mut self.connections[request.connection as usize];
        (request, connection)
    }

    fn id_at(&self, index: u32) -> RequestId {
        RequestId { index, generation: self.requests[index as usize].generation }
    }

    fn handle_at(&self, index: u32) -> RequestHandle {
        let connection = &self.connections[self.requests[index as usize].connection as usize];
        RequestHandle { connection: connection.status.clone(), request: self.id_at(index) }
    }

    pub(crate) fn begin_request(
        &mut self,
        connection: u32,
        stream: framing::WireId,
        head: &Head,
    ) -> RequestId {
        let (generation, index) = (self.next_generation(), self.requests.vacant_key() as u32);
        let arrival =
            self.connections[connection as usize].add_request(stream, index, head, self.now);
        self.requests.insert(DoorRequest {
            generation,
            connection,
            stream,
            tenant: self.first_tenant,
            arrival,
            stage: Stage::Application,
            upload: UploadState::new(head),
            unsent: None,
            wants_room: false,
            is_listed: false,
            is_live: false,
        });
        self.work += 1;
        RequestId { index, generation }
    }

    /// The request that the framing names so, if it has not been removed.
    pub(crate) fn request_of(&self, connection: u32, stream: framing::WireId) -> Option<RequestId> {
        self.connections[connection as usize].requests.get(&stream).map(|&index| self.id_at(index))
    }

    fn reset_stream(&mut self, index: u32) {
        let (request, connection) = self.at(index);
        connection.framing.reset(request.stream, ResetReason::Cancelled);
    }

    /// Parts the request from its connection, its timers and its memory.
    fn detach_request(&mut self, index: u32) {
        self.end_upload(index);
        self.timers.clear(Timer::Deadline(index));
        let now = self.now;
        let (request, connection) = self.at(index);
        request.unsent = None;
        connection.remove_request(request.stream, request.is_live, now);
        let connection = request.connection;
        self.touch(connection);
    }

    fn remove_request(&mut self, index: u32) {
        self.detach_request(index);
        self.requests.remove(index as usize);
    }

    /// Whether the request has no body, like a live read. Its client may cancel that without having given up.
    pub(crate) fn is_read(&self, request: RequestId) -> bool {
        self.arrival(request).declared_bytes == Some(0)
    }

    /// Ends a request that its answerer has not ended: it drops a handler, or tells the application.
    pub(crate) fn lose_request(&mut self, index: u32) {
        self.detach_request(index);
        match self.requests[index as usize].stage {
            Stage::Application => {
                self.requests[index as usize].stage = Stage::Gone;
                self.news.push_back(PendingNews::Notice(self.id_at(index), Notice::Gone));
            }
            Stage::Handler(_) | Stage::Sending | Stage::Gone => {
                drop(self.requests.remove(index as usize))
            }
        }
    }

    /// The next thing that the application must hear.
    pub(crate) fn next_news(&mut self) -> Option<PendingNews> {
        loop {
            let news = self.news.pop_front()?;
            match news {
                PendingNews::KeptAway => {}
                PendingNews::Notice(request, Notice::Gone) => {
                    drop(self.requests.remove(request.index()))
                }
                PendingNews::Notice(request, _) | PendingNews::Body(request, _) => {
                    if !self.find(request).is_some_and(|it| matches!(it.stage, Stage::Application))
                    {
                        continue;
                    }
                }
            }
            return Some(news);
        }
    }

    /// Tells the application, unless it has just been told. What it is told covers the time until the next.
    fn note_kept_away(&mut self) {
        if self.now >= self.next_kept_away {
            self.next_kept_away = self.now + NOTE_KEPT_AWAY_EVERY / 2;
            self.news.push_back(PendingNews::KeptAway);
        }
    }

    /// Handles one timer that is due. Returns false if none is.
    pub(crate) fn fire_timer(&mut self) -> bool {
        match self.timers.pop_due(self.now) {
            Some(Timer::Deadline(index)) => {
                self.news.push_back(PendingNews::Notice(self.id_at(index), Notice::Deadline));
            }
            Some(Timer::Upload(index)) => self.time_out_upload(index),
            Some(Timer::Connection(index)) => self.check_connection(index),
            None => return false,
        }
        true
    }

    /// A handler usually asks for its body when it is first polled. That order must be known before the body comes.
    pub(crate) fn obey_new_handlers(&mut self) {
        if self.has_new_handler {
            self.obey_orders();
        }
    }

    pub(crate) fn obey_orders(&mut self) {
        self.has_new_handler = false;
        let mut orders = std::mem::take(&mut self.spare_orders);
        self.mailbox.swap(&mut orders);
        orders.drain(..).for_each(|order| self.obey(order));
        self.spare_orders = orders;
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Open(newcomer) => self.open_connection(*newcomer),
            Order::Ready(connection, at) => self.note_ready_in_memory(connection, at),
            Order::Evict(connection) => self.evict_connection(connection),
            Order::KeepUntilClosed(connection, task) => self.keep_until_closed(connection, *task),
            Order::Poll(request) => {
                self.poll_upload(request);
                self.poll_handler(request);
            }
            Order::Receive { request, limit_bytes, sender } => {
                self.ask_for_body(request, limit_bytes, Some(sender))
            }
            Order::RefuseUpload(request) => {
                if self.is_open(request) {
                    self.fail_upload(request.index, BodyError::NoMemory);
                }
            }
            Order::Reset(request) => {
                if self.find(request).is_some_and(|it| !matches!(it.stage, Stage::Gone)) {
                    self.reset_stream(request.index);
                    self.lose_request(request.index);
                }
            }
            Order::Dismiss { group } => self.dismiss(Some(group)),
            Order::HangUp => self.hang_up(),
            Order::NoteKeptAway => self.news.push_back(PendingNews::KeptAway),
            Order::ShutDown => {
                self.is_shutting_down = true;
                self.dismiss(None);
                self.mailbox.shutdown.cancel();
                for (index, &DoorRequest { generation, .. }) in &self.requests {
                    let request = RequestId { index: index as u32, generation };
                    self.news.push_back(PendingNews::Notice(request, Notice::ShuttingDown));
                }
            }
        }
    }
}
