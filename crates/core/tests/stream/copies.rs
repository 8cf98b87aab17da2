//! The streams that a restore has begun.

use freshet_core::stream::{Append, Expiry, ProducerId, Stamp};
use freshet_core::{Era, NodeEpoch, Seq, StreamId, StreamTag};

use crate::owner::{Owner, records};

/// Release 0.2.0 let other clients append to an unfinished copy.
#[test]
fn a_copy_that_another_client_has_cut_short_accepts_no_offset_among_that_ones_records() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let stamp = Some(Stamp { producer: ProducerId::new("restore").unwrap(), epoch: 0, counter: 0 });
    owner.append(Append { stamp, ..records(1) }).unwrap();
    owner.append(records(1)).unwrap();
    let original = StreamTag::of(StreamId { node: NodeEpoch(77), serial: 77 });
    owner.head.absorb(owner.head.with_originals(vec![original.at(Seq(3))]));

    owner.append(records(1)).unwrap();
    let accepted = [0, 1, 2, 3].map(|seq| owner.head.accepts(original.at(Seq(seq)), Era(0)));
    assert_eq!(accepted, [true, true, false, false]);
}
