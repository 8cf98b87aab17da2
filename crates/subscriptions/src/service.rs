//! What all subscriptions on one node share.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use freshet_core::StreamName;
use freshet_core::stream::Refusal;
use freshet_node::Node;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::cut_off::CutOffNodes;
use super::home::{is_restored, own_home};
use super::keys::SubscriptionKeys;
use super::state::DispatcherId;
use super::store::LoadedState;
use super::webhook::{WebhookSender, WebhookTargets};
use freshet_request::auth::{Keyring, SUBSCRIPTION_PREFIX};
use freshet_request::tenancy::Principal;

pub struct SubscriptionService {
    pub(super) node: Node,
    /// `None` if authentication is off.
    keyring: Option<Arc<Keyring>>,
    pub(super) webhooks: WebhookSender,
    /// Ends this node's dispatchers.
    pub(super) closing: CancellationToken,
    /// This node's dispatchers, each with the signal that makes it load its state again.
    pub(super) dispatchers: Mutex<HashMap<StreamName, Arc<Notify>>>,
    pub(super) cut_off: CutOffNodes,
    keys: OnceLock<SubscriptionKeys>,
}

impl SubscriptionService {
    pub fn new(
        node: Node,
        keyring: Option<Arc<Keyring>>,
        targets: WebhookTargets,
        closing: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            keyring,
            webhooks: WebhookSender::new(targets),
            closing,
            dispatchers: Mutex::default(),
            cut_off: CutOffNodes::default(),
            keys: OnceLock::new(),
        })
    }

    pub(super) fn keys(&self) -> &SubscriptionKeys {
        self.keys.get_or_init(|| SubscriptionKeys::of(&self.node))
    }

    /// Fails if the node asks for tokens, and the principal's is not one whose work [may go on](Keyring::check).
    pub(super) fn check(&self, principal: Option<&Principal>) -> Result<(), &'static str> {
        // Only a cluster that release 0.1.0 has created has no life.
        self.keyring.as_ref().map_or(Ok(()), |it| it.check(principal, self.node.life().is_some()))
    }

    /// Returns once [`Self::check`] knows every revocation that has succeeded.
    pub(super) async fn catch_up(&self) -> Result<(), Refusal> {
        let Some(keyring) = &self.keyring else { return Ok(()) };
        keyring.tenants().catch_up().await
    }

    /// Whether the subscription is this node's, or has no dispatcher on a node that can do the work.
    /// No node may dispatch a restored one.
    pub(super) fn may_dispatch(&self, loaded: &LoadedState) -> bool {
        if is_restored(&self.node, loaded) {
            return false;
        }
        let Some(other) = loaded.state.dispatcher.map(|it| it.node) else { return true };
        let own = self.node.epoch();
        own == Some(other)
            || !self.node.map().is_live(other)
            || self.cut_off.contains(other) && own.is_some_and(|it| !self.cut_off.suspects(it))
    }

    /// Names this node as the state's dispatcher, and the state's stream as its home.
    pub(super) fn take_charge(&self, loaded: &mut LoadedState) -> Result<(), Refusal> {
        let node = self.node.epoch().ok_or(Refusal::Unavailable)?;
        loaded.state.dispatcher = Some(DispatcherId { node });
        loaded.state.home = Some(own_home(&self.node, Some(loaded.stream)));
        Ok(())
    }
}

/// The ID of the subscription whose state is in the stream `name`.
pub(super) fn subscription_id(name: &StreamName) -> &str {
    &name.as_str()[SUBSCRIPTION_PREFIX.len()..]
}
