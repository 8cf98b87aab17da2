//! The binary answer to a batch: its outcomes, and for a client that asks, the tags of the acknowledgements.

use std::borrow::Cow;

use super::decode;
use crate::codec::{self, DecodeError};
use crate::stream::{Annotations, Answer, Outcome};
use crate::{Salted, Salts, StreamTag};

/// The `Accept` of a client that wants the tags. Release 0.2.0's clients send none, and its nodes ignore it.
pub const TAGGED_MEDIA_TYPE: &str = "application/vnd.freshet.batch;version=3";
/// The `Accept` of a client that also knows [`Answer::DeletedForGood`]. Release 0.4.0's nodes take it for neither, but
/// give the tags to every client that [wants salts](super::SALTED_MEDIA_TYPE).
pub const UNKEPT_MEDIA_TYPE: &str = "application/vnd.freshet.batch;version=3;unkept=true";
/// The version of a list of outcomes that is followed by a list with the tag of each acknowledgement.
const TAGGED_VERSION: u8 = 3;
/// The version in which a third list follows, with the salts of each outcome that can have some.
const SALTED_VERSION: u8 = 4;
/// The version in which a fourth list follows, with the annotations that each inspection has found.
const ANNOTATED_VERSION: u8 = 5;

/// The outcomes as a client can decode them that has not asked for [`UNKEPT_MEDIA_TYPE`].
pub fn without_unkept(outcomes: &[Outcome]) -> Cow<'_, [Outcome]> {
    let mut plain = Cow::Borrowed(outcomes);
    for (index, outcome) in outcomes.iter().enumerate() {
        if let Ok(Answer::DeletedForGood(_)) = outcome {
            plain.to_mut()[index] = Ok(Answer::Deleted);
        }
    }
    plain
}

/// Adds the answer to the end of `bytes`.
pub fn encode_tagged_results(outcomes: &[Outcome], bytes: &mut Vec<u8>) {
    codec::encode(&(TAGGED_VERSION, outcomes, tags(outcomes)), bytes);
}

/// Adds the answer for a client that [wants salts](super::SALTED_MEDIA_TYPE) to the end of `bytes`.
pub fn encode_salted_results(outcomes: &[Outcome], bytes: &mut Vec<u8>) {
    let salts = Vec::from_iter(outcomes.iter().filter_map(Salted::salts));
    let annotations = Vec::from_iter(outcomes.iter().flatten().filter_map(Answer::annotations));
    if annotations.iter().all(|it| it.is_empty()) {
        codec::encode(&(SALTED_VERSION, outcomes, tags(outcomes), salts), bytes);
    } else {
        codec::encode(&(ANNOTATED_VERSION, outcomes, tags(outcomes), salts, annotations), bytes);
    }
}

fn tags(outcomes: &[Outcome]) -> Vec<StreamTag> {
    let tag = |outcome: &Outcome| match outcome {
        Ok(Answer::Appended(ack)) => Some(ack.tag),
        _ => None,
    };
    outcomes.iter().filter_map(tag).collect()
}

/// Decodes the answer. If it has no tags, those of its acknowledgements are [unknown](StreamTag::unknown).
pub fn decode_results(bytes: &[u8]) -> Result<Vec<Outcome>, DecodeError> {
    let Some((&version @ (TAGGED_VERSION..=ANNOTATED_VERSION), mut lists)) = bytes.split_first()
    else {
        return decode(bytes);
    };
    let mut outcomes: Vec<Outcome> = codec::take(&mut lists)?;
    let (tags, salts, annotations): (Vec<StreamTag>, Vec<Salts>, Vec<Annotations>) = match version {
        ANNOTATED_VERSION => codec::decode(lists)?,
        SALTED_VERSION => (codec::take(&mut lists)?, codec::decode(lists)?, Vec::new()),
        _ => (codec::decode(lists)?, Vec::new(), Vec::new()),
    };
    let inspections = outcomes.iter_mut().flatten().filter_map(Answer::annotations_mut);
    inspections.zip(annotations).for_each(|(own, annotations)| *own = annotations);
    for (own, salts) in outcomes.iter_mut().filter_map(Salted::salts_mut).zip(salts) {
        *own = salts;
    }
    let mut tags = tags.into_iter();
    for ack in outcomes.iter_mut().flatten().filter(|it| matches!(it, Answer::Appended(_))) {
        ack.restore_tag(tags.next().ok_or(DecodeError::Malformed)?);
    }
    Ok(outcomes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::Ack;
    use crate::{Seq, StreamEpoch, StreamId};

    #[test]
    fn an_answer_without_tags_gives_no_offset_to_save() {
        let (records, tag) = (Some(Seq(0)..Seq(1)), StreamTag::of(StreamId::default()));
        let ack = Ack {
            records,
            duplicate: false,
            highest_counter: None,
            closed_at: None,
            epoch: StreamEpoch(1),
            tag,
            salts: Salts::default(),
        };
        let outcomes = vec![Ok(Answer::Deleted), Ok(Answer::Appended(ack))];
        let (mut tagged, mut untagged) = (Vec::new(), Vec::new());
        encode_tagged_results(&outcomes, &mut tagged);
        crate::batch::encode(&outcomes, &mut untagged);

        assert_eq!(decode_results(&tagged), Ok(outcomes));
        let Ok(Answer::Appended(ack)) = &decode_results(&untagged).unwrap()[1] else { panic!() };
        assert_eq!(ack.offsets().unwrap().end.text_to_save(), None);
    }
}
