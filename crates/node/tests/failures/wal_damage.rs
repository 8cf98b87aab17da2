//! A dead node's WAL has lost objects, for a while or for good. Nothing may destroy what is left.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_core::cluster::{Command, JobEvent};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Op, Refusal};
use freshet_core::{NodeEpoch, Seq, StreamName};
use freshet_meta::{Database, MemoryBackup};
use freshet_node::{Node, RebuildConsent, RebuildError};
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::try_rebuild;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::wal::{Harm, WalMark, WalObject, wal_objects};
use freshet_rig::{Rig, SKIPPED, append, create, history, name, name_at, owns, read_all, stamped};
use freshet_storage::backup::{BackupError, EarlierCopies};
use freshet_storage::{StoreError, keys};
use futures::future::join_all;
use tracing_subscriber::layer::{self, Layer, SubscriberExt};

/// Long enough for several sweeps, and for retries to have backed off as far as they do.
const A_LONG_TIME: Duration = Duration::from_secs(200);

/// The log of a node that has died with one stream in it, and in no checkpoint.
struct DeadLog {
    rig: Rig,
    node: NodeEpoch,
    /// The objects from each write's own up to the next write's. The first write creates the stream, and each
    /// further one has one record.
    writes: Vec<Vec<WalObject>>,
}

impl DeadLog {
    async fn reports(&self) -> Vec<String> {
        let mut keys = self.rig.keys(keys::PROGRESS).await;
        keys.retain(|key| key.starts_with(&format!("{}{}-", keys::PROGRESS, self.node)));
        let copies = keys::end_copies(self.node);
        if self.rig.store.get(&copies, None).await.is_ok_and(|fence| fence.is_empty()) {
            keys.retain(|key| *key != copies);
        }
        keys
    }

    /// Without `heartbeats`, nothing but the log itself tells how far it went.
    async fn of(records: usize, heartbeats: bool) -> Self {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        rig.config.sweep_every = Duration::from_secs(30);
        // The node must be done before it would be missed.
        rig.config.log_puts_per_s = 1000;
        let (node, faults) = rig.start_faulty().await;
        let _silence = (!heartbeats).then(|| faults.hold("sql heartbeat"));
        create(&node, &name(0)).await;
        for (counter, record) in (0..).zip(bodies(records)) {
            append(&node, &name(0), counter, &record).await;
        }
        let epoch = node.epoch().unwrap();
        if heartbeats {
            let last = wal_objects(&*rig.store).await.into_iter().rfind(WalObject::has_new_entries);
            let is_reported =
                async || node.heartbeats()[&epoch].report.durable > last.as_ref().unwrap().slot;
            rig.until("a heartbeat", is_reported).await;
        }
        drop(node);
        rig.store.delete(&rig.keys(keys::PROGRESS).await).await.unwrap();

        let objects = wal_objects(&*rig.store).await;
        let writes = objects.chunk_by(|_, next| !next.has_new_entries());
        let writes = Vec::from_iter(writes.filter(|it| it[0].has_new_entries()).map(<[_]>::to_vec));
        assert_eq!(writes.len(), 1 + records);
        Self { rig, node: epoch, writes }
    }

    /// The key of the write's own object.
    fn key(&self, write: usize) -> &str {
        &self.writes[write][0].key
    }

    /// Harms every object that holds one of these writes.
    async fn harm(&self, writes: Range<usize>, harm: Harm) {
        for object in self.writes[writes].iter().flatten() {
            object.harm(&*self.rig.store, harm).await;
        }
    }

    async fn lose(&self, writes: Range<usize>) {
        self.harm(writes, Harm::Lost).await;
    }

    async fn restore(&self, writes: Range<usize>) {
        for object in self.writes[writes].iter().flatten() {
            object.restore(&*self.rig.store).await;
        }
    }

    /// How many of these writes still have all of their objects.
    async fn intact(&self, writes: Range<usize>) -> usize {
        let mut intact = 0;
        for objects in &self.writes[writes] {
            let kept = join_all(objects.iter().map(|it| it.is_in(&*self.rig.store))).await;
            intact += usize::from(!kept.contains(&false));
        }
        intact
    }

    fn faults(&self) -> Arc<Faults> {
        Faults::new(self.rig.store.clone(), self.rig.database.clone())
    }

    async fn start_until_stopped(&self, faults: Arc<Faults>) -> Node {
        let new_owner = self.rig.try_start_with(faults.clone(), faults).await.unwrap();
        self.rig.until("the stop", async || new_owner.map().has_stopped(self.node)).await;
        new_owner
    }

    /// A log with a loss that only the audit has found, and the node that has stopped its shards.
    async fn stopped_by_an_audit() -> (Self, Node) {
        let log = Self::of(130, false).await;
        log.harm(3..131, Harm::Forgotten).await;
        let faults = log.faults();
        let listings = faults.hold("list log/1-");
        let node = log.rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), bodies(2));
        log.restore(76..131).await;
        drop(listings);
        log.rig.until("the stop", async || node.map().has_stopped(log.node)).await;
        (log, node)
    }

    /// Reads, appends and `verify` all fail, and name this write's object.
    async fn assert_reported(&self, new_owner: &Node, write: usize) {
        let key = self.key(write);
        let append = new_owner.call(name(0), stamped(0, "other")).await.map(drop);
        for refused in [read_all(new_owner, &name(0)).await.map(drop), append] {
            assert!(
                matches!(&refused, Err(Refusal::Damaged(why)) if why.contains(key)),
                "{refused:?}"
            );
        }
        let problems = self.rig.verify().await.problems;
        assert!(problems.iter().any(|problem| problem.contains(key)), "{problems:?}");
    }

    async fn read_once_served(&self, new_owner: &Node) -> Vec<String> {
        self.rig
            .until("the end of the stop", async || !new_owner.map().has_stopped(self.node))
            .await;
        history(new_owner, &name(0)).await
    }

    /// Loses the database. Returns why a rebuild refuses, and then rebuilds with the loss accepted.
    async fn rebuild_with_loss(&self) -> RebuildError {
        self.rig.database.restore(MemoryBackup::default());
        let refusal = try_rebuild(&self.rig, RebuildConsent::default()).await.unwrap_err();
        try_rebuild(&self.rig, RebuildConsent { accept_loss: true, replace: false }).await.unwrap();
        refusal
    }

    async fn assert_rebuild_stops_at_audited_gap(&self) {
        let refusal = self.rebuild_with_loss().await;
        assert!(matches!(refusal, RebuildError::AuditedGap(_)), "{refusal}");
        let node = self.rig.try_start().await.unwrap();
        assert_eq!(history(&node, &name(0)).await, ["0", "1", SKIPPED]);
    }

    async fn assert_backup_is_refused(&self) {
        let taken = Vault::of(&self.rig).try_take(EarlierCopies::Trust).await;
        assert!(matches!(taken, Err(BackupError::DamagedCluster(_))), "{taken:?}");
    }

    async fn until_collected(&self) {
        let is_swept =
            async || wal_objects(&*self.rig.store).await.iter().all(|it| it.node != self.node);
        self.rig.until("a sweep", is_swept).await;
        assert_eq!(self.rig.verify().await.problems, [""; 0]);
    }
}

fn bodies(records: usize) -> Vec<String> {
    (0..records).map(|number| number.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn verify_reports_a_loss_in_a_log_that_nobody_has_recovered_yet() {
    let log = DeadLog::of(5, true).await;
    assert_eq!(log.rig.verify().await.problems, [""; 0]);
    for write in [2, 5] {
        for harm in Harm::ALL {
            log.harm(write..write + 1, harm).await;
            let problems = log.rig.verify().await.problems;
            assert!(
                problems.iter().any(|it| it.contains(log.key(write))),
                "{harm:?}: {problems:?}"
            );
            log.restore(write..write + 1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn verify_reports_the_lost_end_of_a_log_without_a_heartbeat() {
    let log = DeadLog::of(5, false).await;
    assert_eq!(log.rig.verify().await.problems, [""; 0]);
    log.lose(5..log.writes.len()).await;
    let problems = log.rig.verify().await.problems;
    assert!(problems.iter().any(|problem| problem.contains(log.key(5))), "{problems:?}");
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_restored_is_replayed_without_an_operator() {
    let log = DeadLog::of(3, true).await;
    log.lose(0..4).await;
    let new_owner = log.start_until_stopped(log.faults()).await;
    log.assert_reported(&new_owner, 0).await;

    log.restore(0..4).await;
    assert_eq!(log.read_once_served(&new_owner).await, bodies(3));
    log.until_collected().await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_restored_much_later_is_replayed_at_once_by_a_retry_or_a_resume() {
    for is_resume in [false, true] {
        let log = DeadLog::of(3, true).await;
        log.lose(2..3).await;
        let new_owner = log.start_until_stopped(log.faults()).await;
        let runs = log.rig.keys("runs/").await;
        log.rig.host.sleep(A_LONG_TIME).await;
        assert_eq!(log.rig.keys("runs/").await, runs, "retries leave nothing behind");

        log.restore(2..3).await;
        let (since, retry) = (log.rig.host.now(), new_owner.map().jobs().failed().collect());
        let command = match is_resume {
            true => Command::Resume(log.node),
            false => Command::Jobs(JobEvent::Retried, retry),
        };
        new_owner.propose(command).await.unwrap();
        assert_eq!(log.read_once_served(&new_owner).await, bodies(3));
        assert!(log.rig.host.now() - since < Duration::from_secs(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_resume_keeps_what_has_been_restored_and_only_then_lets_the_rest_be_collected() {
    let log = DeadLog::of(6, true).await;
    log.lose(2..5).await;
    let new_owner = log.start_until_stopped(log.faults()).await;
    log.rig.host.sleep(A_LONG_TIME).await;
    assert_eq!(log.intact(0..7).await, 4);

    log.restore(2..3).await;
    new_owner.propose(Command::Resume(log.node)).await.unwrap();
    assert_eq!(log.read_once_served(&new_owner).await, ["0", "1", SKIPPED]);
    log.until_collected().await;
}

/// The streams are in every shard, in the WAL and in runs. One has a fork on a node that stays healthy.
#[tokio::test(start_paused = true)]
async fn a_resume_gives_no_lost_records_number_to_another_record() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(20);
    let mut nodes = rig.start(2).await;
    let (doomed, survivor) = (nodes.pop().unwrap(), nodes.pop().unwrap());
    let names = Vec::from_iter((0..200).map(name).filter(|it| owns(&doomed, it)));
    let (fork, source) = (name_at(&survivor), &names[0]);
    let begin = async |name| {
        create(&survivor, name).await;
        append(&survivor, name, 0, "kept").await;
    };
    let (in_runs, in_wal) = names.split_at(names.len() / 2);
    join_all(in_runs.iter().map(begin)).await;
    rig.until_trimmed().await;
    join_all(in_wal.iter().map(begin)).await;
    rig.host.sleep(Duration::from_secs(1)).await;

    let dead = doomed.epoch().unwrap();
    let kept = WalMark::now(&*rig.store, dead).await;
    join_all(names.iter().map(|name| append(&survivor, name, 1, "lost"))).await;
    survivor.fork(fork.clone(), Fork::of(source.clone())).await.unwrap();
    rig.host.sleep(Duration::from_secs(1)).await;
    kept.harm_later_objects(&*rig.store, Harm::Lost).await;
    drop(doomed);
    rig.until("the stop", async || survivor.map().has_stopped(dead)).await;
    survivor.propose(Command::Resume(dead)).await.unwrap();
    rig.until("the end of the stop", async || !survivor.map().has_stopped(dead)).await;

    for name in &names {
        assert!(append(&survivor, name, 1, "new").await.records.unwrap().start > Seq(1));
    }
    drop(survivor);
    let node = &rig.start(1).await[0];
    for name in &names {
        assert_eq!(history(node, name).await, ["kept", SKIPPED, "new"]);
    }
    assert_eq!(history(node, &fork).await, ["kept", "1 lost"]);
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

/// The lost WAL has either the fork's reference, or the deletion of a fork whose reference has been dropped.
#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_that_a_resume_has_left_without_its_fork_ref() {
    for loses_deletion in [false, true] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(20);
        let mut nodes = rig.start(2).await;
        let (doomed, survivor) = (nodes.pop().unwrap(), nodes.pop().unwrap());
        let owners = if loses_deletion { [&survivor, &doomed] } else { [&doomed, &survivor] };
        let [source, fork] = owners.map(name_at);
        let create_fork = || survivor.fork(fork.clone(), Fork::of(source.clone()));
        create(&survivor, &source).await;
        if loses_deletion {
            create_fork().await.unwrap();
        }
        rig.until_trimmed().await;

        let dead = doomed.epoch().unwrap();
        let kept = WalMark::now(&*rig.store, dead).await;
        if loses_deletion {
            survivor.call(fork.clone(), Op::Delete).await.unwrap();
        } else {
            create_fork().await.unwrap();
        }
        rig.host.sleep(Duration::from_secs(1)).await;
        kept.harm_later_objects(&*rig.store, Harm::Lost).await;
        drop(doomed);
        rig.until("the stop", async || survivor.map().has_stopped(dead)).await;
        survivor.propose(Command::Resume(dead)).await.unwrap();
        rig.until("the end of the stop", async || !survivor.map().has_stopped(dead)).await;

        let erase = || survivor.streams(Tenant::DEFAULT).erase(source.clone(), &|_| true);
        rig.until("the erasure", async || erase().await.is_ok()).await;
        assert_eq!(survivor.call(fork, Op::Inspect).await, Err(Refusal::NotFound));
    }
}

/// A root with four records, a deleted fork of it, and a fork of that, whose own deletion is lost. That had
/// narrowed both references to the two records that its own fork inherits.
struct UndoneDeletion {
    rig: Rig,
    node: Node,
    root: StreamName,
    revived: StreamName,
}

impl UndoneDeletion {
    async fn new(deletes_root_first: bool) -> Self {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(20);
        rig.config.reclaim_within = Duration::from_secs(120);
        let mut nodes = rig.start(2).await;
        let (doomed, node) = (nodes.pop().unwrap(), nodes.pop().unwrap());
        let healthy = Vec::from_iter((0..).map(name).filter(|it| owns(&node, it)).take(3));
        let [root, upper, short] = healthy.try_into().unwrap();
        let revived = name_at(&doomed);
        create(&node, &root).await;
        for (counter, body) in (0..).zip(bodies(4)) {
            append(&node, &root, counter, &body).await;
        }
        node.fork(upper.clone(), Fork::of(root.clone())).await.unwrap();
        node.fork(revived.clone(), Fork::of(upper.clone())).await.unwrap();
        node.fork(short, Fork { offset: Some(Seq(2)), ..Fork::of(revived.clone()) }).await.unwrap();
        node.call(upper.clone(), Op::Delete).await.unwrap();
        rig.until_trimmed().await;

        let dead = doomed.epoch().unwrap();
        let kept = WalMark::now(&*rig.store, dead).await;
        node.call(revived.clone(), Op::Delete).await.unwrap();
        rig.host.sleep(Duration::from_secs(1)).await;
        let root_refs =
            node.streams(Tenant::DEFAULT).relatives(&root, None).await.unwrap().fork_refs;
        assert_eq!(root_refs[0].1.records, Seq(0)..Seq(2));
        kept.harm_later_objects(&*rig.store, Harm::Lost).await;
        drop(doomed);
        rig.until("the stop", async || node.map().has_stopped(dead)).await;
        if deletes_root_first {
            node.call(root.clone(), Op::Delete).await.unwrap();
        }
        node.propose(Command::Resume(dead)).await.unwrap();
        rig.until("the end of the stop", async || !node.map().has_stopped(dead)).await;
        Self { rig, node, root, revived }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_deletion_was_lost_keeps_what_it_inherits_for_itself_and_for_new_forks() {
    for forks_at_once in [true, false] {
        let UndoneDeletion { rig, node, root, revived } = UndoneDeletion::new(false).await;
        let mut reader = revived.clone();
        if forks_at_once {
            reader = StreamName::new("new").unwrap();
            let fork = Fork { offset: Some(Seq(4)), ..Fork::of(revived) };
            node.fork(reader.clone(), fork).await.unwrap();
            assert!(node.map().ref_repair().is_some());
        } else {
            rig.until("the repair", async || node.map().ref_repair().is_none()).await;
        }
        node.call(root, Op::Delete).await.unwrap();
        rig.host.sleep(rig.config.reclaim_within).await;
        assert_eq!(history(&node, &reader).await[..4], bodies(4));
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_deletion_was_lost_is_backed_up_before_the_repair() {
    let UndoneDeletion { rig, node, revived, .. } = UndoneDeletion::new(false).await;
    append(&node, &revived, 0, "after the loss").await;
    let expected = history(&node, &revived).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    assert!(node.map().ref_repair().is_some());
    let (_rig, restored) = vault.restore(&backup).await;
    assert_eq!(history(&restored, &revived).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_deletion_was_lost_is_told_of_no_loss_of_records_that_are_kept() {
    let UndoneDeletion { rig, node, revived, .. } = UndoneDeletion::new(true).await;
    rig.host.sleep(rig.config.reclaim_within).await;
    assert_eq!(history(&node, &revived).await, ["0", "1", "2 lost", SKIPPED]);
}

#[tokio::test(start_paused = true)]
async fn a_retry_does_not_take_a_log_for_whole_because_the_proof_of_its_gap_is_lost_too() {
    let log = DeadLog::of(6, false).await;
    log.harm(2..3, Harm::Forgotten).await;
    let new_owner = log.start_until_stopped(log.faults()).await;
    log.harm(3..7, Harm::Forgotten).await;
    log.rig.host.sleep(Duration::from_secs(10)).await;
    log.assert_reported(&new_owner, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_gap_stops_the_shards_before_they_are_served_however_slow_listings_are() {
    for lost in [6..46, 6..190, 130..200] {
        let log = DeadLog::of(200, false).await;
        log.lose(lost.clone()).await;
        let faults = log.faults();
        let _listings = faults.hold("list log/");
        let new_owner = log.rig.try_start_with(faults.clone(), faults).await.unwrap();
        let read = read_all(&new_owner, &name(0)).await;
        assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");

        log.restore(lost).await;
        assert_eq!(log.read_once_served(&new_owner).await, bodies(200));
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_writes_in_more_than_a_window_of_slots_are_found_without_a_report_or_a_listing() {
    let log = DeadLog::of(60, false).await;
    log.harm(6..26, Harm::Forgotten).await;
    assert_eq!(log.writes[26][0].slot - log.writes[6][0].slot, 40);
    let faults = log.faults();
    let _listings = faults.hold("list log/");
    let new_owner = log.rig.try_start_with(faults.clone(), faults).await.unwrap();
    let read = read_all(&new_owner, &name(0)).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn the_only_object_beyond_a_gap_is_waited_for_though_its_reads_fail() {
    let errors = [StoreError::Failed("500".to_owned()), StoreError::Denied("403".to_owned())];
    // The object is among the keys that a sealer reads ahead, or beyond them.
    for (last, harm) in
        [28, 50].into_iter().flat_map(|it| [(it, Harm::Lost), (it, Harm::Forgotten)])
    {
        for error in errors.clone() {
            let log = DeadLog::of(last, false).await;
            log.harm(6..last + 1, harm).await;
            log.writes[last][0].restore(&*log.rig.store).await;
            let faults = log.faults();
            faults.fail_reads(log.key(last), error);
            let new_owner = log.rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
            for _ in 0..3 {
                let read = read_all(&new_owner, &name(0)).await;
                // Lost keys show the gap by themselves.
                let is_reported = harm == Harm::Lost && matches!(read, Err(Refusal::Damaged(_)));
                assert!(is_reported || read == Err(Refusal::Unavailable), "{last}: {read:?}");
            }
            faults.mend_reads();
            log.rig.until("the stop", async || new_owner.map().has_stopped(log.node)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_waits_for_an_object_that_it_cannot_read_and_holds_up_no_other_audit() {
    for error in [StoreError::Failed("500".to_owned()), StoreError::Denied("403".to_owned())] {
        let log = DeadLog::of(130, false).await;
        log.harm(6..131, Harm::Forgotten).await;
        let (rig, faults) = (&log.rig, log.faults());
        let listings = faults.hold("list log/1-");
        let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        rig.until("the failover", async || owns(&node, &name(0))).await;
        log.writes[130][0].restore(&*rig.store).await;
        faults.fail_reads(log.key(130), error);
        drop(listings);

        let other = rig.try_start().await.unwrap();
        let epoch = other.epoch().unwrap();
        rig.until("a move", async || node.map().shards_of(epoch).next().is_some()).await;
        drop(other);
        rig.until("its recovery", async || !node.map().members.contains_key(&epoch)).await;
        rig.host.sleep(Duration::from_secs(30)).await;
        assert_eq!(Vec::from_iter(node.map().unaudited_logs().map(|it| it.node)), [log.node]);

        faults.mend_reads();
        rig.until("the stop", async || node.map().has_stopped(log.node)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_progress_report_that_cannot_be_read_is_waited_for_only_if_it_exists() {
    let errors = [StoreError::Failed("500".to_owned()), StoreError::Denied("403".to_owned())];
    for (error, exists) in errors.iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(0)).await;
        let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
        let _outage = faults.hold("sql");
        append(&node, &name(0), 0, "paid").await;
        rig.host.sleep(Duration::from_secs(1)).await;
        drop(node);
        before.harm_later_objects(&*rig.store, Harm::Forgotten).await;
        let mut reports = rig.keys(keys::PROGRESS).await;
        let report = reports.pop().unwrap();
        rig.store.delete(&reports).await.unwrap();

        let (prefix, turn) = report.split_at(report.len() - 1);
        let absent = format!("{prefix}{}", if turn == "0" { 1 } else { 0 });
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        faults.fail_reads(if exists { &report } else { &absent }, error.clone());
        let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        if exists {
            assert_eq!(read_all(&node, &name(0)).await, Err(Refusal::Unavailable));
            faults.mend_reads();
        }
        let read = read_all(&node, &name(0)).await;
        assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_all_that_was_written_during_an_outage_of_the_database_is_noticed() {
    for (is_database_lost, harm) in
        [false, true].into_iter().flat_map(|it| Harm::ALL.map(|harm| (it, harm)))
    {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(1)).await;
        let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
        let _outage = faults.hold("sql");
        create(&node, &name(0)).await;
        append(&node, &name(0), 0, "paid").await;
        rig.host.sleep(Duration::from_secs(1)).await;
        drop(node);
        before.harm_later_objects(&*rig.store, harm).await;

        if is_database_lost {
            rig.database.restore(MemoryBackup::default());
            let rebuilt = try_rebuild(&rig, RebuildConsent::default()).await;
            assert!(matches!(rebuilt, Err(RebuildError::Gap(_))), "{rebuilt:?}");
        } else {
            let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
            assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_both_objects_of_a_record_that_was_acknowledged_as_its_writer_died_is_noticed()
{
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
    let _silence = faults.hold("sql heartbeat");
    append(&node, &name(0), 0, "paid").await;
    drop(node);
    before.harm_later_objects(&*rig.store, Harm::Lost).await;

    let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
    assert_ne!(read, Ok(Vec::new()), "bug 25: the record is gone without a sign");
}

#[tokio::test(start_paused = true)]
async fn missing_keys_alone_show_any_loss_before_the_shards_are_served() {
    for lost in [6..76, 6..131, 130..131] {
        let log = DeadLog::of(130, false).await;
        log.lose(lost.clone()).await;
        let faults = log.faults();
        let _listings = faults.hold("list log/");
        let new_owner = log.rig.try_start_with(faults.clone(), faults).await.unwrap();
        let stored = new_owner.call(name(0), stamped(5, "new")).await;
        assert!(matches!(stored, Err(Refusal::Damaged(_))), "{stored:?}");

        log.restore(lost).await;
        assert_eq!(log.read_once_served(&new_owner).await, bodies(130));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_and_a_rebuild_stop_at_a_lost_end_before_any_recovery() {
    let log = DeadLog::of(6, true).await;
    log.lose(6..7).await;
    log.assert_backup_is_refused().await;
    let refusal = log.rebuild_with_loss().await;
    assert!(matches!(refusal, RebuildError::Gap(_)), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_wakes_up_acknowledges_nothing_that_its_recovery_has_missed() {
    for (harm, count) in [(Harm::Forgotten, 1), (Harm::Lost, 1), (Harm::Lost, usize::MAX)] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(0)).await;
        rig.host.sleep(Duration::from_secs(1)).await;
        let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
        let _cut_off =
            (faults.hold("sql"), faults.hold("get seals/"), rig.intercept(&node, "hidden"));
        let pause = faults.hold_answers("put log/");
        let fail_over = async {
            rig.host.sleep(Duration::from_millis(50)).await;
            let hedges = faults.hold("put log/");
            for object in before.later_objects(&*rig.store).await.iter().take(count) {
                object.harm(&*rig.store, harm).await;
            }
            rig.seal(node.epoch().unwrap()).await;
            let new_owner = rig.try_start().await.unwrap();
            let read = read_all(&new_owner, &name(0)).await;
            drop(pause);
            (read, new_owner, hedges)
        };
        let (answer, (read, ..)) = tokio::join!(node.call(name(0), stamped(0, "paid")), fail_over);
        match count {
            1 => assert_eq!(read.unwrap(), ["paid"], "{answer:?}"),
            _ => assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}, {answer:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_the_last_object_together_with_all_of_its_witnesses_is_noticed() {
    let log = DeadLog::of(1, false).await;
    log.lose(1..2).await;
    let read = read_all(&log.rig.try_start().await.unwrap(), &name(0)).await;
    assert_ne!(read, Ok(Vec::new()), "bug 25: the record is gone without a sign");
}

/// Kills a node as it acknowledges a record, before its next heartbeat, and harms all objects with that record.
async fn assert_loss_of_last_objects_is_noticed(harm: Harm) {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    rig.host.sleep(Duration::from_millis(1010)).await;
    let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
    append(&node, &name(0), 0, "paid").await;
    drop(node);
    before.harm_later_objects(&*rig.store, harm).await;
    let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
    assert_ne!(read, Ok(Vec::new()), "bug 25: the record is gone without a sign");
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_the_last_objects_is_noticed_while_the_database_answers() {
    assert_loss_of_last_objects_is_noticed(Harm::Lost).await;
}

/// The store then holds what it would if it had never got them.
#[tokio::test(start_paused = true)]
async fn a_store_that_forgets_all_of_a_writers_last_writes_is_noticed() {
    assert_loss_of_last_objects_is_noticed(Harm::Forgotten).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_gap_that_is_found_after_the_failover_stops_the_shards_and_is_never_swept() {
    let log = DeadLog::of(130, false).await;
    // The later objects show only after the failover, as those of a log bucket that was down do.
    log.harm(6..131, Harm::Forgotten).await;
    // The node that misses the gap dies before its listing is answered.
    let faults = log.faults();
    let _listings = faults.hold("list log/");
    let hasty = log.rig.try_start_with(faults.clone(), faults).await.unwrap();
    assert_eq!(read_all(&hasty, &name(0)).await.unwrap(), bodies(5));
    log.restore(76..131).await;
    assert!(!log.rig.verify().await.clean, "verify does not wait for the cluster's audit");
    drop(hasty);

    let new_owner = log.start_until_stopped(log.faults()).await;
    log.rig.host.sleep(A_LONG_TIME).await;
    log.assert_reported(&new_owner, 6).await;
    assert_eq!(log.intact(76..131).await, 55);

    new_owner.propose(Command::Resume(log.node)).await.unwrap();
    assert_eq!(log.read_once_served(&new_owner).await, ["0", "1", "2", "3", "4", SKIPPED]);
    log.until_collected().await;
}

/// The new owner survives, or dies at one of two steps after the resume.
#[tokio::test(start_paused = true)]
async fn a_resume_after_an_audit_gives_no_lost_records_number_to_another_record() {
    for fatal_call in [None, Some("sql commit"), Some("put runs/")] {
        let log = DeadLog::of(130, false).await;
        log.harm(6..131, Harm::Forgotten).await;
        let faults = log.faults();
        let listings = faults.hold("list log/1-");
        let mut node = log.rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        create(&node, &name(1)).await;
        append(&node, &name(1), 0, "early").await;
        log.restore(76..131).await;
        drop(listings);
        log.rig.until("the stop", async || node.map().has_stopped(log.node)).await;
        let hold = fatal_call.map(|call| faults.hold(call));
        node.propose(Command::Resume(log.node)).await.unwrap();
        if let Some(hold) = &hold {
            hold.caught(1).await;
            drop(node);
            node = log.rig.try_start().await.unwrap();
        }
        log.read_once_served(&node).await;

        let first = append(&node, &name(0), 5, "new").await.records.unwrap().start;
        assert!(first >= Seq(130), "{first:?} was the number of a lost record");
        drop(node);
        let node = log.rig.try_start().await.unwrap();
        assert_eq!(history(&node, &name(0)).await, ["0", "1", "2", "3", "4", SKIPPED, "new"]);
        assert_eq!(history(&node, &name(1)).await, ["early", SKIPPED]);
        assert_eq!(log.rig.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn no_lost_records_number_is_used_again_before_the_audit() {
    let log = DeadLog::of(130, false).await;
    log.lose(6..76).await;
    let faults = log.faults();
    let _listings = faults.hold("list log/1-");
    let new_owner = log.rig.try_start_with(faults.clone(), faults).await.unwrap();
    let stored = new_owner.call(name(0), stamped(5, "new")).await;
    assert!(stored.is_err(), "the stream goes on from before the gap");
}

#[tokio::test(start_paused = true)]
async fn no_lost_records_number_is_used_again_though_the_store_has_gone_back_to_earlier_reports() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let _outage = faults.hold("sql");
    append(&node, &name(0), 0, "reported").await;
    rig.until("a report", async || !rig.keys(keys::PROGRESS).await.is_empty()).await;
    let _later_reports = faults.hold("put progress/");
    for counter in 1..130 {
        append(&node, &name(0), counter, "x").await;
    }
    drop(node);
    assert_long_gap_shows_without_a_listing(&rig).await;
}

async fn assert_long_gap_shows_without_a_listing(rig: &Rig) {
    for object in &wal_objects(&*rig.store).await[12..152] {
        object.harm(&*rig.store, Harm::Lost).await;
    }
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let _listings = faults.hold("list log/1-");
    let new_owner = rig.try_start_with(faults.clone(), faults).await.unwrap();
    let stored = new_owner.call(name(0), stamped(5, "new")).await;
    assert!(matches!(stored, Err(Refusal::Damaged(_))), "{stored:?}");
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_of_an_unknown_version_is_not_taken_to_say_that_nothing_was_durable() {
    let log = DeadLog::of(130, false).await;
    // Missing keys would show whatever the heartbeat was taken to say.
    log.harm(6..76, Harm::Forgotten).await;
    log.rig.database.set_heartbeat(log.node, Bytes::from_static(&[u8::MAX]));
    let faults = log.faults();
    let listings = faults.hold("list log/1-");
    let new_owner = log.rig.try_start_with(faults.clone(), faults).await.unwrap();
    let stored = new_owner.call(name(0), stamped(5, "new")).await;
    assert!(stored.is_err(), "the stream goes on from before the gap");

    log.restore(6..76).await;
    drop(listings);
    assert_eq!(log.read_once_served(&new_owner).await, bodies(130));
}

#[tokio::test(start_paused = true)]
async fn a_long_gap_shows_without_a_listing_though_the_database_has_lost_its_last_heartbeats() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let epoch = node.epoch().unwrap();
    let flushed = rig.database.read_heartbeats().await.unwrap().remove(0).report;
    for (counter, record) in (0..).zip(bodies(130)) {
        append(&node, &name(0), counter, &record).await;
    }
    drop(node);
    rig.database.set_heartbeat(epoch, flushed);
    assert_long_gap_shows_without_a_listing(&rig).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_and_a_rebuild_stop_at_a_lost_end_that_the_cluster_has_reported() {
    let log = DeadLog::of(6, true).await;
    log.harm(3..7, Harm::Forgotten).await;
    drop(log.start_until_stopped(log.faults()).await);
    log.assert_backup_is_refused().await;

    let refusal = log.rebuild_with_loss().await;
    assert!(matches!(refusal, RebuildError::Gap(_)), "{refusal}");
    assert_eq!(history(&log.rig.try_start().await.unwrap(), &name(0)).await, ["0", "1", SKIPPED]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_stops_at_a_lost_end_that_a_progress_report_tells_of() {
    for records in [1, 200] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(0)).await;
        let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
        let _silence = faults.hold("sql heartbeat");
        for counter in 0..records {
            append(&node, &name(0), counter, "paid").await;
        }
        rig.host.sleep(Duration::from_secs(1)).await;
        drop(node);
        before.harm_later_objects(&*rig.store, Harm::Forgotten).await;
        let taken = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
        assert!(matches!(taken, Err(BackupError::DamagedCluster(_))), "{records}: {taken:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_stops_at_a_loss_that_an_audit_has_reported() {
    let (log, node) = DeadLog::stopped_by_an_audit().await;
    drop(node);
    log.assert_rebuild_stops_at_audited_gap().await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_of_an_adopted_copy_stops_at_a_loss_that_an_audit_has_reported() {
    let (mut log, node) = DeadLog::stopped_by_an_audit().await;
    drop(node);
    log.rig = log.rig.copy_elsewhere().await;
    log.rig.adopt_with_database_of(&log.rig).await.unwrap();
    log.assert_rebuild_stops_at_audited_gap().await;
}

/// The skip is not committed yet, or no marker shows it.
#[tokio::test(start_paused = true)]
async fn a_rebuild_stops_at_an_audited_loss_until_the_skip_of_its_resume_is_in_the_bucket() {
    for slow_call in ["put runs/", "put marks/"] {
        let (log, coordinator) = DeadLog::stopped_by_an_audit().await;
        let (owner, faults) = log.rig.start_faulty().await;
        coordinator.propose(Command::Drain(coordinator.epoch().unwrap())).await.unwrap();
        log.rig.until("a move", async || owns(&owner, &name(0))).await;
        log.rig.host.sleep(Duration::from_secs(30)).await;
        let _slow = faults.hold(slow_call);
        coordinator.propose(Command::Resume(log.node)).await.unwrap();
        log.rig.host.sleep(Duration::from_secs(45)).await;
        drop((coordinator, owner));
        log.assert_rebuild_stops_at_audited_gap().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_report_that_has_outlasted_a_slow_skip_does_not_wait_for_the_next_period() {
    let (mut log, node) = DeadLog::stopped_by_an_audit().await;
    drop(node);
    log.rig.config.sweep_every = Duration::from_secs(86_400);
    let (node, faults) = log.rig.start_faulty().await;
    log.rig.host.sleep(Duration::from_secs(45)).await;
    let slow = faults.hold("put runs/");
    node.propose(Command::Resume(log.node)).await.unwrap();
    log.rig.host.sleep(Duration::from_secs(45)).await;
    assert_ne!(log.reports().await, [""; 0]);
    drop(slow);
    log.rig.until("a sweep", async || log.reports().await.is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_audit_that_has_no_gap_report_is_given_one() {
    let (log, node) = DeadLog::stopped_by_an_audit().await;
    drop(node);
    log.rig.store.delete(&log.rig.keys("progress/").await).await.unwrap();
    let node = log.rig.try_start().await.unwrap();
    log.rig.host.sleep(Duration::from_secs(10)).await;
    drop(node);
    log.assert_rebuild_stops_at_audited_gap().await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_stops_at_a_loss_that_an_audit_has_reported_until_it_is_accepted() {
    let (log, node) = DeadLog::stopped_by_an_audit().await;
    let backup = async || Vault::of(&log.rig).try_take(EarlierCopies::Trust).await;
    let refusal = backup().await.unwrap_err().to_string();
    assert!(refusal.contains("freshet cluster resume"), "{refusal}");

    node.propose(Command::Resume(log.node)).await.unwrap();
    log.rig.until("a sweep", async || log.reports().await.is_empty()).await;
    backup().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_sweep_waits_for_an_audit_that_is_slow() {
    let log = DeadLog::of(130, false).await;
    log.harm(6..131, Harm::Forgotten).await;
    let faults = log.faults();
    let listings = faults.hold("list log/1-");
    let new_owner = log.rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    assert_eq!(read_all(&new_owner, &name(0)).await.unwrap(), bodies(5));
    log.restore(76..131).await;
    let sweeps = || faults.calls("list runs/").len();
    log.rig.until("two sweeps", async || sweeps() >= 2).await;
    assert!(!new_owner.map().members.contains_key(&log.node), "the recovery has not ended");
    assert_eq!(log.intact(76..131).await, 55);

    drop(listings);
    log.rig.until("the stop", async || new_owner.map().has_stopped(log.node)).await;
    log.assert_reported(&new_owner, 6).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_the_store_refuses_to_give_is_named_with_the_error_and_replayed_once_it_does() {
    let log = DeadLog::of(3, false).await;
    let (faults, slots) = (log.faults(), log.rig.keys("log/1-32/").await);
    faults.fail_reads("log/1-", StoreError::Denied("403".to_owned()));
    let new_owner = log.rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    assert_eq!(read_all(&new_owner, &name(0)).await, Err(Refusal::Unavailable));
    let is_named = async || {
        let heartbeats = new_owner.heartbeats();
        let mut failing = heartbeats.values().flat_map(|heartbeat| &heartbeat.report.failing);
        failing.any(|it| slots.contains(&it.key) && it.error.contains("403"))
    };
    log.rig.until("a report", is_named).await;
    new_owner.propose(Command::Resume(log.node)).await.unwrap();
    log.rig.host.sleep(Duration::from_secs(10)).await;
    assert_eq!(log.rig.keys("log/1-32/").await, slots, "retries fence no further");

    faults.mend_reads();
    assert_eq!(log.read_once_served(&new_owner).await, bodies(3));
}

#[tokio::test(start_paused = true)]
async fn an_object_that_the_store_refuses_to_give_is_given_up_only_once_it_is_deleted() {
    for (is_deleted, last) in [(false, "2"), (true, SKIPPED)] {
        let log = DeadLog::of(3, false).await;
        log.lose(3..4).await;
        let faults = log.faults();
        let new_owner = log.start_until_stopped(faults.clone()).await;
        faults.fail_reads(log.key(3), StoreError::Denied("403".to_owned()));
        log.writes[3][0].restore(&*log.rig.store).await;
        new_owner.propose(Command::Resume(log.node)).await.unwrap();
        log.rig.host.sleep(Duration::from_secs(60)).await;
        if is_deleted {
            log.writes[3][0].harm(&*log.rig.store, Harm::Lost).await;
        }
        faults.mend_reads();
        assert_eq!(log.read_once_served(&new_owner).await, ["0", "1", last]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_denied_a_log_leaves_its_recovery_and_its_shards_to_another() {
    for denied in [0, 1] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(20);
        let survivors = [rig.start_faulty().await, rig.start_faulty().await];
        let doomed = rig.start(1).await.remove(0);
        let names = Vec::from_iter((0..100).map(name).filter(|it| owns(&doomed, it)));
        assert!(!names.is_empty());
        join_all(names.iter().map(|name| create(&doomed, name))).await;
        join_all(names.iter().map(|name| append(&doomed, name, 0, "kept"))).await;
        let wal = keys::log_prefix(doomed.epoch().unwrap());
        survivors[denied].1.fail_reads(&wal, StoreError::Denied("403".to_owned()));
        drop(doomed);
        for read in join_all(names.iter().map(|name| read_all(&survivors[0].0, name))).await {
            assert_eq!(read.unwrap(), ["kept"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn any_number_of_stopped_logs_leave_room_for_another_recovery() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let mut nodes = rig.start(11).await;
    let (survivor, sound) = (nodes.remove(0), nodes.pop().unwrap());
    let sound_name = name_at(&sound);
    create(&survivor, &sound_name).await;
    let doomed = Vec::from_iter(nodes.iter().map(|node| node.epoch().unwrap()));
    let write_two_slots = async |node: &Node| {
        let name = name_at(node);
        create(node, &name).await;
        append(node, &name, 0, "a").await;
    };
    join_all(nodes.iter().map(write_two_slots)).await;
    drop(nodes);
    for object in wal_objects(&*rig.store).await.iter().filter(|it| doomed.contains(&it.node)) {
        object.harm(&*rig.store, Harm::Lost).await;
    }
    let are_stopped = || doomed.iter().all(|&node| survivor.map().has_stopped(node));
    rig.until("the stops", async || are_stopped()).await;

    drop(sound);
    append(&survivor, &sound_name, 0, "a").await;
}

/// Counts the errors that the nodes log.
struct ErrorCount(Arc<AtomicUsize>);

impl<S: tracing::Subscriber> Layer<S> for ErrorCount {
    fn on_event(&self, event: &tracing::Event<'_>, _: layer::Context<'_, S>) {
        self.0.fetch_add(usize::from(*event.metadata().level() == tracing::Level::ERROR), Relaxed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_was_overtaken_does_not_report_the_deleted_wal_as_lost() {
    let errors = Arc::new(AtomicUsize::new(0));
    let subscriber = tracing_subscriber::registry().with(ErrorCount(errors.clone()));
    let _logging = tracing::subscriber::set_default(subscriber);
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "kept").await;
    rig.host.sleep(Duration::from_secs(5)).await;

    let epoch = node.epoch().unwrap();
    let own_recovery = (faults.hold("list log/"), faults.hold("get log/"));
    rig.seal(epoch).await;
    own_recovery.1.caught(1).await;
    let peer = rig.try_start().await.unwrap();
    assert_eq!(read_all(&peer, &name(0)).await.unwrap(), ["kept"]);
    rig.until_replayed(&peer).await;
    // The sweep would do this, but its listings are held up too.
    let mut wal = rig.keys("log/").await;
    wal.retain(|key| key.starts_with(&keys::log_prefix(epoch)));
    rig.store.delete(&wal).await.unwrap();
    drop(own_recovery);
    rig.host.sleep(Duration::from_secs(30)).await;
    assert_eq!(errors.load(Relaxed), 0);
}

/// Runs `request` at `node`, but pauses it after so many `steps`. Meanwhile `doomed` dies, what it has logged
/// for the request is lost, and the resume's repair ends.
async fn pause_across_a_repair(
    rig: &Rig,
    (node, doomed): (&Node, Node),
    request: impl Future,
    steps: usize,
) {
    rig.until_trimmed().await;
    let dead = doomed.epoch().unwrap();
    let kept = WalMark::now(&*rig.store, dead).await;
    let mut request = pin!(request);
    for _ in 0..steps {
        assert!(futures::poll!(&mut request).is_pending());
        rig.host.sleep(Duration::from_millis(250)).await;
    }
    kept.harm_later_objects(&*rig.store, Harm::Lost).await;
    drop(doomed);
    rig.until("the stop", async || node.map().has_stopped(dead)).await;
    node.propose(Command::Resume(dead)).await.unwrap();
    rig.until("the end of the stop", async || !node.map().has_stopped(dead)).await;
    rig.until("the repair", async || node.map().ref_repair().is_none()).await;
    request.await;
}

/// Two nodes, of which the second is to die.
async fn start_survivor_and_doomed(rig: &mut Rig) -> (Node, Node) {
    rig.config.checkpoint_every = Duration::from_secs(4);
    let mut nodes = rig.start(2).await;
    (nodes.remove(0), nodes.remove(0))
}

async fn assert_erasure_deletes_fork(node: &Node, source: StreamName, fork: StreamName) {
    node.streams(Tenant::DEFAULT).erase(source, &|_| true).await.unwrap();
    assert_eq!(node.call(fork, Op::Inspect).await, Err(Refusal::NotFound), "bug 107");
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_whose_creation_was_paused_across_a_repair() {
    let mut rig = Rig::new();
    let (node, doomed) = start_survivor_and_doomed(&mut rig).await;
    let (source, fork) = (name_at(&doomed), name_at(&node));
    create(&node, &source).await;
    // The second step adds the reference.
    let creation = node.fork(fork.clone(), Fork::of(source.clone()));
    pause_across_a_repair(&rig, (&node, doomed), creation, 2).await;
    assert_erasure_deletes_fork(&node, source, fork).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_whose_references_check_was_paused_across_a_repair() {
    // The fifth step deletes the fork, and the sixth finds that its reference may be dropped.
    for steps in [5, 6] {
        let mut rig = Rig::new();
        let (node, doomed) = start_survivor_and_doomed(&mut rig).await;
        let (source, fork) = (name_at(&node), name_at(&doomed));
        create(&node, &source).await;
        node.fork(fork.clone(), Fork::of(source.clone())).await.unwrap();
        let erasure = node.streams(Tenant::DEFAULT).erase(fork.clone(), &|_| true);
        pause_across_a_repair(&rig, (&node, doomed), erasure, steps).await;
        assert_erasure_deletes_fork(&node, source, fork).await;
    }
}

/// A chain of four, whose last comes back with the loss of its deletion. The third has gone for good by then,
/// and the second, which is deleted, keeps only two records for another fork. Returns the first and the last.
async fn revive_fork_of_gone_source(rig: &mut Rig) -> (Node, StreamName, StreamName) {
    let (node, doomed) = start_survivor_and_doomed(rig).await;
    let healthy = Vec::from_iter((0..).map(name).filter(|it| owns(&node, it)).take(4));
    let [root, upper, short, gone] = healthy.try_into().unwrap();
    let revived = name_at(&doomed);
    create(&node, &root).await;
    for (counter, body) in (0..).zip(bodies(4)) {
        append(&node, &root, counter, &body).await;
    }
    for (fork, source) in [(&upper, &root), (&gone, &upper), (&revived, &gone)] {
        node.fork(fork.clone(), Fork::of(source.clone())).await.unwrap();
    }
    node.fork(short, Fork { offset: Some(Seq(2)), ..Fork::of(upper.clone()) }).await.unwrap();
    for deleted in [&upper, &gone] {
        node.call(deleted.clone(), Op::Delete).await.unwrap();
    }
    let deletion = async {
        node.call(revived.clone(), Op::Delete).await.unwrap();
        rig.host.sleep(Duration::from_secs(1)).await;
    };
    pause_across_a_repair(rig, (&node, doomed), deletion, 4).await;
    assert_eq!(node.call(gone, Op::Inspect).await, Err(Refusal::NotFound));
    assert_eq!(history(&node, &revived).await[..4], bodies(4));
    (node, root, revived)
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_source_is_gone_keeps_what_it_inherits_from_further_up() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(120);
    let (node, root, revived) = revive_fork_of_gone_source(&mut rig).await;
    node.call(root.clone(), Op::Delete).await.unwrap();
    rig.host.sleep(rig.config.reclaim_within).await;
    assert_eq!(history(&node, &revived).await[..4], bodies(4));
    assert_eq!(rig.verify().await.problems, [""; 0]);

    node.call(revived, Op::Delete).await.unwrap();
    rig.host.sleep(rig.config.reclaim_within).await;
    let fork_refs = node.streams(Tenant::DEFAULT).relatives(&root, None).await.unwrap().fork_refs;
    assert_eq!(fork_refs[0].1.records, Seq(0)..Seq(2), "its records leave with it");
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_source_is_gone_is_restored_with_what_it_inherits_from_further_up() {
    let mut rig = Rig::new();
    let (node, _, revived) = revive_fork_of_gone_source(&mut rig).await;
    let vault = Vault::of(&rig);
    restore(&node, (&vault, &vault.take().await), select("again/", false)).await;
    let copy = StreamName::new(&revived.as_str().replace("streams/", "again/")).unwrap();
    assert_eq!(history(&node, &copy).await, history(&node, &revived).await);
}

/// The writer is paused with both of its objects stored. The store forgets them, and the recovery fences their keys.
/// The writer has the same answers on their way as one whose objects were kept, and recovered.
#[tokio::test(start_paused = true)]
async fn a_writer_that_wakes_up_acknowledges_nothing_of_which_both_copies_were_forgotten() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let _peer = crate::wal_witnesses::start_deaf_witness(&mut rig).await;
    let before = WalMark::now(&*rig.store, node.epoch().unwrap()).await;
    let _cut_off = (faults.hold("sql"), faults.hold("get seals/"), rig.intercept(&node, "hidden"));
    let pause = faults.hold_answers("put log/");
    let fail_over = async {
        rig.host.sleep(Duration::from_millis(50)).await;
        let hedges = faults.hold("put log/");
        before.harm_later_objects(&*rig.store, Harm::Forgotten).await;
        rig.seal(node.epoch().unwrap()).await;
        let new_owner = rig.try_start().await.unwrap();
        assert_eq!(read_all(&new_owner, &name(0)).await, Ok(Vec::new()));
        drop(pause);
        (new_owner, hedges)
    };
    let (answer, _running) = tokio::join!(node.call(name(0), stamped(0, "paid")), fail_over);
    assert!(answer.is_err(), "bug 25: {answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_run_of_forgotten_writes_stops_the_shards_though_no_listing_is_answered() {
    for forgotten in [6..76, 6..129] {
        let log = DeadLog::of(130, false).await;
        log.harm(forgotten, Harm::Forgotten).await;
        let faults = log.faults();
        let _listings = faults.hold("list log/");
        let new_owner = log.rig.try_start_with(faults.clone(), faults).await.unwrap();
        let read = read_all(&new_owner, &name(0)).await;
        assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
    }
}

/// Reads a stream after the store has forgotten all but the last objects of a ring that no witness has told of.
async fn read_without_a_listing_of_an_untold_ring(
    loses_first_key: bool,
    listings_take: Duration,
) -> Result<Vec<String>, Refusal> {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_millis(500);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let _silence = (faults.hold("sql"), faults.hold("put progress/"));
    for counter in 0..400 {
        append(&node, &name(0), counter, "x").await;
    }
    drop(node);
    let objects = wal_objects(&*rig.store).await;
    let ring_of = |key: &str| keys::WalKeys::parse_key(key).unwrap().1.ring;
    let newest_ring = ring_of(&objects[objects.len() - 4].key);
    assert!(newest_ring.0 > 400);
    for object in &objects[12..objects.len() - 4] {
        let is_lost = loses_first_key && object.slot == newest_ring;
        object.harm(&*rig.store, if is_lost { Harm::Lost } else { Harm::Forgotten }).await;
    }
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let mut listings = faults.hold("list log/");
    let new_owner = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    let answer_slowly = async {
        loop {
            listings.caught(1).await;
            rig.host.sleep(listings_take).await;
            listings = faults.hold("list log/");
        }
    };
    let stream = name(0);
    tokio::select! {
        biased;
        read = read_all(&new_owner, &stream) => read,
        never = answer_slowly => never,
    }
}

#[tokio::test(start_paused = true)]
async fn a_ring_that_no_witness_has_told_of_is_found_though_no_listing_is_answered() {
    let read = read_without_a_listing_of_an_untold_ring(false, A_LONG_TIME).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_ring_that_no_witness_has_told_of_is_found_though_its_first_key_is_lost_too() {
    let read = read_without_a_listing_of_an_untold_ring(true, A_LONG_TIME).await;
    assert!(read.is_err(), "{read:?}");
    let read = read_without_a_listing_of_an_untold_ring(true, Duration::from_secs(2)).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
}
