//! One turn of a door: read, decode, hand over, collect, write.

use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use freshet_admission::{Tenant, cost};
use freshet_host::Instant;
use rustls::ServerConfig;

use crate::backlog::{BacklogPlace, Backlogs, PlaceKind};
use crate::door::{PendingNews, Reading, Tally};
use crate::framing::{ClientEvent, Workspace};
use crate::mailbox::Mailbox;
use crate::timing::{HANDSHAKE_SLICE, NOTE_KEPT_AWAY_EVERY};
use crate::values::ConnectionId;
use crate::{Application, Door, RequestId};

/// The most bytes of one read.
const READ_BYTES: usize = 64 << 10;
/// The estimated [`cost`] of the reads of one turn. More would keep answers and the thread's other tasks waiting.
const TURN_COST: u32 = 2000;
/// The cost after which a connection's further requests wait for its next place in the line.
const CONNECTION_COST: u32 = 1000;
/// The cost of one read's system call, and that of decoding one request and handing it over.
const READ_COST: u32 = 3;
const REQUEST_COST: u32 = 2;
/// Skipping refused requests costs this many times less than reading others.
const SKIPPING_DISCOUNT: usize = 4;
/// It may be another tenant that keeps the application behind, so a storm is read after this many turns in any case.
const MOST_STORMLESS_TURNS: u32 = 4;

/// A door with its application.
pub(crate) struct Turns<A: Application> {
    pub door: Door,
    application: A,
    /// By the index of the connection. Each is made for its connection's first request.
    clients: Vec<Option<A::Client>>,
    buffer: Box<[u8]>,
    workspace: Workspace,
    waker: Waker,
    /// Until then, handshakes give way to reads that are waiting.
    handshakes_yield_until: Instant,
    /// The turns in a row in which the application has been too far behind for storms to be read.
    stormless_turns: u32,
}

impl<A: Application> Turns<A> {
    pub fn new(
        application: A,
        mailbox: Arc<Mailbox>,
        tls: Option<Arc<ServerConfig>>,
        backlogs: Backlogs,
    ) -> Self {
        Self {
            waker: mailbox.clone().into(),
            door: Door::new(mailbox, tls, application.first_tenant(), backlogs),
            application,
            clients: Vec::new(),
            buffer: vec![0; READ_BYTES].into(),
            workspace: Workspace::default(),
            handshakes_yield_until: Instant::default(),
            stormless_turns: 0,
        }
    }

    /// Returns how many requests and pieces of responses the turn had.
    pub fn take_turn(&mut self) -> u32 {
        let is_behind = std::mem::take(&mut self.door.is_hurried);
        self.door.mailbox.silence();
        self.door.begin_turn();
        self.door.obey_orders();
        self.door.poll_sockets();
        self.deliver();
        self.read_from(TURN_COST, |door| door.ready.pop());
        self.read_storms(is_behind);
        self.work_off_backlogs();
        self.shake_hands();

        self.door.read_clock();
        while self.door.fire_timer() {
            self.deliver();
        }
        // Everything that can have woken the door so far is looked at below.
        self.door.mailbox.silence();
        self.door.obey_orders();
        self.deliver();
        self.application.end_turn(&mut self.door, &mut Context::from_waker(&self.waker));
        self.door.settle_connections(|index| {
            self.clients.get_mut(index as usize).map(Option::take);
        });
        std::mem::take(&mut self.door.work)
    }

    fn deliver(&mut self) {
        deliver(&mut self.door, &mut self.application);
    }

    fn read_from(&mut self, budget: u32, pop: impl Fn(&mut Door) -> Option<ConnectionId>) {
        let mut spent = 0;
        while spent < budget
            && let Some(reading) = self.door.next_to_read(&pop)
        {
            spent += self.read(reading);
        }
    }

    fn read_storms(&mut self, is_application_behind: bool) {
        let now = self.door.now();
        self.read_from(TURN_COST, |door| door.storms.pop_overdue(now));
        self.stormless_turns += 1;
        if !is_application_behind || self.stormless_turns > MOST_STORMLESS_TURNS {
            self.stormless_turns = 0;
            self.read_from(CONNECTION_COST, |door| door.storms.pop_newest());
        }
    }

    fn work_off_backlogs(&mut self) {
        let mut spent = 0;
        for _ in 0..self.door.backlogs.len() {
            let Some(line) = self.door.next_backlog() else { continue };
            while let Some(place) =
                self.door.next_place(line, self.application.has_room(line.tenant))
            {
                spent += self.resume(line.tenant, place);
                if spent >= TURN_COST {
                    return self.door.hurry();
                }
            }
        }
        if spent > 0 {
            self.door.backlogs.end_round();
        }
    }

    /// Decodes the requests whose place has left the backlog. Returns the cost of that.
    fn resume(&mut self, tenant: Tenant, place: BacklogPlace) -> u32 {
        let (index, tally) = (place.connection.index, &mut Tally::default());
        if !self.door.leave_backlog(place) {
            return 0;
        }
        self.door.read_cost = REQUEST_COST;
        self.deliver();
        if matches!(place.kind, PlaceKind::Read)
            && let Some(count) = self.door.read_socket(index, &mut self.buffer, true)
        {
            self.decode(index, tenant, count, tally);
            self.door.line_up_pieces(index, true);
        }
        if self.door.has_events(index) {
            self.decode(index, tenant, 0, tally);
        }
        // They were counted when they were set aside.
        self.door.framing(index).take_cancellations();
        self.door.read_cost
    }

    /// A signature can take milliseconds. So handshakes get at most half of the time while other reads wait, and the
    /// sockets are polled between them, which shows whose clients have left.
    fn shake_hands(&mut self) {
        if !self.door.ready.is_empty() && self.door.now() < self.handshakes_yield_until {
            return;
        }
        let mut spent = Duration::ZERO;
        while spent < HANDSHAKE_SLICE
            && let Some(reading) = self.door.next_to_read(Door::pop_handshake)
        {
            let began = self.door.admission().host.now();
            self.read(reading);
            self.door.read_clock();
            spent += self.door.now() - began;
            self.handshakes_yield_until = self.door.now() + spent;
        }
    }

    /// Reads a connection once, and handles what it has sent. Returns the cost of that.
    fn read(&mut self, Reading { id, tenant }: Reading) -> u32 {
        let count = self.door.read_socket(id.index, &mut self.buffer, false);
        let mut tally = Tally::default();
        self.door.read_cost = READ_COST;
        if let Some(count) = count {
            let is_refused = self.door.refuse_if_overdue(id.index, count);
            self.door.read_cost +=
                cost::of_reading(if is_refused { count / SKIPPING_DISCOUNT } else { count });
            self.decode(id.index, tenant, count, &mut tally);
        }
        self.door.end_reading(id.index, tally);
        self.door.ready.spend(tenant, self.door.read_cost);
        self.door.read_cost
    }

    fn decode(&mut self, connection: u32, tenant: Tenant, count: usize, tally: &mut Tally) {
        let Self { door, application, clients, buffer, workspace, .. } = self;
        let mut input = door.framing(connection).receive(workspace, &buffer[..count]);
        while door.read_cost < CONNECTION_COST && door.may_decode(connection, tenant) {
            let Some(event) = door.framing(connection).next_event(&mut input) else {
                return door.note_end_of_input(connection);
            };
            match event {
                ClientEvent::Request { id, head, body } => {
                    if clients.len() <= connection as usize {
                        clients.resize_with(connection as usize + 1, || None);
                    }
                    let client =
                        clients[connection as usize].get_or_insert_with(|| application.connect());
                    let request = door.begin_request(connection, id, head);
                    door.read_cost += REQUEST_COST;
                    tally.requests += 1;
                    application.head(door, client, request, head);
                    door.obey_new_handlers();
                    if let Some(bytes) = body {
                        take_piece(door, application, request, bytes, true);
                    }
                }
                ClientEvent::Body { id, bytes, is_last } => {
                    if let Some(request) = door.request_of(connection, id) {
                        take_piece(door, application, request, bytes, is_last);
                    }
                }
                ClientEvent::Reset(id) => {
                    if let Some(request) = door.request_of(connection, id) {
                        tally.cancelled_reads += u32::from(door.is_read(request));
                        door.read_cost += REQUEST_COST;
                        door.lose_request(request.index);
                    }
                }
                ClientEvent::Unblocked(id) => {
                    if let Some(request) = door.request_of(connection, id) {
                        door.unblock(request);
                    }
                }
                ClientEvent::Failed(reason) => {
                    tracing::debug!(reason, "closing a client's connection");
                    door.fail_connection(connection);
                }
            }
            deliver(door, application);
        }
        door.framing(connection).put_back(input);
    }
}

fn take_piece(
    door: &mut Door,
    application: &mut impl Application,
    request: RequestId,
    bytes: &[u8],
    is_last: bool,
) {
    if let Some(body) = door.take_piece(request, bytes, is_last) {
        application.body(door, request, Ok(body));
    }
}

fn deliver(door: &mut Door, application: &mut impl Application) {
    while let Some(news) = door.next_news() {
        match news {
            PendingNews::Notice(request, notice) => application.notice(door, request, notice),
            PendingNews::Body(request, body) => application.body(door, request, body),
            PendingNews::KeptAway => application.note_kept_away(NOTE_KEPT_AWAY_EVERY),
        }
    }
}
