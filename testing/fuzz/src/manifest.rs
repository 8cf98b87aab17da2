//! What SQL says of tables, planned from and followed into the bucket; and the bucket's own keys.

use std::time::Duration;

use freshet_core::codec::Versioned;
use freshet_core::{HashRange, StreamName, Timestamp};
use freshet_storage::keys::{self, WalKeys};
use freshet_storage::lsm::compaction::{DueCompaction, Tiers};
use freshet_storage::lsm::{Manifest, Table};
use freshet_storage::markers::{MarkerBody, ProgressMarker};

use crate::sequence;
use crate::shelf::{Shelf, runtime};

pub fn run(input: &[u8]) -> Option<()> {
    if let Ok(key) = str::from_utf8(input) {
        parse_key(key);
    }
    let _ = (MarkerBody::from_bytes(input), Table::from_bytes(input));
    let range = HashRange::ALL;
    let rows: Vec<_> = sequence::<Table>(input).map(|table| table.row(range.start)).collect();
    let manifest = Manifest::from_rows(range, &rows).ok().filter(|_| !rows.is_empty())?;
    let _ = (manifest.bytes(), manifest.forgotten());

    let reclaim_within = Duration::from_secs(3);
    let tiers = Tiers { fan_in: 2, checkpoint_bytes: 1000, lowest_bytes: 64, reclaim_within };
    for first_idle in 0..=manifest.runs.len() {
        for DueCompaction { runs, .. } in tiers.due(&manifest, first_idle, Timestamp(1050)) {
            assert!(runs.start >= first_idle && !manifest.runs[runs].is_empty());
        }
    }
    runtime().block_on(async {
        let shelf = Shelf::new();
        for table in manifest.tables() {
            shelf.put(&table.object_key(), input.to_vec()).await;
        }
        let manifests = [manifest.clone().into()];
        shelf.run_reader.load_recent_filters(&manifests).await;
        shelf.run_reader.load_older_filters(&manifests).await;
        shelf.use_runs(&manifest, &[StreamName::new("m").ok()?]).await;
        Some(())
    })
}

fn parse_key(key: &str) {
    if let Some(marker) = ProgressMarker::parse(key) {
        assert_eq!(ProgressMarker::parse(&marker.to_string()), Some(marker));
    }
    if let Some((log, slot)) = WalKeys::parse_slot(key) {
        assert_eq!(WalKeys::parse_slot(&log.slot(slot)), Some((log, slot)));
    }
    if let Some(object) = keys::parse_run_object(key).or(keys::parse_stream_object(key)) {
        assert_eq!(keys::parse_run_object(&keys::run_object(object)), Some(object));
    }
}
