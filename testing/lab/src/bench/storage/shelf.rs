//! A family of numbered streams whose records follow from a seed, so that any can be checked.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use freshet_client::{
    Answer, Append, Bodies, Chunk, Client, ContentType, Create, Error, Expiry, Item, Op, Producer,
    ProducerId, Seq, Settings, Stamp, Start, StreamName,
};
use freshet_load::{Content, Sizes, scattered_name};
use futures::TryStreamExt;

#[derive(Clone, Copy, Debug)]
pub struct Shelf {
    kind: &'static str,
    seed: u64,
}

impl Shelf {
    pub fn new(kind: &'static str, seed: u64) -> Self {
        Self {
            kind,
            seed: kind.bytes().fold(seed, |seed, byte| seed.rotate_left(7) ^ u64::from(byte)),
        }
    }

    pub fn name(self, stream: u64) -> StreamName {
        StreamName::new(&scattered_name(self.kind, stream)).expect("a plain name")
    }

    /// The number of the stream with this name, if it is of this shelf.
    pub fn number_of(self, name: &StreamName) -> Option<u64> {
        let number = name.as_str().rsplit_once('-')?.1.parse().ok()?;
        (self.name(number) == *name).then_some(number)
    }

    pub fn content(self, stream: u64) -> Content {
        Content::new(self.seed, stream, Sizes::Small)
    }

    fn bodies(self, stream: u64, records: Range<u64>) -> Bodies {
        let content = self.content(stream);
        Bodies::new(&Vec::from_iter(records.map(|number| content.record(number)))).expect("small")
    }

    pub fn item(self, stream: u64, op: Op) -> Item {
        Item { name: self.name(stream), op }
    }

    /// Creates a stream with its first `records` records.
    pub fn create(self, stream: u64, records: u64, expiry: Expiry) -> Write {
        let settings = Settings { content_type: ContentType::JSON, expiry, retention: None };
        let create = Create { settings, bodies: self.bodies(stream, 0..records), closed: false };
        Write { item: self.item(stream, Op::Create(create)), records: 0..records }
    }

    /// Appends the records with these numbers, as the one append of a producer of its own.
    pub fn append(self, stream: u64, records: Range<u64>) -> Write {
        self.stamped(stream, records.clone(), &format!("writer-{}", records.start), 0)
    }

    /// Appends the record with this number, for the one producer that has followed the create.
    pub fn next(self, stream: u64, number: u64) -> Write {
        self.stamped(stream, number..number + 1, "writer", number - 1)
    }

    fn stamped(self, stream: u64, records: Range<u64>, producer: &str, counter: u64) -> Write {
        let producer = ProducerId::new(producer);
        let append = Append {
            content_type: ContentType::JSON,
            bodies: self.bodies(stream, records.clone()),
            stamp: producer.ok().map(|producer| Stamp { producer, epoch: 0, counter }),
            or_create: (records.start == 0).then_some(Expiry::Never),
            ..Append::default()
        };
        Write { item: self.item(stream, Op::Append(append)), records }
    }

    /// Appends the record with this number, and checks that it gets it.
    pub async fn produce(self, producer: &Producer, stream: u64, number: u64) -> Result<()> {
        let name = self.name(stream);
        let got = producer.append(&name, self.content(stream).record(number)).await?.await?.seq;
        ensure!(got == Seq(number), "record {number} of {name} was stored as {got}");
        Ok(())
    }

    /// Checks that a chunk has the right records from number `from` on, and returns where it ends.
    pub fn check(self, stream: u64, from: u64, chunk: &Chunk) -> Result<u64> {
        let (name, content) = (self.name(stream), self.content(stream));
        ensure!(
            chunk.start == Seq(from),
            "a chunk of {name} starts at {}, not {from}",
            chunk.start
        );
        let (mut number, mut expected) = (from, Vec::new());
        for span in &chunk.spans {
            ensure!(span.first == Seq(number), "{name} goes from {number} to {}", span.first);
            for record in span.bodies.iter() {
                expected.clear();
                content.write(number, &mut expected);
                ensure!(
                    record == expected,
                    "record {number} of {name} is {}",
                    record.escape_ascii()
                );
                number += 1;
            }
        }
        Ok(number)
    }

    /// Reads a stream from its oldest record to its tail, and checks that it has just `records`.
    pub async fn read_back(self, client: &Client, stream: u64, records: Range<u64>) -> Result<()> {
        let name = self.name(stream);
        let (mut chunks, mut end) =
            (client.stream(name.as_str())?.replay(Start::Oldest), records.start);
        while let Some(chunk) =
            chunks.try_next().await.with_context(|| format!("reading {name}"))?
        {
            end = self.check(stream, end, &chunk)?;
        }
        ensure!(end == records.end, "{name} ends at {end}, not {}", records.end);
        Ok(())
    }
}

/// A create or an append, and the numbers that its records must get.
pub struct Write {
    pub item: Item,
    records: Range<u64>,
}

/// Does the writes as one batch, checks every answer, and returns the size of their records.
pub async fn write(client: &Client, writes: impl IntoIterator<Item = Write>) -> Result<u64> {
    let (mut items, mut expected, mut bytes) = (Vec::new(), Vec::new(), 0);
    for Write { item, records } in writes {
        if let Op::Create(Create { bodies, .. }) | Op::Append(Append { bodies, .. }) = &item.op {
            bytes += bodies.iter().map(|record| record.len() as u64).sum::<u64>();
        }
        expected.push((item.name.clone(), Seq(records.start)..Seq(records.end)));
        items.push(item);
    }
    for (result, (name, records)) in client.batch(items).await.into_iter().zip(expected) {
        ensure_stored(&name, records, result)?;
    }
    Ok(bytes)
}

fn ensure_stored(name: &StreamName, at: Range<Seq>, result: Result<Answer, Error>) -> Result<()> {
    match result {
        // A create that was sent twice finds its own stream.
        Ok(Answer::Created(info) | Answer::Found(info)) if (info.first..info.next) == at => Ok(()),
        Ok(Answer::Appended(ack)) if ack.records.as_ref() == Some(&at) => Ok(()),
        other => bail!("writing records {at:?} of {name} gave {other:?}"),
    }
}
