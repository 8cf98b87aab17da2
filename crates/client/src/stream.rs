//! The calls on one stream.

use std::ops::Range;

use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::erasure::{ErasedPage, ForksPage};
use freshet_core::stream::{Ack, Answer, Append, Chunk, ContentType, Create, Info, Op, Refusal};
use freshet_core::stream::{Settings, Start};
use freshet_core::{Bodies, Offset, Seq, StreamName};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::cluster::ClusterHandle;
use crate::{Error, batch, erasure, fork, tail};

/// A handle on one stream. Cheap to clone.
#[derive(Clone)]
pub struct Stream {
    cluster: ClusterHandle,
    name: StreamName,
}

impl Stream {
    pub(crate) fn new(cluster: ClusterHandle, name: StreamName) -> Self {
        Self { cluster, name }
    }

    pub fn name(&self) -> &StreamName {
        &self.name
    }

    /// Creates the stream, from a [`ContentType`] or whole [`Settings`]. It is no error if the
    /// stream already exists with the same settings.
    pub async fn create(&self, settings: impl Into<Settings>) -> Result<Info, Error> {
        self.describe(Op::Create(Create { settings: settings.into(), ..Create::default() })).await
    }

    /// Creates the stream as a fork, with the settings of `source` and its records numbered below
    /// `before`: by default, all that it has. No record is copied. It is no error if the same fork
    /// exists already.
    pub async fn fork_from(&self, source: &StreamName, before: Option<Seq>) -> Result<Info, Error> {
        fork::create(&self.cluster, &self.name, source, before.map(Offset::from)).await
    }

    /// Like [`Self::fork_from`], at a saved offset. No later stream of the source's name is forked.
    pub async fn fork_at(&self, source: &StreamName, before: Offset) -> Result<Info, Error> {
        fork::create(&self.cluster, &self.name, source, Some(before)).await
    }

    pub async fn info(&self) -> Result<Info, Error> {
        self.describe(Op::Inspect).await
    }

    /// Appends the records together, and returns their numbers once they are durable.
    ///
    /// If the node fails meanwhile, the result is [`Error::UNKNOWN`]. A [`crate::Producer`] can
    /// find out, and is much faster for many records.
    pub async fn append(
        &self,
        content_type: ContentType,
        records: &[impl AsRef<[u8]>],
    ) -> Result<Range<Seq>, Error> {
        let append = Append { content_type, bodies: Bodies::new(records)?, ..Append::default() };
        self.append_with(append).await?.records.ok_or(Error::UNKNOWN)
    }

    /// Appends with a condition, a stamp of the caller's own, or any other option.
    pub async fn append_with(&self, append: Append) -> Result<Ack, Error> {
        match self.call(Op::Append(append)).await? {
            Answer::Appended(ack) => Ok(ack),
            _ => Err(Error::UNKNOWN),
        }
    }

    /// Ends the stream for good, and returns the number that follows its last record.
    pub async fn close(&self) -> Result<Seq, Error> {
        let closed = self.append_with(Append { close: true, ..Append::default() }).await?;
        closed.closed_at.ok_or(Error::UNKNOWN)
    }

    /// Drops the records `before` a record's number, or an [`Offset`], which no later stream of the name accepts.
    pub async fn trim(&self, before: impl Into<Offset>) -> Result<Info, Error> {
        let before = before.into();
        let item = Item { name: self.name.clone(), op: Op::Trim { before: before.seq } };
        match batch::send(&self.cluster, [ConditionalItem::at(before, item)]).await.remove(0)? {
            Answer::Found(info) => Ok(info),
            _ => Err(Error::UNKNOWN),
        }
    }

    /// The stream's source and all of its forks. The stream may be deleted, and stored only for those.
    pub async fn forks(&self) -> Result<ForksPage, Error> {
        erasure::forks(&self.cluster, &self.name).await
    }

    /// Deletes the stream together with its forks and theirs, so that its records can be read no
    /// more. It is no error if there is none. After [`Error::UNKNOWN`] it may be unfinished. Calling
    /// this again finishes it, but would also erase a later stream of the name.
    pub async fn erase(&self) -> Result<ErasedPage, Error> {
        erasure::erase_stream(&self.cluster, &self.name).await
    }

    /// Deletes the stream. Its forks keep the records that they have inherited. It is no error if there
    /// is no such stream.
    pub async fn delete(&self) -> Result<(), Error> {
        match self.call(Op::Delete).await {
            Ok(_) | Err(Error::Refused(Refusal::NotFound)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Reads one chunk, without waiting for records that are not there yet.
    pub async fn read(&self, from: Start) -> Result<Chunk, Error> {
        match self.call(Op::read(from)).await? {
            Answer::Read(chunk) => Ok(chunk),
            _ => Err(Error::UNKNOWN),
        }
    }

    /// Reads from `from` on, at least as far as the stream reached when the reading began.
    pub fn replay(&self, from: Start) -> BoxStream<'static, Result<Chunk, Error>> {
        let chunks = stream::try_unfold(Some((self.tail(from), None)), |reading| async move {
            let Some((mut tail, goal)) = reading else { return Ok(None) };
            let Some(chunk) = tail.try_next().await? else { return Ok(None) };
            let goal = goal.unwrap_or(chunk.info.next);
            let rest = (chunk.end() < goal).then_some((tail, Some(goal)));
            Ok(Some((chunk, rest)))
        });
        chunks.boxed()
    }

    /// Reads from `from` on and waits for more, until the stream is closed or an error ends it.
    pub fn tail(&self, from: Start) -> BoxStream<'static, Result<Chunk, Error>> {
        tail::start(&self.cluster, [(self.name.clone(), from)]).map(|(_, chunk)| chunk).boxed()
    }

    async fn describe(&self, op: Op) -> Result<Info, Error> {
        match self.call(op).await? {
            Answer::Created(info) | Answer::Found(info) => Ok(info),
            _ => Err(Error::UNKNOWN),
        }
    }

    async fn call(&self, op: Op) -> Result<Answer, Error> {
        batch::send(&self.cluster, [Item { name: self.name.clone(), op }.into()]).await.remove(0)
    }
}
