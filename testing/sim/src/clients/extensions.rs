//! The calls beyond the protocol: pages, claims, appends with conditions, and changes of settings.

use std::num::{NonZeroU32, NonZeroU64};
use std::sync::atomic::Ordering::Relaxed;

use freshet_core::LogicalTime;
use freshet_core::stream::{
    Answer, Append, Configure, Expiry, Op, Paging, ProducerId, Stamp, Start,
};
use futures::future::join_all;

use super::Workload;
use super::stream::{Habit, Stream};
use crate::world::executor::{self, sleep};
use crate::world::{Machine, dice};

impl Workload {
    pub(super) async fn use_an_extension(&self, stream: &Stream) {
        match dice::below(10) {
            0..4 => self.read_page(stream).await,
            4..6 => self.hold(stream).await,
            6..9 => self.append_once(stream).await,
            _ => self.configure(stream).await,
        }
    }

    async fn read_page(&self, stream: &Stream) {
        let from = stream.start();
        let until = Machine::ORIGIN + executor::now() / 8 * dice::below(9) as u32;
        let paging = Paging {
            before: dice::percent(50).then(|| stream.somewhere().into()),
            until: (dice::percent(25) && !matches!(from, Start::Last(_))).then_some(until),
            limit: NonZeroU64::new(dice::scale(1..30) - 1),
            max_bytes: NonZeroU64::new(dice::scale(1..2000)).filter(|_| dice::percent(25)),
            backwards: dice::percent(60),
        };
        let _ = self.call(stream, Op::page(from, paging)).await;
    }

    /// Claims the stream, and appends until that is refused.
    async fn hold(&self, stream: &Stream) {
        let claim = Op::Claim { if_epoch: dice::percent(10).then_some(0) };
        let Ok(Answer::Claimed { epoch, info }) = self.call(stream, claim).await else { return };
        let mut counters = 0..;
        for _ in 0..dice::scale(1..6) {
            let held = |counter| {
                let stamp = Stamp { producer: ProducerId::of_claims(info.id), epoch, counter };
                Op::Append(Append { stamp: Some(stamp), ..self.append(stream) })
            };
            let appends =
                Vec::from_iter(counters.by_ref().take(dice::scale(1..4) as usize).map(held));
            let stored = join_all(appends.iter().map(|op| self.retry_until_done(stream, op, None)));
            if stored.await.contains(&false) || self.over.load(Relaxed) {
                return;
            }
            sleep(dice::millis(1..self.rest_ms)).await;
        }
    }

    /// One append that may create its stream, have a condition or trim, as Freshet's clients send it. A copy
    /// may follow much later.
    async fn append_once(&self, stream: &Stream) {
        let Some(last_deletion) = self.look_up(stream).await else { return };
        let producer = ProducerId::new(&self.clients.fresh().to_string()).expect("a valid ID");
        let op = Op::Append(Append {
            stamp: Some(Stamp { producer, epoch: 0, counter: 0 }),
            if_next: dice::percent(50).then(|| stream.somewhere()),
            trim: stream.habit != Habit::Kept && dice::percent(30),
            ..self.append(stream)
        });
        self.retry_until_done(stream, &op, Some(last_deletion)).await;
        if dice::percent(40) && !self.over.load(Relaxed) {
            sleep(dice::millis(1..2000)).await;
            let _ = self.call_pinned(stream, op, Some(last_deletion)).await;
        }
    }

    async fn configure(&self, stream: &Stream) {
        let Some(last_deletion) = self.look_up(stream).await else { return };
        // A fork of a stream without a retention must not inherit one that the history does not know of.
        let retention = stream.retention.filter(|_| dice::percent(80));
        let change = Configure {
            stream: None,
            expiry: Some(if dice::percent(30) { Expiry::Never } else { stream.expiry() }),
            retention: Some(retention.and(NonZeroU32::new(dice::scale(1..20) as u32))),
            keep_last: Some(retention.map_or(0, |retention| retention.keep_last())),
        };
        let _ = self.call_pinned(stream, Op::Configure(change), Some(last_deletion)).await;
    }

    async fn look_up(&self, stream: &Stream) -> Option<LogicalTime> {
        match self.call(stream, Op::LookUpName).await {
            Ok(Answer::LookedUp { last_deletion }) => Some(last_deletion),
            _ => None,
        }
    }
}
