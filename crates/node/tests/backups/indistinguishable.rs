//! The proofs that some losses cannot be told from no loss. Each compares what two histories leave behind.
//!
//! In the first, a lone writer dies. In the second, it is cut from the database at that moment, acknowledges one more
//! append, and then dies. The store harms each in its own way. If the remains are equal, no recovery can tell them apart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_rig::log_stores::ZONES;
use freshet_rig::{Rig, append, create, name};
use freshet_storage::Store;

const MAIN: &str = "main";

/// A bucket and a key.
type Place = (&'static str, String);

/// All that outlasts a cluster's only node.
#[derive(PartialEq)]
struct Remains {
    objects: BTreeMap<Place, Bytes>,
    database: String,
}

impl Remains {
    async fn of(rig: &Rig) -> Self {
        let mut stores = vec![(MAIN, rig.store.clone())];
        for zone in ZONES {
            let folders = rig.log_stores.folders_of(zone).into_iter();
            stores.extend(folders.map(|it| (zone, Arc::new(it) as Arc<dyn Store>)));
        }
        let mut objects = BTreeMap::new();
        for (bucket, store) in stores {
            for listed in store.list("", "".."~").await.unwrap() {
                let body = store.get(&listed.key, None).await.unwrap();
                objects.insert((bucket, listed.key), body);
            }
        }
        Self { objects, database: format!("{:?}", rig.database.backup()) }
    }

    fn lose(&mut self, place: &Place) {
        self.objects.remove(place).unwrap();
    }

    fn forget(&mut self, place: &Place, before: &Self) {
        self.objects.insert(place.clone(), before.objects[place].clone());
    }
}

/// The remains of both histories, and the only two places in which they differ. Of log buckets, the last is slow.
async fn without_and_with_an_append(log_buckets: &[&str]) -> (Remains, Remains, [Place; 2]) {
    let mut rig = Rig::new();
    rig.config.log_stores = log_buckets.iter().map(ToString::to_string).collect();
    let (writer, faults) = rig.start_faulty().await;
    create(&writer, &name(0)).await;
    // After its first lap, a writer makes no new keys.
    for counter in 0..300 {
        append(&writer, &name(0), counter, "earlier").await;
    }
    rig.host.sleep(Duration::from_secs(20)).await;

    let _on_their_way = ["sql", "put progress/", "put runs/"].map(|calls| faults.hold(calls));
    rig.log_stores.bring_up("c", Duration::from_secs(2));
    let without = Remains::of(&rig).await;
    append(&writer, &name(0), 300, "paid").await;
    let with = Remains::of(&rig).await;
    let changed =
        with.objects.iter().filter(|&(place, body)| without.objects.get(place) != Some(body));
    let changed = Vec::from_iter(changed.map(|(place, _)| place.clone()));
    (without, with, changed.try_into().unwrap())
}

/// Bug 25. The first history is a plain kill.
#[tokio::test(start_paused = true)]
async fn two_forgotten_writes_leave_what_no_append_would() {
    let (without, mut with, copies) = without_and_with_an_append(&[]).await;
    copies.iter().for_each(|copy| with.forget(copy, &without));
    assert!(with == without);
}

/// Bug 309. The first history is a kill and one lost object.
#[tokio::test(start_paused = true)]
async fn a_forgotten_write_and_a_lost_key_leave_what_one_lost_unused_key_would() {
    let (mut without, mut with, [own, carrier]) = without_and_with_an_append(&[]).await;
    with.forget(&own, &without);
    with.lose(&carrier);
    without.lose(&carrier);
    assert!(with == without);
}

/// Bug 310. The second history must stop the shards.
#[tokio::test(start_paused = true)]
async fn two_lost_unused_keys_leave_what_two_lost_copies_would() {
    let (mut without, mut with, copies) = without_and_with_an_append(&[]).await;
    for copy in &copies {
        with.lose(copy);
        without.lose(copy);
    }
    assert!(with == without);
}

/// Bug 7. The first history is the loss of a zone, with its node and its bucket.
#[tokio::test(start_paused = true)]
async fn a_forgotten_write_and_a_silent_bucket_leave_what_the_silent_bucket_alone_would() {
    let (mut without, mut with, [forgotten, (silent, _)]) =
        without_and_with_an_append(&ZONES).await;
    with.forget(&forgotten, &without);
    for remains in [&mut with, &mut without] {
        remains.objects.retain(|(bucket, _), _| *bucket != silent);
    }
    assert!(with == without);
}
