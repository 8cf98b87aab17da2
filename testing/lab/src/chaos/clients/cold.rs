//! The many streams that are created before a run, with one record each, and then left alone.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use freshet_checker::{Mark, Micros, Operation, Reply, View};
use freshet_client::{Bodies, Client, ContentType, Create, Item, Op, StreamName};
use freshet_core::batch::Routes;
use freshet_load::scattered_name;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::wire::Wire;
use super::{Attempt, dialect, habits};

/// The word in a cold stream's name, by which the judge knows how the stream was used.
pub const COLD: &str = "cold";

const FIRST_MARK: Mark = 0;
const BATCH: u64 = 1_000;
const BATCHES_IN_FLIGHT: usize = 16;

#[derive(Clone)]
pub struct ColdStreams {
    family: Arc<str>,
    count: u64,
    created_by: Micros,
}

impl ColdStreams {
    pub async fn create(wire: &Wire, urls: &[String], label: &str, count: u64) -> Result<Self> {
        let client = Client::connect(urls.iter().cloned()).await?;
        let cold = Self { family: format!("{label}-{COLD}").into(), count, created_by: 0 };
        let batches = stream::iter((0..count).step_by(BATCH as usize)).map(|first| {
            let items = (first..count.min(first + BATCH)).map(|number| cold.item(number));
            let (client, items) = (client.clone(), Vec::from_iter(items));
            async move { client.batch(items).await.into_iter().try_for_each(|it| it.map(drop)) }
        });
        batches.buffer_unordered(BATCHES_IN_FLIGHT).try_collect::<()>().await?;
        Ok(Self { created_by: wire.now(), ..cold })
    }

    /// Wakes those of one shard, one at a time, until none is left.
    pub async fn wake(self, wire: Arc<Wire>, routes: Arc<Routes>, shard: usize, every: Duration) {
        sleep(every.mul_f64(rand::random())).await;
        let names = (0..self.count).map(|number| self.name(number));
        for name in names.filter(|name| routes.index_of(name) == Some(shard)) {
            // Only now does the stream matter to the history, which must hold its creation.
            let stream = Arc::<str>::from(name.as_str());
            let op = Operation {
                stream: stream.clone(),
                start: 0,
                end: self.created_by,
                request: habits::create(vec![FIRST_MARK]),
                reply: Reply::Found(View { next: Some(1), ..View::default() }),
            };
            wire.attempts.lock().push_back(Attempt { op, via: 0 });
            wire.launch(habits::wake(wire.clone(), stream));
            sleep(every).await;
        }
    }

    fn name(&self, number: u64) -> StreamName {
        StreamName::new(&scattered_name(&self.family, number)).expect("a plain name")
    }

    fn item(&self, number: u64) -> Item {
        let name = self.name(number);
        let bodies = Bodies::one(&dialect::record(name.as_str(), FIRST_MARK)).expect("it is small");
        let settings = ContentType::TEXT.into();
        Item { name, op: Op::Create(Create { settings, bodies, closed: false }) }
    }
}
