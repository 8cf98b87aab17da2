//! A call to the store or the database, and all that can happen to it on the way there and back.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::executor::{self, Process};
use super::{Mishaps, Place, Weather, dice};
use crate::tally::Fault;

/// The way from one machine to one service.
#[derive(Clone)]
pub struct Remote {
    pub weather: Arc<Weather>,
    pub caller: Place,
    pub service: Place,
    /// Of each half of the round trip.
    pub latency_ms: Range<u64>,
    /// After this long, the caller's client library gives up.
    pub patience: Duration,
}

impl Remote {
    /// Once sent, a call goes its way whether or not the caller lives to hear of it.
    pub async fn call<T: Send + 'static>(
        &self,
        mishaps: Mishaps,
        effect: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, String> {
        let [mut there, mut back] = [(); 2].map(|()| dice::millis(self.latency_ms.clone()));
        if dice::befalls(mishaps.slow, Fault::CallSlow) {
            *(if dice::percent(50) { &mut there } else { &mut back }) += dice::millis(50..3000);
        }
        if dice::befalls(mishaps.fails_before, Fault::CallFailedBefore) {
            executor::sleep(there).await;
            return Err("throttled".into());
        }
        let late = dice::befalls(mishaps.lands_late, Fault::CallLandedLate);
        let delay = if late { dice::millis(100..60_000) } else { there };
        let (weather, caller, service) = (self.weather.clone(), self.caller, self.service);
        let done = Process::WORLD.ask(async move {
            executor::sleep(delay).await;
            if weather.is_cut(caller, service) && dice::percent(70) {
                return None;
            }
            weather.passage(caller, service).await;
            Some(effect())
        });
        let answer = async {
            if late && dice::percent(70) {
                executor::sleep(there).await;
                return None;
            }
            let answer = done.await.ok().flatten();
            if dice::befalls(mishaps.hangs, Fault::CallHung) {
                pending::<()>().await;
            }
            executor::sleep(back).await;
            self.weather.passage(service, caller).await;
            answer.filter(|_| !dice::befalls(mishaps.fails_after, Fault::CallFailedAfter))
        };
        let answer = executor::timeout(self.patience, answer).await.ok_or("timed out")?;
        Ok(answer.ok_or("connection reset")?)
    }
}
