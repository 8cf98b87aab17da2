//! Gathers the input of `freshet append` into appends, where no producer does: under a claim, or all in one.

use anyhow::ensure;
use freshet_client::{Ack, Append, Bodies, ClaimHolder, Error};
use tokio::sync::mpsc::Receiver;

pub struct Gatherer {
    records: Receiver<Vec<u8>>,
    /// The record that did not fit into the last append.
    left_over: Option<Vec<u8>>,
}

impl Gatherer {
    pub fn new(records: Receiver<Vec<u8>>) -> Self {
        Self { records, left_over: None }
    }

    /// The next record, and as many more as fit in one append. There are none at the end of the input.
    /// Unless it `waits`, it ends at a pause in the input.
    async fn next(&mut self, waits: bool) -> Result<Bodies, Error> {
        let (mut gathered, mut bytes) = (Vec::new(), 0);
        loop {
            let record = match self.left_over.take() {
                None if waits || gathered.is_empty() => self.records.recv().await,
                None => self.records.try_recv().ok(),
                record => record,
            };
            let Some(record) = record else { break };
            bytes += record.len();
            if bytes > Bodies::MAX_APPEND_BYTES || gathered.len() == Bodies::MAX_APPEND_RECORDS {
                self.left_over = Some(record);
                break;
            }
            gathered.push(record);
        }
        Ok(Bodies::new(&gathered)?)
    }

    /// The whole input, which must fit in one append.
    pub async fn all(mut self) -> anyhow::Result<Bodies> {
        let bodies = self.next(true).await?;
        ensure!(
            self.left_over.is_none(),
            "--if-next and --trim make one append, of at most {} records and {} bytes",
            Bodies::MAX_APPEND_RECORDS,
            Bodies::MAX_APPEND_BYTES
        );
        Ok(bodies)
    }

    /// Appends the input as it comes, each time like `template`, and tells `stored` of each append and its size.
    pub async fn append_as(
        mut self,
        holder: &mut ClaimHolder,
        template: Append,
        mut stored: impl FnMut(Ack, u64),
    ) -> Result<(), Error> {
        loop {
            let bodies = self.next(false).await?;
            if bodies.is_empty() {
                return Ok(());
            }
            let bytes = bodies.bytes();
            stored(holder.append(Append { bodies, ..template.clone() }).await?, bytes);
        }
    }
}
