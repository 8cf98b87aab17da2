//! The connections that have something to be read, in the order in which they are read.
//!
//! Tenants take turns, and each tenant's connections go round. So a tenant gains nothing from opening many, and
//! connections without a valid token share one place between them.

use std::collections::VecDeque;

use freshet_admission::Tenant;

use crate::values::ConnectionId;

/// The [cost](freshet_admission::cost) of the reads that a tenant gets before the next has its turn.
const TENANT_QUANTUM: u32 = 400;

#[derive(Default)]
pub(crate) struct ReadyConnections {
    /// The tenants that have such connections. The first is being served.
    tenants: VecDeque<Tenant>,
    by_tenant: foldhash::HashMap<usize, VecDeque<ConnectionId>>,
    /// What the first tenant has spent of its quantum.
    spent: u32,
}

impl ReadyConnections {
    pub fn is_empty(&self) -> bool {
        self.tenants.is_empty()
    }

    pub fn push(&mut self, tenant: Tenant, connection: ConnectionId) {
        let line = self.by_tenant.entry(tenant.slot()).or_default();
        if line.is_empty() {
            self.tenants.push_back(tenant);
        }
        line.push_back(connection);
    }

    pub fn pop(&mut self) -> Option<ConnectionId> {
        if self.spent >= TENANT_QUANTUM && !self.tenants.is_empty() {
            self.tenants.rotate_left(1);
            self.spent = 0;
        }
        let line = self.by_tenant.get_mut(&self.tenants.front()?.slot())?;
        let connection = line.pop_front();
        if line.is_empty() {
            line.shrink_to(64);
            self.tenants.pop_front();
            self.spent = 0;
        }
        connection
    }

    /// Counts the cost of reading a connection of this tenant.
    pub fn spend(&mut self, tenant: Tenant, cost: u32) {
        if self.tenants.front() == Some(&tenant) {
            self.spent += cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_one_connection_waits_for_one_quantum_of_a_tenant_with_thousands() {
        let (mut ready, [crowd, single]) =
            (ReadyConnections::default(), [1, 2].map(Tenant::from_hash));
        let id = |index| ConnectionId { index, generation: 1 };
        (1..5000).for_each(|index| ready.push(crowd, id(index)));
        ready.push(single, id(0));
        let mut order = Vec::new();
        while let Some(connection) = ready.pop() {
            ready.spend(if connection.index == 0 { single } else { crowd }, TENANT_QUANTUM / 4);
            order.push(connection.index);
        }
        assert_eq!(order[..7], [1, 2, 3, 4, 0, 5, 6]);
        assert_eq!(order.len(), 5000);
    }
}
