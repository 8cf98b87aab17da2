# A log in three zones

## The problem

With [carry](carry.md), delivery p99 is that of one bare PUT, so only a faster store can lower it. The fast stores keep a bucket in
one zone. The plan was to write each WAL object to three of them and count it in two, to fence in two, and to have a bucket
prove its identity before its silence counts.

## What the model added to the plan

`testing/model/src/three_buckets.rs` has a writer that carries, a recovery, stray fences and torn uploads, and a bucket that is
emptied at any moment. It loses an acknowledged batch without any one of the plan's safeguards, and without two more:

- **Copies count by object, not by batch.** The plan had a batch durable when landed objects cover it in two buckets. But fences go slot
  by slot. With the batch in slot 0 of one bucket and in slot 1 of another, each slot can be fenced in the other two.
- **The writer needs the proof of identity too, and after its write.** A recovery fences A and B, and A comes back empty. The sealed writer
  then finds its slot free in A and in C, and acknowledges. A look before the write does not help, since a PUT can be on its way for any
  length of time.

So each node puts a *cookie* into each bucket before it joins, and records its number with its epoch.

| To know that a bucket is the same | Why, or why not |
|---|---|
| Read the cookie every second | Safety would rest on a clock. |
| Make each PUT conditional on the cookie | S3 has conditions only on the key that is written. |
| Wait for all three buckets | One that is down stops the log. |
| Read the cookie after each PUT | Safe, but two round trips for each append. |
| **The same, unless all three have taken the object first** | One of the three would then have had a fence. The second round trip shows only while a bucket is out. |

A cookie's GET costs a fortieth of a PUT. Each attempt to create a cookie has a new number, or a late one could bring a lost cookie back.

## Only the committed end counts

An object that one bucket took is in the log for a recovery that reads that bucket, and not for another. It was never acknowledged, so both
are right. But a relay that looks for its [in-doubt writes](sending-again.md) in a recovered WAL turns that into an answer, and
`freshet rebuild` recovers the WAL again if no marker has passed it yet. So the relay first makes a call to the stream's new owner, which
answers only after it has saved a marker. With one bucket this step is left out.

## Where a WAL is

A flag that all nodes must share cannot be changed by a rolling restart. So each epoch records its buckets' URLs, in the cluster map and in
its markers, and readers open what they find there. The folder in a log bucket comes from the main bucket's name, which the
[guard against copies](copies.md) already ties to the database. A second chain of claims in each log bucket was not needed.

A directory bucket lists in no order, so the sweep takes each log bucket as one page. That holds seconds of WAL and 64 fences for each crash.
