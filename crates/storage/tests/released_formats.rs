//! No format changes unnoticed: values that a release has encoded are still read, and keep their bytes
//! unless their format's version has risen.
//!
//! The frozen clusters show that bytes keep their meaning. These samples add the variants that no small
//! cluster has stored, and the messages of clients.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::fs;

use freshet_core::batch::{ConditionalItem, Delivery, Follow};
use freshet_core::cluster::{ClusterMap, Command, NodeReport, TimeSetting};
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::feed::{CommitRequest, FeedPosition, GroupRecord};
use freshet_core::stream::{Entry, Outcome, StreamHead};
use freshet_meta::{BucketClaim, Pairing};
use freshet_storage::backup::{Backup, BackupHold, SpooledOp};
use freshet_storage::lsm::{Extent, Table};
use freshet_storage::markers::MarkerBody;
use freshet_storage::wal::{GapReport, ProgressReport};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/releases");
const RELEASES: &[&str] = &["67822936"];

/// Each format, by the name that the samples know it by.
const FORMATS: &[(&str, Format)] = &[
    ("Backup", versioned::<Backup>()),
    ("BackupHold", versioned::<BackupHold>()),
    ("BucketClaim", versioned::<BucketClaim>()),
    ("ClusterMap", versioned::<ClusterMap>()),
    ("Command", versioned::<Command>()),
    ("FeedPosition", versioned::<FeedPosition>()),
    ("GapReport", versioned::<GapReport>()),
    ("GroupRecord", versioned::<GroupRecord>()),
    ("MarkerBody", versioned::<MarkerBody>()),
    ("NodeReport", versioned::<NodeReport>()),
    ("Pairing", versioned::<Pairing>()),
    ("ProgressReport", versioned::<ProgressReport>()),
    ("SpooledOp", versioned::<SpooledOp>()),
    ("Table", versioned::<Table>()),
    ("TimeSetting", versioned::<TimeSetting>()),
    // These are parts of WAL objects and tables, whose versions all share one decoder.
    ("Entry", part::<Entry>()),
    ("Extent", part::<Extent>()),
    ("StreamHead", part::<StreamHead>()),
    // Deployed clients send and receive these.
    ("CommitRequest", part::<CommitRequest>()),
    ("ConditionalItem", part::<ConditionalItem>()),
    ("Delivery", part::<Delivery>()),
    ("Follow", part::<Follow>()),
    ("Outcome", part::<Outcome>()),
];

struct Format {
    /// Its first byte, if that is a version.
    version: Option<u8>,
    encode_again: fn(&[u8]) -> Result<Vec<u8>, DecodeError>,
    find_samples: fn() -> Vec<Vec<u8>>,
}

const fn versioned<T: Versioned + Debug>() -> Format {
    Format {
        version: Some(T::VERSION),
        encode_again: |bytes| Ok(T::from_bytes(bytes)?.to_bytes().into()),
        find_samples: find_samples::<T>,
    }
}

const fn part<T: Serialize + DeserializeOwned + Debug>() -> Format {
    Format {
        version: None,
        encode_again: |bytes| Ok(encoded(&codec::decode::<T>(bytes)?)),
        find_samples: find_samples::<T>,
    }
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::encode(value, &mut bytes);
    bytes
}

#[test]
fn a_released_value_is_read_and_keeps_its_bytes_unless_its_version_has_risen() {
    for release in RELEASES {
        for line in fs::read_to_string(format!("{FOLDER}/{release}-samples.txt")).unwrap().lines() {
            // `ForkReply::RefAdded` passes only between nodes, whose protocol's version has risen.
            if line.starts_with("Outcome 000502") {
                continue;
            }
            let (name, sample) = line.split_once(' ').unwrap();
            let sample = hex::decode(sample).unwrap();
            let (_, format) = FORMATS.iter().find(|(known, _)| *known == name).expect(name);
            let again = (format.encode_again)(&sample).expect(line);
            if format.version.is_none_or(|version| version == sample[0]) {
                assert_eq!(again, sample, "{line}");
            }
        }
    }
}

#[test]
#[ignore = "writes the samples of a new release"]
fn write_samples() {
    let mut lines = String::new();
    for (name, format) in FORMATS {
        let samples = (format.find_samples)();
        assert!(!samples.is_empty(), "found no {name}");
        for sample in samples {
            let bytes = [format.version.as_slice(), &sample].concat();
            lines += &format!("{name} {}\n", hex::encode(bytes));
        }
    }
    fs::write(format!("{FOLDER}/new-samples.txt"), lines).unwrap();
}

/// Mutates bytes as a fuzzer does, and keeps each value that shows a new variant or field, or one in a new place.
fn find_samples<T: Serialize + DeserializeOwned + Debug>() -> Vec<Vec<u8>> {
    let mut draws = (0u64..).map(|count| xxh3_64(&count.to_le_bytes()) as usize);
    let mut below = |limit| draws.next().unwrap() % limit;
    let (mut samples, mut seen) = (Vec::<Vec<u8>>::new(), BTreeSet::new());
    // No random bytes are a map, whose shards must cover every hash.
    let starts = [Vec::new(), encoded(&ClusterMap::default())];
    for _ in 0..400_000 {
        let mut bytes =
            samples.get(below(samples.len() * 2 + 1)).unwrap_or(&starts[below(2)]).clone();
        // The last piece is a stream's name.
        let piece =
            |_| [&[0][..], &[0], &[0], &[1], &[below(32) as u8], b"\x01-"][below(6)].to_vec();
        let noise = Vec::from_iter((0..128).flat_map(piece));
        let at = below(bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + below(3)), noise[..below(16)].iter().copied());
        bytes.extend(&noise[16..]);
        let Ok(value) = codec::take::<T>(&mut &bytes[..]) else { continue };
        let (text, known) = (format!("Whole {value:?}"), seen.len());
        let outside_strings = String::from_iter(text.replace("\\\"", "").split('"').step_by(2));
        let words = outside_strings.split(|it: char| !it.is_alphanumeric());
        let words = words.filter(|word| !word.is_empty() && word.chars().all(char::is_alphabetic));
        seen.extend(Vec::from_iter(words).windows(2).map(|pair| pair.join(" ")));
        if samples.is_empty() || seen.len() > known {
            samples.push(encoded(&value));
        }
    }
    samples
}
