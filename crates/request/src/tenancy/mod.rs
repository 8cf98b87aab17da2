//! Accounts of tenants: each subject's revocations, and with `--tenants` its limits and usage.
//!
//! All that the nodes share of these is in the cluster's own streams, as Kafka keeps its
//! consumers' offsets in a topic. So it survives whatever records survive, and adds nothing to SQL.
//!
//! | Stream | Holds | Module |
//! |---|---|---|
//! | `_freshet/tenants` | Each change of a subject's settings. Every node tails it. | [`settings_log`] |
//! | `_freshet/revocations/*` | How far the settings had got at the last revocation | [`beacons`] |
//! | `_freshet/limits` | How much of the limits each node is using. Every node tails it. | [`limit_sharing`] |
//! | `_freshet/usage` | What each subject has used, for billing | [`usage_log`] |

mod account;
mod beacons;
mod lease;
mod limit_sharing;
mod registry;
mod revocation;
mod settings;
mod settings_log;
mod system_stream;
mod usage_log;

use std::sync::Arc;

use freshet_node::Node;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::account::{Account, AccountConnection, Resource};
pub use self::beacons::enforce_everywhere;
pub use self::registry::Principal;
pub use self::registry::Tenants;
pub use self::revocation::RevocationWatch;
pub use self::settings::SubjectLimits;
pub use self::settings::{DEFAULT_SUBJECT, SettingsChange};
pub use self::settings_log::{
    MAX_SUBJECT_BYTES, SETTINGS_STREAM, change_settings, settings_position,
};
pub use self::usage_log::{USAGE_STREAM, UsageRecord, record_usage_now};
use crate::timing::LAST_USAGE_TIMEOUT;

/// Runs `serving` once the settings are loaded, so that no revoked token is let in before, and keeps
/// the accounts meanwhile. Records the last of the usage when it has ended.
pub async fn keep_accounts(
    tenants: Arc<Tenants>,
    node: Node,
    closing: CancellationToken,
    serving: impl Future<Output = ()>,
) {
    let has_served = CancellationToken::new();
    let following = settings_log::follow_forever(tenants.clone(), node.clone());
    let _following = AbortOnDropHandle::new(tokio::spawn(following));
    let renewing = beacons::renew_lease_forever(tenants.clone(), node.clone());
    let _renewing = AbortOnDropHandle::new(tokio::spawn(renewing));
    let _sharing = tenants.is_metered().then(|| {
        let sharing = limit_sharing::share_forever(tenants.clone(), node.clone());
        AbortOnDropHandle::new(tokio::spawn(sharing))
    });
    let recording = usage_log::record_until(tenants.clone(), node, has_served.clone());
    let recording = AbortOnDropHandle::new(tokio::spawn(recording));
    if closing.run_until_cancelled(tenants.has_applied(Default::default())).await.is_some() {
        serving.await;
    }
    has_served.cancel();
    if timeout(LAST_USAGE_TIMEOUT, recording).await.is_err() {
        tracing::warn!("the last few seconds of the tenants' usage could not be recorded");
    }
}
