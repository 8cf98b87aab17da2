//! What the tests of restored streams share with other tests.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use freshet_admission::Tenant;
use freshet_core::batch::{ConditionalItem, Item, check_op};
use freshet_core::erasure::RestoredFork;
use freshet_core::stream::{Answer, Op};
use freshet_core::{Offset, StreamName};
use freshet_node::{ItemOutcome, Node, StreamOutcome, StreamRestore, StreamSelection};
use freshet_storage::backup::{Backup, BackupError, BackupReader};
use futures::future::join_all;

use crate::backups::Vault;

pub type Outcomes = BTreeMap<StreamName, StreamOutcome>;

pub fn select(new_prefix: &str, overwrite: bool) -> StreamSelection {
    StreamSelection {
        prefix: "streams/".to_owned(),
        new_prefix: new_prefix.to_owned(),
        overwrite,
        ..StreamSelection::default()
    }
}

/// Makes a batch call.
pub async fn send(node: &Node, items: Vec<ConditionalItem>) -> Vec<ItemOutcome> {
    let calls =
        items.into_iter().map(ConditionalItem::into_parts).map(|(Item { name, op }, terms)| {
            check_op(&op).unwrap();
            node.ordered_calls().call_conditional(name, op, terms)
        });
    join_all(calls).await.into_iter().map(Ok).collect()
}

pub async fn link(node: &Node, forks: Vec<RestoredFork>) -> Result<(), BackupError> {
    node.streams(Tenant::DEFAULT).link_restored_forks(forks).await.unwrap();
    Ok(())
}

pub async fn restore_through(
    send: impl AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, BackupError>,
    node: &Node,
    (vault, backup): (&Vault, &Backup),
    selection: StreamSelection,
) -> Result<Outcomes, BackupError> {
    let restore = StreamRestore {
        now: node.host().wall(),
        seed: node.seed(),
        backups: &vault.backups,
        backup,
        reader: BackupReader::new(&vault.backups, backup),
        selection,
        send: |items| send(items),
        link: async |forks| link(node, forks).await,
    };
    let outcomes = RefCell::new(Outcomes::new());
    restore.run(|name, outcome| drop(outcomes.borrow_mut().insert(name.clone(), outcome))).await?;
    Ok(outcomes.take())
}

/// Restores the streams. It fails after `calls` batch calls, without the answers to the last.
pub async fn restore_until(
    node: &Node,
    from: (&Vault, &Backup),
    selection: StreamSelection,
    calls: usize,
) -> Result<Outcomes, BackupError> {
    let calls_made = Cell::new(0);
    let send = async |items| {
        let outcomes = send(node, items).await;
        calls_made.set(calls_made.get() + 1);
        if calls_made.get() < calls { Ok(outcomes) } else { Err(BackupError::NoCluster) }
    };
    restore_through(send, node, from, selection).await
}

pub async fn restore(node: &Node, from: (&Vault, &Backup), selection: StreamSelection) -> Outcomes {
    restore_until(node, from, selection, usize::MAX).await.unwrap()
}

pub async fn end_of(node: &Node, name: StreamName) -> Offset {
    let Ok(Answer::Found(info)) = node.call(name, Op::Inspect).await else { panic!() };
    info.offset(info.next)
}
