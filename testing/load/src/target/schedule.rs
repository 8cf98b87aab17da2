//! One thread's part of the load: who arrives when. That never depends on how the server is doing.

use std::cell::Cell;
use std::fmt::Display;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_local;
use tokio::time::{Instant, interval_at, sleep, sleep_until};

use super::context::{Context, STUCK_AFTER};
use super::entity::Entity;
use super::observed::{Counted, Timed};
use super::population::{Kind, Population};
use super::reads;
use super::tails::GATHER_FOR;
use super::users::Users;
use crate::Share;
use crate::arrivals::Arrivals;
use crate::check::Wrong;

/// A session is so many turns on average, so many seconds apart. Its first replay may be cold.
const TURNS_PER_SESSION: f64 = 8.0;
const SECONDS_BETWEEN_TURNS: f64 = 15.0;
/// The online device of rank `r` is written in proportion to `r` to the power of minus this.
const DEVICE_ZIPF: f64 = 0.5;
/// Arrivals of a kind are left out while those of so many seconds are unanswered.
const MOST_SECONDS_UNANSWERED: f64 = 10.0;
const DEVICES_CREATED_AT_ONCE: usize = 4_096;
const REFRESH_ROUTES_EVERY: Duration = Duration::from_millis(250);
const PUBLISH_EVERY: Duration = Duration::from_millis(100);
/// The numbers of new streams begin at a multiple of this that is their round's own.
const NUMBERS_PER_ROUND: u64 = 1 << 44;

pub struct Schedule {
    users: Rc<Users>,
    context: Rc<Context>,
    population: Population,
    share: Share,
    created: Cell<u64>,
}

/// The unanswered arrivals of one kind.
struct Backlog {
    count: Rc<Cell<usize>>,
    limit: usize,
}

impl Schedule {
    pub fn new(context: Rc<Context>, share: Share) -> Self {
        let (users, population) = (Users::new(context.clone()), context.traffic().population);
        Self { users, context, population, share, created: 0.into() }
    }

    /// Brings the devices online, says so, and plays from the load's start until all that was due is done.
    pub async fn play(&self, ready: impl FnOnce()) -> Result<(), Wrong> {
        let (context, common) = (&self.context, &self.context.common);
        context.refresh_routes().await?;
        self.start_chores();
        let devices = self.connect_devices().await?;
        ready();
        let start = *common.start.wait().await;
        let arrivals = async {
            tokio::try_join!(
                self.turns(),
                self.device_appends(&devices),
                self.cold_appends(),
                self.listings(),
                self.deletions(),
                self.creates(),
                self.cold_replays(),
            )?;
            std::future::pending::<Result<(), Wrong>>().await
        };
        common.stopped.run_until_cancelled(arrivals).await.transpose()?;
        context.has_stopped.set(true);
        wait_for_none("answers and deliveries", || context.outstanding.get()).await?;
        context.publish();
        common.drained.add_permits(1);
        common.reading_back.cancelled().await;
        self.users.read_back(start).await
    }

    fn start_chores(&self) {
        self.every(self.context.traffic().linger, |users, due| {
            users.context.time(Timed::Lateness, due.elapsed());
            users.writer.flush();
            users.cold_writer.flush();
        });
        self.every(GATHER_FOR, |users, _| users.tails.flush());
        self.every(PUBLISH_EVERY, |users, _| users.context.publish());
        let context = self.context.clone();
        self.context.spawn("the map", async move {
            loop {
                sleep(REFRESH_ROUTES_EVERY).await;
                context.refresh_routes().await?;
            }
        });
    }

    fn every(&self, period: Duration, chore: fn(&Users, Instant)) {
        let mut ticks = interval_at(Instant::now() + period.mul_f64(rand::random()), period);
        let users = self.users.clone();
        spawn_local(async move {
            loop {
                chore(&users, ticks.tick().await);
            }
        });
    }

    async fn connect_devices(&self) -> Result<Vec<Rc<Entity>>, Wrong> {
        let connect = async |_| {
            let device = self.new_entity(self.any_user(), Kind::Device);
            self.users.writer.create(&device, None).await?;
            self.users.tails.follow(&device);
            Ok::<_, Wrong>(device)
        };
        let devices = stream::iter(self.share.of(self.context.traffic().online_devices));
        let devices = devices.map(connect).buffer_unordered(DEVICES_CREATED_AT_ONCE);
        let mut devices: Vec<_> = devices.try_collect().await?;
        // The order of their answers would rank the devices by their kind of client.
        devices.sort_by(|a, b| a.name.cmp(&b.name));
        wait_for_none("tailers' first messages", || self.users.tails.attaching.get() as u64)
            .await?;
        Ok(devices)
    }

    async fn turns(&self) -> Result<(), Wrong> {
        let rate = self.own(self.context.traffic().rates.turns);
        let users = Vec::from_iter(self.share.of(self.population.histories));
        let any_user = || users[rand::random_range(0..users.len())];
        let sessions = (rate * SECONDS_BETWEEN_TURNS).ceil() as usize;
        let mut sessions = Vec::from_iter(std::iter::repeat_with(any_user).take(sessions));
        let [questions, answers] = [(); 2].map(|()| backlog(rate));
        self.at_rates(vec![rate / sessions.len() as f64; sessions.len()], |session, due| {
            if rand::random_bool(1.0 / TURNS_PER_SESSION) {
                sessions[session] = any_user();
            }
            let (user, users) = (sessions[session], self.users.clone());
            let answer = self.new_entity(user, Kind::Answer);
            self.begin(&answers, answer.name.clone(), users.clone().answer(answer, due));
            self.begin(
                &questions,
                self.history_name(user),
                async move { users.ask(user, due).await },
            );
            Ok(())
        })
        .await
    }

    async fn device_appends(&self, devices: &[Rc<Entity>]) -> Result<(), Wrong> {
        let weights = (1..=devices.len()).map(|rank| (rank as f64).powf(-DEVICE_ZIPF));
        let rate = self.own(self.context.traffic().rates.device_appends);
        let rate_per_weight = rate / weights.clone().sum::<f64>();
        self.at_rates(weights.map(|weight| weight * rate_per_weight), |device, due| {
            self.users.writer.append(&devices[device], Timed::Append, due, false);
            Ok(())
        })
        .await
    }

    async fn cold_appends(&self) -> Result<(), Wrong> {
        let mut groups = self.own_groups();
        self.at_rates([self.own(self.context.traffic().rates.cold_appends)], |_, due| {
            let stream = Population::device_in(groups()?);
            self.users.wake(self.users.entity(self.population.idle_name(stream), stream, 0), due);
            Ok(())
        })
        .await
    }

    async fn deletions(&self) -> Result<(), Wrong> {
        let mut groups = self.own_groups();
        self.at_rate(self.context.traffic().rates.deletions, |users, due| {
            let name = self.population.idle_name(Population::old_answer_in(groups()?));
            Ok((name.clone(), async move { users.delete(&name, due).await }))
        })
        .await
    }

    async fn listings(&self) -> Result<(), Wrong> {
        self.at_rate(self.context.traffic().rates.listings, |users, due| {
            let user = self.any_user();
            Ok((self.population.prefix(user, Kind::Chat), async move {
                reads::list_chats(&users.context, user).await?;
                users.context.time(Timed::Listing, due.elapsed());
                Ok(())
            }))
        })
        .await
    }

    async fn creates(&self) -> Result<(), Wrong> {
        let traffic = self.context.traffic();
        self.at_rate(traffic.rates.creates, |users, due| {
            let (entity, ttl) = (self.new_entity(self.any_user(), Kind::Answer), traffic.ttl);
            Ok((entity.name.clone(), async move { users.create(&entity, ttl, due).await }))
        })
        .await
    }

    async fn cold_replays(&self) -> Result<(), Wrong> {
        let mut unread = self.share.of(self.population.histories);
        self.at_rate(self.context.traffic().rates.cold_replays, |users, due| {
            let user = unread.next().ok_or_else(|| used_up("histories"))?;
            Ok((self.history_name(user), async move { users.replay(user, due).await }))
        })
        .await
    }

    /// Begins the work that `arrive` gives, at this thread's part of a rate.
    async fn at_rate<S: Display + 'static, F: Future<Output = Result<(), Wrong>> + 'static>(
        &self,
        whole_rate: f64,
        mut arrive: impl FnMut(Rc<Users>, Instant) -> Result<(S, F), Wrong>,
    ) -> Result<(), Wrong> {
        let (rate, unanswered) = (self.own(whole_rate), backlog(self.own(whole_rate)));
        self.at_rates([rate], |_, due| {
            let (subject, work) = arrive(self.users.clone(), due)?;
            self.begin(&unanswered, subject, work);
            Ok(())
        })
        .await
    }

    /// Calls `arrive` with the index of a rate, as often as that rate says.
    async fn at_rates(
        &self,
        rates: impl IntoIterator<Item = f64>,
        mut arrive: impl FnMut(usize, Instant) -> Result<(), Wrong>,
    ) -> Result<(), Wrong> {
        let start = *self.context.common.start.wait().await;
        for arrival in Arrivals::new(rand::random(), rates, 1) {
            let due = start + arrival.after_start;
            if due > Instant::now() {
                sleep_until(due).await;
            }
            arrive(arrival.seat, due)?;
        }
        Ok(())
    }

    fn begin(
        &self,
        backlog: &Backlog,
        subject: impl Display + 'static,
        work: impl Future<Output = Result<(), Wrong>> + 'static,
    ) {
        if backlog.count.get() >= backlog.limit {
            return self.context.count(Counted::Skipped, 1);
        }
        let (context, unanswered) = (self.context.clone(), backlog.count.clone());
        unanswered.update(|count| count + 1);
        context.outstanding.update(|count| count + 1);
        self.context.spawn(subject, async move {
            work.await?;
            unanswered.update(|count| count - 1);
            context.outstanding.update(|count| count - 1);
            Ok(())
        });
    }

    /// This thread's part of a rate.
    fn own(&self, rate: f64) -> f64 {
        rate / self.share.count as f64
    }

    /// Gives out the groups of idle streams that no other thread or round uses.
    fn own_groups(&self) -> impl FnMut() -> Result<u64, Wrong> {
        let round = self.context.traffic().round;
        let mut places = self.share.of(self.population.groups() / round.count);
        move || Ok(places.next().ok_or_else(|| used_up("streams"))? * round.count + round.index)
    }

    fn any_user(&self) -> u64 {
        rand::random_range(0..self.population.users())
    }

    fn history_name(&self, user: u64) -> impl Display + use<> {
        self.population.idle_name(self.population.history_of(user).0)
    }

    fn new_entity(&self, user: u64, kind: Kind) -> Rc<Entity> {
        let place = self.created.replace(self.created.get() + 1);
        let first = (self.context.traffic().round.index + 1) * NUMBERS_PER_ROUND;
        let stream = first + place * self.share.count + self.share.index;
        self.users.entity(self.population.name(user, kind, stream), stream, 0)
    }
}

fn backlog(rate: f64) -> Backlog {
    Backlog { count: Rc::default(), limit: (rate * MOST_SECONDS_UNANSWERED) as usize + 10 }
}

fn used_up(what: &str) -> Wrong {
    Wrong::Protocol(format!("no cold one is left, so seed more {what} or run for less time"))
}

async fn wait_for_none(what: &str, count: impl Fn() -> u64) -> Result<(), Wrong> {
    let began = Instant::now();
    while count() > 0 {
        if began.elapsed() > STUCK_AFTER {
            return Err(Wrong::Stuck(format!("{} {what} are missing", count())));
        }
        sleep(PUBLISH_EVERY).await;
    }
    Ok(())
}
