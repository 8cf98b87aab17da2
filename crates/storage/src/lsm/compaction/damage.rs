//! Compacting around runs that cannot be read, so that they hold up nothing but themselves.

use std::slice;

use freshet_core::LogicalTime;
use freshet_core::stream::StreamHead;

use super::output::Output;
use super::{Compaction, CompactionOutput};
use crate::ReadError;
use crate::lsm::{Run, Scan};

impl Compaction {
    /// The ranks of the inputs that have a part that cannot be read. It reads all of each.
    pub async fn find_damaged_inputs(&self) -> Result<Vec<LogicalTime>, ReadError> {
        let mut damaged = Vec::new();
        for run in &self.inputs {
            match self.check(run).await {
                Err(error) if error.is_damage() => damaged.push(run.rank()),
                checked => checked?,
            }
        }
        Ok(damaged)
    }

    async fn check(&self, run: &Run) -> Result<(), ReadError> {
        let runs = slice::from_ref(run);
        let mut scan = Scan::open(&self.run_reader, self.seed, self.range, runs, true).await?;
        while scan.next().await?.is_some() {
            scan.check_blocks().await?;
        }
        Ok(())
    }

    /// Compacts inputs that a damaged run cuts off from the others. `newer` are the sound runs beyond
    /// it: a stream that they delete is dropped here, whatever the damaged run says of it.
    ///
    /// Their trims are not applied, since the damaged run may hold a fork reference to those records.
    pub async fn run_beside_damage(&self, newer: &[Run]) -> Result<CompactionOutput, ReadError> {
        let open = |runs, with_records| {
            Scan::open(&self.run_reader, self.seed, self.range, runs, with_records)
        };
        let (mut scan, mut newer) = (open(&self.inputs, true).await?, open(newer, false).await?);
        let mut output = Output::new(self);
        let added = async {
            output.repack().await?;
            let mut ahead = newer.next().await?;
            while let Some(stream) = scan.next().await? {
                while ahead.as_ref().is_some_and(|it| it.name < stream.name) {
                    ahead = newer.next().await?;
                }
                let replaces = |newer: &StreamHead| {
                    let mut ids =
                        stream.head.kept_streams().iter().map(|it| it.id).chain([stream.head.id]);
                    newer.is_fresh_start()
                        && !(newer.undo.is_some() && ids.any(|id| newer.stores(id)))
                };
                if ahead.as_ref().is_some_and(|it| it.name == stream.name && replaces(&it.head)) {
                    output.discard_from(&mut scan).await?;
                    continue;
                }
                // No compaction from the oldest run can reach these streams, to see that they expire.
                if !self.from_oldest && stream.head.is_fresh_start() {
                    output.note_what_is_due(&stream);
                }
                output.add_from(&mut scan, stream).await?;
            }
            Ok(())
        };
        let added = added.await;
        output.finish(added).await
    }
}
