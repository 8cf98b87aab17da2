//! Copies of the database and of the bucket, beside the running original.

use std::time::Duration;

use freshet_node::Node;
use freshet_rig::copies::Production;
use hyper::Request;

use crate::http;

/// The cluster's ID, as this node's map gives it.
async fn cluster_id(node: &Node) -> String {
    http::json_of(http::get(node, "/v1/map").await).await["cluster"].as_str().unwrap().to_owned()
}

async fn status_for_cluster(node: &Node, id: &str) -> u16 {
    let request = Request::get("/v1/map").header("freshet-cluster", id);
    http::send(node, request.body(String::new()).unwrap()).await.status().as_u16()
}

/// The copy's map lists the original's nodes at first, and its clients follow the map.
#[tokio::test(start_paused = true)]
async fn production_refuses_the_clients_of_a_copy_that_has_its_names() {
    let production = Production::start(2).await;
    let copy = production.rig.copy().await;
    let drill = copy.try_start().await.unwrap();
    let original = cluster_id(&production.nodes[0]).await;
    assert_eq!(status_for_cluster(&production.nodes[0], &cluster_id(&drill).await).await, 421);
    assert_eq!(status_for_cluster(&drill, &original).await, 421);

    // A client that can reach only the map's URLs outlives a restart of the database.
    production.rig.restart_database();
    production.rig.host.sleep(Duration::from_secs(10)).await;
    let restarted = cluster_id(&production.nodes[0]).await;
    for node in &production.nodes {
        assert_eq!(status_for_cluster(node, &original).await, 200);
        assert_eq!(status_for_cluster(node, &restarted).await, 200);
    }
    assert_eq!(status_for_cluster(&drill, &restarted).await, 421);
}
