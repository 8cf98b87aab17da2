# Bug 535: a node with one cut link takes a revoked token

**Found by** the review of `68a9f1c4`. A relay was cut from the owner of `_freshet/tenants`, and reached the other writer. Twenty seconds after `revoke` had exited with 0, the token read and wrote through it.

**The cause.** A node trusted its last settings, unless it had noticed a pause ([417](bug-417-woken-node-takes-a-revoked-token.md)). That listed one bad case. A cut, a short pause, and a live read from before a pause were three more.

**The rule.** A node takes a token only within 2 s of having *asked* how far the revocations go, and only once it has applied the settings that far. A revocation succeeds only once every possible answer includes it, and 2.1 s have passed.

The settings' own stream answers the question. So does any of eight *beacons*, small streams in eight equal ranges of the name hashes, into all of which a revocation writes the settings' position. Reads are linearizable, also without the database, so a sealed owner cannot answer.

## The options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| A lease from the settings' shard alone | One stopped shard locks every client out. |
| A position in the database, too | A dead owner during an outage of the database locks every client out. |
| `revoke` asks every member to confirm | A sealed node is no member, and goes on relaying. |
| Pings carry the position, and `revoke` waits for the live owners | Two nodes that are cut off together vouch for each other, and send their held calls when the cut heals. A standby that has missed the change can become an owner. It also needs new messages. |
| Each call carries the position, and owners refuse old ones | It needs no clock, but changes every call, update, listing and poll. |
| **A lease from the settings' shard or any beacon** | Chosen. It adds no message and no format, and replaces the check after a pause. |

## Where it is checked

| Work | When |
|---|---|
| A request on either port | Before it begins, after its body, and before a read's records are given out |
| A live response | Before each frame but a keep-alive, in one place for all kinds |
| A subscription | Before each wake, and each acknowledgement |
| `/ready` | Each time |
| `/cluster`, and the repair of the settings' shard | They wait 2 s for the lease, and then go by the last settings. `/cluster` is refused if the node knows that it is behind. Otherwise nobody could look at a cluster in which no shard answers. |
| `/metrics` | Never |

## The cost

- `revoke` and `suspend` take 2.1 s longer. While a shard with a beacon is away, they fail with 409, though the change is stored and every connected node has it.
- A node with tokens in use makes two calls a second. An idle one makes none, so its first request waits for one call. If the settings' owner is silent, that takes 0.5 s the first time, and then 20 ms more than usual.
- A request waits for the lease, and is not refused at once, since a stock producer drops its records at one 503.
- A node that is behind refuses all tokens until it reaches the settings. It could fetch them from a peer, which takes a new message.
- A node of 0.3.0 neither writes beacons nor keeps a lease, so the rule holds once every node has been upgraded.

**What failed.** The first version took the end of a beacon's last record for the end of the beacon. After a salvage that skips numbers, a revocation then retried its append until it timed out. The tests of salvage caught that.
A beacon that may have lost its last record now gives no answer until the next revocation.

## The tests

`crates/node/tests/cluster/revocation_model.rs` gives each of four nodes a thread, so that one can be paused alone. Its model draws cut links, partitions, pauses and outages of the database, revokes, and then tries requests and live reads at every node, across the healing.
The first model drew its faults evenly, and passed with the lease's check taken out. Now every other round cuts a node from the settings, and without the check it failed three runs of three.
It runs on the real clock, so a seed repeats its faults and not their timing.
