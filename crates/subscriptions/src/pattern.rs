//! Globs over stream names, in which `*` stands for one segment and `**` for any number.

use freshet_core::StreamName;
use serde::{Deserialize, Serialize};

/// The segments that are compared in one unit of CPU time.
const COMPARISONS_PER_COST: u32 = 32;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct NamePattern(StreamName);

impl NamePattern {
    /// Whether every wildcard is a whole segment.
    pub fn is_valid(&self) -> bool {
        self.0.as_str().split('/').all(|it| matches!(it, "*" | "**") || !it.contains('*'))
    }

    /// The text before the first wildcard, with which every matching name begins.
    pub fn prefix(&self) -> &str {
        self.0.as_str().split('*').next().unwrap_or_default()
    }

    /// The most [CPU time](freshet_admission::cost) that matching this name can take.
    pub fn cost_of_matching(&self, name: &StreamName) -> u32 {
        let segments = |name: &StreamName| name.as_str().split('/').count() as u32;
        let passes = if self.0.as_str().contains("**") { segments(name) } else { 1 };
        1 + passes * segments(&self.0) / COMPARISONS_PER_COST
    }

    /// The cluster's own streams never match, or a subscription could wake itself by saving its state.
    pub fn matches(&self, name: &StreamName) -> bool {
        let name = name.as_str();
        if !name.starts_with(self.prefix()) || name.starts_with(StreamName::SYSTEM_PREFIX) {
            return false;
        }
        let mut globs = self.0.as_str().split('/');
        let mut segments = name.split('/');
        // Only the last `**` is ever backtracked to, which keeps the time polynomial.
        let mut backtrack = None;
        loop {
            match globs.next() {
                Some("**") => backtrack = Some((globs.clone(), segments.clone())),
                glob => match (glob, segments.next(), &mut backtrack) {
                    (None, None, _) => return true,
                    (Some(glob), Some(segment), _) if glob == "*" || glob == segment => {}
                    (_, Some(_), Some((later_globs, later_segments))) => {
                        later_segments.next();
                        globs = later_globs.clone();
                        segments = later_segments.clone();
                    }
                    _ => return false,
                },
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_is_one_segment_and_two_are_any_number() {
        for (pattern, name, is_match) in [
            ("a/*", "a/b", true),
            ("a/*", "a/b/c", false),
            ("a/*", "ab/c", false),
            ("a", "a/b", false),
            ("a/**", "a/b/c", true),
            ("a/**/z", "a/z", true),
            ("a/**/z", "a/z/y/z", true),
            ("a/**/z", "a/z/y", false),
            ("**/b/*/**/d", "b/b/d", true),
            ("**", "_freshet/usage", false),
        ] {
            let glob = NamePattern(StreamName::new(pattern).unwrap());
            assert_eq!(glob.matches(&StreamName::new(name).unwrap()), is_match, "{pattern} {name}");
        }
    }
}
