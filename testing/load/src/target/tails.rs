//! The tailers: a gateway that follows many streams in each `/v1/tail`, and stock clients with SSE.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use freshet_core::Seq;
use freshet_core::batch::{self, Delivery, Follow};
use freshet_core::stream::Start;
use tokio::time::Instant;

use super::calls::{self, is_passing, unexpected};
use super::context::{Caller, Context};
use super::entity::{Entity, Via};
use super::observed::{Counted, Timed};
use crate::Setback;
use crate::check::{self, Known, Position, Wrong};
use crate::content::Framing;
use crate::protocol::{self, Failure, Mode};
use crate::sse::Events;

/// How long the gateway gathers new streams for its next requests.
pub const GATHER_FOR: Duration = Duration::from_millis(250);
const STREAMS_PER_TAIL: usize = 2_000;
/// About this often, a tail is divided anew if over a tenth of its streams have another owner.
const FOLLOW_OWNERS_EVERY: Duration = Duration::from_secs(30);

struct Tailer {
    entity: Rc<Entity>,
    has_heard: bool,
    has_ended: bool,
}

pub struct Tails {
    context: Rc<Context>,
    gathered: RefCell<Vec<Tailer>>,
    /// How many tailers have not had their first message.
    pub attaching: Cell<usize>,
}

impl Tails {
    pub fn new(context: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self {
            context: context.clone(),
            gathered: RefCell::default(),
            attaching: 0.into(),
        })
    }

    /// Gives a stream a tailer, until it is closed.
    pub fn follow(self: &Rc<Self>, entity: &Rc<Entity>) {
        entity.undelivered.replace(Some(VecDeque::new()));
        self.attaching.update(|count| count + 1);
        let tailer = Tailer { entity: entity.clone(), has_heard: false, has_ended: false };
        match entity.via {
            Via::Batch => self.gathered.borrow_mut().push(tailer),
            Via::Stock(node) => {
                self.context.spawn(entity.name.clone(), self.clone().by_sse(tailer, node + 1));
            }
        }
    }

    /// Starts requests for the streams that have been gathered.
    pub fn flush(self: &Rc<Self>) {
        self.open(self.gathered.take());
    }

    fn open(self: &Rc<Self>, tailers: Vec<Tailer>) {
        let mut by_owner = Vec::from_iter((0..=self.context.node_count()).map(|_| Vec::new()));
        for tailer in tailers.into_iter().filter(|tailer| !tailer.has_ended) {
            by_owner[self.context.owner_of(&tailer.entity.name)].push(tailer);
        }
        for (owner, mut rest) in by_owner.into_iter().enumerate() {
            while !rest.is_empty() {
                let mut tailers = rest.split_off(rest.len().saturating_sub(STREAMS_PER_TAIL));
                let tails = self.clone();
                self.context.spawn("a tail", async move {
                    if let Err(failure) = tails.read_tail(owner, &mut tailers).await {
                        tails.context.pause_after(failure, Instant::now()).await?;
                    }
                    tails.open(tailers);
                    Ok(())
                });
            }
        }
    }

    /// Reads one response, until it ends or its streams have moved.
    async fn read_tail(&self, owner: usize, tailers: &mut [Tailer]) -> Result<(), Failure> {
        let context = &*self.context;
        let follow = |Tailer { entity, .. }: &Tailer| Follow {
            name: entity.name.clone(),
            from: Start::At(Seq(entity.next_delivery())),
        };
        let request = calls::request("/v1/tail", &Vec::from_iter(tailers.iter().map(follow)));
        let mut reply = context.send(Caller::Gateway, context.node_for(owner), request).await?;
        let node = context.common.backends.iter().position(|it| it.address == *reply.address());
        let mut review_at =
            Instant::now() + FOLLOW_OWNERS_EVERY.mul_f64(rand::random_range(0.5..1.5));
        let mut arrived = BytesMut::new();
        while let Some(piece) = reply.next_piece().await? {
            context.count(Counted::BytesReceived, piece.len());
            arrived.extend_from_slice(&piece);
            let (mut rest, now) = (&arrived[..], Instant::now());
            while let Some(Delivery { index, chunk }) =
                batch::unframe(&mut rest).map_err(|error| unexpected("a tail", error))?
            {
                let tailer = tailers.get_mut(index).ok_or_else(|| unexpected("a tail", index))?;
                let position = match chunk {
                    Ok(chunk) => tailer.entity.check_chunk(tailer.entity.next_delivery(), &chunk),
                    Err(refusal) if is_passing(&refusal) => return Err(Setback::Unavailable.into()),
                    Err(refusal) => Err(unexpected(&tailer.entity.describe_tail(), refusal)),
                };
                let outcome = position.and_then(|to| self.advance(tailer, to, now));
                context.judge(&tailer.entity.name, outcome);
            }
            arrived.advance(arrived.len() - rest.len());
            if now > review_at {
                review_at = now + FOLLOW_OWNERS_EVERY;
                let has_moved = |it: &&Tailer| Some(context.owner_of(&it.entity.name)) != node;
                if tailers.iter().filter(has_moved).count() * 10 > tailers.len() {
                    return Ok(());
                }
            }
        }
        if tailers.iter().all(|it| it.has_ended) { Ok(()) } else { Err(Setback::Broken.into()) }
    }

    async fn by_sse(self: Rc<Self>, mut tailer: Tailer, mut node: usize) -> Result<(), Wrong> {
        while !tailer.has_ended {
            if let Err(failure) = self.read_events(node, &mut tailer).await {
                self.context.pause_after(failure, Instant::now()).await?;
                node = self.context.any_node();
            }
        }
        Ok(())
    }

    async fn read_events(&self, node: usize, tailer: &mut Tailer) -> Result<(), Failure> {
        let entity = tailer.entity.clone();
        let uri = protocol::stream_uri(entity.name.as_str());
        let request = protocol::read(&uri, entity.next_delivery(), Mode::Sse);
        let mut reply = self.context.send(Caller::Stock, node, request).await?;
        // Header values pin the connection's read buffer.
        reply.headers = Default::default();
        let mut events = Events::default();
        while let Some(piece) = reply.next_piece().await? {
            self.context.count(Counted::BytesReceived, piece.len());
            let mut input = &piece[..];
            while let Some(update) = events.next(&mut input) {
                let (to, _) = protocol::control_position(&update.control)?;
                let numbers = entity.next_delivery()..to.next;
                check::records(entity.content, Framing::Json, numbers, &update.data)?;
                self.advance(tailer, to, Instant::now())?;
            }
        }
        Ok(())
    }

    /// Takes note that a tailer has had the right records up to a position.
    fn advance(&self, tailer: &mut Tailer, to: Position, now: Instant) -> Result<(), Wrong> {
        let entity = &tailer.entity;
        to.check(Known::default(), entity.known.get())?;
        let count = to.next - entity.next_delivery();
        let mut undelivered = entity.undelivered.borrow_mut();
        for due in undelivered.as_mut().expect("the stream is tailed").drain(..count as usize) {
            self.context.time(Timed::Delivery, now - due);
            if entity.via != Via::Batch {
                self.context.time(Timed::StockDelivery, now - due);
            }
        }
        self.context.outstanding.update(|outstanding| outstanding - count);
        self.attaching.update(|count| count - usize::from(!tailer.has_heard));
        (tailer.has_heard, tailer.has_ended) = (true, to.closed);
        Ok(())
    }
}
