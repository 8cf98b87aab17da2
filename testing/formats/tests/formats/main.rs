//! No format changes unnoticed. `testing/releases/formats` has a record of each format, for each release and
//! for this build, and `testing/releases/README.md` explains them.

mod by_hand;
mod format;
mod shape;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use freshet_core::batch::{ConditionalItem, Delivery, Follow};
use freshet_core::cluster::{
    ClusterMap, ClusterVersion, Command, NodeReport, SupportedVersions, TimeSetting,
};
use freshet_core::feed::{
    CommitRequest, FeedPosition, GroupRecord, PositionInHistory, RetryPosition,
};
use freshet_core::stream::{Annotate, Annotations, Entry, OutageRow, Outcome, StreamHead};
use freshet_meta::{BucketClaim, Pairing};
use freshet_node::ClusterIdentity;
use freshet_node::wire::{PacketHeader, PeerRequest, PeerResponse};
use freshet_storage::backup::{Backup, BackupHold, CutNote, PruneNote, SourceIdentity, SpooledOp};
use freshet_storage::lsm::{Extent, RunLabel, Table};
use freshet_storage::markers::{Adoptions, MarkerBody};
use freshet_storage::time_setting::{BootTime, JumpList, StopList, UpgradeTime};
use freshet_storage::wal::{EndCopy, GapReport, ProgressReport, WalHeader};

use crate::format::{Format, Value, first_difference};

const NEWEST: ClusterVersion = SupportedVersions::THIS_RELEASE.newest;
const UNRELEASED: &str = "unreleased";
/// The file beside a release's records that has its newest cluster's version.
const CLUSTER_VERSION: &str = "cluster-version";

fn formats() -> Vec<Format> {
    let unversioned = |name, version, bytes| Format { name, version, values: Vec::new(), bytes };
    vec![
        Format::versioned::<Adoptions>("Adoptions"),
        Format::versioned::<Backup>("Backup"),
        Format::versioned::<BackupHold>("BackupHold"),
        Format::versioned::<BootTime>("BootTime"),
        Format::versioned::<BucketClaim>("BucketClaim"),
        Format::versioned::<ClusterIdentity>("ClusterIdentity"),
        Format::versioned::<ClusterMap>("ClusterMap"),
        Format::versioned::<Command>("Command"),
        Format::versioned::<CutNote>("CutNote"),
        Format::versioned::<EndCopy>("EndCopy"),
        Format::versioned::<FeedPosition>("FeedPosition"),
        Format::versioned::<GapReport>("GapReport"),
        Format::versioned::<GroupRecord>("GroupRecord"),
        Format::versioned::<JumpList>("JumpList"),
        Format::versioned::<MarkerBody>("MarkerBody"),
        Format::versioned::<NodeReport>("NodeReport"),
        Format::versioned::<Pairing>("Pairing"),
        Format::versioned::<PositionInHistory>("PositionInHistory"),
        Format::versioned::<ProgressReport>("ProgressReport"),
        Format::versioned::<PruneNote>("PruneNote"),
        Format::versioned::<RetryPosition>("RetryPosition"),
        Format::versioned::<RunLabel>("RunLabel"),
        Format::versioned::<OutageRow>("OutageRow"),
        Format::versioned::<SourceIdentity>("SourceIdentity"),
        Format::versioned::<SpooledOp>("SpooledOp"),
        Format::versioned::<StopList>("StopList"),
        Format::versioned::<TimeSetting>("TimeSetting"),
        Format::versioned::<UpgradeTime>("UpgradeTime"),
        Format { bytes: by_hand::table, ..Format::versioned::<Table>("Table") }
            .with::<StreamHead>("StreamHead")
            .with::<Extent>("Extent"),
        unversioned("Wal", Some(by_hand::wal_version()), by_hand::wal)
            .with::<WalHeader>("WalHeader")
            .with::<Entry>("Entry"),
        // These two have no version but the cluster's.
        unversioned("Keys", Some(NEWEST.0), by_hand::keys),
        unversioned("Peers", Some(NEWEST.0), String::new)
            .with::<PacketHeader<Bytes>>("PacketHeader")
            .with::<PeerRequest>("PeerRequest")
            .with::<PeerResponse>("PeerResponse"),
        unversioned("Clients", None, String::new)
            .with::<CommitRequest>("CommitRequest")
            .with::<ConditionalItem>("ConditionalItem")
            .with::<Delivery>("Delivery")
            .with::<Follow>("Follow")
            .with_growing::<Outcome>("Outcome")
            .with::<Annotate>("Annotate")
            .with::<Annotations>("Annotations"),
    ]
}

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn records_of(release: &str) -> PathBuf {
    in_repository("testing/releases/formats").join(release)
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// The name and the text of each file that records this build.
fn present_records() -> impl Iterator<Item = (String, String)> {
    let records = formats().into_iter().map(|it| (format!("{}.txt", it.name), it.record()));
    records.chain([(CLUSTER_VERSION.to_owned(), format!("{NEWEST}\n"))])
}

#[test]
fn this_builds_formats_are_as_recorded() {
    let differences = Vec::from_iter(present_records().filter_map(|(file, present)| {
        let recorded = fs::read_to_string(records_of(UNRELEASED).join(&file)).unwrap_or_default();
        Some(format!("{file}: {}", first_difference(&recorded, &present)?))
    }));
    assert!(
        differences.is_empty(),
        "if this is meant, run scripts/record-formats: {differences:#?}"
    );
}

#[test]
#[ignore = "scripts/record-formats runs it"]
fn record() {
    let folder = records_of(UNRELEASED);
    if folder.exists() {
        fs::remove_dir_all(&folder).unwrap();
    }
    fs::create_dir_all(&folder).unwrap();
    present_records().for_each(|(file, record)| fs::write(folder.join(file), record).unwrap());
}

#[test]
fn a_released_format_is_still_read_and_is_unchanged_unless_its_version_has_risen() {
    let (formats, mut failures) = (formats(), Vec::new());
    for release in paths_in(&records_of("")).filter(|folder| !folder.ends_with(UNRELEASED)) {
        let cluster = fs::read_to_string(release.join(CLUSTER_VERSION)).unwrap();
        let cluster = ClusterVersion(cluster.trim().parse().unwrap());
        for file in paths_in(&release).filter(|file| !file.ends_with(CLUSTER_VERSION)) {
            let format = formats.iter().find(|format| file.file_stem().unwrap() == format.name);
            let checked = format.ok_or("it is gone".to_owned()).and_then(|format| {
                format.check_against(&fs::read_to_string(&file).unwrap(), cluster)
            });
            failures.extend(checked.err().map(|why| format!("{}: {why}", file.display())));
        }
    }
    assert!(failures.is_empty(), "see \"Changing a format\" in docs/formats.md: {failures:#?}");
}

#[test]
fn a_sample_of_67822936_is_read_and_keeps_its_bytes_unless_its_version_has_risen() {
    let values = Vec::from_iter(formats().into_iter().flat_map(|format| format.values));
    let samples = fs::read_to_string(in_repository("testing/releases/67822936-samples.txt"));
    for line in samples.unwrap().lines() {
        // `ForkReply::RefAdded` passes only between nodes, whose protocol's version has risen.
        if line.starts_with("Outcome 000502") {
            continue;
        }
        let (name, sample) = line.split_once(' ').unwrap();
        let sample = hex::decode(sample).unwrap();
        let value: &Value = values.iter().find(|value| value.name == name).expect(name);
        let again = (value.encode_again)(&sample, NEWEST).expect(line);
        if value.version.is_none_or(|version| version == sample[0]) {
            assert_eq!(again, sample, "{line}");
        }
    }
}

#[test]
fn every_versioned_type_has_a_record() {
    let (mut unread, mut unrecorded) = (vec![in_repository("crates")], BTreeSet::new());
    while let Some(path) = unread.pop() {
        if path.is_dir() {
            unread.extend(paths_in(&path));
        } else if let Ok(source) = fs::read_to_string(path) {
            let impls = source.lines().filter_map(|line| line.strip_prefix("impl Versioned for "));
            unrecorded.extend(impls.map(|rest| rest.trim_end_matches(" {").to_owned()));
        }
    }
    assert!(unrecorded.contains("Command"));
    unrecorded.retain(|name| formats().iter().all(|format| format.name != name));
    assert!(unrecorded.is_empty(), "add these to `formats`: {unrecorded:?}");
}
