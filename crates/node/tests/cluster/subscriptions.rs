//! Subscriptions get a new dispatcher when theirs is lost.

use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::stream::{ContentType, Create, Op};
use freshet_http::{AllowedHosts, AllowedOrigins, Port, WebhookTargets};
use serde_json::json;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::http::put;
use crate::rig::{Rig, append, create, name, read_all};

/// A salvage can lose the empty stream that tells a failover to look for subscriptions.
#[tokio::test(start_paused = true)]
async fn a_subscription_gets_a_dispatcher_although_the_sign_of_any_is_lost() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let wakes = Create { settings: ContentType::JSON.into(), ..Create::default() };
    node.call(name(1), Op::Create(wakes)).await.unwrap();
    let config = json!({"type": "pull-wake", "streams": [name(0)], "wake_stream": name(1)});
    assert_eq!(put(&node, "/v1/stream/__ds/subscriptions/s", config).await.status(), 201);
    let sign = StreamName::new("_freshet/subscriptions").unwrap();
    node.call(sign.clone(), Op::Delete).await.unwrap();
    drop(node);

    let node = rig.start(1).await.remove(0);
    append(&node, &name(0), 0, "job").await;
    let port = Port {
        listener: TcpListener::bind("127.0.0.1:0").await.unwrap(),
        tls: None,
        keyring: None,
        origins: AllowedOrigins::Any,
        hosts: AllowedHosts::Any,
    };
    let serving =
        freshet_http::serve(port, node.clone(), WebhookTargets::Public, CancellationToken::new());
    rig.host.timeout(Duration::from_secs(310), serving).await;
    assert_eq!(read_all(&node, &name(1)).await.unwrap().len(), 1);
    assert!(node.call(sign, Op::Inspect).await.is_ok());
}
