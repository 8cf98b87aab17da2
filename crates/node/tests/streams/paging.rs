//! Pages of a stream's records, from memory, from the runs and through forks.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Op, Page, Paging, Read, Refusal, Start, read_after};
use freshet_core::{Bodies, Seq, Span, StreamName, Timestamp};
use freshet_host::Host;
use freshet_node::Node;
use freshet_rig::{Rig, create, name};
use freshet_storage::lsm::TableSizes;

/// A record's number, time and body.
type Stored = (u64, Timestamp, Vec<u8>);

fn stored(spans: &[Span]) -> Vec<Stored> {
    let of_span = |span: &Span| {
        let numbered = (span.first.0..).zip(span.bodies.iter());
        Vec::from_iter(numbered.map(|(seq, body)| (seq, span.timestamp, body.to_vec())))
    };
    spans.iter().flat_map(of_span).collect()
}

async fn all_of(node: &Node, name: &StreamName) -> Vec<Stored> {
    let (mut all, mut from) = (Vec::new(), Start::Oldest);
    loop {
        let Ok(Answer::Read(chunk)) = node.call(name.clone(), Op::read(from)).await else {
            panic!("{name} cannot be read from {from:?}")
        };
        all.extend(stored(&chunk.spans));
        if chunk.is_up_to_date() {
            return all;
        }
        from = Start::At(chunk.end());
    }
}

async fn page(
    node: &Node,
    name: &StreamName,
    from: Start,
    paging: Paging,
) -> Result<Page, Refusal> {
    match node.call(name.clone(), Op::page(from, paging)).await? {
        Answer::Page(page) => Ok(*page),
        other => panic!("a read of a page was answered with {other:?}"),
    }
}

async fn add(node: &Node, name: &StreamName, bodies: &[String]) {
    let append = Append { bodies: Bodies::new(bodies).unwrap(), ..Append::default() };
    node.call(name.clone(), Op::Append(append)).await.unwrap();
}

/// Makes appends of different sizes.
async fn fill(node: &Node, name: &StreamName, appends: usize) {
    let host = node.host();
    for _ in 0..appends {
        let body = |_| format!("{:x<1$}", host.random() % 1000, host.random() as usize % 60);
        add(node, name, &Vec::from_iter((0..1 + host.random() % 5).map(body))).await;
    }
}

async fn fork(node: &Node, name: StreamName, source: StreamName, point: Option<u64>) {
    node.fork(name, Fork { offset: point.map(Seq), ..Fork::of(source) }).await.unwrap();
}

fn newest(limit: u64) -> Paging {
    Paging { backwards: true, limit: NonZeroU64::new(limit), ..Paging::default() }
}

fn numbers(page: &Page) -> Range<u64> {
    page.chunk.start.0..page.chunk.end().0
}

/// A read of some range of `all`, and the records in that range.
fn draw(host: &Host, all: &[Stored]) -> (Start, Paging, Vec<Stored>) {
    let below = |bound: u64| host.random() % bound;
    let any = || &all[below(all.len() as u64) as usize];
    let time = || Timestamp(any().1.0 + below(2));
    let paging = Paging {
        before: (below(2) == 0).then(|| Seq(any().0 + below(3)).into()),
        until: (below(3) == 0).then(time),
        limit: NonZeroU64::new([0, 1, 7, 40, 300][below(5) as usize]),
        max_bytes: NonZeroU64::new([0, 0, 0, 50, 900][below(5) as usize]),
        backwards: below(2) == 0,
    };
    let end = (all[all.len() - 1].0 + 1).min(paging.before.map_or(u64::MAX, |it| it.seq.0));
    let (from, first, since) = match (below(4), any().0, time()) {
        (0, ..) => (Start::Oldest, 0, Timestamp(0)),
        (1, seq, _) if paging.until.is_none() => {
            (Start::Last(seq), end.saturating_sub(seq), Timestamp(0))
        }
        (2, _, since) => (Start::Time(since), 0, since),
        (_, seq, _) => (Start::At(Seq(seq)), seq, Timestamp(0)),
    };
    let times = since..paging.until.unwrap_or(Timestamp(u64::MAX));
    let wanted = all.iter().filter(|(seq, at, _)| (first..end).contains(seq) && times.contains(at));
    (from, paging, wanted.cloned().collect())
}

/// Pages through random ranges of the stream, and compares them with a plain read of it.
async fn check_pages(node: &Node, name: &StreamName, ranges: usize, are_full: bool) {
    let all = all_of(node, name).await;
    for _ in 0..ranges {
        let (mut from, mut paging, mut wanted) = draw(node.host(), &all);
        let asked = format!("{name} from {from:?} with {paging:?}");
        for _ in 0..12 {
            let page = page(node, name, from, paging).await.expect(&asked);
            let got = stored(&page.chunk.spans);
            let limit = paging.limit.map_or(usize::MAX, |it| it.get() as usize);
            let bytes = got.iter().map(|(.., body)| body.len() as u64).sum::<u64>();
            assert!(got.len() <= limit, "{asked}");
            assert!(
                got.len() == 1 || paging.max_bytes.is_none_or(|it| bytes <= it.get()),
                "{asked}"
            );
            if are_full && paging.max_bytes.is_none() {
                assert_eq!(got.len(), wanted.len().min(limit), "a short page: {asked}");
            }
            assert!(got.len() <= wanted.len() && got.is_empty() == wanted.is_empty(), "{asked}");
            let near = if paging.backwards { wanted.len() - got.len() } else { 0 };
            assert_eq!(got, Vec::from_iter(wanted.drain(near..near + got.len())), "{asked}");
            let ends_by_time = if paging.backwards {
                matches!(from, Start::Time(_))
            } else {
                paging.until.is_some()
            };
            assert!(page.more != wanted.is_empty() || page.more && ends_by_time, "{asked}");
            let read = Read { from, stream: None, paging: Some(paging) };
            let Some(next) = read_after(&page, &read) else { break };
            (from, paging) = (next.from, next.paging.unwrap());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pages_add_up_to_their_range_wherever_its_records_are() {
    let tiny = TableSizes {
        directory_block_bytes: 512,
        record_block_bytes: 32,
        stream_block_bytes: 32,
        object_bytes: 4 << 10,
        ..TableSizes::default()
    };
    for (sizes, stream_object_bytes) in [(None, 1 << 20), (Some(tiny), 1 << 20), (Some(tiny), 0)] {
        let mut rig = Rig::new();
        rig.config.tuning.sizes = sizes.unwrap_or_default();
        rig.config.stream_object_bytes = stream_object_bytes;
        rig.config.checkpoint_every = Duration::from_secs(1);
        let node = &rig.start(2).await[0];
        create(node, &name(0)).await;
        fill(node, &name(0), 400).await;
        node.call(name(0), Op::Trim { before: Seq(17) }).await.unwrap();
        for (number, point) in [(1, Some(399)), (2, None), (3, Some(390)), (4, None), (5, None)] {
            fork(node, name(number), name(number - 1), point).await;
            fill(node, &name(number), [9, 0, 30][number % 3]).await;
        }
        node.call(name(3), Op::Delete).await.unwrap();
        for round in 0..24 {
            let name = name([0, 2, 5][round % 3]);
            // The newest records are in memory until the next checkpoint.
            fill(node, &name, 4).await;
            check_pages(node, &name, 8, sizes.is_none()).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_of_a_long_cold_history_fetches_only_its_own_blocks_even_through_a_fork() {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.record_block_bytes = 1000;
    rig.config.tuning.sizes.stream_block_bytes = 1000;
    let first = rig.start(1).await.remove(0);
    create(&first, &name(0)).await;
    for _ in 0..300 {
        let incompressible =
            |_| String::from_iter((0..5).map(|_| format!("{:020}", rig.host.random())));
        add(&first, &name(0), &Vec::from_iter((0..10).map(incompressible))).await;
    }
    fork(&first, name(1), name(0), Some(2000)).await;
    let all = all_of(&first, &name(0)).await;
    first.leave().await;

    let (node, faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(30)).await;
    let forwards = Paging { backwards: false, ..newest(20) };
    let in_bytes = Paging { max_bytes: NonZeroU64::new(2000), ..newest(0) };
    let until = |seq: usize| Some(all[seq].1);
    for (stream, from, paging, wanted) in [
        (0, Start::Oldest, newest(20), 2980..3000),
        (1, Start::Oldest, newest(20), 1980..2000),
        (0, Start::At(Seq(100)), forwards, 100..120),
        (1, Start::Time(all[300].1), forwards, 300..320),
        (1, Start::Oldest, Paging { until: until(700), ..newest(20) }, 680..700),
        (1, Start::Oldest, Paging { before: Some(Seq(900).into()), ..in_bytes }, 880..900),
        (0, Start::At(Seq(1100)), Paging { until: until(1120), ..Paging::default() }, 1100..1120),
        (0, Start::Time(all[1300].1), Paging { until: until(1320), ..newest(0) }, 1300..1320),
    ] {
        node.call(name(stream), Op::Inspect).await.unwrap();
        let before = faults.bytes_in_ranges();
        let page = page(&node, &name(stream), from, paging).await.unwrap();
        assert_eq!(numbers(&page), wanted);
        let fetched = faults.bytes_in_ranges() - before;
        assert!(fetched <= 8000, "{fetched} bytes were fetched for {wanted:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_backwards_seeks_no_inherited_record_in_the_forks_own_runs() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    add(node, &name(0), &vec!["inherited".into(); 3]).await;
    fork(node, name(1), name(0), None).await;
    add(node, &name(1), &vec!["in the runs".into(); 3]).await;
    rig.until_trimmed().await;
    add(node, &name(1), &["in memory".into()]).await;
    for limit in 1..8 {
        let page = page(node, &name(1), Start::Time(Timestamp(1)), newest(limit)).await.unwrap();
        assert_eq!((numbers(&page), page.more), (7 - limit..7, limit < 7));
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_backwards_ends_at_lost_numbers_and_the_next_tells_all_of_them() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    add(node, &name(0), &["a".into(), "b".into()]).await;
    node.call(name(0), Op::Skip(Seq(2)..Seq(1000))).await.unwrap();
    add(node, &name(0), &["c".into()]).await;
    fork(node, name(1), name(0), None).await;
    for _ in ["in memory", "in the runs"] {
        for name in [name(0), name(1)] {
            let before = async |seq: u64| {
                let paging = Paging { before: Some(Seq(seq).into()), ..newest(5) };
                page(node, &name, Start::Oldest, paging).await.map(|it| (numbers(&it), it.more))
            };
            assert_eq!(before(2000).await, Ok((1000..1001, true)));
            assert_eq!(before(1000).await, Err(Refusal::Lost { first: Seq(2), next: Seq(1000) }));
            assert_eq!(before(2).await, Ok((0..2, false)));
        }
        rig.until_trimmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn paging_backwards_ends_at_a_trim_and_goes_on_in_no_later_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    add(node, &name(0), &vec!["old".into(); 10]).await;
    let last = page(node, &name(0), Start::Oldest, newest(3)).await.unwrap();
    let older = Paging { before: Some(last.first_offset()), ..newest(3) };

    node.call(name(0), Op::Trim { before: Seq(8) }).await.unwrap();
    let trimmed = page(node, &name(0), Start::Oldest, older).await.unwrap();
    assert_eq!((trimmed.chunk.spans, trimmed.more), (Vec::new(), false));

    node.call(name(0), Op::Delete).await.unwrap();
    create(node, &name(0)).await;
    add(node, &name(0), &vec!["new".into(); 10]).await;
    assert_eq!(page(node, &name(0), Start::Oldest, older).await, Err(Refusal::OtherStream));
}
