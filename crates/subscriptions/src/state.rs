//! A subscription's state, and the rules by which it changes. This file does no I/O.
//!
//! A link is to one *life* of a stream, which ends with a deletion. If that is undone, the next life gets a new link.
//! Its cursor cannot be the old one's, since a worker also acknowledges records that a deletion has kept it from reading.
//! So it begins after the records that are older than the subscription, and after any that were [settled](StreamLink::settled).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::{
    Era, NodeEpoch, Offset, Salts, Seq, StreamId, StreamName, StreamTag, Timestamp,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::config::{MAX_EXPLICIT_STREAMS, SubscriptionConfig};
use freshet_request::tenancy::Principal;
use freshet_request::timing::{
    MAX_WAKE_RETRY_PAUSE, MIN_WAKE_RETRY_PAUSE, SUBSCRIPTION_CLOCK_ERROR, UNCLAIMED_WAKE_LASTS,
    WAKE_LEASE_GRACE,
};

/// The most links in the state. A pattern may match any number of streams: a link with nothing
/// pending makes room for another, since the feed says where a stream's new records begin.
pub const MAX_LINKS: usize = 256;
/// The longest report of a wake, in a callback or in the answer to a webhook.
pub const MAX_REPORT_BYTES: usize = 3 << 20;
// A worker may send every stream of a wake back, and acknowledge it too. JSON may make six bytes of each in a name.
const _: () = assert!(
    2 * (MAX_LINKS + MAX_EXPLICIT_STREAMS) * (6 * StreamName::MAX_BYTES + 1024) < MAX_REPORT_BYTES
);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SubscriptionState {
    /// A number that tells this subscription from earlier ones with the same ID: see [`new_incarnation`].
    pub incarnation: u64,
    /// `None` in a state from before this was recorded.
    pub home: Option<StateHome>,
    pub config: SubscriptionConfig,
    pub created_at: Timestamp,
    /// The URL of `__ds/`, as the creator reached it.
    pub root_url: String,
    /// The creator's tenant, which is charged for the dispatcher's work.
    pub tenant: Tenant,
    /// Whose revocation pauses the subscription. `None` if it was created without a token, or before
    /// this was recorded.
    pub creator: Option<Principal>,
    /// `None` until the subscription has been found to be within the limit on their number.
    pub dispatcher: Option<DispatcherId>,
    /// The position in the pattern's feed before which every change is in `links`.
    pub position: Option<String>,
    /// The number of saves that have put changes from the feed into `links`. It shows the dispatcher when
    /// one of them has been lost with its record.
    #[serde(default)]
    pub feed_saves: u64,
    pub links: BTreeMap<StreamName, StreamLink>,
    /// The pending links that [wait for their turn](super::rotation), oldest first.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub set_aside: VecDeque<SetAsideLinks>,
    /// How far the latest [`MAX_LINKS`] streams that have been deleted were settled, oldest first.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub ended_links: VecDeque<(StreamId, Seq)>,
    /// The number of wakes so far, which is the fencing token.
    pub generation: u64,
    pub wake: Option<OpenWake>,
    /// The deliveries that have failed in a row.
    pub failures: u32,
    pub next_attempt_at: Timestamp,
}

/// Some of the links of an earlier state.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SetAsideLinks {
    /// The number of that state's record.
    pub record: Seq,
    /// Their places among its links.
    pub places: Vec<u16>,
}

/// Where a state was written, which tells it from a restored copy.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateHome {
    /// The fingerprint of the cluster's life. It changes with a restore of the cluster or `adopt-copy`,
    /// and not with a failover or a rebuild.
    pub life: Option<u64>,
    /// The ID of the state's stream, which changes with a restore by prefix. The first record cannot know it.
    pub stream: Option<StreamId>,
}

/// A node runs at most one dispatcher for a subscription, so the node names it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DispatcherId {
    pub node: NodeEpoch,
}

/// A random number that leaves the tenant's slot as its remainder. It is part of the stream's type, so a
/// listing shows how many subscriptions each tenant has.
pub fn new_incarnation(tenant: Tenant, random: u64) -> u64 {
    random - random % Tenant::SLOTS as u64 + tenant.slot() as u64
}

pub fn is_incarnation_of(tenant: Tenant, incarnation: u64) -> bool {
    incarnation % Tenant::SLOTS as u64 == tenant.slot() as u64
}

/// A subscription's cursor in one stream.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamLink {
    /// `None` while no stream has the name, or the feed has yet to say where its new records begin.
    pub stream: Option<StreamId>,
    /// When the life began, if the link has seen it begin with the undo of a deletion.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undeleted: Option<Timestamp>,
    pub is_explicit: bool,
    pub acked: Seq,
    /// What `acked` was when an inspection last found the stream in this life. So no deletion hid an earlier record
    /// from its worker.
    #[serde(default)]
    pub settled: Seq,
    pub tail: Seq,
    /// The tail that the current wake shows. Only a link that has one can be acknowledged, so that an
    /// offset of a deleted stream cannot skip the records of the next one with its name.
    pub offered: Option<Seq>,
    /// Those of the offsets from `acked` to `tail`, as far as they are known.
    #[serde(default, skip_serializing_if = "Salts::is_empty")]
    pub salts: Salts,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct OpenWake {
    pub is_delivered: bool,
    /// The worker that has claimed a pull-wake.
    pub holder: Option<String>,
    /// Whose token made that claim.
    pub claimant: Option<Principal>,
    /// For a pull-wake without a holder, when it is given up for a new one.
    pub lease_ends_at: Option<Timestamp>,
}

/// What a feed or an inspection has shown of a stream.
#[derive(Clone)]
pub struct TailObservation {
    pub name: StreamName,
    /// `None` if the stream does not exist.
    pub stream: Option<StreamId>,
    /// When its deletion was last undone. A feed tells that only in the first change of a life.
    pub undeleted: Option<Timestamp>,
    /// Where the cursor starts if the stream has no link yet.
    pub first: Seq,
    /// The records before this are known to be older than the subscription. It counts only after an undo.
    pub first_recent: Seq,
    pub tail: Seq,
    pub salts: Salts,
}

impl StreamLink {
    pub fn is_pending(&self) -> bool {
        self.tail > self.acked
    }

    /// Whether the stream has come back in a life that is not this link's.
    pub fn is_outlived_by(&self, seen: &TailObservation) -> bool {
        seen.undeleted.is_some() && !self.is_of_life(seen)
    }

    fn is_of_life(&self, seen: &TailObservation) -> bool {
        (self.stream, self.undeleted) == (seen.stream, seen.undeleted)
    }

    fn tag(&self, era: Era) -> StreamTag {
        self.stream.map_or(StreamTag::ANY, |id| StreamTag::in_era(id, era))
    }

    /// Whether the offset has a salt that the link does not know for its number. The worker may have read further than the
    /// link knows, or in a history that a snapshot has discarded. Only the stream can tell which.
    pub fn has_doubt_about(&self, offset: Offset, era: Era) -> bool {
        let salt = offset.tag.salt_over(self.tag(era));
        salt.is_some_and(|salt| !self.salts.cover(salt, offset.seq))
    }

    /// Whether the offset is of the link's stream, in [any history](Self::has_doubt_about).
    fn has_tag(&self, tag: StreamTag, era: Era) -> bool {
        [StreamTag::ANY, self.tag(era)].contains(&tag) || tag.salt_over(self.tag(era)).is_some()
    }

    fn extend_to(&mut self, seen: &TailObservation) {
        // A large stream comes back in several changes.
        if self.undeleted.is_some() {
            self.acked = self.acked.max(seen.first_recent);
        }
        if seen.tail >= self.tail {
            self.tail = seen.tail;
            self.salts.absorb(&seen.salts.within(self.acked.min(seen.tail), seen.tail));
            self.salts.trim(self.acked);
        }
    }

    pub fn to_json(&self, name: &StreamName, tail: Seq, era: Era) -> Value {
        let text = |seq| self.tag(era).salted(self.salts.at(seq)).at(seq).to_string();
        json!({
            "path": name,
            "link_type": if self.is_explicit { "explicit" } else { "glob" },
            "acked_offset": text(self.acked),
            "tail_offset": text(tail.max(self.acked)),
            "has_pending": tail > self.acked,
        })
    }
}

impl SubscriptionState {
    pub fn first_pending(&self) -> Option<&StreamName> {
        self.links.iter().find(|(_, link)| link.is_pending()).map(|(name, _)| name)
    }

    pub fn explicit_streams(&self) -> impl Iterator<Item = &StreamName> {
        self.links.iter().filter(|(_, link)| link.is_explicit).map(|(name, _)| name)
    }

    /// A record from before this time is older than the subscription.
    pub fn recent_from(&self) -> Timestamp {
        self.created_at - SUBSCRIPTION_CLOCK_ERROR
    }

    /// Brings a stream's link up to date. Returns false if the stream needs a link and there is no room.
    pub fn observe(&mut self, seen: &TailObservation) -> bool {
        let TailObservation { ref name, stream, undeleted, first, tail, .. } = *seen;
        let (is_explicit, start) = match self.links.get_mut(name) {
            Some(link) if link.stream == stream && !link.is_outlived_by(seen) => {
                link.extend_to(seen);
                return true;
            }
            Some(link) if link.stream.is_none() => (link.is_explicit, link.acked.min(first)),
            Some(link) => (link.is_explicit, Seq(0)),
            None => {
                if stream.is_some() && !self.make_room() {
                    return false;
                }
                (false, first)
            }
        };
        self.end_link(name);
        if stream.is_some() || is_explicit {
            let settled = self.take_ended_link(stream);
            let acked =
                if undeleted.is_some() { start.max(seen.first_recent).max(settled) } else { start };
            let salts = seen.salts.within(acked.min(tail), tail);
            let (settled, offered) = (settled.min(acked), None);
            let link =
                StreamLink { stream, undeleted, is_explicit, acked, settled, tail, offered, salts };
            self.links.insert(name.clone(), link);
        }
        true
    }

    /// Removes the link to a life that has ended, and remembers how far it was settled.
    fn end_link(&mut self, name: &StreamName) {
        if let Some(StreamLink { stream: Some(id), settled, .. }) = self.links.remove(name)
            && settled > Seq(0)
        {
            self.ended_links.push_back((id, settled));
            self.ended_links.drain(..self.ended_links.len().saturating_sub(MAX_LINKS));
        }
    }

    /// How far the stream's last link was settled, as far as that is known.
    fn take_ended_link(&mut self, stream: Option<StreamId>) -> Seq {
        let place = self.ended_links.iter().position(|&(id, _)| Some(id) == stream);
        place.and_then(|place| self.ended_links.remove(place)).map_or(Seq(0), |(_, end)| end)
    }

    /// The streams whose cursors have moved since they were last settled.
    pub fn unsettled_streams(&self) -> impl Iterator<Item = &StreamName> {
        let is_unsettled = |link: &StreamLink| link.stream.is_some() && link.settled < link.acked;
        self.links.iter().filter(move |(_, link)| is_unsettled(link)).map(|(name, _)| name)
    }

    /// Takes an inspection that was sent after the link's last acknowledgement, in a cluster whose inspections name lives.
    pub fn settle(&mut self, seen: &TailObservation) {
        if let Some(link) = self.links.get_mut(&seen.name)
            && link.stream.is_some()
            && link.is_of_life(seen)
        {
            link.settled = link.acked;
        }
    }

    /// Like [`Self::observe`], for an inspection, which cannot say where the new records begin. So a link
    /// whose cursor the feed may still move back stays without its stream.
    pub fn observe_inspection(&mut self, seen: &TailObservation) {
        let awaits_feed = |link: &StreamLink| link.stream.is_none() && link.acked > Seq(0);
        match self.links.get_mut(&seen.name) {
            Some(link) if awaits_feed(link) && self.config.matches(&seen.name) => {
                link.tail = link.tail.max(seen.tail);
            }
            // Only the dispatcher finds out where a later life's link begins.
            Some(link) if link.is_outlived_by(seen) => {
                if link.stream == seen.stream {
                    link.extend_to(seen);
                }
            }
            _ => _ = self.observe(seen),
        }
    }

    /// Removes a link whose stream an inspection has shown to be deleted, and returns whether it did. The feed
    /// has yet to tell of any later stream of the name.
    pub fn remove_if_deleted(&mut self, seen: &TailObservation) -> bool {
        let is_deleted = |link: &StreamLink| {
            !link.is_explicit && link.stream.is_some() && link.stream != seen.stream
        };
        let has_ended = self.links.get(&seen.name).is_some_and(is_deleted);
        if has_ended {
            self.end_link(&seen.name);
        }
        has_ended
    }

    /// Links a stream at its tail, unless it is linked already. This needs no room, so that a backlog
    /// cannot refuse it.
    pub fn link_explicitly(&mut self, seen: &TailObservation) {
        let TailObservation { ref name, stream, undeleted, tail, .. } = *seen;
        let (acked, settled, salts) = (tail, tail, seen.salts.within(tail, tail));
        let at_tail =
            StreamLink { stream, undeleted, acked, settled, tail, salts, ..StreamLink::default() };
        self.links.entry(name.clone()).or_insert(at_tail).is_explicit = true;
    }

    /// Moves a cursor back to `seen.first`, and its tail to the stream's.
    pub fn rewind(&mut self, seen: &TailObservation) {
        if let Some(link) = self.links.get_mut(&seen.name).filter(|it| it.stream == seen.stream) {
            link.acked = link.acked.min(seen.first);
            link.settled = link.settled.min(link.acked);
            link.tail = link.tail.min(seen.tail);
            link.salts = seen.salts.within(link.acked.min(link.tail), link.tail);
        }
    }

    pub fn unlink(&mut self, name: &StreamName) {
        match self.links.get_mut(name) {
            Some(link) if self.config.matches(name) => link.is_explicit = false,
            _ => drop(self.links.remove(name)),
        }
    }

    /// Gives up the links that have been set aside. The feed then begins again, and so tells of all their records.
    pub fn forget_set_aside(&mut self) {
        if !self.set_aside.is_empty() {
            self.set_aside.clear();
            self.position = None;
        }
    }

    pub fn make_room(&mut self) -> bool {
        let excess = (self.links.len() + 1).saturating_sub(MAX_LINKS);
        let idle = self.links.extract_if(.., |_, link| !link.is_explicit && !link.is_pending());
        idle.take(excess).count() == excess
    }

    pub fn wake_id(&self) -> String {
        format!("w_{:016x}_{}", self.incarnation, self.generation)
    }

    pub fn is_current_wake(&self, wake_id: &str) -> bool {
        self.wake.is_some() && self.wake_id() == wake_id
    }

    /// Whose revocation ends the token of the current wake.
    pub fn wake_principal(&self) -> Option<&Principal> {
        self.wake.as_ref().and_then(|wake| wake.claimant.as_ref()).or(self.creator.as_ref())
    }

    /// Starts a new generation, which fences the worker of the last one.
    pub fn begin_wake(&mut self) {
        self.generation += 1;
        self.wake = Some(OpenWake::default());
        self.offer_tails();
    }

    pub fn offer_tails(&mut self) {
        self.links.values_mut().for_each(|link| link.offered = Some(link.tail));
    }

    /// The `streams` of a webhook or a claim.
    pub fn offered_streams(&self, era: Era) -> Value {
        self.links
            .iter()
            .filter_map(|(name, it)| Some(it.to_json(name, it.offered?, era)))
            .collect()
    }

    /// A worker may have read beyond the offered tail. That counts only if the link has a stream, since it
    /// could not tell that stream's successor otherwise. An offset of another stream acknowledges none of this one's records.
    pub fn acknowledge(&mut self, name: &StreamName, Offset { seq, tag }: Offset, era: Era) {
        let Some(link) = self.links.get_mut(name) else { return };
        let Some(offered) = link.offered else { return };
        let known = match link.stream {
            None => seq.min(offered),
            Some(_) if link.has_tag(tag, era) => seq,
            Some(_) => return,
        };
        link.acked = link.acked.max(known);
    }

    pub fn acknowledge_all_offered(&mut self) {
        for link in self.links.values_mut() {
            link.acked = link.acked.max(link.offered.unwrap_or_default());
        }
    }

    pub fn note_delivered(&mut self) {
        self.failures = 0;
        self.next_attempt_at = Timestamp::default();
        self.wake.iter_mut().for_each(|wake| wake.is_delivered = true);
    }

    /// Ends a wake that could not be delivered, and puts the next one off. `random` is any number.
    pub fn note_failure(&mut self, now: Timestamp, random: u64) {
        let pause = MIN_WAKE_RETRY_PAUSE.saturating_mul(2u32.saturating_pow(self.failures));
        let percent = 80 + (random % 41) as u32;
        let jittered = pause.min(MAX_WAKE_RETRY_PAUSE) * percent / 100;
        self.next_attempt_at = now + jittered.clamp(MIN_WAKE_RETRY_PAUSE, MAX_WAKE_RETRY_PAUSE);
        self.failures = self.failures.saturating_add(1);
        self.wake = None;
    }

    pub fn renew_lease(&mut self, now: Timestamp) {
        let ends_at = now + self.config.lease() + WAKE_LEASE_GRACE;
        self.wake.iter_mut().for_each(|wake| wake.lease_ends_at = Some(ends_at));
    }

    /// Gives a pull-wake an end, since its record may be trimmed, or read by a worker that then fails.
    pub fn await_claim(&mut self, now: Timestamp) {
        self.wake.iter_mut().for_each(|wake| wake.lease_ends_at = Some(now + UNCLAIMED_WAKE_LASTS));
    }

    /// A delivered wake without an end is an unclaimed one of an older release.
    pub fn expire_lease(&mut self, now: Timestamp) {
        self.wake.take_if(|wake| wake.lease_ends_at.map_or(wake.is_delivered, |end| end <= now));
    }

    /// The time until a lease runs out or a wake is due, if either lies ahead.
    pub fn next_deadline(&self, now: Timestamp) -> Option<Duration> {
        let deadline = match &self.wake {
            Some(wake) => wake.lease_ends_at,
            None => self.first_pending().map(|_| self.next_attempt_at),
        };
        deadline.map(|it| it.since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_that_names_no_creator_and_whose_dispatcher_has_a_nonce_is_still_read() {
        let stored = r#"{
            "incarnation": 16873288439726596848,
            "config": {"type": "pull-wake", "wake_stream": "a/w", "pattern": "a/s/*", "streams": [],
                "lease_ttl_ms": 600000, "description": null},
            "created_at": 1799181503853, "root_url": "http://localhost/v1/stream/__ds/", "tenant": 404,
            "dispatcher": {"node": 1, "nonce": 16208909494727718039},
            "position": "AQEA____________AQKlnMy8rjQAAK0DoGt3BlVp",
            "links": {"a/s/1": {"stream": {"node": 1, "serial": 24}, "is_explicit": false,
                "acked": 0, "tail": 1, "offered": 1}},
            "generation": 1,
            "wake": {"is_delivered": true, "holder": "w", "lease_ends_at": 1799182106274},
            "failures": 0, "next_attempt_at": 0
        }"#;
        let state: SubscriptionState = serde_json::from_str(stored).unwrap();
        assert!(state.dispatcher == Some(DispatcherId { node: NodeEpoch(1) }));
        assert!(state.is_current_wake(&format!("w_{:016x}_1", 16873288439726596848u64)));
        assert!(state.wake_principal().is_none());
        assert_eq!(state.first_pending().map(StreamName::as_str), Some("a/s/1"));
    }

    fn new_state() -> SubscriptionState {
        let stored = r#"{
            "incarnation": 1, "created_at": 0, "root_url": "", "tenant": 0, "links": {},
            "config": {"type": "pull-wake", "wake_stream": "w", "pattern": "s/*", "streams": [],
                "lease_ttl_ms": 600000},
            "generation": 0, "failures": 0, "next_attempt_at": 0
        }"#;
        serde_json::from_str(stored).unwrap()
    }

    #[test]
    fn an_offset_of_a_stream_that_was_never_seen_hides_no_records_of_the_next() {
        let mut state = new_state();
        let name = StreamName::new("named").unwrap();
        let seen = |stream, tail| TailObservation {
            undeleted: None,
            first_recent: Seq(0),
            salts: Salts::default(),
            name: name.clone(),
            stream,
            first: tail,
            tail,
        };
        state.link_explicitly(&seen(None, Seq(0)));
        state.begin_wake();
        state.acknowledge(&name, Seq(3).into(), Era(0));
        state.observe_inspection(&seen(None, Seq(0)));
        state.observe_inspection(&seen(Some(StreamId::default()), Seq(2)));
        assert_eq!(state.links[&name].acked..state.links[&name].tail, Seq(0)..Seq(2));
    }

    #[test]
    fn a_deleted_streams_offset_acknowledges_nothing_in_a_later_wake() {
        let mut state = new_state();
        let name = StreamName::new("s/1").unwrap();
        let offered = |state: &mut SubscriptionState, serial, tail| {
            let stream = Some(StreamId { serial, ..StreamId::default() });
            state.observe(&TailObservation {
                undeleted: None,
                first_recent: Seq(0),
                salts: Salts::default(),
                name: name.clone(),
                stream,
                first: Seq(0),
                tail,
            });
            state.begin_wake();
            state.offered_streams(Era(0))[0]["tail_offset"].as_str().unwrap().parse().unwrap()
        };
        let (old, new) = (offered(&mut state, 1, Seq(3)), offered(&mut state, 2, Seq(5)));
        state.acknowledge(&name, old, Era(0));
        assert_eq!(state.links[&name].acked, Seq(0));
        state.acknowledge(&name, new, Era(0));
        assert_eq!(state.links[&name].acked, Seq(5));
    }

    #[test]
    fn the_pause_after_a_failure_stays_within_its_bounds_whatever_the_jitter() {
        let now = Timestamp::default();
        for random in 0..100 {
            let mut state = new_state();
            for _ in 0..10 {
                state.note_failure(now, random);
                let pause = state.next_attempt_at.since(now);
                assert!(
                    (MIN_WAKE_RETRY_PAUSE..=MAX_WAKE_RETRY_PAUSE).contains(&pause),
                    "{pause:?}"
                );
            }
        }
    }

    #[test]
    fn an_inspection_hides_no_records_that_the_feed_has_yet_to_show() {
        let mut state = new_state();
        let name = StreamName::new("s/1").unwrap();
        let seen = |stream, first, tail| TailObservation {
            undeleted: None,
            first_recent: Seq(0),
            salts: Salts::default(),
            name: name.clone(),
            stream,
            first: Seq(first),
            tail: Seq(tail),
        };
        let pending = |state: &SubscriptionState| state.links[&name].acked..state.links[&name].tail;
        let id = Some(StreamId::default());
        state.link_explicitly(&seen(None, 3, 3));
        state.observe_inspection(&seen(id, 4, 4));
        assert_eq!(pending(&state), Seq(3)..Seq(4));
        state.observe(&seen(id, 1, 4));
        assert_eq!(pending(&state), Seq(1)..Seq(4));
    }
}
