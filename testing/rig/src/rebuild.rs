//! What the tests of rebuild share with other tests.

use freshet_meta::MemoryBackup;
use freshet_node::{RebuildConsent, RebuildError, rebuild};

use crate::Rig;

pub const REPLACE: RebuildConsent = RebuildConsent { replace: true, accept_loss: false };

pub async fn try_rebuild(rig: &Rig, consent: RebuildConsent) -> Result<(), RebuildError> {
    let Rig { host, store, database, config, .. } = rig;
    rebuild(
        host.clone(),
        store.clone(),
        rig.log_stores.opener(),
        database.clone(),
        config.clone(),
        consent,
        drop,
    )
    .await
}

pub async fn lose_and_rebuild(rig: &Rig) {
    rig.database.restore(MemoryBackup::default());
    try_rebuild(rig, RebuildConsent::default()).await.unwrap();
}
