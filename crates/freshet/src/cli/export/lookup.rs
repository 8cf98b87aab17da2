//! Asks the cluster about streams that may have been deleted since the feed has shown them.

use freshet_client::{Answer, Client, Error, Info, Item, Op, Refusal, StreamName};

/// The stream that has each of the names now, if any.
pub async fn inspect(client: &Client, names: &[StreamName]) -> Result<Vec<Option<Info>>, Error> {
    let items = Vec::from_iter(names.iter().map(|it| Item { name: it.clone(), op: Op::Inspect }));
    let info = |answer| match answer {
        Answer::Found(info) => info,
        _ => unreachable!("an inspection is answered with the stream's state"),
    };
    client.batch(items).await.into_iter().map(|answer| unless_deleted(answer.map(info))).collect()
}

pub fn unless_deleted<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Refused(Refusal::NotFound | Refusal::Gone)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
