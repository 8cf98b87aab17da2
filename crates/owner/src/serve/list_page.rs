//! Turns the heads that the [lister](super::lister) finds into an owner's part of a page, of a listing or of a view.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT};
use freshet_core::stream::fork::is_made_up;
use freshet_core::stream::{ClockSteps, Context, KeptStream, Origin, StreamHead, end_of_undo};
use freshet_core::undo::DeletedStream;
use freshet_core::view::{MAX_ORDERED, StreamDetails, View, keep_newest};
use freshet_core::{HashRange, StreamName, Timestamp};
use freshet_membership::context::NodeContext;
use freshet_peer::waits::CallWaits;
use freshet_peer::wire::{ListRequest, ListResponse, ViewDetails};
use freshet_storage::lsm::ListScan;

/// An owner returns twice its expected share of a page, plus this many streams in case it has more.
const SPARE_STREAMS: usize = 16;

pub(super) struct PageBuilder {
    prefix: String,
    with_soft_deleted: bool,
    view: Option<View>,
    limit: usize,
    page: ListPage,
    /// The streams that seem to have expired, or whose oldest records do.
    expired: BTreeSet<StreamName>,
    details: BTreeMap<StreamName, StreamDetails>,
    /// The streams so far, also those that the view does not show.
    count: usize,
}

impl PageBuilder {
    pub fn new(request: &ListRequest, view: Option<View>) -> Self {
        let whole = request.limit.clamp(1, MAX_LIMIT);
        let share: f64 = request.hashes.iter().copied().map(HashRange::share).sum();
        let limit = match view {
            // This owner may have all of the newest streams, and there is no next page for the rest.
            Some(View { is_ordered: true, .. }) => whole,
            _ => whole.min((2.0 * whole as f64 * share) as usize + SPARE_STREAMS),
        };
        Self {
            prefix: request.names.prefix.clone(),
            with_soft_deleted: request.with_soft_deleted,
            view,
            limit,
            page: ListPage::default(),
            expired: BTreeSet::new(),
            details: BTreeMap::new(),
            count: 0,
        }
    }

    /// Adds a scan's streams. Returns the name after which to scan next, if the page needs more.
    pub fn add(
        &mut self,
        ListScan { heads, through }: ListScan,
        context: &NodeContext,
    ) -> Option<StreamName> {
        let (now, skipped) = context.clock.now_and_skipped();
        let (stops, jumps) = (context.clock.stops(), context.clock.jumps());
        let moment = Context {
            now,
            steps: ClockSteps { skipped, stops: &stops, jumps: &jumps },
            clock_lag: context.clock.largest_lag(),
            undo: context.map_watcher.peek(|map| map.undo_horizon()),
            ..Context::default()
        };
        let mut streams = Vec::new();
        for (name, mut head) in heads {
            if let Some(view) = self.view.filter(|view| view.of_deleted) {
                streams.extend(self.add_deleted(name, &head, view.since, &moment));
                continue;
            }
            // An erasure takes whole segments, and no deleted stream beside those stands in its way. But `chat:42:`
            // can only mean the names that begin with it, so their erasure must not seem to succeed.
            if self.with_soft_deleted
                && head.is_free()
                && (name.is_within(&self.prefix) || !self.prefix.ends_with(char::is_alphanumeric))
                && let Some(kept) = head.kept_streams().last()
            {
                head = StreamHead::of_kept(kept).unwrap_or_default();
            }
            let is_wanted = self.with_soft_deleted || !head.is_soft_deleted();
            let Some(info) = head.stored_info(Default::default()).filter(|_| is_wanted) else {
                continue;
            };
            self.count += 1;
            let listed = ListedStream::new(name, info, head.activity());
            if self.view.is_some_and(|view| !view.shows(&self.prefix, &listed)) {
                continue;
            }
            if head.next_deadline().is_some_and(|deadline| deadline <= now) {
                self.expired.insert(listed.name.clone());
            }
            if let Some(view) = self.view {
                let meta = head.annotations.and_then(|it| it.meta).filter(|_| view.with_meta);
                self.details.insert(
                    listed.name.clone(),
                    StreamDetails { id: head.id, meta, deleted: Vec::new() },
                );
            }
            streams.push(listed);
        }
        if !self.view.is_some_and(|view| view.is_ordered) {
            self.page.absorb(ListPage { streams, next_after: through }, self.limit);
            return None;
        }
        self.page.streams.extend(streams);
        keep_newest(&mut self.page.streams, self.limit, |name| self.expired.contains(name));
        through.filter(|_| self.count <= MAX_ORDERED)
    }

    /// Notes the name's streams that were deleted `since` then and can be brought back, and gives the name's place in the
    /// page. A name is also listed, without such a stream, if its last deletion was since then and has left nothing.
    fn add_deleted(
        &mut self,
        name: StreamName,
        head: &StreamHead,
        since: Timestamp,
        moment: &Context,
    ) -> Option<ListedStream> {
        let mut deleted = Vec::new();
        let history = head.deletion_history();
        let first_of = |id| history.first_of(id, since);
        let mut kept = Vec::from_iter(head.kept_streams().iter().filter(|it| it.deleted >= since));
        if since > Timestamp(0) {
            kept.sort_by_key(|it| first_of(it.id));
        }
        // Whether an undo of the deletions since then would have chosen the name's present stream before this one.
        let comes_after_present = |kept: &KeptStream| match history.first_of(head.id, Timestamp(0))
        {
            Some(_) => first_of(head.id).is_some_and(|first| Some(first) <= first_of(kept.id)),
            None => head.changed < kept.deleted,
        };
        for kept in kept {
            let end = end_of_undo(kept, moment);
            if moment.now < end
                && moment.undo.lets_return(kept)
                && let Ok(own) = StreamHead::of_kept(kept)
            {
                deleted.push(DeletedStream {
                    name: name.clone(),
                    id: kept.id.to_string(),
                    deleted_ms: kept.deleted,
                    kept_until_ms: end,
                    by: kept.by.clone(),
                    first: own.first,
                    next: own.next,
                    in_use: !head.is_free(),
                    other_undeleted_ms: head.undeleted().filter(|_| comes_after_present(kept)),
                });
            }
        }
        let has_gone = head.is_deleted() && !is_made_up(head.id) && head.changed >= since;
        if deleted.is_empty() && !has_gone {
            return None;
        }
        self.details.insert(name.clone(), StreamDetails { id: head.id, meta: None, deleted });
        // Nothing but the name is used of this.
        let origin = Origin::Created { settings: <_>::default(), cleared: <_>::default() };
        let blank = StreamHead { origin, ..StreamHead::default() };
        Some(ListedStream::new(name, blank.info(Default::default())?, blank.activity()))
    }

    /// The response, and about the memory that it takes.
    pub fn finish(mut self) -> (ListResponse, usize) {
        let names = || self.page.streams.iter().map(|stream| &stream.name);
        let expired = names().filter_map(|name| self.expired.take(name)).collect();
        let streams = Vec::from_iter(names().filter_map(|name| self.details.remove(name)));
        let meta_bytes: usize =
            streams.iter().flat_map(|it| &it.meta).map(|it| it.as_str().len()).sum();
        let count =
            self.page.streams.len() + streams.iter().map(|it| it.deleted.len()).sum::<usize>();
        let bytes = count * ListRequest::BYTES_PER_STREAM + meta_bytes;
        let view = self.view.map(|_| ViewDetails { streams, count: self.count });
        (ListResponse { page: self.page, expired, waits: CallWaits::default(), view }, bytes)
    }
}
