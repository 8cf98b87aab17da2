//! Hostile bytes for every decoder, and for the code that goes on to use what was decoded.
//!
//! Each target may refuse its input, and must not panic, hang or break the laws that it asserts.
//! Where a format has checksums, the input says what lies behind them and the target fills them
//! in, since a fuzzer would never get past one. Such inputs are themselves in Freshet's encoding.

pub mod batch;
pub mod cluster;
pub mod framing;
pub mod http;
pub mod index;
pub mod log;
pub mod manifest;
pub mod peer;
mod shelf;
mod solo;
pub mod stream;
pub mod table;

use std::fmt::Debug;

use freshet_core::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Returns `Some` only if the input was sound enough to reach the far end of the target, so that a
/// corpus which a change of format has left behind is noticed.
pub type Target = fn(&[u8]) -> Option<()>;

pub const TARGETS: [(&str, Target); 10] = [
    ("batch", batch::run),
    ("cluster", cluster::run),
    ("framing", framing::run),
    ("http", http::run),
    ("index", index::run),
    ("log", log::run),
    ("manifest", manifest::run),
    ("peer", peer::run),
    ("stream", stream::run),
    ("table", table::run),
];

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::encode(value, &mut bytes);
    bytes
}

/// As many values as decode from the front of `input`.
fn sequence<T: DeserializeOwned>(mut input: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || codec::take(&mut input).ok())
}

/// What one node has taken in, or made of that, it may store or pass on, and the next must take.
fn assert_travels<T: Serialize + DeserializeOwned + Debug>(value: &T) {
    let sent = encoded(value);
    let received: T = codec::decode(&sent).unwrap_or_else(|error| panic!("{error}: {value:?}"));
    assert_eq!(encoded(&received), sent);
}
