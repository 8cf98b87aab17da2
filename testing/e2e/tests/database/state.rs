//! What outlives a process, or a restore, in the databases that have no server.

use std::time::Duration;

use anyhow::Result;
use freshet_core::LogPosition;
use freshet_meta::{Database, MemoryDatabase, Wanted, WriteOutcome};

use crate::rig::{Rig, START, bytes, join, step};

#[tokio::test]
async fn sqlite_has_everything_when_it_is_opened_again() -> Result<()> {
    let rig = Rig::sqlite().await?;
    let db = rig.node().await?;
    db.commit(START, &step(join(&*db, 1).await?, 1)).await?;
    let before = db.metadata_snapshot(&Wanted::Everything).await?;
    drop(db);

    let db = rig.open().await?;
    assert_eq!(db.identify(bytes("another")).await?, "cluster");
    assert_eq!(db.identity().await?, Some(bytes("cluster")));
    assert_eq!(db.metadata_snapshot(&Wanted::Everything).await?, before);
    Ok(())
}

#[tokio::test]
async fn a_restored_memory_is_behind_those_who_knew_it() -> Result<()> {
    let db = MemoryDatabase::new(|| Duration::ZERO);
    let node = join(&db, 1).await?;
    let backup = db.backup();
    db.commit(START, &step(node, 1)).await?;
    db.propose(START, bytes("forgotten")).await?;

    db.restore(backup);
    assert_eq!(db.propose(LogPosition(2), bytes("")).await?, WriteOutcome::Behind);
    assert_eq!(db.commit(START, &step(node, 2)).await?, WriteOutcome::Behind);
    Ok(())
}
