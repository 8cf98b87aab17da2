//! No TTL ends before its stream's clients have had a chance to renew it.

use freshet_admission::Tenant;
use freshet_rig::Rig;
use freshet_rig::ttl::exists;
use freshet_rig::ttl_in_outages::{TTL, create_with_ttl, wanted};

use crate::http::post;

#[tokio::test(start_paused = true)]
async fn an_append_for_which_its_relay_has_no_memory_renews_the_ttl() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create_with_ttl(&node, &wanted()).await;
    rig.host.sleep(TTL / 2).await;
    let pool = &node.admission().uploads;
    let hoard = pool.charge(Tenant::DEFAULT, pool.memory().limit());
    let refused = post(&node, "/v1/stream/streams/0", "x".repeat(200 << 10).into()).await;
    assert_eq!(refused.status(), 429);
    drop(hoard);
    rig.host.sleep(TTL * 3 / 4).await;
    assert!(exists(&node, &wanted()).await, "bug 311");
}
