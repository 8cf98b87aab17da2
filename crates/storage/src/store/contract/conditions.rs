//! Tests of conditional writes, on which fencing rests.

use bytes::Bytes;
use futures::future::join_all;

use super::scratch::{BrokenRule, ScratchSpace, concurrently, failed, require};
use crate::{Put, StoreError};

const RACES: usize = 32;
/// The sizes in bytes of the uploads in one race. Empty fences race with WAL objects in a failover,
/// and a store that tests the condition before the body has arrived lets one overtake the other.
const RACING_SIZES: [usize; 8] = [256 << 10, 256 << 10, 32 << 10, 32 << 10, 1 << 10, 16, 16, 0];

/// A conditional PUT creates an object, and never replaces one. An empty object counts too.
pub async fn one_at_a_time(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    for size in [1024, 0] {
        let key = scratch.key(format_args!("conditional-{size}"));
        let first = scratch.random_bytes(size);
        // A retry may be refused because of its own first attempt, so only the object counts.
        scratch.put_if_absent(&key, &first).await?;
        let is_created = scratch.get(&key, None).await?.as_ref() == Some(&first);
        require(is_created, "a conditional PUT did not create an absent object")?;

        let is_accepted = scratch.put_if_absent(&key, &scratch.random_bytes(16)).await?;
        require(!is_accepted, format!("a conditional PUT replaced an object of {size} bytes"))?;
        let is_unchanged = scratch.get(&key, None).await? == Some(first);
        require(is_unchanged, "a conditional PUT was refused, but changed the object")?;
    }
    Ok("an existing object is never replaced".to_owned())
}

/// Of several conditional PUTs to one key at once, at most one succeeds, and its bytes are stored.
pub async fn races(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let has_winner = concurrently((0..RACES).map(|number| race(scratch, number))).await?;
    let won = has_winner.into_iter().filter(|&has_winner| has_winner).count();
    // A store may fail every writer of a race now and then, but such a race shows nothing.
    require(won >= RACES / 2, format!("only {won} of {RACES} races had a winner"))?;
    let writers = RACING_SIZES.len();
    Ok(format!("{won} of {RACES} races of {writers} writers had one winner, and none had two"))
}

/// Runs one race, without retries. Returns whether any writer was told that it had won.
async fn race(scratch: &ScratchSpace, number: usize) -> Result<bool, BrokenRule> {
    let key = scratch.key(format_args!("race-{number}"));
    let mut bodies = RACING_SIZES.map(|size| scratch.random_bytes(size));
    bodies.rotate_left(number % RACING_SIZES.len());
    let put = |body| scratch.put_once(&*scratch.store, &key, body, Put::IfAbsent);
    let answers = join_all(bodies.iter().map(put)).await;

    let mut winners = Vec::<&Bytes>::new();
    for (body, answer) in bodies.iter().zip(answers) {
        match answer {
            Ok(_) => winners.push(body),
            Err(error @ StoreError::Denied(_)) => return Err(failed("conditional PUT", error)),
            Err(_) => {}
        }
    }
    require(winners.len() <= 1, format!("{} writers all won one race", winners.len()))?;
    let Some(&winner) = winners.first() else { return Ok(false) };
    let is_stored = scratch.get(&key, None).await?.as_ref() == Some(winner);
    require(is_stored, "the object is not that of the writer that won the race")?;
    Ok(true)
}
