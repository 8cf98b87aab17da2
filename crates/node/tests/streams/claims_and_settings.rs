//! Claims, appends that trim and changes of settings: through failovers, and as HTTP has them.

use std::num::NonZeroU32;
use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::stream::{Answer, Append, Configure, Expiry, Op, Refusal, Stamp, Start};
use freshet_rig::claims_and_settings::{SECOND, claim, configure};
use freshet_rig::{Rig, TTL_LAG, append, create, name, name_at, read_all};

fn plain(body: &str) -> Append {
    Append { bodies: Bodies::one(body.as_bytes()).unwrap(), ..Append::default() }
}

fn expiring(expiry: Expiry) -> Configure {
    Configure { expiry: Some(expiry), ..Configure::default() }
}

#[tokio::test(start_paused = true)]
async fn claims_settings_and_trims_outlive_their_owner_in_its_wal_and_in_the_runs() {
    for is_checkpointed in [false, true] {
        let mut rig = Rig::new();
        if !is_checkpointed {
            rig.config.checkpoint_every = 600 * SECOND;
        }
        let mut nodes = rig.start(2).await;
        let (relay, owner) = (nodes.remove(0), nodes.remove(0));
        let name = name_at(&owner);
        let temporary = Append { or_create: Some(Expiry::Idle { seconds: 20 }), ..plain("old") };
        relay.call(name.clone(), Op::Append(temporary)).await.unwrap();
        if is_checkpointed {
            rig.until_trimmed().await;
        }
        let (earlier, holder) = (claim(&relay, &name).await, claim(&relay, &name).await);
        relay
            .call(name.clone(), Op::Append(Append { trim: true, ..plain("state") }))
            .await
            .unwrap();
        configure(&relay, &name, expiring(Expiry::Never)).await;
        if is_checkpointed {
            rig.until_trimmed().await;
        }
        drop(owner);

        rig.host.sleep(60 * SECOND).await;
        let held =
            |stamp: &Stamp| Op::Append(Append { stamp: Some(stamp.clone()), ..plain("new") });
        let stale = Refusal::StaleProducer { epoch: holder.epoch };
        assert_eq!(relay.call(name.clone(), held(&earlier)).await, Err(stale));
        relay.call(name.clone(), held(&holder)).await.unwrap();
        assert_eq!(read_all(&relay, &name).await.unwrap(), ["state", "new"]);
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_settings_that_was_stored_unheard_is_neither_denied_nor_made_again() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let temporary = Append { or_create: Some(Expiry::Idle { seconds: 600 }), ..plain("old") };
    relay.call(name.clone(), Op::Append(temporary)).await.unwrap();

    let unheard = faults.hold_answers("put log/");
    let kept = relay.call(name.clone(), Op::Configure(expiring(Expiry::Never)));
    unheard.caught(1).await;
    drop(owner);
    assert_eq!(kept.await, Err(Refusal::Unknown));
    let Ok(Answer::Found(info)) = relay.call(name, Op::Inspect).await else { panic!() };
    assert_eq!(info.settings.expiry, Expiry::Never);
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_was_stored_unheard_is_neither_denied_nor_made_again() {
    for if_epoch in [None, Some(0)] {
        let rig = Rig::new();
        let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
        let name = name_at(&owner);
        create(&relay, &name).await;

        let unheard = faults.hold_answers("put log/");
        let claimed = relay.call(name.clone(), Op::Claim { if_epoch });
        unheard.caught(1).await;
        drop(owner);
        assert_eq!(claimed.await, Err(Refusal::Unknown));
        let next = relay.call(name, Op::Claim { if_epoch: Some(0) }).await;
        assert!(matches!(next, Err(Refusal::StaleProducer { .. })), "{next:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_gets_a_ttl_while_it_is_tailed_lasts_until_its_reader_has_left() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    create(&nodes[0], &name(0)).await;
    let mut tail = nodes[1].tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    let ttl = Expiry::Idle { seconds: 4 };
    for expiry in [ttl, Expiry::Never, ttl] {
        configure(&nodes[0], &name(0), expiring(expiry)).await;
        assert!(rig.host.timeout(30 * SECOND, tail.next()).await.is_none());
    }
    drop(tail);
    rig.host.sleep(3 * SECOND + TTL_LAG.start).await;
    nodes[0].call(name(0), Op::Inspect).await.unwrap();
    rig.host.sleep(3 * SECOND).await;
    assert_eq!(nodes[0].call(name(0), Op::Inspect).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_new_ttl_counts_from_its_acknowledgement_however_slow_the_store_is() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    faults.delay_writes(SECOND * 3 / 2);
    configure(&node, &name(0), expiring(Expiry::Idle { seconds: 1 })).await;
    faults.delay_writes(Duration::ZERO);
    rig.host.sleep(SECOND * 9 / 10).await;
    node.call(name(0), Op::Inspect).await.unwrap();
    rig.host.sleep(2 * SECOND).await;
    assert_eq!(node.call(name(0), Op::Inspect).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_tail_ends_when_an_expiry_comes_that_was_set_after_it_began() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let mut tail = node.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    configure(node, &name(0), expiring(Expiry::At(rig.host.wall() + 2 * SECOND))).await;
    assert_eq!(rig.host.timeout(4 * SECOND, tail.next()).await, Some(Err(Refusal::NotFound)));
}

#[tokio::test(start_paused = true)]
async fn records_leave_the_bucket_untouched_once_new_settings_say_so() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = 3 * SECOND;
    let node = &rig.start(1).await[0];
    for name in [name(0), name(1)] {
        create(node, &name).await;
        for counter in 0..5 {
            append(node, &name, counter, &counter.to_string()).await;
        }
    }
    rig.host.sleep(20 * SECOND).await;
    configure(node, &name(0), expiring(Expiry::Idle { seconds: 5 })).await;
    let retention = Some(NonZeroU32::new(5));
    configure(node, &name(1), Configure { retention, keep_last: Some(2), ..<_>::default() }).await;
    rig.until("two records to be left", async || rig.verify().await.records == 2).await;
    assert_eq!(read_all(node, &name(1)).await.unwrap(), ["3", "4"]);
}
