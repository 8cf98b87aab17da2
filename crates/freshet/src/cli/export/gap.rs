//! Reads the stored records that the feed has left out: those that a fork has inherited, and those that it has withheld
//! of a stream that was deleted and is back.
//!
//! Inherited records are exported under the fork's own name and ID. Its source's rows could not stand in
//! for them: the source may be outside the prefix, or be trimmed or deleted while the fork keeps the records.

use std::ops::Range;

use freshet_client::{Client, Error, Info, Refusal, Seq, Start, Stream, StreamChange};

use super::lookup::unless_deleted;

/// The records before a change that are yet to be exported.
pub struct FeedGap {
    stream: Stream,
    /// The change, without its records.
    change: StreamChange,
    records: Range<Seq>,
}

impl FeedGap {
    /// Finds what the feed has left out of the stream of `change`, which is `info` now, from `from` on.
    pub async fn find(
        client: &Client,
        change: &StreamChange,
        info: &Info,
        from: Seq,
        is_withheld: bool,
    ) -> Result<Self, Error> {
        let stream = client.stream(change.name.as_str())?;
        let mut records = from.max(info.first)..change.first();
        // Most streams whose changes leave records out have been trimmed.
        if !records.is_empty() && !is_withheld {
            let source = unless_deleted(stream.forks().await)?.and_then(|family| family.source);
            records.end = source.map_or(Seq(0), |source| source.before.min(records.end));
        }
        let is_json = info.settings.content_type.is_json();
        Ok(Self {
            stream,
            records,
            change: StreamChange { spans: Vec::new(), is_json, ..change.clone() },
        })
    }

    pub fn is_filled(&self) -> bool {
        self.records.is_empty()
    }

    /// The next of the records, as a change of the stream. There are no more once that is deleted.
    pub async fn read(&mut self) -> Result<Option<StreamChange>, Error> {
        while !self.records.is_empty() {
            // A peek does not keep the stream alive.
            let peeked = self.stream.read(Start::PeekAt(self.records.start)).await;
            let chunk = match unless_deleted(peeked) {
                Ok(Some(chunk)) if chunk.info.id == self.change.id => chunk,
                Ok(_) | Err(Error::Refused(Refusal::BeyondTail { .. })) => break,
                Err(Error::Refused(
                    Refusal::Trimmed { first: next } | Refusal::Lost { next, .. },
                )) => {
                    self.records.start = next;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let next = chunk.end().min(self.records.end);
            self.records.start = next;
            let spans = chunk.spans.into_iter().filter_map(|it| it.ending_at(next)).collect();
            return Ok(Some(StreamChange { next, spans, ..self.change.clone() }));
        }
        Ok(None)
    }
}
