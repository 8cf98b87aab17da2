//! The messages of the batch API, in which one request to a node covers many streams.
//!
//! The binary encoding is a version byte followed by these types in [`crate::codec`]'s form.

mod check;
mod results;
mod routes;

use std::fmt;
use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, de};

pub use self::check::{
    Invalid, MAX_NUMBER, MAX_WRITER_SEQ_BYTES, check, check_annotate, check_op, check_record,
};
pub use self::results::{
    TAGGED_MEDIA_TYPE, UNKEPT_MEDIA_TYPE, decode_results, encode_salted_results,
    encode_tagged_results, without_unkept,
};
pub use self::routes::{Routes, ShardRoute};
use crate::codec::{self, DecodeError};
use crate::feed::{CommitRequest, FeedRequest};
use crate::stream::{Annotate, Chunk, OffsetTerm, Op, Refusal, Start, Terms};
use crate::{LogicalTime, Offset, Salted, Salts, StreamName};

/// The `Content-Type` of the binary encoding.
pub const MEDIA_TYPE: &str = "application/vnd.freshet.batch";
/// The `Content-Type` of a client that wants the [salts](Salted) in its answers. Release 0.3.0's nodes ignore the parameter,
/// whereas they would refuse a new header.
pub const SALTED_MEDIA_TYPE: &str = "application/vnd.freshet.batch;salts=true";
const VERSION: u8 = 2;
/// The version of a list of [`ConditionalItem`]s. A list of plain items has [`VERSION`].
const CONDITIONAL_VERSION: u8 = 3;
/// The version of that list if any item has [`offsets`](ConditionalItem::offsets). A list of those follows it.
const OFFSETS_VERSION: u8 = 4;
/// The version of that list if any item [annotates](ConditionalItem::annotate). Lists of both follow it.
const ANNOTATING_VERSION: u8 = 5;
/// The version of a [`CommitRequest`].
const COMMIT_VERSION: u8 = 3;

/// The most items in one batch, and the most streams in one tail.
pub const MAX_ITEMS: usize = 10_000;
/// The most reads among a batch's items. Each may bring a whole chunk into the answer.
pub const MAX_READS: usize = 64;
pub const MAX_REQUEST_BYTES: usize = 16 << 20;

/// One operation of a batch, on one stream. Its result is a [`crate::stream::Outcome`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub name: StreamName,
    pub op: Op,
}

/// An item that may depend on its name not having been deleted again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConditionalItem<I = Item> {
    pub item: I,
    /// If the name has had a later deletion, the result is [`Refusal::DeletedSince`].
    pub last_deletion: Option<LogicalTime>,
    #[serde(skip)]
    pub offsets: Option<Box<OffsetTerm>>,
    #[serde(skip)]
    pub annotate: Option<Box<Annotate>>,
}

impl ConditionalItem {
    /// An item whose number, in `before` or `if_next`, is that of this offset. Another stream than the
    /// offset's refuses the item.
    pub fn at(offset: Offset, item: Item) -> Self {
        Self { offsets: OffsetTerm::requiring(Some(offset)), ..item.into() }
    }

    pub fn into_parts(self) -> (Item, Terms) {
        let Self { item, last_deletion, offsets, annotate } = self;
        (item, Terms { last_deletion, offsets, annotate })
    }
}

impl From<Item> for ConditionalItem {
    fn from(item: Item) -> Self {
        Self { item, last_deletion: None, offsets: None, annotate: None }
    }
}

/// One of the streams that a tail request follows, and where to start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    pub name: StreamName,
    pub from: Start,
}

/// One message of a tail's response, about the stream at `index` in the request. A refusal is the
/// last message about that stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub index: usize,
    pub chunk: Result<Chunk, Refusal>,
}

impl Salted for Delivery {
    fn salts(&self) -> Option<&Salts> {
        Some(&self.chunk.as_ref().ok()?.info.salts)
    }

    fn salts_mut(&mut self) -> Option<&mut Salts> {
        Some(&mut self.chunk.as_mut().ok()?.info.salts)
    }
}

/// A list that fails to decode if it has more than [`MAX_ITEMS`] items. An item takes far more room
/// in memory than on the wire, so the limit on a request's bytes is not enough.
#[derive(Debug)]
pub struct Bounded<T>(pub Vec<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Bounded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct BoundedVisitor<T>(PhantomData<T>);
        impl<'de, T: Deserialize<'de>> de::Visitor<'de> for BoundedVisitor<T> {
            type Value = Vec<T>;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "a list of at most {MAX_ITEMS} items")
            }
            fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
                let mut items = Vec::with_capacity(list.size_hint().unwrap_or(0).min(MAX_ITEMS));
                while let Some(item) = list.next_element()? {
                    if items.len() == MAX_ITEMS {
                        return Err(de::Error::invalid_length(MAX_ITEMS + 1, &self));
                    }
                    items.push(item);
                }
                Ok(items)
            }
        }
        deserializer.deserialize_seq(BoundedVisitor(PhantomData)).map(Self)
    }
}

/// Adds a message to the end of `bytes`.
pub fn encode<T: Serialize + ?Sized>(message: &T, bytes: &mut Vec<u8>) {
    codec::encode(&(VERSION, message), bytes);
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_in(VERSION, bytes)
}

fn decode_in<'a, T: Deserialize<'a>>(expected: u8, bytes: &'a [u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&version, message)) if version == expected => codec::decode(message),
        Some((&version, _)) => Err(DecodeError::Version(version)),
        None => Err(DecodeError::Malformed),
    }
}

/// Adds the request of a batch to the end of `bytes`.
pub fn encode_items(items: &[ConditionalItem<&Item>], bytes: &mut Vec<u8>) {
    let offsets = || items.iter().map(|item| &item.offsets);
    let annotations = || items.iter().map(|item| &item.annotate);
    if annotations().any(Option::is_some) {
        let lists = (Vec::from_iter(offsets()), Vec::from_iter(annotations()));
        codec::encode(&(ANNOTATING_VERSION, items, lists), bytes);
    } else if offsets().all(Option::is_none) {
        codec::encode(&(CONDITIONAL_VERSION, items), bytes);
    } else {
        codec::encode(&(OFFSETS_VERSION, items, Vec::from_iter(offsets())), bytes);
    }
}

/// Decodes the request of a batch, also as clients send it that know no conditions.
pub fn decode_items(bytes: &[u8]) -> Result<Vec<ConditionalItem>, DecodeError> {
    match bytes.split_first() {
        Some((&CONDITIONAL_VERSION, list)) => codec::decode(list).map(|Bounded(items)| items),
        Some((&version @ (OFFSETS_VERSION | ANNOTATING_VERSION), mut lists)) => {
            let Bounded::<ConditionalItem>(items) = codec::take(&mut lists)?;
            let (Bounded(offsets), Bounded(annotations)) = match version {
                ANNOTATING_VERSION => codec::decode(lists)?,
                _ => (codec::decode(lists)?, Bounded(vec![None; items.len()])),
            };
            if items.len() != offsets.len() || items.len() != annotations.len() {
                return Err(DecodeError::Malformed);
            }
            let complete =
                |((item, offsets), annotate)| ConditionalItem { offsets, annotate, ..item };
            Ok(items.into_iter().zip(offsets).zip(annotations).map(complete).collect())
        }
        _ => {
            decode::<Bounded<Item>>(bytes).map(|list| list.0.into_iter().map(Into::into).collect())
        }
    }
}

/// Adds the request of a worker's commit to the end of `bytes`.
pub fn encode_commit(commit: &CommitRequest, bytes: &mut Vec<u8>) {
    codec::encode(&(COMMIT_VERSION, commit), bytes);
}

pub fn decode_commit(bytes: &[u8]) -> Result<CommitRequest, DecodeError> {
    decode_in(COMMIT_VERSION, bytes)
}

/// Decodes the request for a feed. Its last field, the limit, is left out if there is none.
pub fn decode_feed(bytes: &[u8]) -> Result<FeedRequest, DecodeError> {
    decode(bytes).or_else(|_| decode(&[bytes, &[0]].concat()))
}

/// A frame with nothing in it, which shows that a quiet tail is alive.
pub const KEEP_ALIVE: [u8; 4] = [0; 4];

/// Adds a frame to the answer of a tail or a feed: a length in four bytes, then the message.
pub fn frame(message: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend(KEEP_ALIVE);
    encode(message, bytes);
    let (length, message) = bytes[start..].split_at_mut(KEEP_ALIVE.len());
    length.copy_from_slice(&(message.len() as u32).to_le_bytes());
}

/// Like [`frame`], for a client that [wants salts](SALTED_MEDIA_TYPE). They follow the message, if it has any.
pub fn frame_salted(message: &(impl Serialize + Salted), bytes: &mut Vec<u8>) {
    match message.salts().filter(|salts| !salts.is_empty()) {
        Some(salts) => frame(&(message, salts), bytes),
        None => frame(message, bytes),
    }
}

/// Takes the first message off the front of `bytes`, if all of its frame has arrived.
pub fn unframe<T: de::DeserializeOwned + Salted>(
    bytes: &mut &[u8],
) -> Result<Option<T>, DecodeError> {
    while let Some((&length, rest)) = bytes.split_first_chunk() {
        let length = u32::from_le_bytes(length) as usize;
        let Some((message, rest)) = rest.split_at_checked(length) else { break };
        *bytes = rest;
        let Some((&version, mut body)) = message.split_first() else { continue };
        if version != VERSION {
            return Err(DecodeError::Version(version));
        }
        let mut message: T = codec::take(&mut body)?;
        if !body.is_empty() {
            message.restore_salts(codec::decode(body)?);
        }
        return Ok(Some(message));
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::stream::{Append, ContentType, ProducerId, Stamp};
    use crate::{Bodies, Seq};

    fn encoded<T: Serialize>(message: &T) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode(message, &mut bytes);
        bytes
    }

    fn item(op: Op) -> Item {
        Item { name: StreamName::new("s").unwrap(), op }
    }

    #[test]
    fn what_a_released_client_sends_keeps_its_meaning() {
        let append = Append {
            content_type: ContentType::TEXT,
            bodies: Bodies::one(b"hi").unwrap(),
            stamp: Some(Stamp { producer: ProducerId::new("p").unwrap(), epoch: 2, counter: 3 }),
            ..Append::default()
        };
        let items = vec![item(Op::Append(append)), item(Op::Trim { before: Seq(7) })];
        let sent =
            b"\x02\x02\x01s\x01\x0atext/plain\x04\0\x02hi\x01\x01p\x02\x03\0\0\0\0\0\x01s\x04\x07";
        assert_eq!(encoded(&items), sent);
        assert_eq!(decode::<Bounded<Item>>(sent).unwrap().0, items);
        assert_eq!(decode_items(sent), Ok(items.into_iter().map(Into::into).collect()));
    }

    #[test]
    fn a_list_may_have_the_most_items_and_no_more() {
        let list = |count| decode::<Bounded<Item>>(&encoded(&vec![item(Op::Inspect); count]));
        assert!(list(MAX_ITEMS).is_ok());
        assert!(list(MAX_ITEMS + 1).is_err());
    }

    proptest! {
        #[test]
        fn deliveries_come_out_whole_however_the_bytes_arrive(piece in 1usize..40) {
            let delivery = |index| Delivery { index, chunk: Err(Refusal::Damaged("x".repeat(index))) };
            let sent = Vec::from_iter((0..20).map(delivery));
            let mut wire = Vec::new();
            for delivery in &sent {
                frame(delivery, &mut wire);
                wire.extend(KEEP_ALIVE);
            }
            let (mut arrived, mut received) = (Vec::new(), Vec::new());
            for piece in wire.chunks(piece) {
                arrived.extend(piece);
                let mut rest = &arrived[..];
                while let Some(delivery) = unframe::<Delivery>(&mut rest)? {
                    received.push(delivery);
                }
                arrived = rest.to_vec();
            }
            prop_assert_eq!(received, sent);
        }

        #[test]
        fn no_request_causes_a_panic(bytes in vec(0u8..6, 0..60)) {
            if let Ok(Bounded(items)) = decode(&[&[VERSION], &bytes[..]].concat()) {
                _ = check(&items);
            }
        }
    }
}
