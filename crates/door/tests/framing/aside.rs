//! Setting requests aside delays them, and changes nothing else.

use std::collections::BTreeMap;

use freshet_door::framing::{ClientEvent, Framer, Limits, Workspace};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::rig::*;

/// What a client does that keeps to the protocol. An index chooses one of its streams.
#[derive(Clone, Debug)]
enum Move {
    Open { has_two_frames: bool },
    Send { stream: Index, bytes: usize, is_last: bool },
    Cancel(Index),
    Widen(Index),
    Ping,
}

fn any_move() -> impl Strategy<Value = Move> {
    let send = |(stream, bytes, is_last)| Move::Send { stream, bytes, is_last };
    prop_oneof![
        3 => any::<bool>().prop_map(|has_two_frames| Move::Open { has_two_frames }),
        6 => (any::<Index>(), 1..40usize, prop::bool::weighted(0.3)).prop_map(send),
        1 => any::<Index>().prop_map(Move::Cancel),
        1 => any::<Index>().prop_map(Move::Widen),
        1 => Just(Move::Ping),
    ]
}

fn bytes_of(moves: &[Move]) -> Vec<u8> {
    let (mut sent, mut open, mut sending) = ([PREFACE, &settings(&[])].concat(), vec![], vec![]);
    for (number, step) in moves.iter().enumerate() {
        sent.extend(match *step {
            Move::Open { has_two_frames } => {
                let id = 2 * number as u32 + 1;
                open.push(id);
                sending.push(id);
                let last = frame(CONTINUATION, END_HEADERS, id, &POST[1..]);
                match has_two_frames {
                    true => [frame(HEADERS, 0, id, &POST[..1]), last].concat(),
                    false => post(id, 0, &[]),
                }
            }
            Move::Send { stream, bytes, is_last } if !sending.is_empty() => {
                let id = *stream.get(&sending);
                sending.retain(|&it| it != id || !is_last);
                frame(DATA, END_STREAM * u8::from(is_last), id, &vec![number as u8; bytes])
            }
            Move::Cancel(stream) if !open.is_empty() => {
                let id = open.remove(stream.index(open.len()));
                sending.retain(|&it| it != id);
                cancel(id)
            }
            Move::Widen(stream) if !open.is_empty() => window_update(*stream.get(&open), 1),
            Move::Ping => frame(PING, 0, 0, &[number as u8; 8]),
            Move::Send { .. } | Move::Cancel(_) | Move::Widen(_) => continue,
        });
    }
    sent
}

/// Each stream's body, and whether that has ended, and whether the stream has been reset.
type Streams = BTreeMap<u32, (Vec<u8>, bool, bool)>;

/// One read of so many bytes, after the release of so many pieces.
#[derive(Clone, Copy, Debug)]
struct Read {
    bytes: usize,
    releases: usize,
    sets_aside: bool,
    stops_setting_aside: bool,
}

/// Leaves out the streams that have been reset, since less may have come of those. Also returns all that the server has written.
fn decode(mut sent: &[u8], reads: &[Read]) -> (Streams, Vec<u8>) {
    let (mut framer, mut workspace) = (Framer::new(Limits::default(), None), Workspace::default());
    let last =
        Read { bytes: usize::MAX, releases: 0, sets_aside: false, stops_setting_aside: true };
    let mut streams = Streams::new();
    for read in reads.iter().chain([&last]) {
        (0..read.releases).for_each(|_| framer.release_piece());
        if read.stops_setting_aside {
            framer.stop_setting_aside();
        }
        let bytes = sent.split_off(..read.bytes.min(sent.len())).unwrap();
        let mut input = framer.receive(&mut workspace, bytes);
        while let Some(event) = framer.next_event(&mut input) {
            match event {
                ClientEvent::Request { id, body, .. } => {
                    streams.insert(id.0, (body.unwrap_or_default().into(), body.is_some(), false));
                    if read.sets_aside {
                        framer.set_aside();
                    }
                }
                ClientEvent::Body { id, bytes, is_last } => {
                    let stream = streams.get_mut(&id.0).unwrap();
                    stream.0.extend(bytes);
                    stream.1 = is_last;
                }
                ClientEvent::Reset(id) => streams.get_mut(&id.0).unwrap().2 = true,
                ClientEvent::Unblocked(_) => {}
                ClientEvent::Failed(why) => panic!("{why}"),
            }
        }
    }
    streams.retain(|_, (.., is_reset)| !*is_reset);
    let mut written = Vec::new();
    framer.write_to(&mut written).unwrap();
    (streams, written)
}

fn any_read() -> impl Strategy<Value = Read> {
    let parts = (0..150usize, 0..2usize, any::<bool>(), prop::bool::weighted(0.1));
    parts.prop_map(|(bytes, releases, sets_aside, stops_setting_aside)| Read {
        bytes,
        releases,
        sets_aside,
        stops_setting_aside,
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_client_is_understood_alike_whenever_its_bytes_are_set_aside_and_released(
        moves in prop::collection::vec(any_move(), 0..80),
        reads in prop::collection::vec(any_read(), 0..40),
    ) {
        let sent = bytes_of(&moves);
        assert_eq!(decode(&sent, &reads), decode(&sent, &[]));
    }
}
