//! What the tests of feed share with other tests.

use std::collections::BTreeMap;

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::feed::{FeedError, FeedQuery, FeedStart, StreamChange};
use freshet_node::{Feed, Node};

use crate::soon;

pub const PREFIX: &str = "streams/";

pub async fn open(node: &Node, from: impl Into<FeedStart>) -> Feed {
    let query = FeedQuery { prefix: PREFIX.to_owned(), with_records: true };
    node.streams(Tenant::DEFAULT).feed(query, from.into()).await.unwrap()
}

/// What a feed gives until it is up to date.
#[derive(Default)]
pub struct CatchUp {
    pub changes: Vec<StreamChange>,
    pub has_forgotten_deletions: bool,
    pub position: String,
}

pub async fn catch_up(node: &Node, from: impl Into<FeedStart>) -> CatchUp {
    let mut feed = open(node, from).await;
    let mut got = CatchUp::default();
    while !feed.is_up_to_date() {
        let page = soon(feed.next()).await.unwrap();
        got.has_forgotten_deletions |= page.has_forgotten_deletions;
        got.changes.extend(page.changes);
    }
    CatchUp { position: feed.position(), ..got }
}

impl CatchUp {
    /// Each stream's records, or "deleted".
    pub fn summary(&self) -> BTreeMap<StreamName, String> {
        let mut streams = BTreeMap::<_, String>::new();
        for change in &self.changes {
            let text = streams.entry(change.name.clone()).or_default();
            text.extend(change.bodies().map(String::from_utf8_lossy));
            if change.deleted {
                *text = "deleted".to_owned();
            }
        }
        streams
    }
}

/// The position of a feed that has caught up.
pub async fn last_position(node: &Node) -> String {
    catch_up(node, FeedStart::Start).await.position
}

pub async fn refuses_position(node: &Node, position: &str) -> bool {
    let query = FeedQuery { prefix: PREFIX.to_owned(), with_records: true };
    let feed = node.streams(Tenant::DEFAULT).feed(query, position.to_owned().into()).await;
    matches!(feed, Err(FeedError::BadPosition))
}
