//! An operator's orders are carried out, and stay so.

use axum::Router;
use axum::http::{StatusCode, Uri};
use axum::response::Redirect;
use axum::routing::get;
use freshet_harness::{Cluster, ClusterOptions, Direction, Link};
use serde_json::Value;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::shell::{Shell, start, succeeded};

async fn shards(shell: &Shell) -> Vec<Value> {
    serde_json::from_value(shell.json("cluster status").await["shards"].take()).unwrap()
}

#[tokio::test]
async fn the_status_shows_a_writer_in_each_zone_and_a_standby() {
    let (cluster, shell) = start(4).await;
    let status = shell.text("cluster status").await;
    let rows = status.lines().skip(1).take(4).map(|row| Vec::from_iter(row.split_whitespace()));
    let mut roles = Vec::from_iter(rows.map(|row| format!("{} {}", row[2], row[6])));
    roles.sort();
    assert_eq!(roles, ["zone-0 standby", "zone-0 writer", "zone-1 writer", "zone-2 writer"]);
    assert!(status.contains("4 nodes, 3 writers, "), "{status}");
    let release = shell.text("--version").await.replace("freshet ", "");
    assert_eq!(status.matches(&release).count(), 4, "{status}");
    assert!(status.contains("the cluster's version is 4\n"), "{status}");
    assert!(shell.text("cluster finalise-upgrade").await.contains("no node supports a later"));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn moved_shards_stay_against_all_balance_until_they_are_unpinned() {
    let (mut cluster, shell) = start(3).await;
    let node = cluster.view(2).await.unwrap().node_epoch.unwrap();
    let all = shards(&shell).await;
    let most = Vec::from_iter(all.iter().take(all.len() * 2 / 3).map(|shard| &shard["start"]));
    let order = async |start: &&Value| {
        shell.text(&format!("cluster move --shard {} --to {node}", start.as_str().unwrap())).await
    };
    futures::future::join_all(most.iter().map(order)).await;

    // The coordinator has nothing more to order, and neither has the one that follows it.
    cluster.wait_balanced().await.unwrap();
    let coordinator = shell.json("cluster status").await["nodes"][0]["url"].take();
    let urls = cluster.state().urls();
    cluster.kill(urls[..2].iter().position(|url| *url == coordinator).unwrap_or(0)).await.unwrap();
    cluster.wait_balanced().await.unwrap();
    let now = shards(&shell).await;
    let mut moved = now.iter().filter(|shard| most.contains(&&shard["start"]));
    assert!(moved.all(|shard| shard["owner"] == node), "{now:?}");

    shell.text("cluster unpin --all").await;
    assert!(shards(&shell).await.iter().all(|shard| shard["pin"].is_null()));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_drained_node_only_relays_until_it_is_weighed_again() {
    let (mut cluster, shell) = start(2).await;
    let nodes = cluster.state().nodes;
    let (drained, other) = (&nodes[0].url, &nodes[1].url);
    shell.text(&format!("cluster move a/b?c --to {drained}")).await;
    succeeded(shell.feed("append a/b?c --create --type text", "kept\n").await);

    shell.text(&format!("cluster drain {drained}")).await;
    let status = shell.text("cluster status").await;
    let row = status.lines().find(|line| line.contains(drained)).unwrap();
    assert!(row.split_whitespace().skip(3).take(4).eq(["0", "0", "0", "drained"]), "{status}");
    assert_eq!(Shell::at(&nodes[..1]).text("read a/b?c").await, "kept\n");
    shell.refuses(&format!("cluster drain {other}"), 4, "no other node").await;
    shell.refuses(&format!("cluster move s --to {drained}"), 4, "takes no shards").await;
    shell.refuses("cluster drain nobody", 3, "`freshet cluster status`").await;
    shell.refuses("cluster resume 1", 3, "no stopped shards").await;
    assert!(shell.text("cluster accept-loss some/stream").await.contains("being salvaged"));
    shell.refuses("cluster retry", 3, "nothing is quarantined").await;

    shell.text(&format!("cluster weigh {drained} 1")).await;
    cluster.wait_balanced().await.unwrap();
    assert!(cluster.view(0).await.unwrap().nodes.iter().all(|node| node.shards > 0));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn of_drains_of_all_nodes_at_once_one_is_refused() {
    let (cluster, _) = start(3).await;
    let nodes = cluster.state().nodes;
    let mut orders = Vec::new();
    for (index, node) in nodes.iter().enumerate() {
        let epoch = cluster.view(index).await.unwrap().node_epoch.unwrap();
        orders.push(reqwest::Client::new().post(format!("{}/weigh/{epoch}/0", node.admin_url)));
    }
    let answers = futures::future::join_all(orders.into_iter().map(|order| order.send())).await;
    let mut statuses = Vec::from_iter(answers.into_iter().map(|it| it.unwrap().status().as_u16()));
    statuses.sort();
    assert_eq!(statuses, [204, 204, 409]);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn once_a_move_has_returned_every_node_names_the_new_owner() {
    let (cluster, _) = start(4).await;
    let nodes = cluster.state().nodes;
    for round in 0..8 {
        let target = &nodes[round % 2].url;
        Shell::at(&nodes[round % 3..][..1]).text(&format!("cluster move s --to {target}")).await;
        for node in nodes.iter().rev() {
            let answer = reqwest::get(format!("{}/owner/s", node.admin_url)).await.unwrap();
            let owner: Value = serde_json::from_slice(&answer.bytes().await.unwrap()).unwrap();
            assert_eq!(owner["url"], **target, "at {} in round {round}", node.url);
        }
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_proxys_answer_to_an_order_passes_neither_for_success_nor_for_a_refusal() {
    let (cluster, _) = start(1).await;
    for (status, code, advice) in [
        (StatusCode::MOVED_PERMANENTLY, 1, "status 301"),
        (StatusCode::BAD_GATEWAY, 7, "may have been made"),
    ] {
        let node = cluster.state().nodes[0].admin_url.clone();
        let answer = move |status, uri: Uri| (status, [("location", format!("{node}{uri}"))]);
        let to_reads = answer.clone();
        let routes = get(async move |uri| to_reads(StatusCode::TEMPORARY_REDIRECT, uri))
            .post(async move |uri| answer(status, uri));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(routes)).into_future());
        let shell = Shell { variables: vec![("FRESHET_ADMIN", url)] };
        shell.refuses("cluster purge", code, advice).await;
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_order_that_succeeds_leaves_no_copy_with_a_frozen_node() {
    let (cluster, _) = start(1).await;
    let node = cluster.state().nodes[0].admin_url.clone();
    let epoch = cluster.view(0).await.unwrap().node_epoch.unwrap();
    // It stands for a node that is frozen from the start, or once it has shown the cluster.
    for shows_cluster in [false, true] {
        let (keep, kept) = mpsc::unbounded_channel();
        let to_node = node.clone();
        let read = async move |uri: Uri| match shows_cluster {
            true => Ok(Redirect::temporary(&format!("{to_node}{uri}"))),
            false => Err(StatusCode::GATEWAY_TIMEOUT),
        };
        let routes = get(read).post(async move |uri: Uri| {
            keep.send(uri).unwrap();
            StatusCode::GATEWAY_TIMEOUT
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let admins = format!("http://{},{node}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(routes)).into_future());
        let shell = Shell { variables: vec![("FRESHET_ADMIN", admins)] };
        for order in [
            &format!("weigh {epoch} 2"),
            &format!("move s --to {epoch}"),
            "unpin s",
            "accept-loss s",
            "purge --no-wait",
        ] {
            let line = format!("cluster {order}");
            if shows_cluster {
                shell.refuses(&line, 7, "may have been made").await;
            } else {
                shell.text(&line).await;
                assert!(kept.is_empty(), "{order}");
            }
        }
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_order_that_the_database_did_not_answer_is_in_doubt() {
    let options = ClusterOptions { nodes: 1, cuttable: true, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options).await.unwrap();
    cluster.wait_balanced().await.unwrap();
    let shell = Shell::at(&cluster.state().nodes);
    let epoch = cluster.view(0).await.unwrap().node_epoch.unwrap();
    cluster.cut(0, Link::Sql, Direction::Inbound).unwrap();
    for order in [
        &format!("weigh {epoch} 2"),
        &format!("move s --to {epoch}"),
        "unpin s",
        "accept-loss s",
        "purge",
    ] {
        shell.refuses(&format!("cluster {order}"), 7, "may have been made").await;
    }
    cluster.heal(0);
    cluster.stop().await.unwrap();
}
