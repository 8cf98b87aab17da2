//! The ordinary compaction, which adds up sound runs and fails if any input cannot be read.

use super::output::Output;
use super::{Compaction, CompactionOutput};
use crate::ReadError;
use crate::lsm::{Run, Scan};

impl Compaction {
    /// However large the inputs, it holds only a few windows of each, one table, and some spills.
    pub async fn run(&self) -> Result<CompactionOutput, ReadError> {
        let mut output = Output::new(self);
        let added = async {
            // Only a compaction from the oldest run sees every deletion. But a run from before a split lets go of
            // the packs that it shares with the other half in whichever compaction it lets go of its tables.
            let shares_packs = |run: &Run| run.packs().is_some() && run.is_shared(self.range);
            if self.from_oldest || self.inputs.iter().any(shares_packs) {
                output.repack().await?;
            }
            let mut scan =
                Scan::open(&self.run_reader, self.seed, self.range, &self.inputs, true).await?;
            while let Some(stream) = scan.next().await? {
                output.add_from(&mut scan, stream).await?;
            }
            Ok(())
        };
        let added = added.await;
        output.finish(added).await
    }
}
