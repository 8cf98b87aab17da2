# Bug 118: one silent node took a healthy worker's lease

**How it showed.** Found by a trial, which paused the node that a TypeScript or Python worker talked to during a slow change. 15 s later another worker had its stream,
and the two applied its records out of order. The cluster was available throughout.

**Cause.** Renewals went one at a time, with the general timeout of 15 s, which is the default lease. By reading, the Rust client did the same behind a load balancer.

**Fix.** A renewal has a quarter of the lease, and at least 1 s. TypeScript and Python then go to the next URL, and their renewals no longer queue behind the client's other calls.
Rust sends the renewal again over a new connection, and takes the first answer.

**Tests.** "A renewal that is not answered is followed by another within the lease", in all three clients.

**Cost.** A few more commits while a group's stream has no owner. A renewal that was given up can arrive after its worker has left. That worker then counts as a member,
without a share, for one lease.

**Attempts to break it.** A trial's TypeScript and Python workers kept their leases through one or two paused nodes, a paused writer, leases of 2 and 4 s, and a slow store. The change to the Rust client was not put to the test.
