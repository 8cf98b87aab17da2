//! What a token allows: rights under prefixes of names, the admin port, and metrics.

use std::fmt;
use std::str::FromStr;

use freshet_core::StreamName;
use freshet_core::stream::Op;
use serde::{Deserialize, Serialize};

/// The rights in a token, as its `freshet` claim states them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Grant {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub read: Vec<Scope>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub write: Vec<Scope>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub append: Vec<Scope>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trim: Vec<Scope>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub delete: Vec<Scope>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub fork: Vec<Scope>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub admin: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub metrics: bool,
}

/// Something that may be done to streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    /// All of the rights below, and the use of any producer's ID.
    Write,
    /// Creating a stream, appending to it, and closing it.
    Append,
    Trim,
    Delete,
    /// Creating a fork. It is needed both on the fork's name and on its source.
    Fork,
}

impl Right {
    pub(super) fn needed_for(op: &Op) -> Self {
        match op {
            Op::Read(_) | Op::Inspect => Self::Read,
            Op::Create(_)
            | Op::Append(_)
            | Op::Import(_)
            | Op::FenceProducers(_)
            | Op::Annotate { .. }
            | Op::LookUp
            | Op::LookUpName
            | Op::LookUpToReplace => Self::Append,
            // A claim fences the writers of other subjects too.
            Op::Claim { .. } => Self::Write,
            Op::Trim { .. } | Op::Skip(_) | Op::Configure(_) | Op::ConfigureOnly(..) => Self::Trim,
            Op::Delete | Op::DeleteUnlessForked | Op::Replace(_) => Self::Delete,
        }
    }

    fn includes(self, needed: Self) -> bool {
        self == needed || self == Self::Write && needed != Self::Read
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Append => "append to",
            Self::Trim => "trim",
            Self::Delete => "delete",
            Self::Fork => "fork from or to",
        })
    }
}

/// The rights of a verified token, whether they come from a [`Grant`] or from the claims of an
/// identity provider.
#[derive(Debug, Default)]
pub(super) struct Permissions {
    pub scopes: Box<[(Right, Scope)]>,
    pub admin: bool,
    pub metrics: bool,
}

impl From<Grant> for Permissions {
    fn from(Grant { read, write, append, trim, delete, fork, admin, metrics }: Grant) -> Self {
        let by_right = [
            (Right::Read, read),
            (Right::Write, write),
            (Right::Append, append),
            (Right::Trim, trim),
            (Right::Delete, delete),
            (Right::Fork, fork),
        ];
        let scopes = by_right
            .into_iter()
            .flat_map(|(right, scopes)| scopes.into_iter().map(move |scope| (right, scope)));
        Self { scopes: scopes.collect(), admin, metrics }
    }
}

impl Permissions {
    /// The scopes in which the token has this right.
    pub fn scopes(&self, needed: Right) -> impl Iterator<Item = &Scope> {
        self.scopes.iter().filter(move |(held, _)| held.includes(needed)).map(|(_, scope)| scope)
    }

    pub fn allow(&self, right: Right, name: &StreamName) -> bool {
        self.scopes(right).any(|scope| scope.covers(name))
    }

    /// The memory that the scopes take, with the allocator's rounding.
    pub fn heap_bytes(&self) -> usize {
        let bytes = |entry: &(Right, Scope)| size_of_val(entry) + entry.1.0.len();
        self.scopes.iter().map(|entry| bytes(entry).next_multiple_of(32)).sum()
    }

    pub fn only_read(&self) -> bool {
        self.scopes.iter().all(|&(right, _)| right == Right::Read) && !self.admin
    }
}

/// A set of stream names: `a/` is all names under `a`, `a` is those and `a` itself, and `*` is
/// every name.
///
/// A scope matches whole path segments, so `users/1` does not cover `users/12`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Scope(Box<str>);

#[derive(Debug, thiserror::Error)]
#[error("give a scope as a stream's name, a prefix that ends in `/`, or `*` alone for all streams")]
pub struct BadScope;

impl Scope {
    const ALL: &str = "*";

    pub(super) fn covers(&self, name: &StreamName) -> bool {
        *self.0 == *Self::ALL || name.is_within(&self.0)
    }

    /// Whether every name that begins with `prefix` is in the scope.
    pub(super) fn covers_all_with(&self, prefix: &str) -> bool {
        let is_below = |rest: &str| self.0.ends_with('/') || rest.starts_with('/');
        *self.0 == *Self::ALL || prefix.strip_prefix(&*self.0).is_some_and(is_below)
    }
}

impl TryFrom<String> for Scope {
    type Error = BadScope;

    /// Rejects an empty scope, which an unset shell variable would give, and a glob such as `a/*`,
    /// which would not match what its author meant.
    fn try_from(text: String) -> Result<Self, BadScope> {
        let name = text.strip_suffix('/').unwrap_or(&text);
        let is_valid = text == Self::ALL || StreamName::new(name).is_ok() && !name.ends_with('*');
        is_valid.then(|| Self(text.into())).ok_or(BadScope)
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
