//! Deletions that can be undone, among streams that share their names and their keys.

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::stream::{Answer, KeptStream};
use freshet_node::Node;
use freshet_rig::name;
use freshet_rig::undo::{delete_and_keep, keyed, list_deleted, undelete};

use super::clients::{Clients, NAMES, below};

/// Few of the names, so that each has several kept streams.
const BUSY_NAMES: usize = NAMES / 4;
const CHANGES: usize = 30;

pub async fn delete_and_undo(clients: &mut Clients, node: &Node) {
    for _ in 0..CHANGES {
        let target = name(below(node, BUSY_NAMES));
        match (clients.model.streams.contains_key(&target), below(node, 8)) {
            (true, 0..3) => delete(clients, node, target).await,
            (true, 3) | (false, 0..4) => bring_back(clients, node, target).await,
            (true, _) => append_with_key(clients, node, target).await,
            (false, 4) => erase_deleted(clients, node, target).await,
            (false, choice) => clients.create(node, target, choice == 5).await,
        }
    }
    for (name, stream) in &clients.model.streams {
        for (key, seq) in &stream.keys {
            let body = &stream.records[stream.before(*seq).len()].1;
            let Ok(Answer::Appended(ack)) = node.call(name.clone(), keyed(key, body)).await else {
                panic!("{name} has forgotten {key}")
            };
            assert_eq!((ack.duplicate, ack.records), (true, Some(*seq..*seq + 1)), "{name}");
        }
    }
}

async fn delete(clients: &mut Clients, node: &Node, name: StreamName) {
    let stream = clients.model.streams.remove(&name).unwrap();
    delete_and_keep(node, &name).await;
    let is_listed = list_deleted(node).await.iter().any(|it| it.id == stream.id().to_string());
    let is_fork = stream.family.len() > 1;
    assert!(is_listed != is_fork || clients.sources.contains(&name) && !is_listed, "{name}");
    let kept = &mut clients.model.kept;
    kept.extend(is_listed.then(|| (name.clone(), stream)));
    if kept.iter().filter(|(own, _)| *own == name).count() > KeptStream::MAX_PER_NAME {
        kept.remove(kept.iter().position(|(own, _)| *own == name).unwrap());
    }
}

async fn bring_back(clients: &mut Clients, node: &Node, name: StreamName) {
    let mut listed = list_deleted(node).await;
    let mut expected = Vec::from_iter(
        clients.model.kept.iter().map(|(name, it)| (name.clone(), it.id().to_string())),
    );
    expected.sort_by(|a, b| a.0.cmp(&b.0));
    assert_eq!(Vec::from_iter(listed.iter().map(|it| (it.name.clone(), it.id.clone()))), expected);

    listed.retain(|it| it.name == name);
    let Some(chosen) = listed.get(below(node, listed.len().max(1))) else { return };
    let page = undelete(node, chosen).await;
    if page.undeleted == 0 {
        assert!(
            clients.model.streams.contains_key(&name) || clients.sources.contains(&name),
            "{page:?}"
        );
        return assert_eq!(page.in_use, [name]);
    }
    let at =
        clients.model.kept.iter().position(|(_, it)| it.id().to_string() == chosen.id).unwrap();
    let (name, stream) = clients.model.kept.remove(at);
    assert!(clients.model.streams.insert(name.clone(), stream).is_none());
    clients.model.check_records(node, &name).await;
}

/// An erasure takes the forks of a soft-deleted stream too, which the model does not follow.
async fn erase_deleted(clients: &mut Clients, node: &Node, name: StreamName) {
    if !clients.sources.contains(&name) {
        clients.model.kept.retain(|(own, _)| *own != name);
        node.streams(Tenant::DEFAULT).erase(name, &|_| true).await.unwrap();
    }
}

/// Every stream uses the same keys, so those of one name meet in the same rows.
async fn append_with_key(clients: &mut Clients, node: &Node, name: StreamName) {
    let key = format!("key {}", clients.model.streams[&name].keys.len());
    clients.next_append();
    let outcome = node.call(name.clone(), keyed(&key, &clients.body())).await;
    clients.note_append(name.clone(), outcome);
    let stream = clients.model.streams.get_mut(&name).unwrap();
    stream.keys.push((key, stream.records.last().unwrap().0));
}
