//! Following the erasure log of the cluster into which streams are being restored.

use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::stream::{Answer, Op, Refusal, Start};
use freshet_core::{HashSeed, Seq, Span, erasure_log};
use freshet_storage::backup::{
    Backup, BackupError, BackupReader, BackupSource, BackupStore, KnownErasures,
};
use parking_lot::Mutex;

use super::copy::{ItemOutcome, Rejection};

pub(super) struct ErasureWatch<'a> {
    pub known: KnownErasures<'a>,
    seed: HashSeed,
    /// How far the cluster's log has been read.
    end: Mutex<Seq>,
}

impl<'a> ErasureWatch<'a> {
    /// Learns all that the backups, the `original` and the cluster with this `seed` know to be erased since the `reader`'s backup.
    pub async fn begin<Error: From<BackupError>>(
        from: (&BackupStore, &Backup),
        original: Option<&BackupSource>,
        reader: &'a BackupReader,
        seed: HashSeed,
        send: &impl AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, Error>,
    ) -> Result<Self, Error> {
        let known = KnownErasures::read(reader).await?;
        known.add_for_running_cluster(from, original, seed).await?;
        let end = known.add_log(seed, |from| read_log(&known, send, from)).await?;
        Ok(Self { known, seed, end: Mutex::new(end) })
    }

    /// Learns of every erasure that has begun before this call.
    pub async fn catch_up<Error: From<BackupError>>(
        &self,
        send: &impl AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, Error>,
    ) -> Result<(), Error> {
        let from = *self.end.lock();
        let read = |from| read_log(&self.known, send, from);
        let reached = self.known.add_log_from(self.seed, from, read).await?;
        let mut end = self.end.lock();
        *end = reached.max(*end);
        Ok(())
    }
}

/// The log's first records from this number on. It steps over trimmed records from before the backup, and those
/// whose loss an operator has accepted.
async fn read_log<Error: From<BackupError>>(
    known: &KnownErasures<'_>,
    send: &impl AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, Error>,
    mut from: Seq,
) -> Result<Vec<Span>, Error> {
    let why = loop {
        let item = Item { name: erasure_log::name(), op: Op::read(Start::At(from)) };
        match send(vec![item.into()]).await?.remove(0) {
            Ok(Ok(Answer::Read(chunk))) => return Ok(chunk.spans),
            Ok(Err(Refusal::NotFound | Refusal::BeyondTail { .. })) => return Ok(Vec::new()),
            Ok(Err(Refusal::Trimmed { first })) => {
                known.check_trim(first)?;
                from = first;
            }
            Ok(Err(Refusal::Lost { next, .. })) => from = next,
            Ok(Ok(other)) => break format!("the cluster answered with {other:?}"),
            Ok(Err(refusal)) => break refusal.to_string(),
            Err(Rejection(why)) => break why,
        }
    };
    Err(BackupError::UnknownErasures(why).into())
}
