//! One change feed, which keeps a long poll open at every owner of its hashes.
//!
//! Each range of hashes has one cursor, which is in at most one poll, and moves only when that poll's
//! changes are handed out. So no failure of a poll can lose a change, or reorder a stream's.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::cluster::ClusterMap;
use freshet_core::feed::{
    FeedError, FeedKind, FeedPosition, FeedQuery, FeedStart, PositionInHistory, SeenHistory,
    Segment,
};
use freshet_core::stream::Refusal;
use freshet_core::{BatchNo, HashRange, LogPosition, NodeEpoch, StreamEpoch, StreamName};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::{
    FEED_CHECK_INTERVAL, FEED_DAMAGE_RETRY_INTERVAL, FEED_POLL_DEADLINE,
};
use freshet_peer::admission::Requester;
use freshet_peer::feed_cursor::{FeedCursor, FeedPoll};
use freshet_peer::watched_stems::StemUpdate;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::client::{FeedClient, PollOutcome, PollWaiter};
use super::page::{FeedPage, PageRest, PageStart};
use super::stems::SentStems;
use super::turns::OwnerTurns;
use crate::peers::PeerLink;

/// The responses to a feed's polls add up to about this many chunks, unless it has very many owners.
const CHUNKS_IN_FLIGHT: usize = 4;
/// The smallest part of a chunk that a poll asks for.
const MAX_POLLS_PER_CHUNK: usize = 64;

/// The most that a poll for hints asks for. No shortage of memory refuses those.
const MAX_HINT_BYTES: usize = 64 << 10;

/// Follows the streams under a prefix. `docs/feed.md` says what it promises.
pub struct Feed {
    client: Arc<FeedClient>,
    tenant: Tenant,
    query: FeedQuery,
    kind: FeedKind,
    /// Only for a feed of hints.
    stems: Option<SentStems>,
    /// The cursors that are in no poll.
    idle: Vec<FeedCursor>,
    polls: BTreeMap<NodeEpoch, OpenPoll>,
    turns: OwnerTurns,
    sender: UnboundedSender<PollOutcome>,
    outcomes: UnboundedReceiver<PollOutcome>,
    /// The highest stream epoch that is known to be in use.
    newest_epoch: StreamEpoch,
    hashes: HashRange,
    history: SeenHistory,
    /// The map with which the polls were last checked, and when that is due again.
    checked: (LogPosition, Instant),
    /// Whether the feed is to begin now, and some owner has yet to say when that is.
    is_finding_start: bool,
    /// Whether its reader may keep a position, for which the cluster must then remember the names of deleted streams.
    is_resumable: bool,
    waits_out_outages: bool,
    /// Until then, such a feed leaves out the shards that the map shows as damaged.
    avoids_damage_until: Instant,
}

struct OpenPoll {
    serial: u64,
    link: Arc<PeerLink>,
    cursors: Vec<FeedCursor>,
    /// When to give up on the response.
    deadline: Instant,
}

impl Feed {
    pub async fn open(
        client: Arc<FeedClient>,
        requester: Requester,
        query: FeedQuery,
        start: FeedStart,
    ) -> Result<Self, FeedError> {
        Self::open_with(client, requester, query, start, true).await
    }

    /// Opens a feed of [hints](FeedKind::Hints) from now on, so far under no stem. A node must have only one such feed,
    /// since a link has one set of stems.
    pub(crate) async fn of_hints(client: Arc<FeedClient>) -> Result<Self, FeedError> {
        let (requester, query) = (Tenant::DEFAULT.into(), FeedQuery::default());
        let mut feed = Self::open_with(client, requester, query, FeedStart::Now, false).await?;
        (feed.kind, feed.stems) = (FeedKind::Hints, Some(SentStems::default()));
        Ok(feed)
    }

    async fn open_with(
        client: Arc<FeedClient>,
        requester: Requester,
        query: FeedQuery,
        start: FeedStart,
        is_resumable: bool,
    ) -> Result<Self, FeedError> {
        let host = client.context.host.clone();
        let signer = client.signer(&query.prefix);
        let PositionInHistory { mut position, history } = match &start {
            FeedStart::Start | FeedStart::Now => PositionInHistory {
                position: FeedPosition::start(),
                history: SeenHistory::default(),
            },
            FeedStart::Position(text) => {
                signer.read_position(text).ok_or(FeedError::BadPosition)?
            }
        };
        client.check_history(requester, &history).await?;
        let is_finding_start = start == FeedStart::Now;
        // A reader may deal with a stream and die before it saves a position. It must then hear of that stream's deletion.
        if !is_finding_start && position.is_partly_blank() {
            let now = Self::open(client.clone(), requester, query.clone(), FeedStart::Now);
            position.assume_seen_from(&Box::pin(now).await?.summary());
        }
        let cursor = |segment: &Segment| FeedCursor {
            hashes: segment.hashes,
            progress: (!is_finding_start).then(|| segment.progress.clone()),
            wal: None,
            delivered: None,
            is_up_to_date: false,
        };
        let newest_epoch =
            |it: &Segment| it.progress.clone().watermarks_mut().map(|it| it.epoch).max();
        let (sender, outcomes) = mpsc::unbounded_channel();
        let mut feed = Self {
            client,
            tenant: requester.tenant,
            query,
            kind: FeedKind::Writes,
            stems: None,
            idle: position.segments().iter().map(cursor).collect(),
            polls: BTreeMap::new(),
            turns: OwnerTurns::default(),
            sender,
            outcomes,
            newest_epoch: position
                .segments()
                .iter()
                .filter_map(newest_epoch)
                .max()
                .unwrap_or_default(),
            hashes: position.hashes(),
            history,
            checked: Default::default(),
            is_finding_start,
            is_resumable,
            waits_out_outages: false,
            avoids_damage_until: Instant::default(),
        };
        let now = host.now();
        let finding = host.timeout(requester.deadline(now) - now, feed.find_start());
        finding.await.unwrap_or(Err(Refusal::Unavailable))?;
        Ok(feed)
    }

    async fn find_start(&mut self) -> Result<(), Refusal> {
        while self.cursors().any(|cursor| cursor.progress.is_none()) {
            let page = self.next().await?;
            assert!(page.changes.is_empty(), "no change may come before the first position");
        }
        self.is_finding_start = false;
        Ok(())
    }

    /// Makes the feed go on with the other shards while some are stopped, quarantined or damaged, for a reader that
    /// has nobody to tell of that. Those shards' changes come once they are served again.
    pub fn waiting_out_outages(mut self) -> Self {
        self.waits_out_outages = true;
        self
    }

    /// Makes a feed that has just been opened report changes of metadata too. The cluster must have version 3.
    pub fn with_meta(mut self) -> Self {
        self.kind = FeedKind::WritesAndMeta;
        self
    }

    /// Changes the stems of a feed of hints. The added ones count in every poll from the returned serial on.
    pub(crate) fn watch(&mut self, update: StemUpdate) -> u64 {
        let has_added = self.stems.as_mut().expect("it is a feed of hints").update(update);
        if has_added { self.client.calls.next_serial() } else { 0 }
    }

    /// Whether a poll with a lower serial may still move a cursor.
    pub(crate) fn has_poll_before(&self, serial: u64) -> bool {
        self.polls.values().any(|poll| poll.serial < serial)
    }

    /// Waits for the next page, through any failover or overload. It fails only for damage. Dropping the
    /// future loses nothing.
    pub async fn next(&mut self) -> Result<FeedPage, Refusal> {
        let context = self.client.context.clone();
        loop {
            self.send_polls()?;
            let (map_position, check_at) = self.checked;
            let outcome = tokio::select! {
                biased;
                Some(outcome) = self.outcomes.recv() => outcome,
                _ = context.map_watcher.wait_for(|map| map.position > map_position) => continue,
                () = context.host.sleep(check_at - context.host.now()) => continue,
            };
            if let Some(page) = self.accept(outcome)? {
                // The owner works on the next page while the reader deals with this one. A failure
                // will show again at the next call.
                let _ = self.send_polls();
                return Ok(page);
            }
        }
    }

    /// Gives up the pages that are being fetched ahead, and their memory. Call this before leaving the
    /// feed unread for long. The next call of [`Self::next`] fetches them again.
    pub fn pause(&mut self) {
        for owner in Vec::from_iter(self.polls.keys().copied()) {
            let cursors = self.abandon(owner);
            self.idle.extend(cursors);
        }
        while self.outcomes.try_recv().is_ok() {}
        self.turns.note_pause(self.client.context.host.now());
    }

    /// The position after all pages so far.
    pub fn position(&self) -> String {
        self.client.signer(&self.query.prefix).write_position_in(self.summary(), &self.history)
    }

    /// The position after all pages so far, but for the `rest` of the last.
    pub fn position_before(&self, rest: &PageRest) -> String {
        match rest.changes().next() {
            Some(next) => self.position_within(&rest.start, &next.name),
            None => self.position(),
        }
    }

    /// The position after all pages so far, but for the last one's [changes](PageRest::changes) from the name `next` on.
    pub fn position_within(&self, page: &PageStart, next: &StreamName) -> String {
        self.client
            .signer(&self.query.prefix)
            .write_position_in(self.summary_before(Some((page, next))), &self.history)
    }

    /// Whether the pages so far hold every change that was acknowledged before the feed was opened.
    pub fn is_up_to_date(&self) -> bool {
        self.cursors().all(|cursor| cursor.is_up_to_date)
    }

    pub(super) fn summary(&self) -> FeedPosition {
        self.summary_before(None)
    }

    /// A position outlives the database. One that is restored from a backup may use the positions after
    /// the last progress marker again, so a watermark names none beyond an epoch that has been in use.
    fn summary_before(&self, rest: Option<(&PageStart, &StreamName)>) -> FeedPosition {
        let segment = |cursor: &FeedCursor| {
            let after = cursor.progress.as_ref().expect("an open feed has found its start");
            let earlier =
                rest.and_then(|(page, next)| page.take_back(next, cursor.hashes.start, after));
            let mut progress = earlier.unwrap_or_else(|| after.clone());
            for watermark in progress.watermarks_mut() {
                watermark.epoch = watermark.epoch.min(self.newest_epoch);
            }
            Segment { hashes: cursor.hashes, progress }
        };
        FeedPosition::summarize(self.cursors().map(segment).collect())
    }

    fn cursors(&self) -> impl Iterator<Item = &FeedCursor> {
        self.polls.values().flat_map(|poll| &poll.cursors).chain(&self.idle)
    }

    fn accept(&mut self, outcome: PollOutcome) -> Result<Option<FeedPage>, Refusal> {
        let PollOutcome { owner, serial, result } = outcome;
        let Some(poll) = self.polls.get_mut(&owner).filter(|poll| poll.serial == serial) else {
            return Ok(None);
        };
        let NodeContext { host, map_watcher, identity, .. } = &*self.client.context;
        match result {
            Ok((response, memory)) => {
                let before = std::mem::take(&mut poll.cursors);
                self.polls.remove(&owner);
                self.turns.note_answer(owner, !response.changes.is_empty());
                self.idle.extend(response.cursors);
                self.newest_epoch = self.newest_epoch.max(response.newest_epoch);
                let map = map_watcher.map();
                if response.durable > BatchNo(0) {
                    self.history.note_changes(owner, response.durable);
                }
                self.history.note_epoch(self.newest_epoch, self.hashes, &map);
                Ok(Some(FeedPage {
                    changes: response.changes,
                    has_forgotten_deletions: response.has_forgotten_deletions,
                    before,
                    seed: identity.seed,
                    memory,
                }))
            }
            Err(refusal) => {
                poll.deadline = host.now() + FEED_CHECK_INTERVAL;
                map_watcher.refresh_soon();
                if matches!(refusal, Refusal::Overloaded(_)) {
                    self.turns.note_refusal(owner);
                }
                if self.waits_out_outages && matches!(refusal, Refusal::Damaged(_)) {
                    // The refusal does not name the shard, but its owner reports that to the map.
                    self.avoids_damage_until = host.now() + FEED_DAMAGE_RETRY_INTERVAL;
                    return Ok(None);
                }
                let is_passing = matches!(refusal, Refusal::Unavailable | Refusal::Overloaded(_));
                if is_passing { Ok(None) } else { Err(refusal) }
            }
        }
    }

    /// Sends the idle cursors to their owners. A cursor that has moved joins its new owner's poll.
    fn send_polls(&mut self) -> Result<(), Refusal> {
        let map = self.client.context.map();
        self.check_polls(&map);
        let mut by_owner = BTreeMap::<NodeEpoch, Vec<FeedCursor>>::new();
        let mut outage = None;
        // The cursors that wait for something else than a newer map.
        let mut set_aside = Vec::new();
        let avoids_damage = self.client.context.host.now() < self.avoids_damage_until;
        let last_hash = |hashes: HashRange| map.shard_of(hashes.start).range.last;
        for cursor in std::mem::take(&mut self.idle).into_iter().flat_map(|it| it.cut(last_hash)) {
            let shard = map.shard_of(cursor.hashes.start);
            if self.waits_out_outages && map.outage(shard).is_some()
                || avoids_damage && shard.damage.is_some()
            {
                set_aside.push(cursor);
                continue;
            }
            outage = outage.or_else(|| map.outage(shard));
            let must_wait = outage.is_some() || self.is_finding_start && cursor.progress.is_some();
            match shard.owner().filter(|&owner| map.is_live(owner) && !must_wait) {
                Some(owner) => by_owner.entry(owner).or_default().push(cursor),
                None => self.idle.push(cursor),
            }
        }
        let chunk_bytes = self.client.context.config.chunk_bytes();
        let polls = (self.polls.len() + by_owner.len()).div_ceil(CHUNKS_IN_FLIGHT);
        let bytes = chunk_bytes / polls.clamp(1, MAX_POLLS_PER_CHUNK);
        let bytes = if self.kind == FeedKind::Hints { bytes.min(MAX_HINT_BYTES) } else { bytes };
        let is_owner = |it: &NodeEpoch| by_owner.contains_key(it) || self.polls.contains_key(it);
        self.turns.update(is_owner, self.client.context.host.now());
        for (owner, cursors) in by_owner {
            match self.client.calls.pool.ready_link(owner) {
                _ if !self.turns.allows(owner) => set_aside.extend(cursors),
                Some(link) => self.send_poll(link, cursors, bytes),
                None => self.idle.extend(cursors),
            }
        }
        if !self.idle.is_empty() {
            self.client.context.map_watcher.refresh_soon();
        }
        self.idle.extend(set_aside);
        outage.map_or(Ok(()), |reason| Err(Refusal::Damaged(reason)))
    }

    fn send_poll(&mut self, link: Arc<PeerLink>, mut cursors: Vec<FeedCursor>, bytes: usize) {
        let owner = link.peer;
        cursors.extend(self.abandon(owner));
        cursors.sort_by_key(|cursor| cursor.hashes.start);
        let serial = self.client.calls.next_serial();
        let (tenant, kind) = (self.tenant, self.kind);
        let waiter = PollWaiter { owner, tenant, kind, outcomes: self.sender.clone() };
        self.client.waiters.lock().insert(serial, waiter);
        let query = self.query.clone();
        let refusals = self.turns.refusals(owner);
        self.stems.iter_mut().for_each(|stems| stems.inform(&link));
        link.send_feed_poll(FeedPoll {
            serial,
            tenant,
            query,
            cursors: cursors.clone(),
            bytes,
            refusals,
            kind,
        });
        let now = self.client.context.host.now();
        self.turns.note_poll(owner, now);
        let deadline = now + FEED_POLL_DEADLINE;
        self.polls.insert(owner, OpenPoll { serial, link, cursors, deadline });
    }

    /// Now and then, abandons the polls that will get no response, or that have another owner's cursors.
    fn check_polls(&mut self, map: &ClusterMap) {
        let now = self.client.context.host.now();
        let (map_position, check_at) = self.checked;
        if map.position == map_position && now < check_at {
            return;
        }
        self.checked = (map.position, now + FEED_CHECK_INTERVAL);
        if self.is_resumable {
            self.client.claim_tombstones();
        }
        let is_stale = |&(&owner, poll): &(&NodeEpoch, &OpenPoll)| {
            let has_moved = |it: &FeedCursor| map.shard_of(it.hashes.start).owner() != Some(owner);
            poll.link.is_closed()
                || poll.deadline <= now
                || map.position != map_position
                    && (!map.is_live(owner) || poll.cursors.iter().any(has_moved))
        };
        for owner in Vec::from_iter(self.polls.iter().filter(is_stale).map(|(&owner, _)| owner)) {
            let cursors = self.abandon(owner);
            self.idle.extend(cursors);
        }
    }

    /// Forgets the poll at `owner`, if there is one, and returns its cursors.
    fn abandon(&mut self, owner: NodeEpoch) -> Vec<FeedCursor> {
        let Some(poll) = self.polls.remove(&owner) else { return Vec::new() };
        self.client.waiters.lock().remove(&poll.serial);
        poll.cursors
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        let mut waiters = self.client.waiters.lock();
        self.polls.values().for_each(|poll| drop(waiters.remove(&poll.serial)));
    }
}
