//! How a connection joins its tenant's [backlog](crate::backlog), and leaves it.

use freshet_admission::{ClientPool, Tenant};

use super::{Door, PendingNews};
use crate::backlog::{BacklogPlace, LineId, PlaceKind};
use crate::connection::BacklogShare;
use crate::timing::NOTE_KEPT_AWAY_EVERY;
use crate::values::ConnectionId;
use crate::{Notice, RequestId, priority};

/// The places that a socket gets when it is left unread. So many reads empty most sockets, and a socket that is read
/// to its end keeps its requests in step with those of other sockets.
const READS_IN_A_ROW: u32 = 4;

/// What a backlog leaves free in the pool for connections, unless that is most of the pool. It holds 1,500 of them.
const ROOM_FOR_CONNECTIONS_BYTES: usize = 18 << 20;

/// A client of HTTP/1.1 opens a connection for each request that waits. If those filled the pool, idle connections would
/// be evicted, and a request that crosses an eviction is lost.
fn may_set_aside(pool: &ClientPool, tenant: Tenant) -> bool {
    let (used, limit) = (pool.memory().used(), pool.memory().limit());
    pool.admits(tenant, priority::SET_ASIDE)
        && used + ROOM_FOR_CONNECTIONS_BYTES.min(limit / 8 * 5) < limit
}

impl Door {
    /// Whether some requests of the tenant wait for room. Later ones should then [wait](Self::wait_for_room) too.
    pub fn has_backlog(&self, tenant: Tenant) -> bool {
        self.backlogs.has(tenant)
    }

    /// Whether the request could wait for room. On a gateway's connection, it would hold up other tenants' requests.
    pub fn can_wait(&self, request: RequestId) -> bool {
        self.find(request).filter(|it| it.is_open()).is_some_and(|request| {
            self.connections[request.connection as usize].payer == request.tenant
        })
    }

    /// Puts the request into its tenant's backlog, with all that follow it on its connection. [`Notice::Resumed`] comes
    /// when those before it have left, and the application [has room](crate::Application::has_room).
    ///
    /// Call it only for the request whose head is being handed over. It returns false if the request is to go on at
    /// once: it has just left the backlog, or its client is quiet and may pass.
    ///
    /// A request that `has_predecessor` passes only if its connection has shown that it is no part of a busy pool.
    /// Otherwise the predecessor may be in the backlog, and the request would wait for it in vain.
    pub fn wait_for_room(&mut self, id: RequestId, has_predecessor: bool) -> bool {
        let Some((request, connection)) = self.open(id) else { return false };
        let (tenant, index, arrival) = (request.tenant, request.connection, request.arrival);
        let is_known = connection.has_ended_request && arrival.is_multiplexed;
        let is_quiet = !connection.has_flooded && (is_known || !has_predecessor);
        if connection.backlog.is_some() || is_quiet && self.backlogs.try_pass(tenant) {
            return false;
        }
        let behind_since = arrival.request.earliest;
        let connection = &mut self.connections[index as usize];
        connection.framing.set_aside();
        connection.backlog = Some(Box::new(BacklogShare {
            line: LineId { tenant, is_stormy: connection.is_in_storm(&self.storms, self.now) },
            places: 0,
            reads: 0,
            received_at: arrival.received_at,
            behind_since,
        }));
        self.add_place(index, PlaceKind::Request(id));
        true
    }

    fn add_place(&mut self, index: u32, kind: PlaceKind) {
        let own = &mut *self.connections[index as usize];
        let behind_since = own.earliest_arrival(self.now);
        let share = own.backlog.as_mut().expect("only a connection in a backlog has places");
        share.places += 1;
        share.reads += u32::from(matches!(kind, PlaceKind::Read));
        let connection = ConnectionId { index, generation: own.generation };
        let place = BacklogPlace { connection, kind, joined: self.now, behind_since };
        self.backlogs.push(share.line, place);
    }

    /// Finds places for what the framing has just set aside. If the read has `had_its_turn`, all of that is released.
    pub(crate) fn line_up_pieces(&mut self, index: u32, had_its_turn: bool) {
        let connection = &mut *self.connections[index as usize];
        let Some(share) = &connection.backlog else { return };
        let news = connection.framing.take_aside_news();
        // The cancellations show a storm now. They would be decoded only after all that they cancel had been served.
        self.storms.count(share.line.tenant, news.requests, news.cancellations, self.now);
        connection.conduct.count(news.requests, news.cancellations, self.now);
        for _ in 0..news.pieces {
            match had_its_turn {
                true => self.connections[index as usize].framing.release_piece(),
                false => self.add_place(index, PlaceKind::Piece),
            }
        }
    }

    /// Has the connection's socket wait for its turn, if there is no memory to set its bytes aside.
    pub(crate) fn leave_unread_if_full(&mut self, index: u32) {
        let connection = &*self.connections[index as usize];
        let Some(share) = &connection.backlog else { return };
        if connection.framing.aside_bytes().is_some()
            && connection.is_readable
            && share.reads == 0
            && !may_set_aside(&self.mailbox.admission.connections, share.line.tenant)
        {
            (0..READS_IN_A_ROW).for_each(|_| self.add_place(index, PlaceKind::Read));
        }
    }

    /// The line that is looked at next.
    pub(crate) fn next_backlog(&mut self) -> Option<LineId> {
        let (line, since) = self.backlogs.begin_turn()?;
        if self.now - since >= NOTE_KEPT_AWAY_EVERY / 2 {
            self.note_kept_away();
        }
        Some(line)
    }

    /// The next place that is to leave the line. If a storm refuses it, it needs no room.
    pub(crate) fn next_place(&mut self, line: LineId, has_room: bool) -> Option<BacklogPlace> {
        let has_storm = line.is_stormy && self.storms.began(line.tenant, self.now).is_some();
        let refused = has_storm.then(|| self.backlogs.pop_refused(line, self.now));
        let Some(place) = refused.flatten() else {
            return has_room.then(|| self.backlogs.pop(line))?;
        };
        let index = place.connection.index;
        if self.connection(place.connection).is_some()
            && self.connections[index as usize].is_in_storm(&self.storms, self.now)
        {
            self.refuse_unless_quiet(index, 0);
        }
        Some(place)
    }

    /// Lets the place's requests go on. Returns false if its connection has ended.
    pub(crate) fn leave_backlog(&mut self, place: BacklogPlace) -> bool {
        let Some(connection) = self.connection(place.connection) else { return false };
        let has_earlier_bytes = connection.framing.has_events();
        let share = connection.backlog.as_mut().expect("it is kept for as long as it has places");
        share.places -= 1;
        if !has_earlier_bytes {
            (share.received_at, share.behind_since) = (place.joined, place.behind_since);
        }
        match place.kind {
            PlaceKind::Piece => connection.framing.release_piece(),
            PlaceKind::Read => share.reads -= 1,
            PlaceKind::Request(id) => self.news.push_back(PendingNews::Notice(id, Notice::Resumed)),
        }
        self.touch(place.connection.index);
        true
    }

    /// Ends the connection's part in a backlog, once all that has waited there has been decoded.
    pub(super) fn settle_backlog(&mut self, index: u32) {
        let connection = &mut *self.connections[index as usize];
        let Some(share) = &connection.backlog else { return };
        let is_gateway = connection.payer != share.line.tenant;
        if share.places == 0 && !connection.framing.has_events() {
            connection.framing.stop_setting_aside();
            (connection.backlog, connection.paused_at) = (None, self.now);
        } else if is_gateway {
            connection.framing.stop_setting_aside();
        }
    }
}
