//! Deleting streams as a client does, so that they can be brought back.

use freshet_admission::Tenant;
use freshet_core::listing::NameRange;
use freshet_core::stream::{Answer, Append, NotKept, OffsetTerm, Op, Terms};
use freshet_core::undo::{DeletedStream, UndeletedPage};
use freshet_core::{Bodies, StreamName, Timestamp};
use freshet_node::Node;

/// Returns why nothing is kept, if the answer says so.
pub async fn delete_and_keep(node: &Node, name: &StreamName) -> Option<NotKept> {
    let by = Some(Box::new(OffsetTerm::DeletedBy(Some("tester".to_owned()))));
    let terms = Terms { offsets: by, ..Terms::default() };
    let deleted =
        node.streams(Tenant::DEFAULT).call_conditional(name.clone(), Op::Delete, terms).await;
    match deleted {
        Ok(Answer::Deleted) => None,
        Ok(Answer::DeletedForGood(why)) => Some(why),
        other => panic!("{name}: {other:?}"),
    }
}

pub async fn list_deleted(node: &Node) -> Vec<DeletedStream> {
    let (mut listed, mut names) = (Vec::new(), NameRange::default());
    loop {
        let page =
            node.streams(Tenant::DEFAULT).deleted(names.clone(), Timestamp(0)).await.unwrap();
        listed.extend(page.streams);
        let Some(after) = page.next_after else { return listed };
        names.after = Some(after);
    }
}

pub async fn undelete(node: &Node, stream: &DeletedStream) -> UndeletedPage {
    node.streams(Tenant::DEFAULT).undelete(vec![stream.deletion()]).await.unwrap()
}

pub fn keyed(key: &str, body: &str) -> Op {
    let append = Append { bodies: Bodies::one(body.as_bytes()).unwrap(), ..Append::default() };
    let mut append = append.with_key(key).unwrap();
    append.seal_key(None);
    Op::Append(append)
}
