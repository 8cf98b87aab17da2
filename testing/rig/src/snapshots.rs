//! What the tests of snapshots share with other tests.

use crate::Rig;

/// A copy that nothing tells from its original.
pub async fn snapshot(rig: &Rig) -> Rig {
    let copy = rig.copy().await;
    copy.database.set_lineage(rig.pairing().await.lineage);
    copy
}
