//! The files that other programs leave among the backups are no backups.

use std::time::Duration;

use freshet_rig::Rig;
use freshet_storage::Put;
use freshet_storage::backup::prune;

use super::{Vault, fill};

#[tokio::test(start_paused = true)]
async fn stray_files_stop_no_backup_prune_or_restore_and_are_left_alone() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    fill(node, 2, 1).await;
    let vault = Vault::of(&rig);
    vault.take().await;
    let mut strays = Vec::new();
    for folder in ["backups", "backup-holds", "backup-cuts"] {
        strays.extend(
            [".DS_Store", "desktop.ini", "@eaDir/index"].map(|it| format!("{folder}/{it}")),
        );
    }
    for key in &strays {
        vault.rig.store.put(key, vec![vec![0; 64].into()], Put::Overwrite).await.unwrap();
    }

    rig.host.sleep(Duration::from_secs(1)).await;
    let latest = vault.take().await;
    assert_eq!(vault.backups.list().await.unwrap().len(), 2);
    prune(&vault.backups, |_, _| false).await.unwrap();
    assert_eq!(vault.backups.list().await.unwrap().len(), 1);
    assert_eq!(vault.backups.find(None).await.unwrap(), latest);
    vault.restore(&latest).await;
    for key in &strays {
        assert!(vault.rig.store.get(key, None).await.is_ok(), "{key}");
    }
}
