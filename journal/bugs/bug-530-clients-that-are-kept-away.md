# Bugs 530 and 531: streams expire under clients that do as they are told

**Found by** the review of `68a9f1c4`. After 60 s of overload, 113 to 458 of 1,000 streams with a TTL of 30 s were gone, while their producers waited out a `Retry-After` (530).
And 12 of 16 streams with a TTL of 20 s were gone after their clients' node had been cut from its peers and the database for 40 s (531).
The same rules close what was left of [311](bug-311-ttl-ends-in-an-outage.md), [260](bug-260-waiting-clients.md) and [368](bug-368-ttl-waits-for-the-database.md).

**The cause.** `ShardOutages::rewind` was right, but an owner got its outages from a list of bad cases. Each refusal and each cut that was not on the list looked like a client that had left.

## Refusals

**The rule.** Whoever refuses a request calls [`Refusals::note`](../../crates/membership/src/refusals.rs), with the streams if it knows them, and with the wait that it has asked for.
There are three callers: the relay when a call fails, the router when a response has a `Retry-After`, and the transport when it refuses a request unread or can take no connection.
The function renews each stream by name. If it cannot, the owners get an outage that ends when the client is due back.

| Option | Verdict |
|---|---|
| Always an outage | The least code. But a tenant at its limit is plain use, and would stop all expiry. |
| Always a renewal | A request that is refused unread has no names, and a node that is short of CPU cannot afford the calls. One renewal also does not outlast a pause of 300 s. |
| No pause longer than the stream's TTL | The node does not know the TTL when it refuses. |
| Repeat the existing report each second until the pause is over | It needs no new message. But the streams go if that node dies or is restarted in the pause, which an overload makes likely. |
| **A report that carries the time that is left** | Chosen. The owner commits an outage whose end lies ahead, so the pause outlasts both nodes. A link to release 0.3.0 carries the old report, which is repeated. |

An outage that ends in the future needed two more changes. A new owner no longer cuts it short, and the outage of a release no longer swallows its end.

**The cost.** A tenant whose refusals cannot be renewed delays all TTLs, by the wait and its grace. One refused batch of over 1,000 streams every few seconds is enough for that. Retentions and fixed expiries go on.
A stream's head names no tenant, so an outage cannot be confined to one. While the refusals last, each owner makes one commit a second.

## Cuts

**The rule** now states the good case. A TTL runs while every other node is accounted for: it reaches the owner, it has no process, or it has been sealed for five minutes ([`RelayWatch`](../../crates/control/src/relay_watch.rs)).
A heartbeat shows that a node reaches the owner. A node that can write none says so on its own link, and only while that link answers its pings. So a silent database delays no TTL by itself (368).

| Option | Why not |
|---|---|
| The owner pings the silent node | A node that can accept connections but make none would count as heard. |
| Any bytes on the node's link count | The link names a process, and not its present epoch. |
| A seal ends the doubt | A node is sealed about 2 s into a cut, and goes on answering 503. |
| A sealed node counts until it is back | A lost machine would stop all expiry for ever. |

**The cost.** After a machine vanishes without refusing connections, TTLs end up to five minutes and one grace late. A process that dies or leaves delays nothing.
While nodes of 0.3.0 run, an outage of the database is an outage for TTLs, since those nodes send no such report. So it is for an owner that alone has lost the database.

## What is left

- A client that stays with a node that is cut from everything loses its stream five minutes and one grace after the seal. The owner sees the same as after the loss of that machine. The node fails `/ready` all that time.
- A firewall that answers with a refusal makes a running node look dead.
- An owner needed up to 6 s to notice a silent node, and deleted a stream that lapsed in that time. [A TTL is now judged in the past](../decisions/judging-a-ttl-in-the-past.md).
- A request or a connection that is evicted for lack of memory renews nothing by itself. Its client's next attempt does, even if that is refused or cannot be accepted.

## Tests

They are in `crates/node/tests/cluster/ttl_of_waiting_clients.rs`. `clients_that_obey_find_their_streams_after_any_faults_of_their_node` runs HTTP clients through random series of overloads, shortages and three kinds of cut.
Each client must find its stream, and each stream must expire once its client has stopped.

`outlives_a_cut` in `ttl.rs` had cut a node off for 40 s, and expected a stream without a reader to expire in that time. That is bug 531 itself. Its cut now lasts five minutes longer.

The review's three scripts give 0, in one run each on a development build and a busy machine. In that of 530, all 1,000 producers were refused, and the longest pause was 275 s.

The new tests fail if `Refusals::note` does nothing (five), if a silent node does not count (three), or if a new owner cuts a pause short (one).

The test for a dead process at first opened a connection and sent nothing. That held up a test's proxy, which takes one caller at a time, and so hid a witness from a recovery.
It now makes a probe's handshake, which also notices a stranger at the address.
