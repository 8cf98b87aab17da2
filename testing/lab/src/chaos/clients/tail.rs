//! A tailing reader's stay on one node, over SSE or by long-polling.

use std::sync::Arc;
use std::time::Duration;

use freshet_checker::{Micros, Reply, Request, View};
use freshet_load::protocol::{self, Mode};
use freshet_load::sse::{Events, Update};
use tokio::time::timeout;

use super::dialect;
use super::wire::Wire;

/// Follows `stream` for one response, or for `stay` at most. Returns how far the reader has got.
pub async fn follow(wire: &Wire, stream: &Arc<str>, from: u64, mode: Mode, stay: Duration) -> u64 {
    let request = Request::Tail { reader: wire.fresh(), from: Some(from) };
    let (via, start) = (wire.any_node(), wire.now());
    let mut visit = Visit { wire, stream, request, via, start, reached: from };
    match wire.hang_up.run_until_cancelled(timeout(stay, visit.listen(mode))).await {
        Some(Ok(Ok(()))) => {}
        Some(Ok(Err(error))) if error.is_connect() => {}
        _ => visit.take(Reply::Unknown),
    }
    visit.reached
}

struct Visit<'a> {
    wire: &'a Wire,
    stream: &'a Arc<str>,
    request: Request,
    via: usize,
    start: Micros,
    reached: u64,
}

impl Visit<'_> {
    async fn listen(&mut self, mode: Mode) -> reqwest::Result<()> {
        let read = protocol::read(&protocol::stream_uri(self.stream), self.reached, mode);
        let mut response = self.wire.send(self.via, read).await?;
        if mode != Mode::Sse || !response.status().is_success() {
            self.take(self.wire.hear(self.stream, &self.request, response).await?);
            return Ok(());
        }
        let mut events = Events::default();
        while let Some(piece) = response.chunk().await? {
            let mut piece = &piece[..];
            while let Some(update) = events.next(&mut piece) {
                match self.delivery(&update) {
                    Some(reply) => self.take(reply),
                    None => self.wire.complain(format!("{}: a bad {update:?}", self.stream)),
                }
            }
        }
        Ok(())
    }

    fn delivery(&self, update: &Update) -> Option<Reply> {
        let (position, _) = protocol::control_position(&update.control).ok()?;
        let view = View {
            next: position.up_to_date.then_some(position.next),
            closed: position.up_to_date.then_some(position.closed),
            ..View::default()
        };
        dialect::delivery(dialect::marks_in(self.stream, &update.data), position.next, view)
    }

    fn take(&mut self, reply: Reply) {
        if let Reply::Records { start, marks, .. } = &reply {
            self.reached = start + marks.len() as u64;
        }
        self.wire.write_down(self.via, self.stream, self.start, self.request.clone(), reply);
    }
}
