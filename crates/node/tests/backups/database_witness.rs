//! The bucket goes back to an earlier moment, and only the database can tell a backup or a rebuild so.

use std::time::Duration;

use freshet_node::{NoWitness, RebuildConsent, RebuildError};
use freshet_rig::backups::Vault;
use freshet_rig::rebuild::{REPLACE, try_rebuild};
use freshet_rig::{Rig, SKIPPED, append, create, history, name};
use freshet_storage::backup::BackupError;

#[derive(Clone, Copy, Debug, PartialEq)]
enum LastWriter {
    Same,
    /// A standby takes over, whose first marker the bucket keeps.
    Standby,
    /// A new node takes over, and leaves again with its records in a run.
    Finished,
}

/// A stopped cluster whose bucket has only the first record of a stream.
async fn put_bucket_back(last_writer: LastWriter, later_records: u64) -> Rig {
    let mut rig = Rig::new();
    if last_writer != LastWriter::Finished {
        rig.config.checkpoint_every = Duration::from_secs(3600);
    }
    let mut writer = rig.start(1).await.remove(0);
    create(&writer, &name(0)).await;
    append(&writer, &name(0), 0, "kept").await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let standby = match last_writer {
        LastWriter::Standby => Some(rig.try_start().await.unwrap()),
        _ => None,
    };
    let earlier = rig.copy().await.store;
    if let Some(standby) = standby {
        writer = standby;
    } else if last_writer == LastWriter::Finished {
        drop(writer);
        writer = rig.start(1).await.remove(0);
    }
    for counter in 1..=later_records {
        append(&writer, &name(0), counter, "lost").await;
    }
    if last_writer == LastWriter::Finished {
        rig.until_trimmed_where(|it| Some(it) == writer.epoch()).await;
        writer.leave().await;
    }
    drop(writer);
    rig.store = earlier;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_backup_a_rebuild_and_verify_report_what_only_the_database_can_tell_of() {
    use LastWriter::*;
    for case @ (last_writer, records) in [(Same, 1), (Same, 200), (Standby, 1), (Finished, 1)] {
        let rig = put_bucket_back(last_writer, records).await;
        let backup = Vault::of(&rig).try_take_with_database().await;
        let is_refused =
            matches!(backup, Err(BackupError::DamagedCluster(_) | BackupError::NoRoot(_)));
        assert!(is_refused, "{case:?}: {backup:?}");
        assert!(!rig.verify().await.clean, "{case:?}");
        let rebuilt = try_rebuild(&rig, REPLACE).await;
        assert!(matches!(rebuilt, Err(RebuildError::Gap(_))), "{case:?}: {rebuilt:?}");

        try_rebuild(&rig, RebuildConsent { accept_loss: true, ..REPLACE }).await.unwrap();
        assert_eq!(history(&rig.start(1).await[0], &name(0)).await, ["kept", SKIPPED], "{case:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_goes_on_without_a_database_that_is_silent_or_another_clusters() {
    let other = put_bucket_back(LastWriter::Same, 200).await;
    let mut rig = put_bucket_back(LastWriter::Same, 0).await;
    let vault = Vault::of(&rig);
    let _outage = vault.source_faults.hold("sql");
    assert_eq!(vault.witness().await.unwrap_err(), NoWitness::Silent);
    assert_eq!(vault.take().await.streams, 1);

    rig.database = other.database.clone();
    let vault = Vault::of(&rig);
    assert_eq!(vault.witness().await.unwrap_err(), NoWitness::OtherDatabase);
    assert_eq!(vault.take().await.streams, 1);
}

/// The bucket of the second history is a copy from the moment at which the first ends.
#[tokio::test(start_paused = true)]
async fn without_the_database_a_bucket_that_has_lost_its_last_writes_looks_like_an_earlier_death() {
    for lost_records in [0, 1] {
        let vault = Vault::of(&put_bucket_back(LastWriter::Standby, lost_records).await);
        assert_eq!(vault.try_take_with_database().await.is_err(), lost_records > 0);
        let _outage = vault.source_faults.hold("sql");
        assert_eq!(vault.try_take_with_database().await.unwrap().streams, 1);
    }
}
