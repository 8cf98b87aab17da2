//! Random chains of backups, restores, drills, moves, erasures and revocations. Whatever a restore that succeeds was
//! told, nothing that has been erased or revoked comes back, and nothing else is missing.

use std::collections::BTreeSet;

use freshet_core::Seq;
use freshet_node::RestoreError;
use freshet_storage::backup::{BackupSource, RestorePurpose};

use super::*;

const STEPS: usize = 30;

/// A backup, with the streams that were live when it was taken.
struct Taken {
    place: usize,
    backup: Backup,
    streams: BTreeSet<String>,
}

struct Chain {
    /// The cluster that serves.
    rig: Rig,
    node: Node,
    /// Those that have served before it, each with the places whose backups show that.
    retired: Vec<(BackupSource, BTreeSet<usize>)>,
    /// The last is the serving cluster's.
    places: Vec<Vault>,
    taken: Vec<Taken>,
    erased: BTreeSet<String>,
    revoked: BTreeSet<String>,
    names: usize,
}

async fn revoke(node: &Node, subject: &str) {
    let bodies = Bodies::one(subject.as_bytes()).unwrap();
    let op = Op::Append(Append { bodies, or_create: Some(Expiry::Never), ..<_>::default() });
    node.call(named(StreamName::TENANTS), op).await.unwrap();
}

async fn streams(node: &Node) -> BTreeSet<String> {
    live(node).await.into_iter().filter(|name| name.starts_with("users/")).collect()
}

impl Chain {
    fn draw(&self, below: usize) -> usize {
        (self.rig.host.random() % below as u64) as usize
    }

    fn source(&self) -> BackupSource {
        Vault::of(&self.rig).source()
    }

    fn any_backup(&self) -> &Taken {
        &self.taken[self.draw(self.taken.len())]
    }

    async fn write(&mut self) {
        self.names += 1;
        write(&self.node, &[&format!("users/{}/chat", self.names)]).await;
    }

    /// Erases a name that has been used, whether or not this cluster has its stream.
    async fn erase(&mut self) {
        let prefix = format!("users/{}/", 1 + self.draw(self.names));
        erase(&self.node, &prefix).await;
        self.erased.insert(format!("{prefix}chat"));
    }

    async fn revoke(&mut self) {
        let subject = format!("subject-{}", self.revoked.len());
        revoke(&self.node, &subject).await;
        self.revoked.insert(subject);
    }

    async fn back_up(&mut self) {
        let place = self.places.len() - 1;
        let backup = self.places[place].take().await;
        self.taken.push(Taken { place, backup, streams: streams(&self.node).await });
    }

    async fn check(&self, node: &Node, from: &Taken) {
        assert_eq!(streams(node).await, &from.streams - &self.erased);
        let revoked = read_all(node, &named(StreamName::TENANTS)).await.unwrap_or_default();
        let revoked = BTreeSet::from_iter(revoked);
        assert!(revoked.is_superset(&self.revoked), "{revoked:?} lacks one of {:?}", self.revoked);
    }

    async fn restore(
        &self,
        from: &Taken,
        original: &BackupSource,
        purpose: RestorePurpose,
    ) -> Result<Rig, RestoreError> {
        let mut rig = self.rig.empty_beside();
        rig.config.bucket_name = format!("restored-{}", self.retired.len());
        self.places[from.place].restore_for(purpose, Some(original), &from.backup, &rig).await?;
        Ok(rig)
    }

    /// Has the cluster of `rig` serve. Returns the one before it, with its place for backups.
    fn switch_to(&mut self, rig: Rig, node: Node) -> (Node, usize) {
        self.retired.push((self.source(), BTreeSet::new()));
        self.places.push(Vault::of(&rig));
        self.rig = rig;
        (std::mem::replace(&mut self.node, node), self.places.len() - 2)
    }

    async fn take_over(&mut self) {
        let from = self.any_backup();
        let rig = self.restore(from, &self.source(), RestorePurpose::Takeover).await.unwrap();
        let node = rig.start(1).await.remove(0);
        self.check(&node, from).await;
        let place = from.place;
        let (old, old_place) = self.switch_to(rig, node);
        for (_, shown_by) in &mut self.retired {
            shown_by.insert(place);
        }
        // The old cluster goes on for a while, so that the two clusters' logs part.
        if self.draw(2) == 0 {
            revoke(&old, "in the old cluster").await;
            erase(&old, "others/").await;
            let backup = self.places[old_place].take().await;
            self.taken.push(Taken { place: old_place, backup, streams: streams(&old).await });
        }
    }

    async fn move_bucket(&mut self) {
        self.node.drain().await;
        self.node.leave().await;
        let mut moved = self.rig.copy().await;
        moved.config.bucket_name = format!("moved-{}", self.retired.len());
        moved.adopt_with_database_of(&moved).await.unwrap();
        let node = moved.start(1).await.remove(0);
        self.switch_to(moved, node);
    }

    /// What is erased in a drill concerns no other cluster, and its cluster passes for no original.
    async fn drill(&self) {
        let from = self.any_backup();
        let rig = self.restore(from, &self.source(), RestorePurpose::Drill).await.unwrap();
        let node = rig.start(1).await.remove(0);
        self.check(&node, from).await;
        erase(&node, "users/").await;
        let refusal =
            self.restore(self.any_backup(), &Vault::of(&rig).source(), <_>::default()).await.err();
        assert!(matches!(refusal, Some(RestoreError::Backup(BackupError::OriginalIsDrill(_)))));
    }

    async fn name_retired_originals(&self) {
        let from = self.any_backup();
        for (source, _) in self.retired.iter().filter(|it| it.1.contains(&from.place)) {
            assert!(self.restore(from, source, RestorePurpose::Takeover).await.is_err());
        }
    }

    async fn restore_by_prefix(&self) {
        let from = self.any_backup();
        let (vault, before) = (&self.places[from.place], streams(&self.node).await);
        let select = |original| StreamSelection {
            prefix: "users/".to_owned(),
            new_prefix: "users/".to_owned(),
            original,
            ..<_>::default()
        };
        restore(&self.node, (vault, &from.backup), select(None)).await;
        assert_eq!(streams(&self.node).await, &(&before | &from.streams) - &self.erased);

        let other = self.rig.empty_beside();
        let stranger = other.start(1).await.remove(0);
        restore(&stranger, (vault, &from.backup), select(Some(self.source()))).await;
        assert_eq!(streams(&stranger).await, &from.streams - &self.erased);
    }
}

#[tokio::test(start_paused = true)]
async fn no_chain_of_restores_and_moves_undoes_an_erasure_or_a_revocation() {
    for _ in 0..4 {
        let rig = Rig::new();
        let mut chain = Chain {
            node: rig.start(1).await.remove(0),
            places: vec![Vault::of(&rig)],
            rig,
            retired: Vec::new(),
            taken: Vec::new(),
            erased: BTreeSet::new(),
            revoked: BTreeSet::new(),
            names: 0,
        };
        for _ in 0..6 {
            chain.write().await;
        }
        chain.back_up().await;
        for _ in 0..STEPS {
            match chain.draw(14) {
                0 | 1 => chain.write().await,
                2 | 3 => chain.erase().await,
                4 | 5 => chain.revoke().await,
                6 | 7 => chain.back_up().await,
                8 | 9 => chain.take_over().await,
                10 => chain.move_bucket().await,
                11 => chain.drill().await,
                12 => chain.name_retired_originals().await,
                _ => chain.restore_by_prefix().await,
            }
        }
        chain.take_over().await;
    }
}

async fn take_over(vault: &Vault, backup: &Backup, original: &Rig, bucket: &str) -> (Node, Rig) {
    let (mut rig, original) = (original.empty_beside(), Vault::of(original).source());
    rig.config.bucket_name = bucket.to_owned();
    vault.restore_for(RestorePurpose::Takeover, Some(&original), backup, &rig).await.unwrap();
    (rig.start(1).await.remove(0), rig)
}

/// A compaction of the settings writes no record for a subject that has none left.
#[tokio::test(start_paused = true)]
async fn a_second_restore_brings_back_no_setting_that_the_first_ones_cluster_has_compacted_away() {
    let (first, settings) = (Rig::new(), named(StreamName::TENANTS));
    let old = first.start(1).await.remove(0);
    revoke(&old, "lifted").await;
    let vault = Vault::of(&first);
    let backup = vault.take().await;
    revoke(&old, "lifted too").await;

    let (node, second) = take_over(&vault, &backup, &first, "second").await;
    revoke(&old, "in the old cluster").await;
    vault.take().await;
    for change in ["the lifting", "another", "the compaction"] {
        revoke(&node, change).await;
    }
    node.call(settings.clone(), Op::Trim { before: Seq(4) }).await.unwrap();

    let (node, _third) = take_over(&vault, &backup, &second, "third").await;
    assert_eq!(read_all(&node, &settings).await.unwrap(), ["in the old cluster", "the compaction"]);
}

/// The settings after three restores in a row, of which the second one's cluster has compacted them. The first cluster goes on.
async fn settings_after_three_restores() -> Vec<String> {
    let (first, settings) = (Rig::new(), named(StreamName::TENANTS));
    let old = first.start(1).await.remove(0);
    revoke(&old, "lifted").await;
    let vault = Vault::of(&first);
    let backup = vault.take().await;

    let (node, second) = take_over(&vault, &backup, &first, "second").await;
    revoke(&node, "the lifting").await;
    let (node, third) = take_over(&vault, &backup, &second, "third").await;
    revoke(&old, "in the old cluster").await;
    vault.take().await;
    revoke(&node, "the compaction").await;
    node.call(settings.clone(), Op::Trim { before: Seq(2) }).await.unwrap();

    let (node, _fourth) = take_over(&vault, &backup, &third, "fourth").await;
    read_all(&node, &settings).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_third_restore_keeps_a_revocation_that_has_the_number_of_a_merged_record() {
    assert!(settings_after_three_restores().await.contains(&"in the old cluster".to_owned()));
}

#[tokio::test(start_paused = true)]
async fn a_third_restore_brings_back_no_setting_that_has_been_compacted_away() {
    assert!(!settings_after_three_restores().await.contains(&"lifted".to_owned()));
}

#[tokio::test(start_paused = true)]
async fn a_restore_brings_back_no_setting_of_a_log_that_has_been_compacted_to_nothing() {
    let (first, settings) = (Rig::new(), named(StreamName::TENANTS));
    let old = first.start(1).await.remove(0);
    revoke(&old, "lifted").await;
    let vault = Vault::of(&first);
    let backup = vault.take().await;
    revoke(&old, "the lifting").await;
    old.call(settings.clone(), Op::Trim { before: Seq(2) }).await.unwrap();

    let (node, _second) = take_over(&vault, &backup, &first, "second").await;
    revoke(&node, "later").await;
    assert_eq!(read_all(&node, &settings).await.unwrap(), ["later"]);
}

/// The first cluster's last setting reaches the backups only after the second restore.
#[tokio::test(start_paused = true)]
async fn no_restore_of_a_chain_brings_back_a_compacted_setting_or_drops_another() {
    for compacting in 0..4 {
        let (first, settings) = (Rig::new(), named(StreamName::TENANTS));
        let old = first.start(1).await.remove(0);
        revoke(&old, "lifted").await;
        let vault = Vault::of(&first);
        let backup = vault.take().await;
        revoke(&old, "lifted too").await;

        let (mut node, mut rig) = take_over(&vault, &backup, &first, "0").await;
        let mut expected = Vec::new();
        for restore in 0..4 {
            if restore == compacting {
                let end = read_all(&node, &settings).await.unwrap().len();
                node.call(settings.clone(), Op::Trim { before: Seq(end as u64) }).await.unwrap();
                expected.clear();
            }
            revoke(&node, &format!("in {restore}")).await;
            expected.push(format!("in {restore}"));
            if restore == 1 {
                vault.take().await;
            }
            (node, rig) = take_over(&vault, &backup, &rig, &(restore + 1).to_string()).await;
        }
        revoke(&old, "in the old cluster").await;
        vault.take().await;
        expected.insert(0, "in the old cluster".to_owned());
        let (node, _last) = take_over(&vault, &backup, &rig, "last").await;
        assert_eq!(read_all(&node, &settings).await.unwrap(), expected, "{compacting}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_compacted_setting_comes_back_though_the_backups_lack_the_first_clusters_last() {
    let (first, settings) = (Rig::new(), named(StreamName::TENANTS));
    let old = first.start(1).await.remove(0);
    revoke(&old, "lifted").await;
    let vault = Vault::of(&first);
    let backup = vault.take().await;
    revoke(&old, "in no backup").await;

    let (_node, second) = take_over(&vault, &backup, &first, "second").await;
    let (node, third) = take_over(&vault, &backup, &second, "third").await;
    revoke(&node, "the compaction").await;
    node.call(settings.clone(), Op::Trim { before: Seq(2) }).await.unwrap();
    let (node, _fourth) = take_over(&vault, &backup, &third, "fourth").await;
    assert_eq!(read_all(&node, &settings).await.unwrap(), ["the compaction"]);
}
