//! Who gets a dead writer's shards.

use std::num::NonZero;
use std::time::Duration;

use freshet_rig::{Rig, create, name, stamped};

/// Whether the sound one of two standbys takes appends ten seconds after the only writer's death. The other standby has
/// been cut from its peers before that, and still reaches the database and the store.
async fn sound_standby_serves(is_older_cut: bool) -> bool {
    let mut rig = Rig::new();
    (rig.config.writer_load, rig.config.min_writers) = (NonZero::new(100), 1);
    let mut nodes = rig.start(3).await;
    let [writer, older, younger] = [(); 3].map(|()| nodes.remove(0));
    assert_eq!(Vec::from_iter(writer.map().owners()), [writer.epoch().unwrap()]);
    let (cut, sound) = if is_older_cut { (older, younger) } else { (younger, older) };
    create(&sound, &name(0)).await;
    rig.split.cut_off(&cut.config().peer_address);
    rig.until("the blame", async || !cut.is_ready()).await;
    assert!(sound.is_ready());

    drop(writer);
    rig.host.sleep(Duration::from_secs(10)).await;
    sound.is_ready() && sound.call(name(0), stamped(0, "x")).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_cut_from_its_peers_does_not_inherit_the_only_writers_shards() {
    assert!(sound_standby_serves(false).await);
    assert!(sound_standby_serves(true).await, "bug 691");
}
