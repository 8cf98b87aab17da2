//! The groups whose commits this node has served, and how far each has got, for the metric of their lag.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::feed::GroupName;
use freshet_core::{StreamName, Timestamp};
use freshet_host::Instant;

/// The most groups that a node reports, and the most of one tenant. Each is a series of the metric.
const MAX_GROUPS: usize = 1024;
const MAX_GROUPS_OF_A_TENANT: usize = 256;

#[derive(Default)]
pub(super) struct GroupLags {
    groups: BTreeMap<StreamName, KnownGroup>,
    /// Whether a task is reading the groups of which this node hears nothing.
    pub is_refreshed: bool,
}

struct KnownGroup {
    tenant: Tenant,
    prefix: String,
    /// The group has committed every change from before this.
    reached: Timestamp,
    read_at: Instant,
}

impl GroupLags {
    /// Notes what the group's stream says. A new group is left out if there is no room for it.
    pub fn note(&mut self, tenant: Tenant, name: &GroupName, reached: Timestamp, now: Instant) {
        let of_tenant = || self.groups.values().filter(|it| it.tenant == tenant).count();
        if self.groups.contains_key(&name.group)
            || self.groups.len() < MAX_GROUPS && of_tenant() < MAX_GROUPS_OF_A_TENANT
        {
            let known = KnownGroup { tenant, prefix: name.prefix.clone(), reached, read_at: now };
            self.groups.insert(name.group.clone(), known);
        }
    }

    pub fn forget(&mut self, name: &GroupName) {
        if self.groups.get(&name.group).is_some_and(|known| known.prefix == name.prefix) {
            self.groups.remove(&name.group);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn unread_since(&self, time: Instant) -> Vec<(Tenant, GroupName)> {
        let unread = self.groups.iter().filter(|(_, known)| known.read_at <= time);
        let name = |(group, known): (&StreamName, &KnownGroup)| {
            (known.tenant, GroupName { group: group.clone(), prefix: known.prefix.clone() })
        };
        unread.map(name).collect()
    }

    pub fn at(&self, now: Timestamp) -> Vec<(StreamName, Duration)> {
        self.groups.iter().map(|(name, known)| (name.clone(), now.since(known.reached))).collect()
    }
}
