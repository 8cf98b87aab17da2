//! The log of what each subject has used, for billing.
//!
//! Each node appends its counts every few seconds, as an idempotent producer. So nothing is ever
//! counted twice, and a crash loses only the counts since that node's last append.

use std::sync::Arc;

use freshet_core::stream::{Append, Op, ProducerId, Refusal, Stamp};
use freshet_node::Node;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::account::Account;
use super::registry::Tenants;
use super::system_stream::SystemStream;
use crate::timing::{
    LAST_USAGE_TIMEOUT, RECORD_USAGE_EVERY, SYSTEM_STREAM_RETRY_PAUSE, USAGE_KEPT_S,
};

/// The name of the stream, whose records are [`UsageRecord`]s.
pub const USAGE_STREAM: &str = "_freshet/usage";
const USAGE_LOG: SystemStream =
    SystemStream { name: USAGE_STREAM, retention_s: Some(USAGE_KEPT_S) };
/// The most records in one append. With subjects as long as a token, that is under the size limit.
const RECORDS_PER_APPEND: usize = 2_000;

/// What one subject has used on one node, since that node's last record of it.
#[derive(Default, Serialize, Deserialize)]
pub struct UsageRecord {
    pub subject: String,
    pub operations: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
}

/// Records the usage at intervals, and a last time when `has_served` is cancelled.
pub(super) async fn record_until(tenants: Arc<Tenants>, node: Node, has_served: CancellationToken) {
    let mut stamp = new_producer(&node);
    loop {
        let is_last = timeout(RECORD_USAGE_EVERY, has_served.cancelled()).await.is_ok();
        record(&tenants, &node, &mut stamp).await;
        if is_last {
            return;
        }
    }
}

/// Records the usage so far, or gives up waiting for that. Call it before the node hands off its
/// shards, since no node may be left to take an append afterwards.
pub async fn record_usage_now(tenants: Arc<Tenants>, node: Node) {
    let recording = async move { record(&tenants, &node, &mut new_producer(&node)).await };
    let _ = timeout(LAST_USAGE_TIMEOUT, tokio::spawn(recording)).await;
}

async fn record(tenants: &Tenants, node: &Node, stamp: &mut Stamp) {
    let records = Vec::from_iter(tenants.accounts().iter().filter_map(|it| take_usage(it)));
    tenants.drop_unused_accounts();
    for part in records.chunks(RECORDS_PER_APPEND) {
        append_once(node, stamp, USAGE_LOG.append_of(part)).await;
    }
}

fn take_usage(account: &Account) -> Option<UsageRecord> {
    let counts @ [operations, bytes_in, bytes_out] = account.take_unrecorded();
    let subject = || account.subject.to_string();
    (counts != [0; 3]).then(|| UsageRecord { subject: subject(), operations, bytes_in, bytes_out })
}

/// Sends the append until it is stored. The accounts go on counting meanwhile.
async fn append_once(node: &Node, stamp: &mut Stamp, append: Append) {
    loop {
        let append = Append { stamp: Some(stamp.clone()), ..append.clone() };
        match USAGE_LOG.call(node, Op::Append(append)).await {
            Ok(_) => break,
            // An operator has deleted the stream, and with it all that it knew of this producer. Or a restore has fenced that.
            Err(
                Refusal::ProducerGap { .. }
                | Refusal::EpochStartsLate
                | Refusal::StaleProducer { .. },
            ) => {
                *stamp = new_producer(node);
            }
            Err(refusal) => tracing::warn!(%refusal, "cannot yet record usage in {USAGE_STREAM}"),
        }
        sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
    }
    stamp.counter += 1;
}

fn new_producer(node: &Node) -> Stamp {
    let producer = ProducerId::new(&format!("{:016x}", node.host().random()));
    Stamp { producer: producer.expect("it is short"), epoch: 0, counter: 0 }
}
