# Bug 251: the console understated the cost

**How it showed.** Three busy writers made requests for $3,331 a month, and the console's only figure for the cluster was $1,940.

**Cause.** A node knew only how many batches the others had written, and priced each as one PUT.

**Fix.** Each node counts every attempt at a request, and its heartbeat carries four totals, about 12 bytes. The console prices those.
Scaling one node's cost by the writers would be wrong on a standby, and the browser may not reach the other nodes' metrics.
Commands such as `backup` are no nodes, and are not counted.

**The test** is "charts the load, its latency and its cost" in `testing/browser/console.test.js`.
