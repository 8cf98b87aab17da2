//! Tails many streams with a request per owner, and resumes each at its position after a failure.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_core::batch::{self, Delivery, Follow, MAX_ITEMS};
use freshet_core::stream::{Chunk, Refusal, Start};
use freshet_core::{StreamId, StreamName};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::Method;

use crate::link::{Body, Link};
use crate::retry::Backoff;
use crate::{Client, Error};

type News = (StreamName, Result<Chunk, Error>);

impl Client {
    /// Tails each stream from its own position. A stream's first chunk comes at once, perhaps with
    /// no records; its last is a final chunk or an error. The tail ends when every stream has.
    ///
    /// No record is repeated or missed when a node fails. Nothing is read while nobody polls.
    pub fn tail(
        &self,
        streams: impl IntoIterator<Item = (StreamName, Start)>,
    ) -> BoxStream<'static, News> {
        let place = |(name, from)| Place { follow: Follow { name, from }, id: None, ended: false };
        let mut tails = Vec::new();
        for group in self.router.view().group(streams.into_iter().map(place), |p| &p.follow.name) {
            for places in group.chunks(MAX_ITEMS) {
                let next = |mut tail: Tail| async { Some((tail.next().await?, tail)) };
                tails.push(stream::unfold(Tail::new(self.clone(), places.to_vec()), next).boxed());
            }
        }
        stream::select_all(tails).boxed()
    }
}

/// How far one stream has been read.
#[derive(Clone)]
struct Place {
    follow: Follow,
    id: Option<StreamId>,
    ended: bool,
}

impl Place {
    /// Takes in what a node said, and returns what of it is news.
    fn advance(&mut self, said: Result<Chunk, Error>) -> Option<Result<Chunk, Error>> {
        // The position may have been taken to a later stream of the same name.
        let replaced = self.id.is_some_and(|id| match &said {
            Ok(chunk) => chunk.info.id != id,
            Err(error) => matches!(error, Error::Refused(Refusal::BeyondTail { .. })),
        });
        let said = if replaced { Err(Refusal::NotFound.into()) } else { said };
        self.ended = said.as_ref().map_or(true, Chunk::is_final);
        if let Ok(chunk) = &said {
            self.follow.from = Start::At(chunk.end());
            if self.id.replace(chunk.info.id).is_some() && chunk.spans.is_empty() && !self.ended {
                return None;
            }
        }
        Some(said)
    }
}

/// The streams that share one request.
struct Tail {
    client: Client,
    places: Vec<Place>,
    unended: usize,
    feed: Option<Feed>,
    /// The node that was last asked.
    link: Option<Arc<Link>>,
    /// Present from a failure until the next news.
    backoff: Option<Backoff>,
    last_words: VecDeque<News>,
}

impl Tail {
    fn new(client: Client, places: Vec<Place>) -> Self {
        let (unended, last_words) = (places.len(), VecDeque::new());
        Self { client, places, unended, feed: None, link: None, backoff: None, last_words }
    }

    async fn next(&mut self) -> Option<News> {
        while self.unended > 0 {
            match self.step().await {
                Ok(None) => {}
                Ok(news) => return news,
                Err(error) => self.recover(error).await,
            }
        }
        self.last_words.pop_front()
    }

    async fn step(&mut self) -> Result<Option<News>, Error> {
        let feed = match &mut self.feed {
            Some(feed) => feed,
            None => {
                self.places.retain(|place| !place.ended);
                let view = self.client.router.view();
                let link = view.pick(&self.places[0].follow.name, self.link.as_ref());
                self.link = Some(link.clone());
                self.feed.insert(Feed::open(link, &self.places).await?)
            }
        };
        let Delivery { index, chunk } = feed.next().await?;
        let place = self.places.get_mut(index).filter(|place| !place.ended);
        let place =
            place.ok_or_else(|| feed.link.broken("a stream that was not asked for").error)?;
        let said = match chunk.map_err(Error::from) {
            Err(error) if error.is_transient() => return Err(error),
            said => said,
        };
        if let Some(backoff) = self.backoff.take() {
            backoff.succeed();
        }
        let news = place.advance(said);
        self.unended -= usize::from(place.ended);
        Ok(news.map(|news| (place.follow.name.clone(), news)))
    }

    async fn recover(&mut self, error: Error) {
        self.feed = None;
        let backoff = self.backoff.get_or_insert_with(|| self.client.backoff());
        if !(error.is_transient() && backoff.pause().await) {
            let unended = self.places.drain(..).filter(|place| !place.ended);
            self.last_words.extend(unended.map(|place| (place.follow.name, Err(error.clone()))));
            self.unended = 0;
        }
    }
}

/// The answer to one request, as it arrives.
struct Feed {
    link: Arc<Link>,
    body: Body,
    arrived: Vec<u8>,
    taken: usize,
}

impl Feed {
    async fn open(link: Arc<Link>, places: &[Place]) -> Result<Self, Error> {
        let mut request = Vec::new();
        batch::encode(&Vec::from_iter(places.iter().map(|place| &place.follow)), &mut request);
        let body =
            link.open(Method::POST, "/v1/tail", request.into()).await.map_err(|f| f.error)?;
        Ok(Self { link, body, arrived: Vec::new(), taken: 0 })
    }

    async fn next(&mut self) -> Result<Delivery, Error> {
        loop {
            let mut rest = &self.arrived[self.taken..];
            let delivery = Delivery::unframe(&mut rest).map_err(|e| self.link.broken(e).error)?;
            self.taken = self.arrived.len() - rest.len();
            if let Some(delivery) = delivery {
                return Ok(delivery);
            }
            self.arrived.drain(..std::mem::take(&mut self.taken));
            if !self.link.receive(&mut self.body, &mut self.arrived).await.map_err(|f| f.error)? {
                return Err(Refusal::Unavailable.into());
            }
        }
    }
}
