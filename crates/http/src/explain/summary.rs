//! What is told of a request that has ended. It has nothing that the client wrote: no name, token or record.

use std::fmt::{self, Display};
use std::time::Duration;

use freshet_host::Instant;
use freshet_metrics::RequestKind;
use freshet_node::Timeline;
use http::StatusCode;
use smallvec::SmallVec;

/// It is random, since a counter would tell each tenant of the others' traffic.
#[derive(Clone, Copy)]
pub struct ReportedId(u64);

impl ReportedId {
    pub fn random() -> Self {
        Self(rand::random())
    }

    pub fn to_ascii(self) -> [u8; 16] {
        let mut digits = [0; 16];
        hex::encode_to_slice(self.0.to_be_bytes(), &mut digits).expect("a byte has two digits");
        digits
    }
}

impl Display for ReportedId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Why an operator should hear of a request.
#[derive(Clone, Copy)]
pub enum Mishap {
    Slow,
    /// The cluster could not serve it. A client's own mistake does not count.
    Refused,
}

pub struct RequestSummary {
    pub id: ReportedId,
    pub kind: RequestKind,
    /// `None` if the client has given up.
    pub status: Option<StatusCode>,
    /// Why the cluster could not serve the request, or one of its items.
    pub refusal: Option<&'static str>,
    pub arrived: Instant,
    pub ended: Instant,
    pub timeline: Timeline,
}

impl RequestSummary {
    pub fn total(&self) -> Duration {
        self.ended - self.arrived
    }

    /// The phases that took a millisecond or more. A request that was given up has none, since it is the owner's
    /// answer that says what a call has waited for.
    pub fn phases(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        let phases = self.timeline.phases(self.arrived, self.ended);
        phases.filter(|(_, took)| self.status.is_some() && took.as_millis() > 0)
    }

    pub fn mishap(&self, slow_from: Duration) -> Option<Mishap> {
        if self.refusal.is_some() || self.status.is_some_and(|it| it.is_server_error()) {
            return Some(Mishap::Refused);
        }
        let waited = match self.kind.is_live() {
            true => self.phases().map(|(_, took)| took).sum(),
            false => self.total(),
        };
        (waited >= slow_from).then_some(Mishap::Slow)
    }

    /// The value of `Server-Timing`, such as `relay;dur=3,wal;dur=61,total;dur=64`.
    pub fn server_timing(&self) -> SmallVec<[u8; 128]> {
        let mut text = SmallVec::new();
        self.phases().chain([("total", self.total())]).for_each(|(name, took)| {
            text.extend_from_slice(name.as_bytes());
            text.extend_from_slice(b";dur=");
            text.extend_from_slice(itoa::Buffer::new().format(took.as_millis() as u64).as_bytes());
            text.push(b',');
        });
        text.pop();
        text
    }
}
