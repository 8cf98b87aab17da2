//! Renews the TTLs of the streams whose requests this node has [refused](freshet_membership::refusals), by reading nothing from each.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::stream::{Answer, Expiry, Op, Refusal, Start};
use freshet_membership::timing::relay::{RENEWAL_ROUND_INTERVAL, RETRY_ARRIVES_WITHIN};
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::calls::CallTable;

pub(super) async fn renew_forever(calls: Arc<CallTable>) -> Infallible {
    let context = &calls.context;
    // No round waits for the one before, whose streams may have an owner that does not answer.
    let mut renewals = FuturesUnordered::new();
    let mut next_round_at = context.host.now();
    loop {
        let round = async {
            if context.host.now() < next_round_at {
                context.host.sleep(next_round_at - context.host.now()).await;
            }
            context.refusals.next_round().await
        };
        tokio::select! {
            biased;
            Some(()) = renewals.next() => {}
            round = round => {
                next_round_at = context.host.now() + RENEWAL_ROUND_INTERVAL;
                for (tenant, name) in round {
                    renewals.push(renew(&calls, tenant, name));
                }
            }
        }
    }
}

async fn renew(calls: &Arc<CallTable>, tenant: Tenant, name: StreamName) {
    let began = calls.context.host.now();
    let read = CallKind::Do(Op::read(Start::Last(0)));
    let outcome = calls.submit(Requester::from(tenant), name.clone(), read).await;
    calls.context.refusals.end_renewal(&name, |back_at| match outcome {
        Ok(Answer::Read(chunk)) => match chunk.info.settings.expiry {
            Expiry::Idle { seconds } => {
                (back_at + RETRY_ARRIVES_WITHIN) - began <= Duration::from_secs(seconds)
            }
            Expiry::Never | Expiry::At(_) => true,
        },
        Err(Refusal::Overloaded(_) | Refusal::Unavailable | Refusal::Unknown) => false,
        // Any other answer comes from the owner, which has then seen the use, or has no such stream.
        Ok(_) | Err(_) => true,
    });
}
