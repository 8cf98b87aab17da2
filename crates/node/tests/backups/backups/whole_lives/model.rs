//! What a cluster must hold, and how it must answer each offset that it or an ancestor has given out.

use std::collections::BTreeMap;

use freshet_core::stream::{Answer, Op, Refusal, Start};
use freshet_core::{Offset, Seq, StreamId, StreamName};
use freshet_node::Node;

/// So many records outlast the retention of a stream that has one.
pub const KEEP_LAST: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct ModelStream {
    /// Its ancestors, and then the stream itself.
    pub family: Vec<StreamId>,
    /// Every record that it has ever had. No two records of a run have the same body.
    pub records: Vec<(Seq, String)>,
    pub first: Seq,
    /// A fork may lack the records before this one, which may have expired in its source.
    pub surely_first: Seq,
    pub has_retention: bool,
    /// The keys that have been used in it, each with its record's number.
    pub keys: Vec<(String, Seq)>,
}

/// A restore goes back to the model of its backup's time.
#[derive(Clone, Default)]
pub struct Model {
    pub streams: BTreeMap<StreamName, ModelStream>,
    /// The deleted streams that can be brought back, oldest first.
    pub kept: Vec<(StreamName, ModelStream)>,
    /// The offsets that were given out in this history.
    pub own_offsets: Vec<Offset>,
}

/// An offset from any history, with all that its holder has read.
#[derive(Debug)]
pub struct SavedOffset {
    pub name: StreamName,
    pub offset: Offset,
    pub stream: ModelStream,
}

impl ModelStream {
    pub fn id(&self) -> StreamId {
        *self.family.last().unwrap()
    }

    pub fn before(&self, end: Seq) -> &[(Seq, String)] {
        &self.records[..self.records.partition_point(|(seq, _)| *seq < end)]
    }

    fn untrimmed(&self) -> &[(Seq, String)] {
        &self.records[self.before(self.first).len()..]
    }

    /// The records that cannot have expired.
    pub fn kept(&self) -> &[(Seq, String)] {
        let had = &self.records[self.before(self.first.max(self.surely_first)).len()..];
        &had[had.len().saturating_sub(KEEP_LAST) * usize::from(self.has_retention)..]
    }
}

impl Model {
    pub async fn check_records(&self, node: &Node, name: &StreamName) {
        match (self.streams.get(name), numbered_records(node, name).await) {
            (None, Err(Refusal::NotFound | Refusal::Gone)) => {}
            (Some(stream), Ok(read))
                if read.ends_with(stream.kept()) && stream.untrimmed().ends_with(&read) => {}
            (stream, read) => panic!("{name} gives {read:?}, but is {stream:?}"),
        }
    }

    /// An offset must be accepted by its own stream, and by none whose earlier records differ.
    pub async fn check_offset(&self, node: &Node, saved: &SavedOffset) {
        let SavedOffset { name, offset, stream: then } = saved;
        let Some(now) = self.streams.get(name) else { return };
        let may_accept = now.family.contains(&then.id()) && now.before(offset.seq) == then.records;
        let must_accept = now.id() == then.id() && self.own_offsets.contains(offset);
        match node.call(name.clone(), Op::read((*offset).into())).await {
            Ok(_) | Err(Refusal::Trimmed { .. } | Refusal::Lost { .. }) if may_accept => {}
            Err(Refusal::OtherStream) if !must_accept => {}
            answer => panic!("{saved:?} gets {answer:?} from {now:?}"),
        }
    }
}

/// Reads a whole stream, and steps over the numbers that it has skipped.
async fn numbered_records(node: &Node, name: &StreamName) -> Result<Vec<(Seq, String)>, Refusal> {
    let (mut records, mut from) = (Vec::new(), Start::Oldest);
    loop {
        from = match node.call(name.clone(), Op::read(from)).await {
            Ok(Answer::Read(chunk)) => {
                let bodies = chunk.bodies().map(|body| String::from_utf8_lossy(body).into_owned());
                records.extend((chunk.start.0..).map(Seq).zip(bodies));
                if chunk.is_up_to_date() {
                    return Ok(records);
                }
                Start::At(chunk.end())
            }
            Err(Refusal::Lost { next, .. }) => Start::At(next),
            other => return Err(other.unwrap_err()),
        };
    }
}
