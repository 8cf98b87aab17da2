# Forks without a transaction

**Status:** in use. Most aborts now need [no tombstone](aborting-a-fork.md).

## The problem

A fork begins with another stream's records and copies none of them. The two names hash to any two
shards, and nothing commits in two shards at once. Still, a fork must never outlive the records that
it inherits, and a source must not stay for ever because of a fork that is gone, or was never born.

## Options

Only the last was built.

| | |
|---|---|
| Copy the records | A fork costs as much as its source is long. The protocol wants soft deletion all the same. |
| Put a fork in its source's shard | Finding a name would need a lookup, and a popular source would make one shard hot. |
| Refer to the source's objects | Merges would have to know of other shards' references. |
| Count the forks | A count cannot be repaired: after a crash, nobody knows whose unit is the one too many. |
| Anchors that lapse unless renewed | A promise would rest on a clock, and an idle fork would cost a timer. |
| **Named anchors, dropped on the word of the fork's owner** | Chosen. |

## The choice

A relay creates a fork in three steps, of which two are logged:

1. It **probes** the fork's name, and gets a `Moment` of that shard.
2. The source logs an **anchor**: the fork's name and ID, that moment, and the range of records.
3. The fork is **born**, unless its name has been deleted since that moment.

Whatever is cut short leaves an anchor too many. To drop one, any node asks the fork's owner to **settle**
it. If the fork is not there, the owner must make sure that step 3 is not still on its way. It needed
nothing new for that: [sending again](sending-again.md) already gives every name a bound on its last
deletion, which outlasts the tombstone. So the owner logs a deletion of the unused name. If the name
has been deleted since the moment, or another stream has it, there is nothing to log at all.

One such **review** serves every occasion: a fork is deleted or expires; its creation fails, or its
client hangs up; a deleted source is asked for, or loses an anchor; a merge meets an anchor that keeps
records or a name. The queue is only memory, since the last of these finds whatever the others lose.
The cascade has no code of its own. A deleted source's last anchor going is its real deletion, which is a
fork's deletion if it is one.

A merge keeps exactly the anchored ranges below a trim. Keeping all from the oldest anchor onwards would
have been shorter, and would let one old fork switch its source's retention off.

A read before the fork point is answered by the fork's owner with where to go, and the relay collects
the records from the ancestors. Records never change, so the first answer is the read's moment.

## A wrong guess

A merge of the newer runs sees a trim, and not the anchors in older runs. So trims at first said whether
the stream had anchors, and such a merge kept everything. Taking that rule out failed none of 2,000
seeds, and the reason is no gap in them: an anchor covers only records that were logged before it, so a
merge that lacks the anchor lacks those records too. The flag is gone.

## Does the simulation bite?

Half of the seeds have forks. The checker restates whatever a fork shows of its source as a reply of
the source at the time of the fork, so all of its checks of one stream apply, up any chain.

| Rule taken out | Seeds that fail, of 2,000 |
|---|---|
| A birth is refused after a deletion of the name | 13 |
| A deleted fork that has forks of its own counts as alive | 30 |
| Settling logs a deletion of an unused name | 13 |
| Merges keep anchored records | 261 |

Sub-offsets and inherited settings are not simulated. The conformance suite and the node's tests cover
them.

## What it costs

- A head without forks has one more null pointer, and one more byte in a run.
- Creating a fork takes two writes to the log, one after the other.
- Reading from the root takes up to two calls for each ancestor, in turn. So chains end at 64.
- A shard with an anchor that keeps records or a name is merged whole as often as one with deletions.
- A fork's own trims do not narrow its anchor. Its source keeps the records until the fork is gone.

## A cap on one stream's forks

Whoever may read a stream may fork it, and each fork adds an anchor to its head. A stream now has at most
10,000 at a time, which is about 2 MB of head with short names. The number is a judgement, and no other was
tried. A refusal has a sample of the anchors reviewed, or those that crashes leave behind could fill it for good.
