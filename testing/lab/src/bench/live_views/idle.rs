//! Watchers of prefixes under which nothing changes. One whose response ends asks the next node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use http::header::AUTHORIZATION;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// Ends a wait for the views that is hopeless.
const SHOWN_WITHIN: Duration = Duration::from_secs(180);
const EMPTY_VIEW: &[u8] = br#"{"view":0,"whole":true,"streams":[]}"#;

pub struct IdleWatchers {
    count: usize,
    tally: Arc<IdleTally>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct IdleTally {
    /// The watchers whose present response has given them their view.
    shown: AtomicUsize,
    first_lines: AtomicUsize,
    other_lines: AtomicUsize,
    responses_lost: AtomicUsize,
    longest_silence_ms: AtomicU64,
}

impl IdleWatchers {
    pub fn start(
        urls: &[String],
        count: usize,
        per_connection: usize,
        token_for: impl Fn(usize) -> Option<String>,
    ) -> Self {
        let (tally, urls) = (Arc::<IdleTally>::default(), Arc::<[String]>::from(urls));
        let mut tasks = JoinSet::new();
        for (connection, first) in (0..count).step_by(per_connection).enumerate() {
            let bearer =
                |token| (AUTHORIZATION, format!("Bearer {token}").parse().expect("it is ASCII"));
            let headers = token_for(connection).map(bearer).into_iter().collect();
            let builder = reqwest::Client::builder()
                .http2_prior_knowledge()
                .no_proxy()
                .default_headers(headers);
            let client = builder.tls_certs_only([]).build().expect("the options are plain");
            for user in first..count.min(first + per_connection) {
                tasks.spawn(tally.clone().watch(client.clone(), urls.clone(), connection, user));
            }
        }
        Self { count, tally, _tasks: tasks }
    }

    pub async fn until_all_are_shown(&self) -> Result<()> {
        let deadline = Instant::now() + SHOWN_WITHIN;
        loop {
            let shown = self.tally.shown.load(Relaxed);
            if shown == self.count {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "only {shown} idle views are shown; give more --memory"
            );
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn lines(&self) -> usize {
        self.tally.first_lines.load(Relaxed) + self.lines_after_the_first()
    }

    /// All lines but a response's first, and any first that is not an empty view.
    pub fn lines_after_the_first(&self) -> usize {
        self.tally.other_lines.load(Relaxed)
    }

    pub fn responses_lost(&self) -> usize {
        self.tally.responses_lost.load(Relaxed)
    }

    pub fn longest_silence(&self) -> Duration {
        Duration::from_millis(self.tally.longest_silence_ms.load(Relaxed))
    }
}

impl IdleTally {
    async fn watch(
        self: Arc<Self>,
        client: reqwest::Client,
        urls: Arc<[String]>,
        node: usize,
        user: usize,
    ) {
        let body = json!({"views": [{"prefix": format!("users/idle-{user}/"), "meta": true, "limit": 50}]});
        for url in urls.iter().cycle().skip(node % urls.len()) {
            let response = client.post(format!("{url}/v1/watch")).json(&body).send().await;
            if let Ok(response) = response.and_then(|it| it.error_for_status())
                && self.follow(response).await
            {
                self.shown.fetch_sub(1, Relaxed);
                self.responses_lost.fetch_add(1, Relaxed);
            }
            sleep(Duration::from_millis(rand::random_range(0..1000))).await;
        }
    }

    /// Returns whether the response gave the view before it ended.
    async fn follow(&self, mut response: reqwest::Response) -> bool {
        let (mut is_shown, mut heard, mut unread) = (false, Instant::now(), Vec::new());
        while let Ok(Some(piece)) = response.chunk().await {
            let silence = std::mem::replace(&mut heard, Instant::now()).elapsed();
            self.longest_silence_ms.fetch_max(silence.as_millis() as u64, Relaxed);
            unread.extend(piece);
            while let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
                if !is_shown && unread[..end] == *EMPTY_VIEW {
                    is_shown = true;
                    self.shown.fetch_add(1, Relaxed);
                    self.first_lines.fetch_add(1, Relaxed);
                } else if end > 0 {
                    self.other_lines.fetch_add(1, Relaxed);
                }
                unread.drain(..=end);
            }
        }
        is_shown
    }
}
