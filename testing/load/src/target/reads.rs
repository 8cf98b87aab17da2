//! Replays and listings, of which every record and name is checked.

use freshet_core::Seq;
use freshet_core::batch::Item;
use freshet_core::listing::{ListPage, ListedStream};
use freshet_core::stream::{Answer, Op, Start};

use super::calls::{self, is_passing, unexpected};
use super::context::{Caller, Context};
use super::entity::{Entity, Via};
use super::population::{Kind, Population};
use crate::Setback;
use crate::check::{self, Position, Wrong};
use crate::content::Framing;
use crate::protocol::{self, Failure, Mode};

/// Reads a stream to its end, from so many records before the last one that is acknowledged.
pub async fn replay(context: &Context, entity: &Entity, records: u64) -> Result<(), Wrong> {
    let before = entity.known.get();
    let mut from = before.acknowledged.saturating_sub(records);
    loop {
        let to = context.retry(|earlier| read(context, entity, from, earlier)).await?;
        to.check(before, entity.known.get())?;
        if to.up_to_date || to.closed {
            return Ok(());
        } else if to.next == from {
            return Err(Wrong::Protocol(format!("a read at {from} is empty but not the end")));
        }
        from = to.next;
    }
}

async fn read(
    context: &Context,
    entity: &Entity,
    from: u64,
    earlier_attempts: usize,
) -> Result<Position, Failure> {
    if let Via::Stock(node) = entity.via {
        let request =
            protocol::read(&protocol::stream_uri(entity.name.as_str()), from, Mode::CatchUp);
        let mut reply = context.send(Caller::Stock, node + earlier_attempts, request).await?;
        let body = context.body_of(&mut reply).await?;
        let (to, _) = protocol::position(&reply)?;
        check::records(entity.content, Framing::Json, from..to.next, &body)?;
        return Ok(to);
    }
    let item = Item { name: entity.name.clone(), op: Op::read(Start::At(Seq(from))) };
    let owner = context.owner_of(&entity.name);
    match calls::call(context, Caller::Reader, owner, vec![item]).await?.remove(0) {
        Ok(Answer::Read(chunk)) => Ok(entity.check_chunk(from, &chunk)?),
        Err(refusal) if is_passing(&refusal) => Err(Setback::Unavailable.into()),
        other => Err(unexpected("a read", other).into()),
    }
}

pub async fn list_chats(context: &Context, user: u64) -> Result<(), Wrong> {
    let population = context.traffic().population;
    let first_page = format!("/v1/streams?prefix={}", population.prefix(user, Kind::Chat));
    let (mut path, mut listed) = (first_page.clone(), Vec::new());
    loop {
        let ListPage { streams, next_after } = context.get_json(&path).await?;
        listed.extend(streams);
        let Some(after) = next_after else { return check_chats(population, user, &listed) };
        path = format!("{first_page}&after={after}");
    }
}

fn check_chats(population: Population, user: u64, listed: &[ListedStream]) -> Result<(), Wrong> {
    let (history, messages) = population.history_of(user);
    let chats = Population::chats_of(user).map(|stream| (population.idle_name(stream), stream));
    let mut chats = Vec::from_iter(chats);
    chats.sort();
    let is_right = |(found, (name, stream)): (&ListedStream, &(_, u64))| {
        let lengths = if *stream == history && messages > 0 { messages..u64::MAX } else { 0..1 };
        found.name == *name && lengths.contains(&found.next.0)
    };
    if listed.len() == chats.len() && listed.iter().zip(&chats).all(is_right) {
        return Ok(());
    }
    Err(unexpected(&format!("a listing of {} chats", chats.len()), listed))
}
