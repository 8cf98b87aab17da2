//! Finishing, from a [`Spool`], the copies that an earlier run has put in place of live streams.
//!
//! The ops are conditional on a look-up of the live stream, so they reach no other, and create none. The first is
//! an import, which that stream takes, as a duplicate, only if it is the one that this copy has begun.

use freshet_core::StreamName;
use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::stream::{Answer, Op, Refusal};
use freshet_storage::backup::{Spool, SpoolError, SpooledCopy, SpooledOp};

use super::copy::{ItemOutcome, Rejection, StreamOutcome};

/// Finishes the spooled copies that have been begun, and tells `report` of each. It needs no backup.
pub async fn finish_spooled<Error: From<SpoolError>>(
    spool: &Spool,
    send: impl AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, Error>,
    mut report: impl FnMut(&StreamName, StreamOutcome),
) -> Result<(), Error> {
    for copy in spool.whole_copies().await? {
        if let Some((name, outcome)) = finish(&copy, &send).await? {
            if outcome == StreamOutcome::Restored {
                copy.remove().await;
            }
            report(&name, outcome);
        }
    }
    Ok(())
}

/// Returns `None` if the copy has not been begun, or another run has removed it.
async fn finish<Error: From<SpoolError>>(
    copy: &SpooledCopy,
    send: &impl AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, Error>,
) -> Result<Option<(StreamName, StreamOutcome)>, Error> {
    let Some(SpooledOp { name, .. }) = copy.read(0).await? else { return Ok(None) };
    let call = async |op, last_deletion| {
        let item = ConditionalItem {
            item: Item { name: name.clone(), op },
            last_deletion,
            offsets: None,
            annotate: None,
        };
        Ok::<_, Error>(send(vec![item]).await?.remove(0))
    };
    let failed = |why| Ok(Some((name.clone(), StreamOutcome::Failed(why))));
    let mut last_deletion = None;
    let mut op = Op::LookUp;
    for index in 0.. {
        match call(op, last_deletion).await? {
            Ok(Ok(Answer::LookedUp { last_deletion: found })) => last_deletion = Some(found),
            Ok(Ok(_)) => {}
            Ok(Err(
                Refusal::Exists | Refusal::NotFound | Refusal::Gone | Refusal::DeletedSince { .. },
            )) => return Ok(None),
            Ok(Err(refusal)) => return failed(refusal.to_string()),
            Err(Rejection(why)) => return failed(why),
        }
        op = match copy.read(index).await? {
            Some(next) => next.op,
            None => break,
        };
    }
    Ok(copy.read(0).await?.map(|_| (name.clone(), StreamOutcome::Restored)))
}
