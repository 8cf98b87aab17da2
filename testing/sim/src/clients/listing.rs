//! Listings. A page counts as an inspection of every stream in the range that it covers.

use freshet_checker::{Operation, Reply, Request, View};
use freshet_core::StreamName;
use freshet_core::listing::{ListPage, NameRange};

use super::calls::serve;
use super::{Workload, micros};
use crate::world::{dice, executor};

impl Workload {
    pub(super) async fn list(&self) {
        let Some(server) = self.cluster.any_server() else { return };
        let some_name = || self.streams[dice::below(self.streams.len())].name.clone();
        let mut prefix = some_name().to_string();
        prefix.truncate(dice::below(prefix.len() + 1));
        let names = NameRange { prefix, after: dice::percent(30).then(some_name) };
        let (start, limit) = (micros(executor::now()), dice::scale(1..50) as usize);
        let NameRange { prefix, after } = names.clone();
        let page =
            serve(server.process, async move { server.node.list(&prefix, after, limit).await });
        let page = executor::timeout(dice::millis(500..15_000), page).await;
        let Some(Some(Ok(ListPage { streams, next_after }))) = page else { return };

        let covers = |name: &StreamName| {
            names.contains(name.as_str()) && next_after.as_ref().is_none_or(|last| name <= last)
        };
        let is_sound = streams.is_sorted_by(|a, b| a.name < b.name)
            && streams.len() <= limit
            && streams.iter().all(|listed| covers(&listed.name));
        assert!(is_sound, "asked for {limit} of {names:?}, a node gave {streams:?}");
        for (number, stream) in self.streams.iter().enumerate().filter(|it| covers(&it.1.name)) {
            let reply = match streams.iter().find(|listed| listed.name == stream.name) {
                Some(listed) => Reply::Found(View {
                    first: Some(listed.first.0),
                    next: Some(listed.next.0),
                    closed: Some(listed.closed),
                    ..View::default()
                }),
                // A page does not say whether a missing stream is still kept for its forks.
                None if self.streams.iter().any(|fork| fork.source == Some(number)) => continue,
                None => Reply::NotFound,
            };
            let (stream, end) = (stream.name.as_str().into(), micros(executor::now()));
            let operation = Operation { stream, start, end, request: Request::Inspect, reply };
            self.clients.transcript.lock().operations.push(operation);
        }
    }
}
