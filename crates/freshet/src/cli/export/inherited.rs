//! Reads the records that forks have inherited, which the feed leaves out.
//!
//! They are exported under the fork's own name and ID. Its source's rows could not stand in for them:
//! the source may be outside the prefix, or be trimmed or deleted while the fork keeps the records.

use std::ops::Range;

use freshet_client::{Client, Error, Info, Refusal, Seq, Start, Stream, StreamChange};

use super::lookup::unless_deleted;

/// The inherited records of a fork that are yet to be exported.
pub struct Inheritance {
    fork: Stream,
    /// A change of the fork, without its records.
    change: StreamChange,
    records: Range<Seq>,
}

impl Inheritance {
    /// Finds what the stream of `change`, which is `info` now, has inherited from `from` on.
    pub async fn find(
        client: &Client,
        change: &StreamChange,
        info: &Info,
        from: Seq,
    ) -> Result<Option<Self>, Error> {
        let from = from.max(info.first);
        // Most streams whose changes leave records out have been trimmed.
        if from >= change.first() {
            return Ok(None);
        }
        let fork = client.stream(change.name.as_str())?;
        let source = unless_deleted(fork.forks().await)?.and_then(|family| family.source);
        Ok(source.map(|source| Self {
            fork,
            records: from..source.before.min(change.first()),
            change: StreamChange {
                spans: Vec::new(),
                is_json: info.settings.content_type.is_json(),
                ..change.clone()
            },
        }))
    }

    /// The next of the records, as a change of the fork. There are no more once that is deleted.
    pub async fn read(&mut self) -> Result<Option<StreamChange>, Error> {
        while !self.records.is_empty() {
            // A peek does not keep the fork alive.
            let peeked = self.fork.read(Start::PeekAt(self.records.start)).await;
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
