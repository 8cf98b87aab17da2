//! What holds while many nodes call at once.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use freshet_core::LogPosition;
use freshet_core::cluster::Fingerprint;
use freshet_meta::{Commit, MapSnapshot, Wanted, WriteOutcome};
use futures::future::try_join_all;

use crate::rig::{Rig, START, bytes, done, epoch, join, row, step};

pub async fn nodes_that_start_together_agree_on_one_identity(rig: &Rig) -> Result<()> {
    let nodes = try_join_all((0..16).map(|_| rig.open())).await?;
    assert_eq!(nodes[0].identity().await?, None);
    let identities = Rig::race(&nodes, async |n, db| {
        // A session may remember that there was no schema.
        db.propose(LogPosition(u64::MAX), bytes("too early")).await.ok();
        let identity = db.identify(bytes(n)).await?;
        join(&*db, n as u64).await?;
        Ok(identity)
    });
    let identities = identities.await?;
    assert!((0..16).any(|n| identities.iter().all(|identity| *identity == bytes(n))));
    Ok(())
}

pub async fn the_log_has_no_gaps_while_many_append_and_drop(rig: &Rig) -> Result<()> {
    const NODES: usize = 8;
    const ROUNDS: usize = 30;
    let nodes = rig.nodes(NODES).await?;
    let witnessed = Rig::race(&nodes, async |n, db| {
        let (mut seen, mut witnessed) = (START, Vec::new());
        for round in 0..ROUNDS {
            let command = bytes(format!("{n}.{round}"));
            let WriteOutcome::Done(own) = db.propose(seen, command.clone()).await? else {
                bail!("the log went back")
            };
            witnessed.push((own.0, command));
            let news = db.catch_up(seen).await?;
            let base = news.end.0 - news.commands.len() as u64;
            assert_eq!(news.snapshot.unwrap_or(bytes(seen)), bytes(base));
            assert!(news.end >= own);
            let fingerprint = news.fingerprint;
            witnessed.extend((base + 1..).zip(news.commands));
            seen = news.end;
            let drop_through = LogPosition(seen.0.saturating_sub(3));
            db.save_snapshot(MapSnapshot { at: seen, fingerprint, map: bytes(seen), drop_through })
                .await?;
        }
        Ok(witnessed)
    });
    let mut log = BTreeMap::new();
    for (position, command) in witnessed.await?.concat() {
        assert_eq!(*log.entry(position).or_insert(command.clone()), command);
    }
    let end = (NODES * ROUNDS) as u64;
    let fingerprint = log.values().fold(Fingerprint::default(), |sum, command| sum.after(command));
    assert_eq!(nodes[0].metadata_snapshot(&Wanted::Epochs).await?.fingerprint, fingerprint);
    assert!(log.into_keys().eq(1..=end));
    // A snapshot is refused in silence, and if all were, nothing above would have raced a drop.
    assert_eq!(nodes[0].catch_up(LogPosition(end - 4)).await?.snapshot, Some(bytes(end)));
    Ok(())
}

pub async fn a_call_sent_many_times_at_once_takes_effect_once(rig: &Rig) -> Result<()> {
    let nodes = rig.nodes(4).await?;
    let winners = |all: Vec<_>| all.into_iter().filter(|w| *w != WriteOutcome::Refused).collect();
    for round in 0..15 {
        let epochs = Rig::race(&nodes, |_, db| async move { join(&*db, round).await }).await?;
        let node = epochs[0];
        assert_eq!(epochs, [node; 4]);
        assert_eq!(node.0, 4 * round + 1);

        let commits = Rig::race(&nodes, |_, db| async move {
            let commit = Commit { command: Some(bytes("split")), ..step(node, 1) };
            Ok(db.commit(START, &commit).await?)
        });
        assert_eq!(commits.await?, [done(node.0 + 1); 4]);

        let seals =
            Rig::race(&nodes, |_, db| async move { Ok(db.seal(START, node, bytes("")).await?) });
        let sealed: Vec<_> = winners(seals.await?);
        assert_eq!(sealed, [done(node.0 + 2)]);

        let sealed = epoch(&*nodes[0], node).await?;
        let finishes = Rig::race(&nodes, |n, db| async move {
            Ok(db.finish(START, sealed, &[row(node.0, 2 + n as u64)], bytes("")).await?)
        });
        assert_eq!(winners(finishes.await?), [done(node.0 + 3)]);
    }
    assert_eq!(nodes[0].metadata_snapshot(&Wanted::Everything).await?.tables.len(), 2 * 15);
    Ok(())
}

pub async fn nothing_is_committed_after_the_seal_and_a_snapshot_is_never_halfway(
    rig: &Rig,
) -> Result<()> {
    let (writer, sealer) = (rig.node().await?, rig.node().await?);
    for round in 0..15 {
        let node = join(&*writer, round).await?;
        let writer = writer.clone();
        let writing = tokio::spawn(async move {
            let mut made = 0;
            while let WriteOutcome::Done(_) = writer.commit(START, &step(node, made + 1)).await? {
                made += 1;
                tokio::task::yield_now().await;
            }
            anyhow::Ok(made)
        });
        let commits = async || -> Result<u64> {
            let mut snapshot = sealer.metadata_snapshot(&Wanted::Everything).await?;
            let commits = snapshot.epoch(node).map_or(0, |epoch| epoch.commits);
            snapshot.tables.retain(|row| row.key.shard.0 == node.0);
            assert_eq!(
                snapshot.tables,
                Vec::from_iter((commits > 0).then(|| row(node.0, commits)))
            );
            Ok(commits)
        };
        while commits().await? < round && !writing.is_finished() {
            tokio::task::yield_now().await;
        }
        sealer.seal(START, node, bytes("seal")).await?;
        let when_sealed = commits().await?;
        assert_eq!(writing.await??, when_sealed);
        assert_eq!(commits().await?, when_sealed);
    }
    Ok(())
}
