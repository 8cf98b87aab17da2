//! What the tests of backups share with other tests.

use std::cell::RefCell;
use std::sync::Arc;

use freshet_node::{NoWitness, witness_for_backup};
use freshet_node::{Node, RestoreError, restore};
use freshet_storage::RetryingStore;
use freshet_storage::backup::{
    self, Backup, BackupError, BackupProgress, BackupSource, BackupStore, EarlierCopies,
    RestorePurpose,
};
use freshet_storage::markers::DatabaseWitness;

use crate::Rig;
use crate::faults::{Faults, Hold};

/// A place for the backups of one cluster, with fault injection towards it and towards the cluster.
pub struct Vault {
    /// Only its store is used.
    pub rig: Rig,
    pub backups: BackupStore,
    pub own_faults: Arc<Faults>,
    pub source_faults: Arc<Faults>,
    cluster_bucket: RetryingStore,
    pub progress: RefCell<BackupProgress>,
}

impl Vault {
    pub fn of(cluster: &Rig) -> Self {
        let rig = cluster.empty_beside();
        let own_faults = Faults::new(rig.store.clone(), rig.database.clone());
        Self {
            backups: BackupStore::new(own_faults.clone(), rig.host.clone()),
            source_faults: Faults::new(cluster.store.clone(), cluster.database.clone()),
            own_faults,
            cluster_bucket: RetryingStore::new(cluster.store.clone(), cluster.host.clone()),
            rig,
            progress: RefCell::default(),
        }
    }

    pub async fn take(&self) -> Backup {
        self.try_take_with_database().await.unwrap()
    }

    pub fn source(&self) -> BackupSource {
        BackupSource {
            bucket: RetryingStore::new(self.source_faults.clone(), self.rig.host.clone()),
            bucket_name: self.rig.config.bucket_name.clone(),
            open_log_store: self.rig.log_stores.opener(),
        }
    }

    /// What the cluster's database tells. Its requests to the bucket meet no faults.
    pub async fn witness(&self) -> Result<DatabaseWitness, NoWitness> {
        witness_for_backup(&self.cluster_bucket, &self.rig.config.bucket_name, &*self.source_faults)
            .await
    }

    /// Goes by the bucket alone.
    pub async fn try_take(&self, earlier_copies: EarlierCopies) -> Result<Backup, BackupError> {
        self.try_take_with(DatabaseWitness::default(), earlier_copies).await
    }

    pub async fn try_take_with_database(&self) -> Result<Backup, BackupError> {
        self.try_take_with(self.witness().await.unwrap_or_default(), EarlierCopies::Trust).await
    }

    async fn try_take_with(
        &self,
        witness: DatabaseWitness,
        earlier_copies: EarlierCopies,
    ) -> Result<Backup, BackupError> {
        self.progress.take();
        let progress = self.progress.borrow().clone();
        backup::take(self.source(), &witness, &self.backups, earlier_copies, progress).await
    }

    /// Holds up the next cut of the node's shards at its reads of the WAL, once it has found the WAL's end and
    /// has read the root.
    pub fn catch_cut_of(&self, node: &Node) -> impl Future<Output = Hold> {
        let reads = format!("get log/{}-", node.epoch().unwrap()).leak();
        let noting = self.own_faults.hold("put backup-cuts/");
        async move {
            noting.caught(1).await;
            let reading = self.source_faults.hold(reads);
            drop(noting);
            reading.caught(1).await;
            reading
        }
    }

    pub async fn verify(&self, backup: &Backup) -> Result<(), BackupError> {
        backup::verify(&self.backups, backup, BackupProgress::default()).await
    }

    /// Restores as if the original's bucket were lost.
    pub async fn restore_into(&self, backup: &Backup, rig: &Rig) -> Result<(), RestoreError> {
        self.restore_beside(None, backup, rig).await
    }

    pub async fn restore_beside(
        &self,
        original: Option<&BackupSource>,
        backup: &Backup,
        rig: &Rig,
    ) -> Result<(), RestoreError> {
        self.restore_for(RestorePurpose::Takeover, original, backup, rig).await
    }

    pub async fn restore_for(
        &self,
        purpose: RestorePurpose,
        original: Option<&BackupSource>,
        backup: &Backup,
        rig: &Rig,
    ) -> Result<(), RestoreError> {
        let Rig { host, store, database, config, .. } = rig;
        let from = (&self.backups, backup);
        let progress = BackupProgress::default();
        let mut left_out =
            backup::LeftOut::find(&self.backups, backup, original, <_>::default()).await?;
        left_out.succession.purpose = purpose;
        restore(
            host.clone(),
            from,
            &left_out,
            store.clone(),
            database.clone(),
            config.clone(),
            progress,
        )
        .await
    }

    /// Starts a node on a cluster that is restored from the backup, and verifies that cluster.
    pub async fn restore(&self, backup: &Backup) -> (Rig, Node) {
        let rig = self.rig.empty_beside();
        self.restore_into(backup, &rig).await.unwrap();
        let node = rig.start(1).await.remove(0);
        let found = rig.verify().await;
        assert_eq!((found.problems, found.streams), (Vec::new(), backup.streams));
        (rig, node)
    }
}
