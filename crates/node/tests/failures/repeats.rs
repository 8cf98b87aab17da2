//! Writes whose answer a relay never got, and which of them it may send again.

use std::time::Duration;

use freshet_core::LogicalTime;
use freshet_core::codec::Versioned;
use freshet_core::stream::{Answer, Create, Op, Refusal};
use freshet_meta::{Database, Wanted};
use freshet_rig::wiretap::Wiretap;
use freshet_rig::{Rig, create, name, name_at, read_all, stamped};
use freshet_storage::lsm::Table;
use futures::FutureExt;
use tokio::io::AsyncWriteExt;

#[tokio::test(start_paused = true)]
async fn a_create_that_is_sent_again_knows_its_own_stream() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let stored = faults.hold_answers("put log/");
    let call = relay.call(name_at(&owner), Op::Create(Create::default()));
    stored.caught(1).await;
    drop(owner);
    assert!(matches!(call.await, Ok(Answer::Created(_))));
}

#[tokio::test(start_paused = true)]
async fn an_append_sent_again_misses_a_later_stream_after_a_compaction_has_dropped_the_tombstone() {
    let mut rig = Rig::new();
    let brief = Duration::from_millis(100);
    (rig.config.reclaim_within, rig.config.idle_after) = (3 * brief, brief);
    let (owner, faults) = rig.start_faulty().await;
    rig.config.weight = 0;
    let (relay, relay_faults) = rig.start_faulty().await;
    create(&relay, &name(0)).await;

    let (stored, map) = (faults.hold_answers("put log/"), relay_faults.hold("sql catch up"));
    let mut call = relay.call(name(0), stamped(0, "old"));
    stored.caught(1).await;
    let dead = owner.epoch().unwrap();
    drop(owner);
    rig.seal(dead).await;
    rig.config.weight = 1;
    let new_owner = rig.try_start().await.unwrap();
    assert_eq!(new_owner.call(name(0), Op::Delete).await, Ok(Answer::Deleted));
    rig.until("eviction", async || new_owner.gauges().warm_streams == 0).await;
    let has_dropped_it = async || {
        let rows = rig.database.metadata_snapshot(&Wanted::Everything).await.unwrap().tables;
        rows.iter()
            .any(|row| Table::from_bytes(&row.table).unwrap().forgotten > LogicalTime::default())
    };
    rig.until("a compaction", has_dropped_it).await;
    create(&new_owner, &name(0)).await;

    assert_eq!((&mut call).now_or_never(), None);
    drop(map);
    assert_eq!(call.await, Err(Refusal::Unknown));
    assert_eq!(read_all(&new_owner, &name(0)).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_first_sending_cannot_arrive_after_the_second() {
    let tap = Wiretap::new(&mut Rig::new()).await;
    let mut stray = tap.catch(Op::Delete).await;
    tap.reconnect(async {
        assert_eq!(stray.outcome.await, Ok(Answer::Deleted));
        create(&tap.relay, &name(0)).await;
        // The owner may well have hung up.
        let _ = stray.to_owner.write_all(&stray.bytes).await;
        assert_eq!(read_all(&tap.relay, &name(0)).await, Ok(Vec::new()));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_out_of_order_append_that_is_told_of_a_gap_is_not_stored_by_its_first_sending() {
    let mut rig = Rig::new();
    // The owner has room for one such append to wait.
    rig.config.memory_bytes = 256 << 10;
    let (tap, large) = (Wiretap::new(&mut rig).await, "x".repeat(6000));
    let mut stray = tap.catch(stamped(1, &large)).await;
    stray.to_owner.write_all(&stray.bytes).await.unwrap();
    let sent = rig.host.now();
    tap.reconnect(async {
        assert_eq!(stray.outcome.await, Err(Refusal::ProducerGap { expected: 0, received: 1 }));
        assert!(rig.host.now() - sent < Duration::from_secs(2));
        tap.relay.call(name(0), stamped(0, "first")).await.unwrap();
        assert_eq!(read_all(&tap.relay, &name(0)).await.unwrap(), ["first"]);
    })
    .await;
}
