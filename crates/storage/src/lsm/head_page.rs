//! Looking through all heads of a shard, a page of findings at a time.

use freshet_core::stream::StreamHead;
use freshet_core::{HashSeed, StreamName};

use super::{Manifest, RunReader, Scan};
use crate::ReadError;

/// About the most memory that a page's findings take. Each page costs a scan of its shard.
const PAGE_BYTES: usize = 16 << 20;

/// What has been found in some consecutive heads.
pub struct HeadPage<T> {
    pub found: Vec<T>,
    /// The page is complete up to this name. `None` at the end.
    pub next_after: Option<StreamName>,
}

impl<T> HeadPage<T> {
    /// Shows `find` the heads whose names come `after` this one. `bytes_of` tells about how much memory
    /// a finding takes.
    pub async fn scan(
        run_reader: &RunReader,
        seed: HashSeed,
        manifest: &Manifest,
        after: Option<StreamName>,
        find: impl Fn(&StreamName, &StreamHead) -> Vec<T>,
        bytes_of: fn(&T) -> usize,
    ) -> Result<Self, ReadError> {
        let mut scan = Scan::open(run_reader, seed, manifest.range, &manifest.runs, false).await?;
        let mut found = Vec::new();
        let mut bytes = 0;
        while let Some(stream) = scan.next().await? {
            if Some(&stream.name) > after.as_ref() {
                let findings = find(&stream.name, &stream.head);
                bytes += findings.iter().map(bytes_of).sum::<usize>();
                found.extend(findings);
            }
            if bytes >= PAGE_BYTES {
                return Ok(Self { found, next_after: Some(stream.name) });
            }
        }
        Ok(Self { found, next_after: None })
    }
}
