//! What an operator has set for each subject: limits, revocations and suspensions.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// The subject whose limits hold for every subject that lacks its own.
pub const DEFAULT_SUBJECT: &str = "*";

/// The limits of one subject, over the whole cluster. One that is absent is the default's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubjectLimits {
    /// A request is one operation, and so is each item of a batch call.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operations_per_s: Option<NonZeroU64>,
    /// Counts the bodies of requests.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes_in_per_s: Option<NonZeroU64>,
    /// Counts the bodies of responses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes_out_per_s: Option<NonZeroU64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub connections: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct SubjectSettings {
    pub limits: SubjectLimits,
    /// The tokens that were issued before this time, in seconds since 1970, are refused.
    pub revoked_before: u64,
    /// Whether all of the subject's tokens are refused, new ones too.
    pub suspended: bool,
}

/// A change of one subject's settings. Those that it leaves out stay as they are.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SettingsChange {
    pub subject: String,
    pub limits: Option<SubjectLimits>,
    /// Zero forgets the revocations. Any other time can only add to them.
    pub revoked_before: Option<u64>,
    pub suspended: Option<bool>,
}

impl SettingsChange {
    /// Whether the change may refuse a token that was valid.
    pub fn ends_tokens(&self) -> bool {
        let Self { subject: _, limits: _, revoked_before, suspended } = self;
        revoked_before.is_some_and(|time| time > 0) || *suspended == Some(true)
    }

    /// The change that gives the subject just these settings.
    pub fn to(subject: &str, settings: SubjectSettings) -> Self {
        Self {
            subject: subject.to_owned(),
            limits: Some(settings.limits),
            revoked_before: Some(settings.revoked_before),
            suspended: Some(settings.suspended),
        }
    }
}

/// The settings of every subject that has any.
#[derive(Clone, Default, Serialize)]
pub struct SettingsTable(pub BTreeMap<String, SubjectSettings>);

impl SettingsTable {
    pub fn apply(&mut self, change: &SettingsChange) {
        let old = self.0.remove(&change.subject).unwrap_or_default();
        let new = SubjectSettings {
            limits: change.limits.unwrap_or(old.limits),
            revoked_before: match change.revoked_before {
                Some(0) => 0,
                // A node whose clock is behind must not bring revoked tokens back.
                time => time.unwrap_or_default().max(old.revoked_before),
            },
            suspended: change.suspended.unwrap_or(old.suspended),
        };
        if new != SubjectSettings::default() {
            self.0.insert(change.subject.clone(), new);
        }
    }

    /// The subject's settings, with the default's limits where it has none.
    pub fn in_force_for(&self, subject: &str) -> SubjectSettings {
        let own = self.0.get(subject).copied().unwrap_or_default();
        let default = self.0.get(DEFAULT_SUBJECT).copied().unwrap_or_default().limits;
        let limits = SubjectLimits {
            operations_per_s: own.limits.operations_per_s.or(default.operations_per_s),
            bytes_in_per_s: own.limits.bytes_in_per_s.or(default.bytes_in_per_s),
            bytes_out_per_s: own.limits.bytes_out_per_s.or(default.bytes_out_per_s),
            connections: own.limits.connections.or(default.connections),
        };
        SubjectSettings { limits, ..own }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revocation_with_an_earlier_time_brings_no_token_back() {
        let mut table = SettingsTable::default();
        for (time, in_force) in [(200, 200), (100, 200), (300, 300), (0, 0)] {
            let revoked_before = Some(time);
            table.apply(&SettingsChange {
                subject: "a".into(),
                revoked_before,
                ..Default::default()
            });
            assert_eq!(table.in_force_for("a").revoked_before, in_force);
        }
    }
}
