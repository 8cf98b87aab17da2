//! Where a tenant's requests wait while the application has no memory for them. It is a data structure without I/O.
//!
//! A refusal would cost a third of an append, and a stock producer drops its records at one. Leaving the sockets unread
//! would lose the order between them, and a producer's appends come over many. So the door goes on reading, and lines up
//! what it reads, oldest first:
//!
//! | Place | Stands for |
//! |---|---|
//! | A request | The first of its connection to find no room. Its head has been decoded, and its body is not asked for. |
//! | A piece | Later requests of that connection, which the framing has set aside undecoded |
//! | A read | Bytes that stay in the socket, since there is no memory for pieces either |
//!
//! In a [storm](crate::storm), the connections that are not patient have a second line, which the storm keeps short. The
//! two take turns.
//!
//! The doors of a port keep in step, so that the order holds between them too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_host::Instant;
use parking_lot::Mutex;

use crate::RequestId;
use crate::timing::{BACKLOG_SKEW, REFUSE_BACKLOG_AFTER};
use crate::values::ConnectionId;

/// A request of a quiet client may pass the line for every so many places that have left it, and so many may in a row.
const PLACES_PER_PASS: u32 = 8;
const MOST_PASSES: u32 = 64;

/// One door's backlogs.
pub(crate) struct Backlogs {
    lines: BTreeMap<LineId, BacklogLine>,
    /// The keys of `lines`, in the order of their turns.
    rota: VecDeque<LineId>,
    fronts: Arc<BacklogFronts>,
    door: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LineId {
    pub tenant: Tenant,
    pub is_stormy: bool,
}

impl LineId {
    fn both(tenant: Tenant) -> RangeInclusive<Self> {
        Self { tenant, is_stormy: false }..=Self { tenant, is_stormy: true }
    }
}

/// When the first place of each line of a port has joined it, with the number of the line's door.
#[derive(Default)]
pub(crate) struct BacklogFronts(Mutex<BTreeSet<(LineId, Instant, usize)>>);

#[derive(Default)]
struct BacklogLine {
    /// The two lists are served as one. They are apart since only undecoded requests can be refused in a storm.
    requests: VecDeque<BacklogPlace>,
    undecoded: VecDeque<BacklogPlace>,
    /// In places that have left.
    passing_credit: u32,
    /// This line's entry among the fronts.
    front: Option<Instant>,
    /// The places that have joined up to this time may leave.
    horizon: Instant,
    /// A storm refuses the undecoded requests that have joined up to this time.
    refused_up_to: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(crate) struct BacklogPlace {
    pub connection: ConnectionId,
    pub kind: PlaceKind,
    pub joined: Instant,
    /// Its requests' [earliest arrival](freshet_admission::RequestArrival::earliest).
    pub behind_since: Instant,
}

#[derive(Clone, Copy)]
pub(crate) enum PlaceKind {
    Request(RequestId),
    Piece,
    Read,
}

impl BacklogLine {
    fn first_joined(&self) -> Option<Instant> {
        self.requests.front().into_iter().chain(self.undecoded.front()).map(|it| it.joined).min()
    }
}

impl Backlogs {
    pub fn new(fronts: Arc<BacklogFronts>, door: usize) -> Self {
        Self { lines: BTreeMap::new(), rota: VecDeque::new(), fronts, door }
    }

    /// The number of lines.
    pub fn len(&self) -> usize {
        self.rota.len()
    }

    pub fn has(&self, tenant: Tenant) -> bool {
        !self.lines.is_empty() && self.lines.range(LineId::both(tenant)).next().is_some()
    }

    pub fn push(&mut self, id: LineId, place: BacklogPlace) {
        let line = self.lines.entry(id).or_insert_with(|| {
            self.rota.push_back(id);
            BacklogLine::default()
        });
        match place.kind {
            PlaceKind::Request(_) => line.requests.push_back(place),
            PlaceKind::Piece | PlaceKind::Read => line.undecoded.push_back(place),
        }
    }

    /// Lets a request pass the tenant's lines, unless too many have.
    pub fn try_pass(&mut self, tenant: Tenant) -> bool {
        let mut lines = self.lines.range_mut(LineId::both(tenant)).map(|(_, line)| line);
        let line = lines.find(|it| it.passing_credit >= PLACES_PER_PASS);
        line.map(|line| line.passing_credit -= PLACES_PER_PASS).is_some()
    }

    /// Has the next round begin with another line. The first of a tenant's two would otherwise get all memory that comes free.
    pub fn end_round(&mut self) {
        self.rota.rotate_left(self.rota.len().min(1));
    }

    /// Gives the next line its turn, and returns when its first place has joined. A line that is empty ends instead.
    pub fn begin_turn(&mut self) -> Option<(LineId, Instant)> {
        let id = self.rota.pop_front()?;
        let line = self.lines.get_mut(&id).expect("the rota lists the lines");
        let mut fronts = self.fronts.0.lock();
        if let Some(before) = line.front {
            fronts.remove(&(id, before, self.door));
        }
        line.front = line.first_joined();
        let Some(front) = line.front else {
            self.lines.remove(&id);
            return None;
        };
        fronts.insert((id, front, self.door));
        let oldest = fronts.range((id, Instant::default(), 0)..).next();
        line.horizon = oldest.expect("this line is among them").1 + BACKLOG_SKEW;
        self.rota.push_back(id);
        Some((id, front))
    }

    /// The line's first place, unless another door has much older ones.
    pub fn pop(&mut self, id: LineId) -> Option<BacklogPlace> {
        let line = self.lines.get_mut(&id)?;
        let joined = line.first_joined().filter(|&it| it <= line.horizon)?;
        line.passing_credit = (line.passing_credit + 1).min(MOST_PASSES * PLACES_PER_PASS);
        // A request may have joined in the same instant as the pieces behind it.
        line.requests.pop_front_if(|it| it.joined == joined).or_else(|| line.undecoded.pop_front())
    }

    /// A place of undecoded requests that a storm refuses. Once the oldest has waited for too long, that is all of them.
    /// The younger ones would otherwise fill the window, waiting for their refused predecessors.
    pub fn pop_refused(&mut self, id: LineId, now: Instant) -> Option<BacklogPlace> {
        let line = self.lines.get_mut(&id)?;
        let oldest = line.undecoded.front()?.joined;
        if Some(oldest) > line.refused_up_to && now - oldest >= REFUSE_BACKLOG_AFTER {
            line.refused_up_to = Some(now);
        }
        line.undecoded.pop_front_if(|it| Some(it.joined) <= line.refused_up_to)
    }
}
