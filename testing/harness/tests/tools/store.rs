//! The stand-in store behaves as S3 does, and misbehaves as told, to the client that nodes use.

use std::time::{Duration, Instant};

use bytes::Bytes;
use freshet_fake_s3::{
    self as fake_s3, Conditions, Faults, Latency, Limits, PrefixStats, Room, StoreControl,
};
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, Checksum};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion};

const BODY: Bytes = Bytes::from_static(b"0123456789");

fn client(url: &str) -> AmazonS3 {
    let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let builder = fake_s3::client_builder(url).with_checksum_algorithm(Checksum::CRC64NVME);
    builder.with_retry(no_retries).build().unwrap()
}

async fn serve(conditions: Conditions) -> String {
    serve_in(Room::default(), conditions).await
}

async fn serve_in(room: Room, conditions: Conditions) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(fake_s3::serve_in(room, listener, conditions));
    url
}

async fn start(conditions: Conditions) -> (AmazonS3, StoreControl) {
    let url = serve(conditions).await;
    (client(&url), StoreControl::new(&url).unwrap())
}

async fn create(s3: &AmazonS3, key: &str, body: Bytes) -> Result<(), Error> {
    s3.put_opts(&key.into(), body.into(), PutMode::Create.into()).await.map(drop)
}

async fn read(s3: &AmazonS3, key: &str) -> Result<Bytes, Error> {
    s3.get(&key.into()).await?.bytes().await
}

/// Runs 20 races of 8 writers each, and returns who won them.
async fn race(s3: &AmazonS3) -> Vec<u8> {
    let one_race = async |round| {
        let key = format!("race/{round}");
        let results = join_all((0..8).map(|writer| create(s3, &key, vec![writer].into()))).await;
        let winner = read(s3, &key).await.unwrap()[0];
        for (writer, result) in (0..).zip(results) {
            match result {
                Ok(()) => assert_eq!(writer, winner),
                Err(Error::AlreadyExists { .. }) => assert_ne!(writer, winner),
                Err(error) => panic!("{error}"),
            }
        }
        winner
    };
    join_all((0..20).map(one_race)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_racing_conditional_puts_wins_and_not_always_the_first_sent() {
    race(&start(Conditions::perfect()).await.0).await;
    let latency = Latency::Uniform { min_ms: 100.0, max_ms: 100.0 };
    let winners = race(&start(Conditions { latency, ..Conditions::perfect() }).await.0).await;
    assert!(winners.iter().any(|&writer| writer >= 4), "{winners:?}");
}

#[tokio::test]
async fn listing_and_bulk_deletion_reach_every_key_across_pages() {
    let (s3, control) = start(Conditions::perfect()).await;
    list_and_delete_across_pages(s3, control).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_parts_are_one_store_through_any_front() {
    let parts = join_all((0..3).map(|_| serve(Conditions::perfect()))).await;
    let front = || serve_in(Room { parts: parts.clone(), dir: None }, Conditions::perfect());
    let (one, another) = (front().await, front().await);
    list_and_delete_across_pages(client(&one), StoreControl::new(&another).unwrap()).await;
    let winners = race(&client(&one)).await;
    assert_eq!(read(&client(&another), "race/7").await.unwrap()[0], winners[7]);
    for part in &parts {
        assert!(StoreControl::new(part).unwrap().stats().await.unwrap().put > 700);
    }
}

#[tokio::test]
async fn a_large_object_is_kept_in_a_file_until_it_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let room = Room { dir: Some(dir.path().into()), parts: Vec::new() };
    let s3 = client(&serve_in(room, Conditions::perfect()).await);
    let (key, body) =
        (Path::from("large"), Bytes::from_iter((0..100_000).map(|n| (n % 251) as u8)));
    create(&s3, "large", body.clone()).await.unwrap();
    let files = || dir.path().read_dir().unwrap().count();
    assert_eq!(files(), 1);
    assert_eq!(s3.get_range(&key, 70_000..70_010).await.unwrap(), body[70_000..70_010]);
    assert_eq!(read(&s3, "large").await.unwrap(), body);

    s3.delete(&key).await.unwrap();
    let deleted = Instant::now();
    while files() > 0 {
        assert!(deleted.elapsed() < Duration::from_secs(60), "the file is still there");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn list_and_delete_across_pages(s3: AmazonS3, control: StoreControl) {
    let keys: Vec<Path> = (0..2500).map(|n| format!("log/{}/{n:04}", n / 1000).into()).collect();
    for key in keys.iter().map(Path::as_ref).chain(["lo", "log0", "runs/1"]) {
        create(&s3, key, BODY).await.unwrap();
    }
    let log = Path::from("log");
    let listed = s3.list_with_offset(Some(&log), &keys[99]).map_ok(|object| object.location);
    assert_eq!(listed.try_collect::<Vec<_>>().await.unwrap(), keys[100..]);
    let groups = s3.list_with_delimiter(Some(&log)).await.unwrap().common_prefixes;
    assert_eq!(groups, ["log/0", "log/1", "log/2"].map(Path::from));

    let deleted = s3.delete_stream(futures::stream::iter(keys.clone()).map(Ok).boxed());
    assert_eq!(deleted.try_collect::<Vec<_>>().await.unwrap(), keys);
    let stats = control.stats().await.unwrap();
    assert_eq!((stats.list, stats.delete, stats.objects), (4, 3, 3));
}

#[tokio::test]
async fn stats_count_requests_and_bytes_in_all_and_by_prefix() {
    let (s3, control) = start(Conditions::perfect()).await;
    create(&s3, "log/1", BODY).await.unwrap();
    create(&s3, "log/1", BODY).await.unwrap_err();
    create(&s3, "marks/1", BODY).await.unwrap();
    s3.put(&"marks/1".into(), "abc".into()).await.unwrap();
    s3.get_range(&"log/1".into(), 0..4).await.unwrap();
    assert_eq!(s3.head(&"marks/1".into()).await.unwrap().size, 3);

    let it = control.stats().await.unwrap();
    assert_eq!((it.put, it.get, it.head, it.bytes_in, it.bytes_out), (4, 1, 1, 33, 4));
    assert_eq!((it.objects, it.bytes_stored), (2, 13));
    let log = PrefixStats {
        put: 2,
        put_throttled: 0,
        get: 1,
        bytes_in: 20,
        bytes_out: 4,
        objects: 1,
        bytes_stored: 10,
    };
    assert_eq!(it.prefixes["log/"], log);
}

#[tokio::test]
async fn an_upload_that_does_not_match_its_checksum_is_refused() {
    let url = serve(Conditions::perfect()).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for (header, value) in [
        ("x-amz-checksum-crc64nvme", "AAAAAAAAAAA=".to_owned()),
        ("x-amz-checksum-sha256", "A".repeat(43) + "="),
        ("x-amz-content-sha256", "0".repeat(64)),
    ] {
        let put = http.put(format!("{url}/freshet/a")).header(header, value).body(BODY);
        let answer = put.send().await.unwrap().text().await.unwrap();
        assert!(answer.contains("BadDigest"), "{header}: {answer}");
    }
    assert!(matches!(read(&client(&url), "a").await, Err(Error::NotFound { .. })));

    let builder = fake_s3::client_builder(&url);
    create(&builder.clone().build().unwrap(), "signed", BODY).await.unwrap();
    let sha256 = builder.with_checksum_algorithm(Checksum::SHA256).build().unwrap();
    create(&sha256, "sha256", BODY).await.unwrap();
}

#[tokio::test]
async fn about_half_of_the_failed_puts_were_stored() {
    let (s3, control) = start(Conditions { put_failure_rate: 1.0, ..Conditions::perfect() }).await;
    for key in 0..400 {
        create(&s3, &key.to_string(), BODY).await.unwrap_err();
    }
    // Seven standard deviations each way.
    assert!((130..=270).contains(&control.stats().await.unwrap().objects));
}

#[tokio::test]
async fn an_outage_and_throttling_refuse_requests_until_they_end() {
    let (s3, control) = start(Conditions::perfect()).await;
    for (faults, code) in [
        (Faults { outage: true, ..Faults::default() }, "ServiceUnavailable"),
        (Faults { throttle_rate: 1.0, ..Faults::default() }, "SlowDown"),
    ] {
        control.set_faults(faults).await.unwrap();
        for error in [create(&s3, "a", BODY).await.unwrap_err(), read(&s3, "a").await.unwrap_err()]
        {
            let message = error.to_string();
            assert!(message.contains("503") && message.contains(code), "{message}");
        }
    }
    control.set_faults(Faults::default()).await.unwrap();
    create(&s3, "a", BODY).await.unwrap();
}

#[tokio::test]
async fn writes_beyond_the_rate_of_a_key_or_a_prefix_are_refused_and_counted() {
    let (s3, control) = start(Conditions::perfect()).await;
    create(&s3, "log/1", BODY).await.unwrap();
    let refusal = async |limits, key: &str| {
        control.set_limits(limits).await.unwrap();
        s3.put(&key.into(), BODY.into()).await.unwrap_err().to_string()
    };
    let hot_key = Limits { key_writes_per_s: Some(0), ..Limits::default() };
    assert!(refusal(hot_key, "log/1").await.contains("429"));
    create(&s3, "log/2", BODY).await.unwrap();
    let hot_prefix = Limits { prefix_writes_per_s: Some(0), ..Limits::default() };
    assert!(refusal(hot_prefix, "log/3").await.contains("503"));
    let log = control.stats().await.unwrap().prefixes["log/"];
    assert_eq!((log.put, log.put_throttled, log.objects), (4, 2, 2));
}

#[tokio::test]
async fn reads_beyond_the_rate_of_a_prefix_are_refused_and_counted() {
    let (s3, control) = start(Conditions::perfect()).await;
    control.set_limits(Limits { prefix_reads_per_s: Some(0), ..Limits::default() }).await.unwrap();
    create(&s3, "runs/1", BODY).await.unwrap();
    assert!(read(&s3, "runs/1").await.unwrap_err().to_string().contains("503"));
    assert!(s3.head(&"runs/1".into()).await.unwrap_err().to_string().contains("503"));
    control.set_limits(Limits::default()).await.unwrap();
    read(&s3, "runs/1").await.unwrap();
    assert_eq!(control.stats().await.unwrap().reads_throttled, 2);
}

#[tokio::test]
async fn bandwidth_and_delays_hold_up_only_the_requests_that_they_name() {
    let (s3, control) = start(Conditions::perfect()).await;
    let takes_a_tenth = async |limits, request: BoxFuture<'_, bool>| {
        control.set_limits(limits).await.unwrap();
        let began = Instant::now();
        assert!(request.await && began.elapsed() >= Duration::from_millis(100), "{limits:?}");
    };
    let (none, key, body) = (Limits::default(), "a".into(), Bytes::from(vec![0; 101_000]));
    let narrow = Limits { total_bandwidth_mb_s: Some(1.0), ..none };
    takes_a_tenth(narrow, create(&s3, "a", body).map(|it| it.is_ok()).boxed()).await;
    takes_a_tenth(narrow, read(&s3, "a").map(|it| it.is_ok()).boxed()).await;
    let listing = s3.list_with_delimiter(None).map(|it| it.is_ok()).boxed();
    takes_a_tenth(Limits { list_delay_ms: 100, delete_delay_ms: 600_000, ..none }, listing).await;
    let deletion = s3.delete(&key).map(|it| it.is_ok()).boxed();
    takes_a_tenth(Limits { delete_delay_ms: 100, list_delay_ms: 600_000, ..none }, deletion).await;
}

#[tokio::test]
async fn a_hung_put_lands_after_its_client_has_left_unless_the_key_was_taken_meanwhile() {
    let (s3, control) = start(Conditions::perfect()).await;
    let stats_reach = async |condition: &dyn Fn(fake_s3::Stats) -> bool| {
        while !condition(control.stats().await.unwrap()) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    for (key, hang_ms, arrived) in [("taken", 2000, 1), ("free", 2500, 2)] {
        control.set_faults(Faults { hang_rate: 1.0, hang_ms, ..Faults::default() }).await.unwrap();
        let has_arrived = |stats: fake_s3::Stats| stats.put == arrived;
        tokio::select! {
            result = create(&s3, key, BODY) => panic!("the PUT did not hang: {result:?}"),
            () = stats_reach(&has_arrived) => {}
        }
    }
    control.set_faults(Faults::default()).await.unwrap();
    create(&s3, "taken", "fence".into()).await.unwrap();

    stats_reach(&|stats| stats.objects == 2).await;
    assert_eq!(read(&s3, "free").await.unwrap(), BODY);
    assert_eq!(read(&s3, "taken").await.unwrap(), "fence");
}

#[tokio::test]
async fn a_torn_upload_fails_and_leaves_a_proper_prefix_in_the_way() {
    let (s3, control) = start(Conditions::perfect()).await;
    control.set_faults(Faults { torn_rate: 1.0, ..Faults::default() }).await.unwrap();
    create(&s3, "a", BODY).await.unwrap_err();
    control.set_faults(Faults::default()).await.unwrap();
    assert!(matches!(create(&s3, "a", BODY).await, Err(Error::AlreadyExists { .. })));
    let stored = read(&s3, "a").await.unwrap();
    assert!(stored.len() < BODY.len() && BODY.starts_with(&stored));
}

#[tokio::test]
async fn a_bit_flipped_in_transit_passes_but_damage_at_rest_stays() {
    let (s3, control) = start(Conditions::perfect()).await;
    create(&s3, "a", BODY).await.unwrap();
    control.set_faults(Faults { flip_rate: 1.0, ..Faults::default() }).await.unwrap();
    let seen = read(&s3, "a").await.unwrap();
    assert_eq!(seen.iter().zip(BODY).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>(), 1);
    control.set_faults(Faults::default()).await.unwrap();
    assert_eq!(read(&s3, "a").await.unwrap(), BODY);

    control.flip_bit("a", 8).await.unwrap();
    control.flip_bit("a", 80).await.unwrap_err();
    assert_eq!(read(&s3, "a").await.unwrap(), "0023456789");

    control.lose("a").await.unwrap();
    control.lose("a").await.unwrap_err();
    assert!(matches!(read(&s3, "a").await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn a_forgotten_write_leaves_the_earlier_object_with_its_tag() {
    let (s3, control) = start(Conditions::perfect()).await;
    let key = Path::from("a");
    let first = UpdateVersion::from(s3.put(&key, BODY.into()).await.unwrap());
    let replace = || s3.put_opts(&key, "second".into(), PutMode::Update(first.clone()).into());
    replace().await.unwrap();
    assert!(matches!(replace().await, Err(Error::Precondition { .. })));
    control.forget_write("a").await.unwrap();
    assert_eq!(read(&s3, "a").await.unwrap(), BODY);
    replace().await.unwrap();
}

#[tokio::test]
async fn a_duplicate_is_a_second_write() {
    let (s3, control) = start(Conditions::perfect()).await;
    let faults = Faults { duplicate_rate: 1.0, duplicate_ms: 20, ..Faults::default() };
    control.set_faults(faults).await.unwrap();
    let key = Path::from("a");
    s3.put(&key, BODY.into()).await.unwrap();
    // The stand-in's ETags count the writes to their bucket.
    let second_write =
        async { while !s3.head(&key).await.unwrap().e_tag.unwrap().ends_with("02\"") {} };
    tokio::time::timeout(Duration::from_secs(60), second_write).await.unwrap();
}
