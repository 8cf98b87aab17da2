//! Chooses the node for a request: the stream's owner if it answers, and otherwise any that does. In a large cluster,
//! [thin calls](crate::thin_calls) go to a standby.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use freshet_core::batch::Routes;
use freshet_core::{LogPosition, StreamName};
use futures::future::select_ok;
use http::Method;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::node_client::NodeClient;
use crate::thin_calls::CallSizes;
use crate::{Config, Error, timing};

/// A cluster with fewer owners has too little load for [thin calls](crate::thin_calls) to matter.
const FEWEST_OWNERS_TO_SPARE: usize = 5;

pub struct OwnerRouter {
    view: Arc<Mutex<Arc<RoutingTable>>>,
    call_sizes: Mutex<CallSizes>,
    /// Decides which standby relays the thin calls. It is drawn again when that one fails.
    relay_draw: Arc<AtomicU32>,
    /// The task that refreshes the table. It is aborted when the router is dropped.
    _refreshing: JoinSet<Infallible>,
}

/// The nodes and the shards' owners, as some node last described them.
#[derive(Default)]
pub struct RoutingTable {
    config: Config,
    routes: Routes,
    /// The nodes that the client was given, then the other owners.
    nodes: Vec<(String, Arc<NodeClient>)>,
    /// How many of `nodes` the client was given.
    given: usize,
    /// For each shard, its owner's place in `nodes`.
    owners: Vec<Option<usize>>,
    /// The places of the given nodes that own nothing, if they are enough to relay the thin calls of all clients.
    relays: Vec<usize>,
}

impl OwnerRouter {
    pub async fn connect(urls: Vec<String>, config: &Config) -> Result<Self, Error> {
        let direct = config.direct;
        let nodes = Option::<Vec<_>>::from_iter(urls.into_iter().map(|url| node(url, config)));
        let nodes = nodes.filter(|nodes| !nodes.is_empty()).ok_or(Error::Url)?;
        let (routes, _) =
            select_ok(nodes.iter().map(|(_, link)| Box::pin(fetch_routes(link)))).await?;
        let given = RoutingTable {
            config: config.clone(),
            given: nodes.len(),
            nodes,
            ..RoutingTable::default()
        };
        let view = Arc::new(Mutex::new(Arc::new(if direct { given.with(routes) } else { given })));
        let mut refreshing = JoinSet::new();
        let relay_draw = Arc::new(AtomicU32::new(rand::random()));
        refreshing.spawn(refresh(view.clone(), relay_draw.clone(), direct));
        Ok(Self { view, call_sizes: Mutex::default(), relay_draw, _refreshing: refreshing })
    }

    pub fn view(&self) -> Arc<RoutingTable> {
        self.view.lock().clone()
    }

    /// The standby that is to relay a call of so many `items` and `bytes`, if any. It is used only while it keeps answering.
    /// Nodes fail together, and each silent one that is tried would cost all streams two more seconds.
    pub fn relay_for(&self, items: usize, bytes: usize) -> Option<Arc<NodeClient>> {
        let view = self.view();
        let relay = view.relay(self.relay_draw.load(Relaxed))?;
        (self.call_sizes.lock().add(items, bytes) && relay.has_just_answered())
            .then(|| relay.clone())
    }

    /// Draws another relay, since a call has not got through the last.
    pub fn change_relay(&self) {
        self.relay_draw.store(rand::random(), Relaxed);
    }
}

impl RoutingTable {
    /// Sorts `items` into one group for each owner, keeping their order within a group.
    pub fn group<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        name: impl Fn(&T) -> &StreamName,
    ) -> impl Iterator<Item = Vec<T>> {
        let mut groups = BTreeMap::<_, Vec<T>>::new();
        for item in items {
            groups.entry(self.owner(name(&item))).or_default().push(item);
        }
        groups.into_values()
    }

    /// The URL of the stream's owner, unless the client does not know it or may not use it.
    pub fn owner_url(&self, name: &StreamName) -> Option<&str> {
        Some(&self.nodes[self.owner(name)?].0)
    }

    /// Picks the node for a request about `name`. It avoids `failed` if any other node is
    /// answering.
    pub fn pick(&self, name: &StreamName, failed: Option<&Arc<NodeClient>>) -> Arc<NodeClient> {
        let fit = |link: &Arc<NodeClient>| {
            link.is_answering() && failed.is_none_or(|f| !Arc::ptr_eq(f, link))
        };
        match self.owner(name).map(|owner| &self.nodes[owner].1) {
            Some(owner) if fit(owner) => owner.clone(),
            None if failed.is_none() => self.any(fit),
            _ => self.survivor(fit),
        }
    }

    /// The first of the relays that answers, from a place among the given nodes on. So it stays while the owners change.
    fn relay(&self, draw: u32) -> Option<&Arc<NodeClient>> {
        let first = self.relays.partition_point(|&place| place < draw as usize % self.given);
        let (before, from) = self.relays.split_at(first);
        from.iter().chain(before).map(|&place| &self.nodes[place].1).find(|it| it.is_answering())
    }

    /// Like [`Self::any`], but prefers the nodes that have just answered. Nodes fail together, as a
    /// zone does, and each silent one that is tried costs a call two more seconds.
    fn survivor(&self, fit: impl Fn(&Arc<NodeClient>) -> bool) -> Arc<NodeClient> {
        let survivors = self.links().filter(|link| fit(link) && link.has_just_answered());
        survivors.choose(&mut rand::rng()).cloned().unwrap_or_else(|| self.any(fit))
    }

    /// The position in the cluster's command log as of which the owners are known.
    pub fn position(&self) -> LogPosition {
        self.routes.position
    }

    fn owner(&self, name: &StreamName) -> Option<usize> {
        self.owners[self.routes.index_of(name)?]
    }

    fn links(&self) -> impl Iterator<Item = &Arc<NodeClient>> {
        self.nodes.iter().map(|(_, link)| link)
    }

    /// Picks a random node, if possible one that is `fit`. It prefers the nodes that the client was
    /// given, since the others may be out of its reach.
    pub fn any(&self, fit: impl Fn(&Arc<NodeClient>) -> bool) -> Arc<NodeClient> {
        let rng = &mut rand::rng();
        let link = (self.links().take(self.given).filter(|link| fit(link)).choose(rng))
            .or_else(|| self.links().filter(|link| fit(link)).choose(rng))
            .or_else(|| self.links().filter(|link| link.is_answering()).choose(rng))
            .or_else(|| self.links().take(self.given).choose(rng));
        link.expect("a client is given at least one node").clone()
    }

    /// Builds the table for new routes, keeping the connections that are still needed.
    fn with(&self, routes: Routes) -> Self {
        let mut nodes = self.nodes[..self.given].to_vec();
        let is_same_cluster = routes.cluster == self.routes.cluster;
        let mut place = |url: &String| {
            nodes.iter().position(|(known, _)| known == url).or_else(|| {
                let kept = self.nodes.iter().find(|(known, _)| is_same_cluster && known == url);
                nodes.push(kept.cloned().or_else(|| self.advertised(url, &routes.cluster))?);
                Some(nodes.len() - 1)
            })
        };
        let owners = Vec::from_iter(routes.shards.iter().map(|shard| place(shard.url.as_ref()?)));
        let writers = BTreeSet::from_iter(owners.iter().flatten());
        let mut relays = Vec::from_iter((0..self.given).filter(|place| !writers.contains(place)));
        if !(FEWEST_OWNERS_TO_SPARE..=relays.len()).contains(&writers.len()) {
            relays.clear();
        }
        Self { config: self.config.clone(), routes, nodes, given: self.given, owners, relays }
    }

    /// The node at a URL from the map of `cluster`, unless it is unsafe to go there.
    fn advertised(&self, url: &str, cluster: &str) -> Option<(String, Arc<NodeClient>)> {
        let link = NodeClient::new(url, &self.config)?.of_cluster(cluster)?;
        let given = || self.links().take(self.given);
        // Nodes behind a proxy that ends TLS may advertise plain URLs, which would expose the token.
        let exposes_token = !link.is_encrypted() && given().any(|it| it.is_encrypted());
        // A remote node's loopback address would lead to whatever runs on the client's machine.
        let is_astray = link.is_on_loopback() && !given().any(|it| it.is_on_loopback());
        let is_safe = !(cluster.is_empty() || exposes_token || is_astray);
        is_safe.then(|| (url.to_owned(), Arc::new(link)))
    }

    /// Whether `routes` replace this table's. Only a node that the client was given answers for
    /// another cluster, as it does after a rebuild or a restore.
    fn is_outdated_by(&self, routes: &Routes) -> bool {
        let is_of_another_cluster =
            !routes.cluster.is_empty() && routes.cluster != self.routes.cluster;
        is_of_another_cluster || routes.position > self.routes.position
    }
}

fn node(url: String, config: &Config) -> Option<(String, Arc<NodeClient>)> {
    NodeClient::new(&url, config).map(|link| (url, Arc::new(link)))
}

async fn fetch_routes(link: &NodeClient) -> Result<Routes, Error> {
    let ask = || link.call(Method::GET, "/v1/map", Bytes::new(), None);
    let asked_at = Instant::now();
    let mut answer = ask().await;
    // A proxy without HTTP/2 hangs up at once. A silent node is not worth a second wait.
    if answer.is_err()
        && asked_at.elapsed() < timing::CONNECT_TIMEOUT
        && link.fall_back_to_http1().await
    {
        answer = ask().await;
    }
    let body = match answer.map_err(|failure| failure.error) {
        // A token for only some streams is not shown the map, and any node relays for it.
        Err(Error::Rejected { status: 403, .. }) => return Ok(Routes::default()),
        body => body?,
    };
    serde_json::from_slice(&body).map_err(|error| link.mark_unreachable(error).error)
}

/// Keeps the routing table current, and probes the nodes that have failed and the relay, so that no call has to.
async fn refresh(
    shared: Arc<Mutex<Arc<RoutingTable>>>,
    relay_draw: Arc<AtomicU32>,
    direct: bool,
) -> Infallible {
    let mut probes = JoinSet::new();
    loop {
        sleep(timing::REFRESH_ROUTES_EVERY).await;
        let view = shared.lock().clone();
        while probes.try_join_next().is_some() {}
        if probes.is_empty() {
            let relay = view.relay(relay_draw.load(Relaxed)).filter(|it| !it.has_just_answered());
            for link in view.links().filter(|link| !link.is_answering()).chain(relay) {
                let link = link.clone();
                probes.spawn(async move { drop(fetch_routes(&link).await) });
            }
        }
        if direct
            && let Ok(routes) = fetch_routes(&view.survivor(|link| link.is_answering())).await
            && view.is_outdated_by(&routes)
        {
            *shared.lock() = Arc::new(view.with(routes));
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::batch::ShardRoute;

    use super::*;

    #[test]
    fn a_request_goes_to_the_owner_unless_that_has_failed() {
        let nodes = Vec::from_iter(node("http://balancer".into(), &Config::default()));
        let shards = vec![ShardRoute { start: 0, url: Some("http://owner:4437".into()) }];
        let given = RoutingTable { given: 1, nodes, ..RoutingTable::default() };
        let view = given.with(Routes { cluster: "a".into(), shards, ..Routes::default() });
        let [(_, balancer), (_, owner)] = &view.nodes[..] else { panic!("two nodes") };
        let name = StreamName::new("s").unwrap();

        assert!(Arc::ptr_eq(&view.pick(&name, None), owner));
        assert!(Arc::ptr_eq(&view.pick(&name, Some(owner)), balancer));
        owner.mark_unreachable("refused");
        let refreshed = view.with(view.routes.clone());
        assert!(Arc::ptr_eq(&refreshed.pick(&name, None), balancer));
    }

    /// A router that was given so many `nodes`, of which the first are `owners`.
    fn router(nodes: usize, owners: u64) -> OwnerRouter {
        let url = |number| format!("http://node{number}");
        let given =
            Vec::from_iter((0..nodes as u64).filter_map(|it| node(url(it), &Config::default())));
        let shards =
            Vec::from_iter((0..owners).map(|start| ShardRoute { start, url: Some(url(start)) }));
        let routes = Routes { cluster: "a".into(), shards, ..Routes::default() };
        let view =
            RoutingTable { given: nodes, nodes: given, ..RoutingTable::default() }.with(routes);
        OwnerRouter {
            view: Arc::new(Mutex::new(Arc::new(view))),
            call_sizes: Mutex::default(),
            relay_draw: Arc::default(),
            _refreshing: JoinSet::new(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn thin_calls_go_to_one_standby_if_the_client_knows_as_many_as_there_are_owners() {
        let place_of = |router: &OwnerRouter, items| {
            let last = Vec::from_iter((0..100).map(|_| router.relay_for(items, 0))).pop()??;
            router.view().links().position(|link| Arc::ptr_eq(link, &last))
        };
        let answering = |router: OwnerRouter| {
            router.view().links().for_each(|link| link.note_answer());
            router
        };
        let large = answering(router(20, 7));
        assert_eq!([1, 100, 1].map(|items| place_of(&large, items)), [Some(7), None, Some(7)]);
        large.view().nodes[7].1.mark_unreachable("refused");
        assert_eq!(place_of(&large, 1), Some(8));
        sleep(timing::JUST_ANSWERED_WITHIN).await;
        assert_eq!(place_of(&large, 1), None);
        assert_eq!([router(20, 4), router(13, 7)].map(|it| place_of(&answering(it), 1)), [None; 2]);
    }

    #[test]
    fn a_loopback_url_in_the_map_is_followed_only_if_the_cluster_was_reached_on_loopback() {
        let is_followed = |given: &str, url: &str| {
            let nodes = Vec::from_iter(node(given.into(), &Config::default()));
            let shards = vec![ShardRoute { start: 0, url: Some(url.into()) }];
            let routes = Routes { cluster: "a".into(), shards, ..Routes::default() };
            let view = RoutingTable { given: 1, nodes, ..RoutingTable::default() }.with(routes);
            view.owner_url(&StreamName::new("s").unwrap()).is_some()
        };
        for host in ["127.0.0.1", "[::1]", "0.0.0.0", "localhost"] {
            let url = format!("http://{host}:4437");
            assert!(!is_followed("http://remote:4437", &url), "{url}");
            assert!(is_followed("http://127.0.0.1:4000", &url), "{url}");
        }
    }

    #[test]
    fn after_a_failure_a_node_that_has_just_answered_is_tried_before_unknown_ones() {
        let urls = (0..30).map(|number| format!("http://node{number}"));
        let nodes = Vec::from_iter(urls.filter_map(|url| node(url, &Config::default())));
        let view = RoutingTable { given: nodes.len(), nodes, ..RoutingTable::default() };
        let [(_, failed), (_, survivor), ..] = &view.nodes[..] else { panic!("many nodes") };
        let name = StreamName::new("s").unwrap();
        survivor.note_answer();

        assert!((0..20).all(|_| Arc::ptr_eq(&view.pick(&name, Some(failed)), survivor)));
        assert!(!(0..20).all(|_| Arc::ptr_eq(&view.pick(&name, None), survivor)));
    }
}
