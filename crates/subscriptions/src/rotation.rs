//! Lets pending streams take turns in a state that has no room for all of them.
//!
//! Links that workers leave pending would keep every other stream out. So they are *set aside*: they leave the state, and
//! stay in the earlier record that has them, which is not trimmed meanwhile. A link comes back unchanged, in its turn or
//! just before the feed's next change of its stream is applied. The cluster must have version 4.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::stream::Refusal;
use freshet_core::{Seq, StreamName};

use super::state::{MAX_LINKS, SetAsideLinks, StreamLink, SubscriptionState};
use super::store::StateStream;

/// The most links that are set aside. A step that applies changes reads all of their records.
const MAX_SET_ASIDE: usize = 64 * MAX_LINKS;
/// The room that one turn gives to the links that have been set aside, and again to the feed.
const LINKS_PER_TURN: usize = MAX_LINKS / 2;

/// A link that has been set aside, and where it is.
struct StoredLink {
    record: Seq,
    place: u16,
    link: StreamLink,
}

/// Some of the links that have been set aside.
#[derive(Default)]
pub struct FoundLinks(BTreeMap<StreamName, StoredLink>);

impl FoundLinks {
    /// Finds the links to these streams. Gives `None` if a record with such links is lost.
    pub async fn of(
        names: &BTreeSet<StreamName>,
        store: StateStream<'_>,
        state: &SubscriptionState,
    ) -> Result<Option<Self>, Refusal> {
        Self::first(names.len(), |name| names.contains(name), store, state).await
    }

    /// Finds up to `count` of the links that are `wanted`, beginning with those that have waited longest.
    async fn first(
        count: usize,
        is_wanted: impl Fn(&StreamName) -> bool,
        store: StateStream<'_>,
        state: &SubscriptionState,
    ) -> Result<Option<Self>, Refusal> {
        let mut found = BTreeMap::new();
        for &SetAsideLinks { record, ref places } in &state.set_aside {
            if found.len() == count {
                break;
            }
            let Some(earlier) = store.earlier_state(record).await? else { return Ok(None) };
            for (place, (name, link)) in (0..).zip(earlier.links) {
                if found.len() < count && places.contains(&place) && is_wanted(&name) {
                    found.entry(name).or_insert(StoredLink { record, place, link });
                }
            }
        }
        Ok(Some(Self(found)))
    }

    /// Puts the stream's link back into the state, if it is among these. Returns false if there is no room for it.
    pub fn bring_back(&mut self, name: &StreamName, state: &mut SubscriptionState) -> bool {
        if self.0.contains_key(name) && !state.links.contains_key(name) && !state.make_room() {
            return false;
        }
        let Some(StoredLink { record, place, link }) = self.0.remove(name) else { return true };
        state.set_aside.retain_mut(|it| {
            it.places.retain(|&own| (it.record, own) != (record, place));
            !it.places.is_empty()
        });
        // The stream has a link already only if it has been named explicitly meanwhile.
        let present = state.links.entry(name.clone()).or_default();
        if present.stream.is_none() {
            *present = StreamLink { is_explicit: present.is_explicit, offered: None, ..link };
        } else if present.stream == link.stream {
            present.acked = present.acked.min(link.acked);
            present.settled = present.settled.min(link.settled);
        }
        true
    }
}

/// Whether a wake has offered records of the link that are still pending.
fn is_passed_over(link: &StreamLink) -> bool {
    link.offered.is_some_and(|offered| offered > link.acked)
}

/// Whether only links that have been passed over keep a further one out of the state.
pub fn is_stuck(state: &SubscriptionState) -> bool {
    state.links.len() >= MAX_LINKS
        && state.links.values().all(|link| link.is_explicit || is_passed_over(link))
}

/// Whether the next wake may have to give links their turn, which only the dispatcher does.
pub fn may_be_due(state: &SubscriptionState) -> bool {
    state.wake.is_none() && (!state.set_aside.is_empty() || is_stuck(state))
}

/// Brings back the links whose turn it is, and leaves room for the feed too if that `is_starved`. The state's links must be
/// those of its `record`. Returns false if a record with links is lost.
pub async fn take_turn(
    state: &mut SubscriptionState,
    record: Seq,
    is_starved: bool,
    store: StateStream<'_>,
) -> Result<bool, Refusal> {
    let Some(mut due) = FoundLinks::first(LINKS_PER_TURN, |_| true, store, state).await? else {
        return Ok(false);
    };
    let waiting = state.set_aside.iter().map(|it| it.places.len()).sum::<usize>();
    let for_feed = if is_starved && waiting < MAX_SET_ASIDE { LINKS_PER_TURN } else { 0 };
    let staying = state.links.values().filter(|it| it.is_explicit || it.is_pending()).count();
    set_aside(state, record, (staying + due.0.len() + for_feed).saturating_sub(MAX_LINKS));
    for name in Vec::from_iter(due.0.keys().cloned()) {
        due.bring_back(&name, state);
    }
    Ok(true)
}

/// Sets up to `count` pending links aside, and first those that have been passed over.
fn set_aside(state: &mut SubscriptionState, record: Seq, count: usize) {
    let may_leave = |link: &StreamLink| !link.is_explicit && link.stream.is_some();
    let pending = (0..).zip(&state.links).filter(|(_, (_, it))| may_leave(it) && it.is_pending());
    let mut chosen = Vec::from_iter(pending);
    chosen.sort_by_key(|(_, (_, link))| !is_passed_over(link));
    let (places, names): (Vec<u16>, Vec<StreamName>) =
        chosen.into_iter().take(count).map(|(place, (name, _))| (place, name.clone())).unzip();
    for name in &names {
        state.links.remove(name);
    }
    if !places.is_empty() {
        state.set_aside.push_back(SetAsideLinks { record, places });
    }
}
