//! A format, its record, and the rules by which it may differ from a release's.

use freshet_core::cluster::{ClusterVersion, SupportedVersions};
use freshet_core::codec::{self, DecodeError, Versioned};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::shape::Shape;

pub struct Format {
    pub name: &'static str,
    /// `None` for the messages of clients. Those may gain variants, since a client gets only what it asks for.
    pub version: Option<u16>,
    pub values: Vec<Value>,
    /// Describes the bytes that are written by hand.
    pub bytes: fn() -> String,
}

/// A type that is encoded by serde.
pub struct Value {
    pub name: &'static str,
    /// The version that its bytes begin with, if they do.
    pub version: Option<u8>,
    shape_and_samples: fn() -> (Shape, Vec<Vec<u8>>),
    pub encode_again: fn(&[u8], ClusterVersion) -> Result<Vec<u8>, DecodeError>,
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::encode(value, &mut bytes);
    bytes
}

impl Value {
    pub fn plain<T: Serialize + DeserializeOwned>(name: &'static str) -> Self {
        Self {
            name,
            version: None,
            shape_and_samples: || {
                let (shape, values) = Shape::of::<T>();
                (shape, values.iter().map(encoded).collect())
            },
            encode_again: |bytes, _| Ok(encoded(&codec::decode::<T>(bytes)?)),
        }
    }
}

impl Format {
    pub fn versioned<T: Versioned>(name: &'static str) -> Self {
        let value = Value {
            name,
            version: Some(T::VERSION),
            shape_and_samples: || {
                let (shape, values) = Shape::of::<T>();
                let newest = SupportedVersions::THIS_RELEASE.newest;
                (shape, values.iter().map(|value| value.to_bytes_in(newest).into()).collect())
            },
            encode_again: |bytes, cluster| Ok(T::from_bytes(bytes)?.to_bytes_in(cluster).into()),
        };
        Self { name, version: Some(T::VERSION.into()), values: vec![value], bytes: String::new }
    }

    /// Adds a type that lies in the format as opaque bytes.
    pub fn with<T: Serialize + DeserializeOwned>(mut self, name: &'static str) -> Self {
        self.values.push(Value::plain::<T>(name));
        self
    }

    /// The same for a type that may [gain variants](Shape::of_growing).
    pub fn with_growing<T: Serialize + DeserializeOwned>(mut self, name: &'static str) -> Self {
        let shape_and_samples = || {
            let (shape, values) = Shape::of_growing::<T>();
            (shape, values.iter().map(encoded).collect())
        };
        self.values.push(Value { shape_and_samples, ..Value::plain::<T>(name) });
        self
    }

    /// All that there is to say of the format's bytes, as text.
    pub fn record(&self) -> String {
        let mut record = self.version.map_or_else(String::new, |it| format!("version {it}\n"));
        record += &(self.bytes)();
        for value in &self.values {
            let (shape, samples) = (value.shape_and_samples)();
            assert!(!samples.is_empty(), "{} refuses every value that was invented", value.name);
            record += &format!("\n{}", value.name);
            shape.print(1, &mut record);
            for sample in samples {
                record += &format!("\nsample {} {}", value.name, hex::encode(sample));
            }
            record += "\n";
        }
        record
    }

    /// Holds the format to the record of a release, whose newest cluster's version was `cluster`.
    pub fn check_against(&self, released: &str, cluster: ClusterVersion) -> Result<(), String> {
        let version =
            released.lines().next().and_then(|it| it.strip_prefix("version ")?.parse().ok());
        if self.version > version {
            if SupportedVersions::THIS_RELEASE.newest == cluster {
                return Err("its version has risen, so raise the cluster's too".to_owned());
            }
        } else if version.is_some()
            && let Some(difference) = first_difference(released, &self.record())
        {
            return Err(format!("it has changed, and its version has not risen: {difference}"));
        } else if let Some(line) = first_lost_line(released, &self.record()) {
            return Err(format!("it has no version, so it may only grow, but {line:?} is gone"));
        }
        // Until an upgrade is finalised, the release before must be able to read all that is written.
        let is_still_written =
            SupportedVersions::THIS_RELEASE.contains(cluster) || version.is_none();
        for line in released.lines().filter_map(|line| line.strip_prefix("sample ")) {
            let (name, sample) = line.split_once(' ').expect("a sample has a name");
            let value = self.values.iter().find(|value| value.name == name);
            let value = value.ok_or(format!("nothing reads {name}"))?;
            let sample = hex::decode(sample).expect("a sample is hexadecimal");
            match (value.encode_again)(&sample, cluster) {
                Ok(again) if again == sample || !is_still_written => {}
                Ok(_) => return Err(format!("version {cluster} gets other bytes for {line}")),
                Err(error) => return Err(format!("{error}: {line}")),
            }
        }
        Ok(())
    }
}

pub fn first_difference(recorded: &str, present: &str) -> Option<String> {
    let same = recorded.lines().zip(present.lines()).take_while(|(old, new)| old == new).count();
    let [old, new] = [recorded, present].map(|text| text.lines().nth(same).unwrap_or_default());
    (recorded != present).then(|| format!("line {} was {old:?}, and is {new:?}", same + 1))
}

/// The first line of the `released` shapes that the `present` ones lack, or have in another order.
fn first_lost_line<'a>(released: &'a str, present: &str) -> Option<&'a str> {
    let mut present = present.lines();
    released.lines().find(|line| !line.starts_with("sample ") && !present.any(|it| it == *line))
}

#[test]
fn a_format_without_a_version_may_grow_but_keeps_the_meaning_of_its_bytes() {
    let format = || Format { name: "", version: None, values: Vec::new(), bytes: String::new };
    let released = format().with::<u32>("Count").record();
    let check = |format: Format| format.check_against(&released, ClusterVersion(0));

    assert_eq!(check(format().with::<u32>("Count").with::<bool>("Flag")), Ok(()));
    // Every sample is still read, and is written back with the same bytes.
    assert!(check(format().with::<i32>("Count")).unwrap_err().contains("may only grow"));
}

#[test]
fn a_released_format_changes_only_with_its_version_and_the_clusters() {
    let format = |version| Format { name: "", version, values: Vec::new(), bytes: String::new };
    let (earlier, this) = (ClusterVersion(0), SupportedVersions::THIS_RELEASE.newest);
    let released = format(Some(1)).with::<u32>("Count").record();
    let error = |format: Format, cluster| format.check_against(&released, cluster).unwrap_err();

    assert_eq!(format(Some(1)).with::<u32>("Count").check_against(&released, this), Ok(()));
    assert_eq!(format(Some(2)).with::<u64>("Count").check_against(&released, earlier), Ok(()));
    assert!(error(format(Some(1)).with::<u64>("Count"), earlier).contains("has not risen"));
    assert!(error(format(Some(2)).with::<u64>("Count"), this).contains("raise the cluster's"));
    assert!(error(format(Some(2)).with::<(u32, u32)>("Count"), earlier).contains("malformed"));
}
