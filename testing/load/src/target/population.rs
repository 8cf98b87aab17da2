//! The streams that exist before the load begins, as a pure function of a seed.
//!
//! Every stream belongs to a user, and is named `users/USER/KIND/ID`. Both IDs are scattered, so new
//! streams sort among the old ones. Users have 8 to 128 streams. Each *group* of eight has a device,
//! two chats and five old answers. The first chat of each of the first users has a history.

use std::ops::Range;

use anyhow::{Result, ensure};
use freshet_core::StreamName;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

use crate::{Content, Sizes};

const STREAMS_PER_GROUP: u64 = 8;
/// Where each of six users' groups begin, and where the last one's end. The pattern then repeats.
const USER_STARTS: [u64; 7] = [0, 1, 3, 6, 10, 16, 32];
const USERS_PER_PATTERN: u64 = USER_STARTS.len() as u64 - 1;
const GROUPS_PER_PATTERN: u64 = USER_STARTS[USERS_PER_PATTERN as usize];
const HISTORY_MESSAGES: Range<u64> = 90..271;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Device,
    Chat,
    Answer,
}

impl Kind {
    /// The kind of the idle stream with this number.
    pub fn of(stream: u64) -> Self {
        match stream % STREAMS_PER_GROUP {
            0 => Self::Device,
            1 | 2 => Self::Chat,
            _ => Self::Answer,
        }
    }

    fn folder(self) -> &'static str {
        match self {
            Self::Device => "devices",
            Self::Chat => "chats",
            Self::Answer => "answers",
        }
    }
}

/// Streams are numbered from 0. Those that a load creates have numbers beyond [`Self::streams`].
#[derive(Clone, Copy, Debug)]
pub struct Population {
    seed: u64,
    pub streams: u64,
    pub histories: u64,
}

impl Population {
    pub fn new(seed: u64, streams: u64, histories: u64) -> Result<Self> {
        let population = Self { seed, streams, histories };
        let users = population.users();
        ensure!((1..=users).contains(&histories), "{streams} streams allow 1 to {users} histories");
        Ok(population)
    }

    /// The users of whom every stream exists.
    pub(super) fn users(self) -> u64 {
        self.groups() / GROUPS_PER_PATTERN * USERS_PER_PATTERN
    }

    pub(super) fn groups(self) -> u64 {
        self.streams / STREAMS_PER_GROUP
    }

    pub(super) fn device_in(group: u64) -> u64 {
        group * STREAMS_PER_GROUP
    }

    pub(super) fn old_answer_in(group: u64) -> u64 {
        (group + 1) * STREAMS_PER_GROUP - 1
    }

    pub(super) fn chats_of(user: u64) -> impl Iterator<Item = u64> {
        (first_stream_of(user)..first_stream_of(user + 1)).filter(|&it| Kind::of(it) == Kind::Chat)
    }

    /// The stream with a user's history, and how many messages it is seeded with.
    pub(super) fn history_of(self, user: u64) -> (u64, u64) {
        let Range { start, end } = HISTORY_MESSAGES;
        let messages = start + self.scatter(user) % (end - start);
        (first_stream_of(user) + 1, if user < self.histories { messages } else { 0 })
    }

    pub(super) fn is_history(self, stream: u64) -> bool {
        let (history, messages) = self.history_of(user_of(stream));
        stream == history && messages > 0
    }

    pub(super) fn prefix(self, user: u64, kind: Kind) -> String {
        format!("users/{:016x}/{}/", self.scatter(!user), kind.folder())
    }

    pub(super) fn idle_name(self, stream: u64) -> StreamName {
        self.name(user_of(stream), Kind::of(stream), stream)
    }

    pub(super) fn name(self, user: u64, kind: Kind, stream: u64) -> StreamName {
        let name = format!("{}{:016x}", self.prefix(user, kind), self.scatter(stream));
        StreamName::new(&name).expect("a plain name")
    }

    pub(super) fn content(self, stream: u64) -> Content {
        Content::new(self.seed, stream, Sizes::Messages)
    }

    fn scatter(self, number: u64) -> u64 {
        Xoshiro256PlusPlus::seed_from_u64(self.seed ^ number).next_u64()
    }
}

fn first_stream_of(user: u64) -> u64 {
    let (pattern, place) = (user / USERS_PER_PATTERN, user % USERS_PER_PATTERN);
    (pattern * GROUPS_PER_PATTERN + USER_STARTS[place as usize]) * STREAMS_PER_GROUP
}

fn user_of(stream: u64) -> u64 {
    let group = stream / STREAMS_PER_GROUP;
    let place = USER_STARTS.partition_point(|&start| start <= group % GROUPS_PER_PATTERN) - 1;
    group / GROUPS_PER_PATTERN * USERS_PER_PATTERN + place as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_users_chats_are_just_the_streams_under_their_prefix() {
        let population = Population::new(7, 1_000, 3).unwrap();
        for user in 0..population.users() {
            let prefix = population.prefix(user, Kind::Chat);
            let is_under = |&it: &u64| population.idle_name(it).as_str().starts_with(&prefix);
            let listed = Vec::from_iter((0..population.streams).filter(is_under));
            assert_eq!(listed, Vec::from_iter(Population::chats_of(user)));
            assert_eq!(listed[0], population.history_of(user).0);
        }
    }
}
