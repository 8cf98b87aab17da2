//! What each method promises to a caller that is alone.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::{BatchNo, Generation, LogPosition, NameHash, NodeEpoch};
use freshet_meta::WriteOutcome::{Behind, Refused};
use freshet_meta::{
    BucketClaim, CatchUp, Commit, EpochRow, Incarnation, MapSnapshot, MetadataSnapshot, Pairing,
    Rebuilt, TableRow, Wanted,
};

use crate::rig::{Rig, START, bytes, done, epoch, join, row, step};

fn fingerprint(log: impl IntoIterator<Item = impl ToString>) -> Fingerprint {
    log.into_iter().fold(Fingerprint::default(), |sum, command| sum.after(&bytes(command)))
}

pub async fn catching_up_gives_the_commands_or_a_snapshot_and_the_rest(rig: &Rig) -> Result<()> {
    let db = rig.node().await?;
    let incarnation = db.metadata_snapshot(&Wanted::Epochs).await?.incarnation;
    assert_eq!(db.catch_up(START).await?, CatchUp { incarnation, ..CatchUp::default() });
    for n in 1..=6 {
        assert_eq!(db.propose(LogPosition(n - 1), bytes(n)).await?, done(n));
    }
    let news = |snapshot: Option<&str>, from: u64| CatchUp {
        incarnation,
        generation: Generation(0),
        end: LogPosition(6),
        fingerprint: fingerprint(1..=6),
        snapshot: snapshot.map(bytes),
        commands: (from..=6).map(bytes).collect(),
    };
    let after = |position| db.catch_up(LogPosition(position));
    let save_of = |fingerprint, at, map, drop| {
        let (at, drop_through) = (LogPosition(at), LogPosition(drop));
        db.save_snapshot(MapSnapshot { at, fingerprint, map: bytes(map), drop_through })
    };
    let save = |at, map, drop| save_of(fingerprint(1..=at), at, map, drop);
    assert_eq!(after(0).await?, news(None, 1));
    for nothing_new in [6, 7, u64::MAX] {
        assert_eq!(after(nothing_new).await?, news(None, 7));
    }

    save(4, "four", 2).await?;
    save(3, "older", 3).await?;
    save(7, "beyond the end", 7).await?;
    save_of(fingerprint(1..=6), 7, "beyond the end", 7).await?;
    for log in [&[1, 2, 3, 4][..], &[1, 2, 3, 4, 5, 6], &[1, 2, 3, 4, 9], &[9, 2, 3, 4, 5]] {
        save_of(fingerprint(log), 5, "of another log", 5).await?;
    }
    assert_eq!(after(1).await?, news(Some("four"), 5));
    assert_eq!(after(2).await?, news(None, 3));

    save(5, "five", 0).await?;
    assert_eq!(after(1).await?, news(Some("five"), 6));
    save(6, "", 6).await?;
    assert_eq!(after(5).await?, news(Some(""), 7));

    assert_eq!(db.propose(START, Bytes::new()).await?, done(7));
    assert_eq!(after(6).await?.commands, [Bytes::new()]);
    Ok(())
}

pub async fn a_log_skips_only_from_its_end_and_keeps_its_epochs_and_tables(
    rig: &Rig,
) -> Result<()> {
    let db = rig.node().await?;
    let node = join(&*db, 1).await?;
    db.commit(START, &Commit { add: vec![row(9, 9)], ..step(node, 1) }).await?;
    let (before, far) = (db.metadata_snapshot(&Wanted::Everything).await?, LogPosition(1 << 40));
    db.skip_log(before.end + 1, far, bytes("not from the end")).await?;
    db.skip_log(before.end, far, bytes("map")).await?;
    let after = db.metadata_snapshot(&Wanted::Everything).await?;
    assert_eq!((after.end, after.fingerprint), (far, before.fingerprint));
    assert_eq!((&after.epochs, &after.tables), (&before.epochs, &before.tables));

    assert_eq!(db.propose(far, bytes("next")).await?, done(far.0 + 1));
    db.skip_log(before.end, far, bytes("late")).await?;
    let CatchUp { snapshot, commands, .. } = db.catch_up(before.end).await?;
    assert_eq!((snapshot, commands), (Some(bytes("map")), vec![bytes("next")]));
    Ok(())
}

pub async fn an_epoch_commits_in_turn_until_it_is_sealed_and_finished(rig: &Rig) -> Result<()> {
    let db = rig.node().await?;
    let node = join(&*db, u64::MAX).await?;
    let release = Commit { command: Some(bytes("release")), ..step(node, 2) };
    assert_eq!(db.commit(START, &release).await?, Behind);
    assert_eq!(db.commit(START, &step(node, 1)).await?, done(1));
    assert_eq!(db.commit(START, &release).await?, done(2));
    let same_number = Commit { add: vec![row(9, 9)], floor: 9, ..release };
    assert_eq!(db.commit(START, &same_number).await?, done(2));
    assert_eq!(db.commit(START, &step(node, 1)).await?, Refused);
    assert_eq!(db.join(START, u64::MAX, bytes("again")).await?, done(1));
    assert_eq!(
        db.finish(START, epoch(&*db, node).await?, &[row(9, 9)], bytes("early")).await?,
        Refused
    );

    assert_eq!(db.seal(START, node, bytes("seal")).await?, done(3));
    assert_eq!(db.seal(START, node, bytes("again")).await?, Refused);
    for number in 1..=4 {
        assert_eq!(db.commit(START, &step(node, number)).await?, Refused);
    }
    let fingerprint = fingerprint(["join", "release", "seal"]);
    let last =
        EpochRow { node, seal: Some(fingerprint), commits: 2, trim: BatchNo(20), floor: 200 };
    let MetadataSnapshot { incarnation, pairing, .. } =
        db.metadata_snapshot(&Wanted::Epochs).await?;
    let (epochs, tables) = (vec![last], vec![row(1, 2)]);
    let sealed =
        MetadataSnapshot { incarnation, pairing, end: LogPosition(3), fingerprint, epochs, tables };
    for lost in [EpochRow { commits: 3, ..last }, EpochRow { seal: Some(Fingerprint(7)), ..last }] {
        assert_eq!(db.finish(START, lost, &[row(9, 9)], bytes("of another log")).await?, Behind);
    }
    assert_eq!(db.metadata_snapshot(&Wanted::Everything).await?, sealed);

    assert_eq!(db.finish(START, last, &[row(1, 3)], bytes("finish")).await?, done(4));
    assert_eq!(db.finish(START, last, &[row(9, 9)], bytes("again")).await?, Refused);
    assert_eq!(db.seal(START, node, bytes("late")).await?, Refused);
    assert_eq!(db.commit(START, &step(node, 3)).await?, Refused);
    let finished = db.metadata_snapshot(&Wanted::Everything).await?;
    assert_eq!(finished.epochs, []);
    assert_eq!(sorted(finished.tables), [row(1, 2), row(1, 3)]);
    assert_eq!(db.catch_up(START).await?.commands, ["join", "release", "seal", "finish"]);
    Ok(())
}

pub async fn a_database_that_lost_history_changes_nothing(rig: &Rig) -> Result<()> {
    let db = rig.node().await?;
    let (live, sealed) = (join(&*db, 1).await?, join(&*db, 2).await?);
    db.seal(START, sealed, bytes("seal")).await?;
    let before = db.metadata_snapshot(&Wanted::Everything).await?;
    for seen in [before.end + 1, LogPosition(u64::MAX)] {
        assert_eq!(db.propose(seen, bytes("")).await?, Behind);
        assert_eq!(db.join(seen, 1, bytes("")).await?, Behind);
        assert_eq!(db.join(seen, 3, bytes("")).await?, Behind);
        assert_eq!(db.commit(seen, &step(live, 1)).await?, Behind);
        assert_eq!(db.commit(seen, &step(NodeEpoch(4), 1)).await?, Behind);
        assert_eq!(db.seal(seen, live, bytes("")).await?, Behind);
        assert_eq!(db.finish(seen, before.epochs[1], &[row(1, 1)], bytes("")).await?, Behind);
    }
    assert_eq!(db.metadata_snapshot(&Wanted::Everything).await?, before);
    Ok(())
}

pub async fn a_snapshot_selects_by_shard_and_by_object_with_all_64_bits(rig: &Rig) -> Result<()> {
    const HALF: u64 = 1 << 63;
    let db = rig.node().await?;
    let (first, second) = (join(&*db, 1).await?, join(&*db, 2).await?);
    let every_byte = TableRow { table: (0..=255).cycle().take(1 << 20).collect(), ..row(HALF, 1) };
    let rows = [row(0, u64::MAX), every_byte, row(HALF, HALF), row(u64::MAX, u64::MAX)];
    let add = [&[row(HALF, 1)], &rows[..]].concat();
    db.commit(START, &Commit { add, floor: u64::MAX, ..step(first, 1) }).await?;

    let select = async |wanted| -> Result<_> {
        let snapshot = db.metadata_snapshot(&wanted).await?;
        assert_eq!(snapshot.end, LogPosition(2));
        let epochs: Vec<_> = snapshot.epochs.iter().map(|row| (row.node, row.floor)).collect();
        Ok((epochs, sorted(snapshot.tables)))
    };
    let epochs = [(first, u64::MAX), (second, 0)];
    assert_eq!(select(Wanted::Everything).await?, (epochs.into(), rows.to_vec()));
    assert_eq!(select(Wanted::Epochs).await?, (epochs.into(), vec![]));
    let shards = Wanted::Shards(second, [HALF, 5, HALF].map(NameHash).into());
    assert_eq!(select(shards).await?, (vec![epochs[1]], rows[1..3].to_vec()));
    let objects = Wanted::Objects(first, [u64::MAX, 5, u64::MAX].map(object).into());
    let shared = vec![rows[0].clone(), rows[3].clone()];
    assert_eq!(select(objects.clone()).await?, (vec![epochs[0]], shared));
    let references = Wanted::References([u64::MAX, 5, u64::MAX].map(object).into());
    assert_eq!(select(references).await?, (epochs.into(), select(objects).await?.1));
    assert_eq!(select(Wanted::Shards(NodeEpoch(7), vec![])).await?, (vec![], vec![]));
    Ok(())
}

pub async fn a_pairing_is_replaced_only_in_turn_and_for_this_incarnation(rig: &Rig) -> Result<()> {
    let db = rig.node().await?;
    let MetadataSnapshot { incarnation, pairing: none, .. } =
        db.metadata_snapshot(&Wanted::Epochs).await?;
    let pairing = |generation, incarnation| Pairing {
        claim: BucketClaim { generation: Generation(generation), incarnation, nonce: u64::MAX },
        bucket_name: "s3://it's".to_owned(),
        peer_secret: [1, 2, 3, u64::MAX],
        life: None,
        database_addresses: vec!["db:5432/freshet".to_owned()],
        lineage: None,
        adopted_under: None,
    };
    let pair = async |after, pairing: Pairing| -> Result<_> {
        db.pair(Generation(after), &pairing).await?;
        Ok(db.metadata_snapshot(&Wanted::Epochs).await?.pairing)
    };
    assert_eq!(pair(0, pairing(1, Incarnation(!incarnation.0))).await?, none);
    assert_eq!(pair(0, pairing(2, incarnation)).await?, pairing(2, incarnation));
    assert_eq!(pair(0, pairing(3, incarnation)).await?, pairing(2, incarnation));
    assert_eq!(pair(2, pairing(4, incarnation)).await?, pairing(4, incarnation));
    assert!(db.metadata_snapshot(&Wanted::Epochs).await?.has_claim());
    assert_eq!(db.catch_up(START).await?.generation, Generation(4));
    Ok(())
}

pub async fn a_heartbeat_ages_until_the_next(rig: &Rig) -> Result<()> {
    let db = rig.node().await?;
    let (beating, silent) = (join(&*db, 1).await?, join(&*db, 2).await?);
    let aged = async {
        while db.read_heartbeats().await?[1].age < Duration::from_millis(20) {
            tokio::task::yield_now().await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(Duration::from_secs(10), aged).await??;

    assert!(db.write_heartbeat(beating, Bytes::new(), bytes("unsealed")).await?);
    // Being sealed does not end an epoch's heartbeats, but their answers tell of it.
    db.seal(START, beating, bytes("seal")).await?;
    assert!(!db.write_heartbeat(beating, bytes("unsealed"), bytes("well")).await?);
    // A repeat of the latest heartbeat succeeds, and one of an earlier heartbeat changes nothing.
    assert!(!db.write_heartbeat(beating, bytes("unsealed"), bytes("well")).await?);
    assert!(db.write_heartbeat(beating, Bytes::new(), bytes("unsealed")).await.is_err());
    let beats = db.read_heartbeats().await?;
    let reports: Vec<_> = beats.iter().map(|beat| (beat.node, beat.report.clone())).collect();
    assert_eq!(reports, [(beating, bytes("well")), (silent, Bytes::new())]);
    assert!(beats[0].age < beats[1].age);

    db.finish(START, epoch(&*db, beating).await?, &[], bytes("finish")).await?;
    assert!(!db.write_heartbeat(beating, bytes("well"), bytes("a ghost")).await?);
    assert_eq!(
        db.read_heartbeats().await?.iter().map(|beat| beat.node).collect::<Vec<_>>(),
        [silent]
    );
    Ok(())
}

fn object(serial: u64) -> freshet_core::ObjectId {
    row(0, serial).key.object
}

fn sorted(mut rows: Vec<TableRow>) -> Vec<TableRow> {
    rows.sort_by_key(|row| row.key);
    rows
}

pub async fn a_rebuild_replaces_everything_but_never_a_longer_log(rig: &Rig) -> Result<()> {
    let db = rig.node().await?;
    let old = join(&*db, 1).await?;
    db.commit(START, &Commit { add: vec![row(1, 1)], ..step(old, 1) }).await?;
    let claim = BucketClaim { generation: Generation(7), ..BucketClaim::default() };
    let rebuilt = Rebuilt {
        identity: bytes("rebuilt"),
        pairing: Pairing { claim, ..Pairing::default() },
        position: LogPosition(100),
        map: bytes("map"),
        tables: vec![row(2, 2)],
    };
    db.replace(&rebuilt).await?;
    assert_eq!(db.commit(START, &step(old, 2)).await?, Refused);
    assert_eq!(db.read_heartbeats().await?, []);
    assert_eq!(db.identity().await?, Some(bytes("rebuilt")));
    assert_eq!(db.propose(START, bytes("next")).await?, done(101));

    db.replace(&Rebuilt { tables: Vec::new(), ..rebuilt.clone() }).await?;
    let MetadataSnapshot { incarnation, pairing, epochs, tables, .. } =
        db.metadata_snapshot(&Wanted::Everything).await?;
    assert_eq!((pairing, epochs, tables), (rebuilt.pairing, Vec::new(), rebuilt.tables));
    let news = CatchUp {
        incarnation,
        end: LogPosition(101),
        fingerprint: fingerprint(["next"]),
        generation: Generation(7),
        snapshot: Some(bytes("map")),
        commands: vec![bytes("next")],
    };
    assert_eq!(db.catch_up(START).await?, news);
    Ok(())
}
