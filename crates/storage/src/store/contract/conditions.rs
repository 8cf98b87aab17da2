//! Tests of conditional writes, on which fencing rests.

use bytes::Bytes;
use futures::future::join_all;

use super::scratch::{BrokenRule, ScratchSpace, concurrently, failed, require};
use crate::{Put, StoreError, Tag, timing};

/// How many races there are for a free key, and again for the replacement of an object.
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
        scratch.put_if(&key, &first, Put::IfAbsent).await?;
        let is_created = scratch.get(&key, None).await?.as_ref() == Some(&first);
        require(is_created, "a conditional PUT did not create an absent object")?;

        let is_accepted = scratch.put_if(&key, &scratch.random_bytes(16), Put::IfAbsent).await?;
        require(!is_accepted, format!("a conditional PUT replaced an object of {size} bytes"))?;
        let is_unchanged = scratch.get(&key, None).await? == Some(first);
        require(is_unchanged, "a conditional PUT was refused, but changed the object")?;
    }
    Ok("an existing object is never replaced".to_owned())
}

/// A PUT with a tag replaces the object that has this tag, replaces no other, and creates none.
pub async fn replacement(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let replace = async |key: &str, body: &Bytes, tag: &Tag| {
        scratch.put_if(key, body, Put::IfMatch(tag.clone())).await
    };
    let key = scratch.key("replaced");
    let [first, second, stray] = [16, 1024, 32].map(|size| scratch.random_bytes(size));
    let first_tag = scratch.put(&key, &first).await?;
    require(scratch.tag(&key).await? == first_tag, "a GET gave another tag than the PUT had")?;
    // A retry may be refused because of its own first attempt, so only the object counts.
    replace(&key, &second, &first_tag).await?;
    let second_tag = scratch.tag(&key).await?;
    require(second_tag != first_tag, "a PUT with the right tag in If-Match was refused")?;

    for wrong in [&first_tag, &Tag::of_no_object()] {
        let is_accepted = replace(&key, &stray, wrong).await?;
        require(!is_accepted, "a PUT with a wrong tag in If-Match replaced an object")?;
    }
    let is_unchanged = scratch.get(&key, None).await? == Some(second);
    require(is_unchanged, "a PUT with If-Match was refused, but changed the object")?;

    scratch.delete(std::slice::from_ref(&key)).await?;
    for missing in [scratch.key("replaced-never-written"), key] {
        let is_accepted = replace(&missing, &stray, &second_tag).await?;
        require(!is_accepted, "a PUT with If-Match created an object under a missing key")?;
    }
    Ok("If-Match passes with the right tag, and not with another or for a missing key".to_owned())
}

/// Of several conditional PUTs to one key at once, at most one succeeds, and its bytes are stored.
pub async fn races(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let mut won = 0;
    for replaces in [false, true] {
        let races = (0..RACES).map(|number| race(scratch, number, replaces));
        let count = concurrently(races).await?.into_iter().filter(|&has_winner| has_winner).count();
        // A store may fail every writer of a race now and then, but such a race shows nothing.
        require(count >= RACES / 2, format!("only {count} of {RACES} races had a winner"))?;
        won += count;
    }
    let (races, writers) = (2 * RACES, RACING_SIZES.len());
    Ok(format!("{won} of {races} races of {writers} writers had one winner, and none had two"))
}

/// Runs one race, without retries. Returns whether any writer was told that it had won.
async fn race(scratch: &ScratchSpace, number: usize, replaces: bool) -> Result<bool, BrokenRule> {
    let key = scratch.key(format_args!("race-{}-{number}", u8::from(replaces)));
    let condition = if replaces {
        let tag = scratch.put(&key, &scratch.random_bytes(16)).await?;
        // Some stores take only one write a second to a key.
        scratch.host.sleep(timing::CONTRACT_REWRITE_PAUSE).await;
        Put::IfMatch(tag)
    } else {
        Put::IfAbsent
    };
    let mut bodies = RACING_SIZES.map(|size| scratch.random_bytes(size));
    bodies.rotate_left(number % RACING_SIZES.len());
    let put = |body| scratch.put_once(&*scratch.store, &key, body, condition.clone());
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
