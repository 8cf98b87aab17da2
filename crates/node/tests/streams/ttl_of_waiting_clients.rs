//! A client that does what a node has told it finds its stream, whatever keeps it from the stream's owner. And a stream
//! without a client still expires.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_node::RefusedStreams;
use freshet_rig::TTL_LAG;
use freshet_rig::ttl::exists;
use freshet_rig::ttl_of_waiting_clients::{Cluster, GRACE, SECOND, TTL, create_abandoned};

/// The longest `Retry-After`, and the time for which the clients of a sealed node are awaited.
const LONGEST_WAIT: Duration = Duration::from_secs(300);

#[tokio::test(start_paused = true)]
async fn a_pause_outlasts_the_node_that_asked_for_it_and_the_streams_owner() {
    for is_orderly in [false, true] {
        let Cluster { mut rig, nodes: [owner, relay], .. } = Cluster::start().await;
        let stream = create_abandoned(&owner).await;
        relay.streams(Tenant::DEFAULT).note_refusal(RefusedStreams::Unknown, LONGEST_WAIT);
        let pause = rig.host.sleep(LONGEST_WAIT);
        rig.host.sleep(SECOND * 3).await;
        drop(relay);
        if is_orderly {
            owner.drain().await;
        }
        drop(owner);
        rig.config.weight = 1;
        let owner = rig.start(1).await.remove(0);
        pause.await;
        assert!(exists(&owner, &stream).await);
        rig.host.sleep(GRACE).await;
        assert!(!exists(&owner, &stream).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_died_or_left_delays_no_ttl() {
    for (is_orderly, is_database_down) in [(true, false), (false, false), (false, true)] {
        let Cluster { rig, nodes: [owner, relay], databases } = Cluster::start().await;
        // Without the database, the owner can log the expiry only while it has a witness.
        let (_witness, witnesses_database) = rig.start_faulty().await;
        rig.host.sleep(SECOND * 5).await;
        let stream = create_abandoned(&owner).await;
        let lapse = rig.host.sleep(TTL + SECOND * 2 + TTL_LAG.end);
        let silence = || [&databases[0], &witnesses_database].map(|it| it.hold("sql"));
        let _silence = is_database_down.then(silence);
        if is_orderly {
            relay.drain().await;
            relay.leave().await;
        }
        drop(relay);
        lapse.await;
        assert!(!exists(&owner, &stream).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stays_silent_after_its_seal_delays_ttls_only_for_a_while() {
    let Cluster { rig, nodes: [owner, relay], databases } = Cluster::start().await;
    let stream = create_abandoned(&owner).await;
    let _silence = databases[1].hold("sql");
    rig.split.cut_off(&relay.config().peer_address);
    rig.host.sleep(LONGEST_WAIT).await;
    assert!(exists(&owner, &stream).await);
    rig.host.sleep(GRACE).await;
    assert!(!exists(&owner, &stream).await);
}
