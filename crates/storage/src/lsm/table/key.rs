//! The keys of a table's rows.
//!
//! A stream's head row has the stream's name as its key. Its other rows follow directly, under the
//! name, a NUL, a tag and a suffix. No name holds a NUL, so they sort before any longer name.

use std::fmt;

use freshet_core::codec::DecodeError;
use freshet_core::stream::ProducerId;
use freshet_core::{NameHash, NodeEpoch, Seq, StreamId, StreamName, Timestamp};

/// What tells a stream's rows apart, in the order in which they sort.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part<'a> {
    /// The head, with the first page of extents.
    Head,
    /// A further page of extents. Those of the earlier pages end at `after`, with a record of the
    /// time `latest`, so the index alone can find a page by either.
    Extents { after: Seq, latest: Timestamp },
    /// A page of the stream's fork references, by its number.
    Forks(u32),
    /// A page of the extents that are too many for the table of the head. The fields are those of
    /// [`Self::Extents`]. The first such page begins a table, and the others may fill any number of tables.
    LaterExtents { after: Seq, latest: Timestamp },
    /// A page of the extents of a [kept stream](freshet_core::stream::KeptStream) of the name. The other fields are
    /// those of [`Self::Extents`], or zero in the stream's first page. They may fill any number of tables.
    KeptExtents { stream: StreamId, after: Seq, latest: Timestamp },
    /// A producer that is not inline in the head, by its ID.
    Producer(&'a str),
}

impl Part<'_> {
    pub(crate) fn first_kept_page(stream: StreamId) -> Self {
        Self::KeptExtents { stream, after: Seq(0), latest: Timestamp(0) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowKey<'a> {
    pub name: &'a str,
    pub part: Part<'a>,
}

impl<'a> RowKey<'a> {
    pub fn parse(key: &'a str) -> Result<Self, DecodeError> {
        let Some((name, rest)) = key.split_once('\0') else {
            return Ok(Self { name: key, part: Part::Head });
        };
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        let bound = |suffix: &'a str| {
            let (after, latest) = suffix.split_at_checked(16)?;
            Some((Seq(hex(after)?), Timestamp(hex(latest)?)))
        };
        let part = || match rest.split_at_checked(1)? {
            ("e", suffix) => bound(suffix).map(|(after, latest)| Part::Extents { after, latest }),
            ("f", page) => Some(Part::Forks(hex(page)?.try_into().ok()?)),
            ("g", suffix) => {
                bound(suffix).map(|(after, latest)| Part::LaterExtents { after, latest })
            }
            ("k", suffix) => {
                let (stream, rest) = suffix.split_at_checked(32)?;
                let ((node, serial), (after, latest)) = (bound(stream)?, bound(rest)?);
                let stream = StreamId { node: NodeEpoch(node.0), serial: serial.0 };
                Some(Part::KeptExtents { stream, after, latest })
            }
            ("p", id) => Some(Part::Producer(id)),
            _ => None,
        };
        Ok(Self { name, part: part().ok_or(DecodeError::Malformed)? })
    }

    /// The name of the stream that a row with this key belongs to.
    pub fn name_in(key: &str) -> &str {
        key.split_once('\0').map_or(key, |(name, _)| name)
    }
}

impl fmt::Display for RowKey<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)?;
        match self.part {
            Part::Head => Ok(()),
            Part::Extents { after, latest } => write!(f, "\0e{:016x}{:016x}", after.0, latest.0),
            Part::Forks(page) => write!(f, "\0f{page:08x}"),
            Part::LaterExtents { after, latest } => {
                write!(f, "\0g{:016x}{:016x}", after.0, latest.0)
            }
            Part::KeptExtents { stream: StreamId { node, serial }, after, latest } => {
                write!(f, "\0k{:016x}{serial:016x}{:016x}{:016x}", node.0, after.0, latest.0)
            }
            Part::Producer(id) => write!(f, "\0p{id}"),
        }
    }
}

/// One stream among all that have had its name.
#[derive(Clone, Copy, Debug)]
pub struct StreamRef<'a> {
    pub name: &'a StreamName,
    pub hash: NameHash,
    pub id: StreamId,
}

impl<'a> StreamRef<'a> {
    /// The key of a producer's row, and what the filter holds for it. For a head row, the filter
    /// holds the hash of the name.
    pub(crate) fn producer_key(self, producer: &'a ProducerId) -> (RowKey<'a>, NameHash) {
        let key = RowKey { name: self.name.as_str(), part: Part::Producer(producer.as_str()) };
        (key, self.hash.of_producer(producer))
    }
}

/// The key that the index keeps for a block that begins with `first` and follows `previous`.
///
/// Between two producers of one stream it is the shortest prefix that separates them, as in
/// LevelDB, so that long IDs do not make a large index.
pub(super) fn separator<'a>(previous: &str, first: &'a str) -> &'a str {
    let Ok(RowKey { name, part: Part::Producer(_) }) = RowKey::parse(previous) else {
        return first;
    };
    if RowKey::name_in(first) != name {
        return first;
    }
    let common = previous.bytes().zip(first.bytes()).take_while(|(a, b)| a == b).count();
    &first[..first.ceil_char_boundary(common + 1)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_streams_rows_sort_together_in_the_order_of_their_parts() {
        let extents =
            |after, latest| Part::Extents { after: Seq(after), latest: Timestamp(latest) };
        let parts = [
            Part::Head,
            extents(9, 7),
            extents(16, 7),
            Part::Forks(9),
            Part::Forks(16),
            Part::LaterExtents { after: Seq(20), latest: Timestamp(7) },
            Part::KeptExtents { stream: StreamId::default(), after: Seq(0), latest: Timestamp(0) },
            Part::Producer("\0"),
            Part::Producer("é"),
        ];
        let keys = ["a", "a b"].map(|name| parts.map(|part| RowKey { name, part }));
        let texts = Vec::from_iter(keys.as_flattened().iter().map(RowKey::to_string));
        assert!(texts.is_sorted());
        for (key, text) in keys.as_flattened().iter().zip(&texts) {
            assert_eq!(RowKey::parse(text), Ok(*key));
        }
    }

    #[test]
    fn only_a_key_between_two_producers_of_one_stream_is_shortened() {
        assert_eq!(separator("s\0pabc", "s\0paé and more"), "s\0paé");
        assert_eq!(separator("s\0pab", "s\0pabcd"), "s\0pabc");
        assert_eq!(separator("s\0pab", "stream"), "stream");
        assert_eq!(separator("s", "s\0pabcd"), "s\0pabcd");
    }
}
