//! A writer with peers acknowledges nothing without a witness, and its recovery asks whichever it had.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::ClusterVersion;
use freshet_core::stream::{Create, Expiry, Op, Refusal, Settings};
use freshet_node::Node;
use freshet_rig::faults::Faults;
use freshet_rig::seeded::run_with_seed;
use freshet_rig::takeover::without_checkpoints;
use freshet_rig::ttl_in_outages::join_as_earlier_release;
use freshet_rig::wal::{Harm, WalMark};
use freshet_rig::{Rig, append, create, name, read_all, stamped};

use crate::wal_witnesses::{assert_reported, refuse_witness_connections};

const SECOND: Duration = Duration::from_secs(1);

/// The owner of all shards, with an empty stream, and some standbys that have joined after it.
struct Scene {
    rig: Rig,
    writer: Node,
    faults: Arc<Faults>,
    peers: Vec<(Node, Arc<Faults>)>,
    stream: StreamName,
}

impl Scene {
    async fn start(mut rig: Rig, standbys: usize) -> Self {
        let (writer, faults) = rig.start_faulty().await;
        let weight = std::mem::take(&mut rig.config.weight);
        let mut peers = Vec::new();
        for _ in 0..standbys {
            peers.push(rig.start_faulty().await);
        }
        rig.config.weight = weight;
        create(&writer, &name(0)).await;
        rig.host.sleep(SECOND).await;
        Self { rig, writer, faults, peers, stream: name(0) }
    }

    /// The database answers no node for as long as the result is kept.
    fn outage(&self) -> impl Sized + use<> {
        let all = self.peers.iter().map(|(_, faults)| faults).chain([&self.faults]);
        Vec::from_iter(all.map(|faults| faults.hold("sql")))
    }

    async fn assert_prompt_appends(&self) {
        for counter in 0..20 {
            let appended = append(&self.writer, &self.stream, counter, "paid");
            assert!(self.rig.host.timeout(SECOND / 2, appended).await.is_some(), "{counter}");
            self.rig.host.sleep(SECOND * 3).await;
        }
    }
}

pub async fn rig_before_finalising() -> Rig {
    let rig = without_checkpoints();
    rig.seal(join_as_earlier_release(&rig).await).await;
    rig
}

#[tokio::test(start_paused = true)]
async fn an_append_waits_for_a_witness_and_no_longer() {
    let scene = Scene::start(without_checkpoints(), 1).await;
    let Scene { rig, writer, peers, stream, .. } = &scene;
    // The writer dials ten times a second.
    refuse_witness_connections(rig, &peers[0].0, 50);
    let (_outage, began) = (scene.outage(), rig.host.now());
    append(writer, stream, 0, "paid").await;
    let took = rig.host.now() - began;
    assert!((SECOND * 4..SECOND * 6).contains(&took), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_peers_have_died_in_an_outage_goes_on_when_that_ends() {
    let mut scene = Scene::start(without_checkpoints(), 1).await;
    let (outage, epoch) = (scene.outage(), scene.writer.epoch());
    scene.peers.clear();
    let Scene { rig, writer, stream, .. } = &scene;
    assert!(writer.call(stream.clone(), stamped(0, "paid")).await.is_err());
    rig.host.sleep(SECOND * 60).await;
    drop(outage);
    append(writer, stream, 0, "paid").await;
    assert_eq!(read_all(writer, stream).await.unwrap(), ["paid"]);
    assert_eq!(writer.epoch(), epoch);
}

#[tokio::test(start_paused = true)]
async fn appends_outlast_an_outage_with_one_witness_of_two_in_either_version_of_the_cluster() {
    for (is_upgraded, dead) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let rig = if is_upgraded { without_checkpoints() } else { rig_before_finalising().await };
        let mut scene = Scene::start(rig, 2).await;
        assert_eq!(scene.writer.map().version() > ClusterVersion::V3, is_upgraded);
        let _outage = scene.outage();
        scene.peers.remove(dead);
        scene.assert_prompt_appends().await;
    }
}

#[tokio::test(start_paused = true)]
async fn appends_outlast_an_outage_that_begins_just_after_the_last_peer_has_left() {
    let mut scene = Scene::start(without_checkpoints(), 1).await;
    scene.peers.remove(0).0.leave().await;
    scene.rig.until("the departure", async || scene.writer.map().live().count() == 1).await;
    let _outage = scene.outage();
    scene.assert_prompt_appends().await;
}

#[tokio::test(start_paused = true)]
async fn no_ttl_runs_while_its_streams_owner_waits_for_a_witness() {
    let mut scene = Scene::start(without_checkpoints(), 1).await;
    let settings = Settings { expiry: Expiry::Idle { seconds: 30 }, ..Settings::default() };
    let created = Op::Create(Create { settings, ..Create::default() });
    scene.writer.call(name(1), created).await.unwrap();
    append(&scene.writer, &name(1), 0, "kept").await;
    scene.rig.host.sleep(SECOND).await;
    refuse_witness_connections(&scene.rig, &scene.peers[0].0, usize::MAX);
    let outage = scene.outage();
    assert!(scene.writer.call(name(0), stamped(0, "paid")).await.is_err());
    scene.rig.host.sleep(SECOND * 60).await;
    assert!(scene.writer.gauges().log_lag_s > 60.0);
    drop(outage);
    scene.peers.clear();
    scene.rig.host.sleep(SECOND * 10).await;
    assert_eq!(read_all(&scene.writer, &name(1)).await.unwrap(), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_new_node_asks_a_witness_that_had_left_the_map_before_it_started() {
    let scene = Scene::start(without_checkpoints(), 2).await;
    let Scene { rig, writer, faults, mut peers, stream } = scene;
    let ((other, others_faults), (witness, witness_faults)) = (peers.remove(1), peers.remove(0));
    let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;
    refuse_witness_connections(&rig, &other, usize::MAX);
    let _no_seals = others_faults.hold("sql seal");
    let _cut_off = (witness_faults.hold("sql"), faults.hold("sql"), faults.hold("put progress/"));
    append(&writer, &stream, 0, "paid").await;

    let sealed = witness.epoch().unwrap();
    rig.seal(sealed).await;
    rig.until("the witness's recovery", async || !other.map().members.contains_key(&sealed)).await;
    assert!(other.map().is_live(writer.epoch().unwrap()));
    drop((writer, other));
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    assert_reported(&rig.try_start().await.unwrap(), &stream).await;
}

/// The writer loses the database. Each of its peers may refuse to be told, be cut from the database, or be sealed, at
/// some moment of its appends. The store then forgets them all, and a new node may be the only one to recover.
///
/// Returns whether an append was acknowledged.
async fn forget_appends_among_random_faults() -> bool {
    let rig = without_checkpoints();
    let host = rig.host.clone();
    let below = |bound: u64| host.random() % bound;
    let Scene { rig, writer, faults, peers, stream } =
        Scene::start(rig, 1 + below(3) as usize).await;
    let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;
    let mut holds = vec![faults.hold("sql"), faults.hold("put progress/")];
    for (peer, faults) in &peers {
        holds.push(faults.hold("sql seal"));
        if below(2) == 0 {
            refuse_witness_connections(&rig, peer, [3, 10, usize::MAX][below(3) as usize]);
        }
    }
    let mut is_acknowledged = false;
    for counter in 0..4 {
        let (peer, faults) = &peers[below(peers.len() as u64) as usize];
        match (below(4), peer.epoch()) {
            (0, _) => holds.push(faults.hold("sql")),
            (1, Some(epoch)) => {
                holds.push(faults.hold("sql join"));
                rig.seal(epoch).await;
            }
            _ => {}
        }
        let call = writer.call(stream.clone(), stamped(counter, "paid"));
        is_acknowledged |= host.timeout(SECOND / 2, call).await.is_some_and(|it| it.is_ok());
    }
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;

    let recoverer = rig.try_start().await.unwrap();
    let read = loop {
        match read_all(&recoverer, &stream).await {
            Err(Refusal::Unavailable) => assert!(host.now().0 < SECOND * 120, "no recovery"),
            read => break read,
        }
    };
    assert!(!is_acknowledged || matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
    is_acknowledged
}

#[test]
fn no_acknowledged_append_is_forgotten_unreported_while_the_writers_peers_run() {
    let runs = (0..100).map(|seed| {
        run_with_seed(1_799_500_000_000_000_000 + seed, forget_appends_among_random_faults())
    });
    let acknowledged = runs.filter(|&is_acknowledged| is_acknowledged).count();
    assert!((50..100).contains(&acknowledged), "appends were acknowledged in {acknowledged} runs");
}
