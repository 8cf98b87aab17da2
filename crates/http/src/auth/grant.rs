//! What a token allows: reading and writing under prefixes of names, the admin port, and metrics.

use std::fmt;
use std::str::FromStr;

use freshet_core::StreamName;
use serde::{Deserialize, Serialize};

/// The rights in a token. No right implies another, except that an admin may see the metrics.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Grant {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub read: Vec<Scope>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub write: Vec<Scope>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub admin: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub metrics: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    Read,
    Write,
}

impl Grant {
    pub(super) fn scopes(&self, right: Right) -> &[Scope] {
        match right {
            Right::Read => &self.read,
            Right::Write => &self.write,
        }
    }

    /// The memory that the scopes take, with the allocator's rounding.
    pub(super) fn heap_bytes(&self) -> usize {
        let scopes = self.read.iter().chain(&self.write);
        scopes.map(|scope| (size_of::<Scope>() + scope.0.len()).next_multiple_of(32)).sum()
    }

    pub(super) fn only_reads(&self) -> bool {
        self.write.is_empty() && !self.admin
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
        })
    }
}

/// A set of stream names: `a/` is all names under `a`, `a` is those and `a` itself, and `*` is
/// every name.
///
/// A scope matches whole path segments, so `users/1` does not cover `users/12`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Scope(String);

#[derive(Debug, thiserror::Error)]
#[error("give a scope as a stream's name, a prefix that ends in `/`, or `*` alone for all streams")]
pub struct BadScope;

impl Scope {
    const ALL: &str = "*";

    pub(super) fn covers(&self, name: &StreamName) -> bool {
        self.covers_all_with(name.as_str()) || self.0 == name.as_str()
    }

    /// Whether every name that begins with `prefix` is in the scope.
    pub(super) fn covers_all_with(&self, prefix: &str) -> bool {
        let is_below = |rest: &str| self.0.ends_with('/') || rest.starts_with('/');
        self.0 == Self::ALL || prefix.strip_prefix(&self.0).is_some_and(is_below)
    }
}

impl TryFrom<String> for Scope {
    type Error = BadScope;

    /// Rejects an empty scope, which an unset shell variable would give, and a glob such as `a/*`,
    /// which would not match what its author meant.
    fn try_from(text: String) -> Result<Self, BadScope> {
        let name = text.strip_suffix('/').unwrap_or(&text);
        let is_valid = text == Self::ALL || StreamName::new(name).is_ok() && !name.ends_with('*');
        is_valid.then_some(Self(text)).ok_or(BadScope)
    }
}

impl FromStr for Scope {
    type Err = BadScope;

    fn from_str(text: &str) -> Result<Self, BadScope> {
        text.to_owned().try_into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scope_ends_where_a_segment_does() {
        let covered = |scope: &str| {
            let scope: Scope = scope.parse().unwrap();
            let covers = |name: &&str| scope.covers(&StreamName::new(name).unwrap());
            Vec::from_iter(["u", "u/1", "u/1/a", "u/12", "v"].into_iter().filter(covers))
        };
        assert_eq!(covered("u/1"), ["u/1", "u/1/a"]);
        assert_eq!(covered("u/1/"), ["u/1/a"]);
        assert_eq!(covered("*").len(), 5);
    }

    #[test]
    fn a_prefix_that_could_reach_a_neighbour_is_not_covered() {
        let scope: Scope = "u/1".parse().unwrap();
        assert!(scope.covers_all_with("u/1/") && scope.covers_all_with("u/1/a"));
        assert!(!scope.covers_all_with("u/1") && !scope.covers_all_with(""));
    }

    #[test]
    fn a_slip_does_not_make_a_scope() {
        for slip in ["", "/", "/a", "a//", "a/*", "a*", "*/", "a/../"] {
            assert!(slip.parse::<Scope>().is_err(), "{slip}");
        }
    }
}
