//! Commands that are repeated: appends with a key, and the changes that a group's workers have parked.

use freshet_client::{
    Client, CommitRequest, FeedEvent, FeedWorker, GroupName, StreamChange, StreamName,
};
use tokio::time::{Instant, timeout_at};

use crate::shell::{PATIENCE, failed, start, succeeded};

/// The next change that has records.
async fn next_change(worker: &mut FeedWorker) -> StreamChange {
    // Positions keep coming, so all events share one deadline.
    let deadline = Instant::now() + PATIENCE;
    loop {
        let event = timeout_at(deadline, worker.commit_and_receive()).await.unwrap().unwrap();
        if let FeedEvent::Change(change) = event
            && !change.spans.is_empty()
        {
            return change;
        }
    }
}

#[tokio::test]
async fn an_append_with_a_key_is_stored_once_and_its_parked_change_comes_again() {
    let (cluster, shell) = start(1).await;
    let pay = "append orders/1 --create --key pay --json";
    let first = succeeded(shell.feed(pay, "1\n2\n").await);
    assert_eq!(succeeded(shell.feed(pay, "1\n2\n").await), first);
    failed(shell.feed(pay, "3\n").await, 4, "has used the key");

    let client = Client::connect([&cluster.state().nodes[0].url]).await.unwrap();
    let (group, prefix) = (StreamName::new("billing").unwrap(), "orders/".to_owned());
    let join = CommitRequest::join(group.clone(), prefix.clone(), "a".into());
    let mut worker = client.feed_worker(join, true);
    let poison = next_change(&mut worker).await;
    assert_eq!(Vec::from_iter(poison.bodies()), [b"1", b"2"]);
    client.parked(GroupName { group, prefix }).park(&poison, "no such product").await.unwrap();
    let line = |verb: &str| format!("group {verb} billing --prefix orders/");
    let listed = shell.text(&line("parked")).await;
    assert!(
        ["orders/1", "0-1", "no such product"].iter().all(|it| listed.contains(it)),
        "{listed}"
    );
    assert_eq!(shell.json(&line("status")).await["parked"], 1);
    shell.refuses(&format!("{} 999", line("drop")), 3, "no change 999 is parked").await;

    shell.text(&format!("{} --all", line("retry"))).await;
    assert!(next_change(&mut worker).await.spans == poison.spans);
    succeeded(shell.feed("append orders/2 --create", "4\n").await);
    while next_change(&mut worker).await.name.as_str() != "orders/2" {}
    assert_eq!(shell.text(&line("parked")).await, "No change is parked\n");
    cluster.stop().await.unwrap();
}
