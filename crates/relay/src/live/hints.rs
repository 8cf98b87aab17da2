//! The node's one feed of hints, and the table of the views that it marks. The feed is open only while there are views.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use freshet_core::NameHash;
use freshet_core::feed::FeedError;
use freshet_core::listing::Stem;
use freshet_core::stream::Refusal;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::FEED_CHECK_INTERVAL;
use freshet_peer::watched_stems::{StemUpdate, hash_of_stem};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::marks::ViewMarks;
use crate::feed::{Feed, FeedClient, FeedPage};

/// The hash of a view's deepest stem, and a number of its own.
pub(super) type ViewKey = (NameHash, u64);

pub(crate) struct ViewHints {
    context: Arc<NodeContext>,
    feeds: Arc<FeedClient>,
    table: Mutex<ViewTable>,
    has_news: Notify,
}

#[derive(Default)]
struct ViewTable {
    views: BTreeMap<ViewKey, Arc<ViewMarks>>,
    next_number: u64,
    /// The views whose stems the feed has yet to be given.
    arrived: BTreeSet<ViewKey>,
    /// The stems that the feed has been given, and that may have lost their last view since.
    left: BTreeSet<NameHash>,
}

/// The views that are armed once no poll before `serial` is open.
struct ArmingRound {
    views: BTreeSet<ViewKey>,
    serial: u64,
}

impl ViewTable {
    fn under(&self, stem: NameHash) -> impl Iterator<Item = &Arc<ViewMarks>> {
        self.views.range((stem, 0)..=(stem, u64::MAX)).map(|(_, view)| view)
    }
}

impl ViewHints {
    pub fn new(context: Arc<NodeContext>, feeds: Arc<FeedClient>) -> Arc<Self> {
        Arc::new(Self { context, feeds, table: Mutex::default(), has_news: Notify::new() })
    }

    pub(super) fn add(&self, view: Arc<ViewMarks>) -> ViewKey {
        let stem = hash_of_stem(self.context.identity.seed, view.query.stem());
        let mut table = self.table.lock();
        table.next_number += 1;
        let key = (stem, table.next_number);
        table.views.insert(key, view);
        table.arrived.insert(key);
        self.has_news.notify_one();
        key
    }

    pub(super) fn remove(&self, key: ViewKey) {
        let mut table = self.table.lock();
        if table.views.remove(&key).is_some() && !table.arrived.remove(&key) {
            table.left.insert(key.0);
        }
    }

    pub fn count(&self) -> usize {
        self.table.lock().views.len()
    }

    pub async fn run_forever(self: Arc<Self>) -> Infallible {
        loop {
            while self.count() == 0 {
                self.has_news.notified().await;
            }
            let followed = match Feed::of_hints(self.feeds.clone()).await {
                Ok(feed) => self.follow(feed).await,
                Err(FeedError::Refused(damage @ Refusal::Damaged(_))) => Err(damage),
                Err(_) => {
                    self.context.host.sleep(FEED_CHECK_INTERVAL).await;
                    continue;
                }
            };
            // The next feed begins later than this one has ended, so no view may outlast it.
            if let Err(refusal) = followed {
                let mut table = self.table.lock();
                std::mem::take(&mut table.views).values().for_each(|it| it.fail(refusal.clone()));
                table.arrived.clear();
            }
        }
    }

    /// Marks and arms views, until there are none.
    async fn follow(&self, mut feed: Feed) -> Result<(), Refusal> {
        let mut round: Option<ArmingRound> = None;
        loop {
            if let Some(ended) = round.take_if(|it| !feed.has_poll_before(it.serial)) {
                let table = self.table.lock();
                ended
                    .views
                    .iter()
                    .filter_map(|key| table.views.get(key))
                    .for_each(|it| it.mark_all());
            }
            if round.is_none() {
                let Some((views, update)) = self.take_news() else { return Ok(()) };
                let serial = feed.watch(update);
                if !views.is_empty() {
                    round = Some(ArmingRound { views, serial });
                    continue;
                }
            }
            // A poll that is given up brings no page.
            let look_again = round.as_ref().map(|_| self.context.host.sleep(FEED_CHECK_INTERVAL));
            tokio::select! {
                biased;
                page = feed.next() => self.mark(page?),
                () = self.has_news.notified(), if round.is_none() => {}
                Some(()) = OptionFuture::from(look_again) => {}
            }
        }
    }

    /// The views that have arrived, and the change to the feed's stems. `None` if there are no views at all.
    fn take_news(&self) -> Option<(BTreeSet<ViewKey>, StemUpdate)> {
        let mut table = self.table.lock();
        let (arrived, left) = (std::mem::take(&mut table.arrived), std::mem::take(&mut table.left));
        let update = StemUpdate {
            added: arrived.iter().map(|&(stem, _)| stem).collect(),
            removed: left.into_iter().filter(|&stem| table.under(stem).next().is_none()).collect(),
        };
        (!table.views.is_empty()).then_some((arrived, update))
    }

    fn mark(&self, page: FeedPage) {
        let table = self.table.lock();
        if page.has_forgotten_deletions {
            table.views.values().filter(|view| view.is_armed()).for_each(|view| view.mark_all());
        }
        for change in &page.changes {
            for stem in Stem::all_of(change.name.as_str()) {
                let views = table.under(hash_of_stem(self.context.identity.seed, stem));
                views.for_each(|view| view.mark(&change.name));
            }
        }
    }
}
