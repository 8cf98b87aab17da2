# Clients behind proxies and in their hosts

**Status:** in use.

The review of `68a9f1c4` found these.

| Bug | Chosen | Rejected |
|---|---|---|
| 546: a proxy's limit on HTTP/2 streams | The Rust client reads the server's limit at each reservation. A burst waits for a new connection's settings. | Assuming 100 until then opens 11 connections to a node for 1,024 calls. |
| 548: a proxy's 413 | Halve the call, and then the append. Counters change, so the queue takes a new epoch, and only if the oldest append was certainly never stored. | Smaller calls for all fit only one limit. A remembered limit would spare the refused uploads, but a node's 413 for one record would shrink it too. |
| 549: six hidden tabs | Without TLS, a hidden tab asks again every second, and the browser's queue serves the others. | Letting go until the tab is shown would let its streams expire. Web Locks need a secure page. |
| 541: several event loops | Each thread's producers get dispatchers of their own. One producer in two busy loops raises. | State for each loop would let a later loop's `flush` succeed for an earlier loop's failed record. |
| 550: a shared producer in workerd | It refuses every request but its first. Of seven objects that were tried, only a response's `clone` tells requests apart. | A producer for each request behind one handle: nothing tells when a request has ended, and dropping its state early would lose a failure. |

A claim's epoch is fixed, and a browser's refusal proves nothing, so those halve only calls.

## Bug 557: resends beyond capacity

The Rust producer resent every append that had been refused as early, even behind one whose answer was still to come. Those waited at the owner for 2 s, and were refused again.
It now resends only up to the first append in flight, as the other two clients already did.

    freshet-lab bench large --cores 0 --bandwidth-mb-s 80 --rate-mb-s 1000 --duration 5s --streams 16 --record-size 1MB -- --threads 4

| Alternating, against one server from before the door | MB/s |
|---|---|
| Before | 105; 81; 182 |
| After | 218; 196; 106 |

All processes shared three cores of a busy machine, where 5.7 s of the nodes' CPU for each GB allows little more. **That does not show the threefold gain that was wanted,** and one run was worse.
The first refusals are 429s for memory, after 0.7 s in the queue. Which pool gives them was not traced. Their retries pause at random, which makes new gaps.

With the door and three writers, the same cores gave 163, 169 and 200, or 44 and 151 while other tests shared them. Measure again on free cores.

`bench large` divided its 512 MiB by the streams, though the producers of one client share a buffer. It now divides by the clients.
