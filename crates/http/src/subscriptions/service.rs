//! What all subscriptions on one node share.

use std::sync::{Arc, OnceLock};

use freshet_core::StreamName;
use freshet_node::Node;
use tokio_util::sync::CancellationToken;

use super::keys::SubscriptionKeys;
use super::store::STATE_PREFIX;
use super::webhook::{WebhookSender, WebhookTargets};

pub struct SubscriptionService {
    pub(super) node: Node,
    pub(super) webhooks: WebhookSender,
    /// Ends this node's dispatchers.
    pub(super) closing: CancellationToken,
    keys: OnceLock<SubscriptionKeys>,
}

impl SubscriptionService {
    pub fn new(node: Node, targets: WebhookTargets, closing: CancellationToken) -> Arc<Self> {
        let webhooks = WebhookSender::new(targets);
        Arc::new(Self { node, webhooks, closing, keys: OnceLock::new() })
    }

    pub(super) fn keys(&self) -> &SubscriptionKeys {
        self.keys.get_or_init(|| SubscriptionKeys::of(&self.node))
    }
}

/// The ID of the subscription whose state is in the stream `name`.
pub(super) fn subscription_id(name: &StreamName) -> &str {
    &name.as_str()[STATE_PREFIX.len()..]
}
