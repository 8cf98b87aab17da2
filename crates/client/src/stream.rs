//! The calls on one stream.

use std::ops::Range;

use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::erasure::{ErasedPage, ForksPage};
use freshet_core::stream::{Ack, Answer, Append, Chunk, ContentType, Create, Info, Op, Refusal};
use freshet_core::stream::{
    Annotate, Configure, Meta, OffsetTerm, Page, Paging, Read, Settings, SnapshotMark, Start,
    read_after,
};
use freshet_core::{Bodies, LogicalTime, Offset, Seq, StreamName};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::cluster::ClusterHandle;
use crate::lanes::StampLane;
use crate::{ClaimHolder, Error, batch, erasure, fork, tail};

/// A handle on one stream. Cheap to clone.
#[derive(Clone)]
pub struct Stream {
    cluster: ClusterHandle,
    name: StreamName,
    last_deletion: Option<LogicalTime>,
    annotate: Annotate,
}

impl Stream {
    pub(crate) fn new(cluster: ClusterHandle, name: StreamName) -> Self {
        Self { cluster, name, last_deletion: None, annotate: Annotate::default() }
    }

    /// A handle whose appends, claims, trims, closing, deletion, erasure and changes of settings are only for the stream
    /// that followed `last_deletion`, which an [`Op::LookUp`] has given. They fail with `NotFound` once that is gone.
    pub fn pinned_to(self, last_deletion: LogicalTime) -> Self {
        Self { last_deletion: Some(last_deletion), ..self }
    }

    /// A handle whose creates, appends and changes of settings also merge this patch into the stream's metadata, in the
    /// same commit. A fork has its source's metadata instead.
    pub fn with_meta(&self, patch: Meta) -> Self {
        Self { annotate: Annotate { meta: Some(patch), ..self.annotate }, ..self.clone() }
    }

    /// A handle whose appends mark their first record as the stream's latest snapshot, for [`Start::Snapshot`].
    pub fn as_snapshot(&self) -> Self {
        let snapshot = Some(SnapshotMark::FirstRecord);
        Self { annotate: Annotate { snapshot, ..self.annotate.clone() }, ..self.clone() }
    }

    /// The stream's metadata, which is empty at first.
    pub async fn meta(&self) -> Result<Meta, Error> {
        Ok(self.info().await?.activity.and_then(|it| it.annotations.meta).unwrap_or_default())
    }

    /// Sets the patch's keys in the stream's metadata, and removes those that are `null` in it.
    pub async fn merge_meta(&self, patch: Meta) -> Result<(), Error> {
        self.with_meta(patch).describe(Op::Annotate { stream: None }).await.map(drop)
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

    /// Appends the records together, and returns their offsets once they are durable. No later stream of
    /// the name accepts those.
    ///
    /// If the node fails meanwhile, the result is [`Error::UNKNOWN`]. A [`crate::Producer`] can
    /// find out, and is much faster for many records.
    pub async fn append(
        &self,
        content_type: ContentType,
        records: &[impl AsRef<[u8]>],
    ) -> Result<Range<Offset>, Error> {
        let append = Append { content_type, bodies: Bodies::new(records)?, ..Append::default() };
        self.append_with(append).await?.offsets().ok_or(Error::UNKNOWN)
    }

    /// Appends with a condition, a [key](Append::with_key), a stamp of the caller's own, or any other option.
    ///
    /// An append that has `if_next` or `trim` is retried after a lost answer, and learns whether it was stored.
    pub async fn append_with(&self, append: Append) -> Result<Ack, Error> {
        self.send_append(append, None).await
    }

    /// Like [`Self::append_with`], but only if the stream ends at this number, or at this [`Offset`], which no
    /// later stream of the name accepts. [`Refusal::NotNext`] means that nothing has been or will be stored.
    pub async fn append_if(&self, next: impl Into<Offset>, append: Append) -> Result<Ack, Error> {
        let next = next.into();
        self.send_append(Append { if_next: Some(next.seq), ..append }, Some(next)).await
    }

    async fn send_append(&self, append: Append, offset: Option<Offset>) -> Result<Ack, Error> {
        let must_learn = (append.if_next.is_some() || append.trim) && !append.bodies.is_empty();
        let lane = (must_learn && append.stamp.is_none()).then(StampLane::take);
        let stamp = append.stamp.or(lane.as_ref().map(StampLane::stamp));
        match self.call_at(offset, Op::Append(Append { stamp, ..append })).await? {
            Answer::Appended(ack) => Ok(ack),
            _ => Err(Error::UNKNOWN),
        }
    }

    /// Makes the caller the stream's one writer: from now on, the holders of all earlier claims are refused.
    /// Appends without a claim are not.
    pub async fn claim(&self) -> Result<ClaimHolder, Error> {
        ClaimHolder::claim(&self.cluster, &self.name, self.last_deletion).await
    }

    /// Changes the stream's expiry or retention. No later stream of the name is changed.
    pub async fn configure(&self, change: Configure) -> Result<Info, Error> {
        self.describe(Op::Configure(change)).await
    }

    /// Ends the stream for good, and returns the offset that follows its last record.
    pub async fn close(&self) -> Result<Offset, Error> {
        let closed = self.append_with(Append { close: true, ..Append::default() }).await?;
        closed.closed_at.map(|end| closed.offset(end)).ok_or(Error::UNKNOWN)
    }

    /// Drops the records `before` a record's number, or an [`Offset`], which no later stream of the name accepts.
    pub async fn trim(&self, before: impl Into<Offset>) -> Result<Info, Error> {
        let before = before.into();
        match self.call_at(Some(before), Op::Trim { before: before.seq }).await? {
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
        erasure::erase_stream(&self.cluster, &self.name, self.last_deletion).await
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

    /// Reads one page of the range that begins at `from`. It may be short, though [`Page::more`] follow.
    pub async fn page(&self, from: Start, paging: Paging) -> Result<Page, Error> {
        self.read_page(Read { from, stream: None, paging: Some(paging) }).await
    }

    /// Reads all pages of the range, each when it is asked for. Forwards, that ends at the tail which the first
    /// page has found. No page is from a later stream of the name.
    pub fn pages(&self, from: Start, paging: Paging) -> BoxStream<'static, Result<Page, Error>> {
        let first = Read { from, stream: None, paging: Some(paging) };
        let pages = stream::try_unfold((self.clone(), Some(first)), |(this, read)| async move {
            let Some(read) = read else { return Ok(None) };
            let page = this.read_page(read).await?;
            let next = read_after(&page, &read);
            Ok(Some((page, (this, next))))
        });
        pages.boxed()
    }

    async fn read_page(&self, read: Read) -> Result<Page, Error> {
        match self.call(Op::Read(read)).await? {
            Answer::Page(page) => Ok(*page),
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
        self.call_at(None, op).await
    }

    /// Makes a call whose number, if it has one, was given as this offset.
    async fn call_at(&self, offset: Option<Offset>, op: Op) -> Result<Answer, Error> {
        let annotate = self.annotate.clone().into_term().filter(|_| op.is_change());
        let (item, offsets) = (Item { name: self.name.clone(), op }, OffsetTerm::requiring(offset));
        let item = ConditionalItem { item, last_deletion: self.last_deletion, offsets, annotate };
        batch::send(&self.cluster, [item]).await.remove(0)
    }
}
