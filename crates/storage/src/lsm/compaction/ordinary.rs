//! The ordinary compaction, which adds up sound runs and fails if any input cannot be read.

use super::output::Output;
use super::{Compaction, CompactionOutput};
use crate::ReadError;
use crate::lsm::Scan;

impl Compaction {
    /// However large the inputs, it holds only a few windows of each, one table, and some spills.
    pub async fn run(&self) -> Result<CompactionOutput, ReadError> {
        let mut scan =
            Scan::open(&self.run_reader, self.seed, self.range, &self.inputs, true).await?;
        let mut output = Output::new(self);
        let added = async {
            while let Some(stream) = scan.next().await? {
                output.add_from(&mut scan, stream).await?;
            }
            Ok(())
        };
        let added = added.await;
        output.finish(added).await
    }
}
