//! The Rust client on a real cluster, with and without the loss of a stream's owner.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use freshet_client::{
    Client, Config, ContentType, Error, Expiry, Invalid, Item, Op, ProducerConfig, Refusal, Seq,
    Start, StreamName,
};
use freshet_harness::Cluster;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::watch;

use crate::balanced_cluster;

async fn start(nodes: usize, config: Config) -> Result<(Cluster, Client)> {
    let cluster = balanced_cluster(nodes).await?;
    let client = Client::connect_with(cluster.state().urls(), config).await?;
    Ok((cluster, client))
}

fn names(count: usize) -> Vec<StreamName> {
    (0..count).map(|number| StreamName::new(&format!("s/{number}")).unwrap()).collect()
}

fn creates(names: &[StreamName]) -> impl Iterator<Item = Item> {
    names.iter().map(|name| Item { name: name.clone(), op: Op::Create(Default::default()) })
}

#[tokio::test]
async fn a_stream_goes_from_its_creation_to_its_deletion() -> Result<()> {
    let (cluster, client) = start(2, Config::default()).await?;
    let stream = client.stream("orders/42")?;
    assert_eq!(stream.info().await, Err(Refusal::NotFound.into()));
    let created = stream.create(ContentType::JSON).await?;
    assert_eq!(stream.create(ContentType::JSON).await?.id, created.id);
    assert_eq!(stream.create(ContentType::TEXT).await, Err(Refusal::Exists.into()));

    let appended = stream.append(ContentType::JSON, &["1", "2", "3"]).await?;
    let end = stream.info().await?.offset(Seq(3));
    assert_eq!(appended, created.offset(Seq(0))..end);
    assert_eq!(stream.append(ContentType::JSON, &["{"]).await, Err(Invalid::NotJson.into()));
    assert_eq!(stream.trim(Seq(1)).await?.first, Seq(1));
    let chunks: Vec<_> = stream.replay(Start::Oldest).try_collect().await?;
    assert_eq!(Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.bodies())), [b"2", b"3"]);
    assert_eq!(
        stream.read(Start::At(Seq(0))).await,
        Err(Refusal::Trimmed { first: Seq(1) }.into())
    );

    let mut tail = stream.tail(Start::Last(0));
    assert_eq!(tail.try_next().await?.unwrap().end(), Seq(3));
    assert_eq!(stream.close().await?, end);
    assert!(tail.try_next().await?.unwrap().is_final());
    assert_eq!(tail.next().await, None);

    stream.delete().await?;
    assert_eq!(
        stream.tail(Start::Oldest).collect::<Vec<_>>().await,
        [Err(Refusal::NotFound.into())]
    );
    cluster.stop().await
}

#[tokio::test]
async fn a_producer_stores_nothing_behind_a_failure() -> Result<()> {
    let (cluster, client) = start(1, Config::default()).await?;
    let stream = client.stream("s")?;
    let config = ProducerConfig::of(ContentType::JSON);
    let (producer, missing) = (client.producer(config.clone()), Error::from(Refusal::NotFound));
    assert_eq!(producer.append(stream.name(), "1").await?.await, Err(missing.clone()));
    stream.create(ContentType::JSON).await?;
    for _ in 0..2 {
        let halted = Error::Halted(missing.clone().into());
        assert_eq!(producer.append(stream.name(), "2").await?.await, Err(halted));
        assert_eq!(producer.flush().await, Err(missing.clone()));
    }
    let other = client.stream("other")?;
    other.create(ContentType::JSON).await?;
    assert_eq!(producer.append(other.name(), "1").await?.await?.seq, Seq(0));
    assert_eq!(client.producer(config).append(stream.name(), "3").await?.await?.seq, Seq(0));
    cluster.stop().await
}

#[tokio::test]
async fn a_batch_may_be_larger_than_a_request() -> Result<()> {
    let (cluster, client) = start(2, Config { direct: false, ..Config::default() }).await?;
    let names = names(25_000);
    let read = |name: &StreamName| Item { name: name.clone(), op: Op::read(Start::Oldest) };
    let results = client.batch(creates(&names).chain(names[..200].iter().map(read))).await;
    assert_eq!(results.len(), 25_200);
    assert_eq!(results.iter().find(|result| result.is_err()), None);

    let tail = client.tail(names.iter().map(|name| (name.clone(), Start::Oldest)));
    let first_chunks: HashMap<_, _> = tail.take(names.len()).collect().await;
    assert!(names.iter().all(|name| first_chunks[name].is_ok()));
    cluster.stop().await
}

#[tokio::test]
async fn a_producer_waits_when_its_buffer_is_full_and_reports_what_failed() -> Result<()> {
    let (cluster, client) = start(1, Config::default()).await?;
    let config =
        ProducerConfig { buffer_bytes: 100_000, ..ProducerConfig::of(ContentType::BINARY) };
    let (producer, names) = (client.producer(config), names(2));
    client.stream(names[0].as_str())?.create(ContentType::BINARY).await?;

    let stored = producer.append(&names[0], vec![1; 60_000]).await?;
    assert!(producer.append(&names[0], vec![2; 60_000]).now_or_never().is_none());
    let lost = producer.append(&names[1], vec![3; 60_000]).await?;
    let not_found = Error::from(Refusal::NotFound);
    assert_eq!(producer.flush().await, Err(not_found.clone()));
    assert_eq!((stored.await?.seq, lost.await), (Seq(0), Err(not_found.clone())));
    assert_eq!(producer.flush().await, Err(not_found));
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_record_arrives_once_and_in_order_when_an_owner_is_killed() -> Result<()> {
    through(async |cluster, owner| cluster.kill(owner).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_record_arrives_once_and_in_order_when_an_owner_freezes() -> Result<()> {
    through(async |cluster, owner| cluster.pause(owner)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_record_arrives_once_and_in_order_when_an_owner_leaves() -> Result<()> {
    through(async |cluster, owner| cluster.terminate(owner).await).await
}

/// Produces to and tails many streams, and does `harm` to the owner of one in the midst of it.
async fn through(harm: impl AsyncFnOnce(&mut Cluster, usize) -> Result<()>) -> Result<()> {
    const HARM_AT: u64 = 100;
    const AFTERWARDS: u64 = 100;
    let (mut cluster, client) = start(3, Config::default()).await?;
    let names = names(50);
    client.batch(creates(&names)).await.into_iter().try_for_each(|result| result.map(drop))?;
    let owner = cluster.owner(names[0].as_str()).await?;
    let record = |name: &StreamName, number: u64| format!("{name} {number}");
    let (delivered, mut progress) = watch::channel(0);
    let (harmed, was_harmed) = watch::channel(false);

    let harming = async {
        progress.wait_for(|&records| records >= HARM_AT).await?;
        harm(&mut cluster, owner).await?;
        harmed.send_replace(true);
        anyhow::Ok(())
    };
    let producing = async {
        let producer =
            client.producer(ProducerConfig::of(ContentType::BINARY).or_create(Expiry::Never));
        let (mut receipts, mut rounds, mut left) = (Vec::new(), 0, AFTERWARDS);
        let mut pace = tokio::time::interval(Duration::from_millis(10));
        while left > 0 {
            pace.tick().await;
            for name in &names {
                receipts.push((rounds, producer.append(name, record(name, rounds)).await?));
            }
            rounds += 1;
            left -= u64::from(*was_harmed.borrow());
        }
        for (number, receipt) in receipts {
            assert_eq!(receipt.await?.seq, Seq(number));
        }
        futures::future::try_join_all(
            names.iter().map(async |name| client.stream(name.as_str())?.close().await),
        )
        .await?;
        Ok(rounds)
    };
    let tailing = async {
        let mut tail = client.tail(names.iter().map(|name| (name.clone(), Start::Oldest)));
        let mut seen = HashMap::<_, u64>::new();
        while let Some((name, chunk)) = tail.next().await {
            let number = seen.entry(name.clone()).or_default();
            for body in chunk?.bodies() {
                assert_eq!(str::from_utf8(body)?, record(&name, *number));
                *number += 1;
            }
            delivered.send_replace(*number);
        }
        Ok(seen)
    };
    let ((), rounds, seen) = tokio::try_join!(harming, producing, tailing)?;
    assert!(names.iter().all(|name| seen[name] == rounds));
    cluster.stop().await
}
