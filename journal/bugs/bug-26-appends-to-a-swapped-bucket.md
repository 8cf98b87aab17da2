# Bug 26: appends were acknowledged from a swapped bucket

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The store's address came to lead to another bucket, as after a wrong DNS record or an unmounted volume. The node acknowledged appends
from there for up to a second before it stopped. With the right bucket back, those records were not in it. Log buckets had the same fault: a single one
was never checked, nor were three that all took an object.

**Cause.** The check of the bucket ran beside the WAL's writer, and no acknowledgement waited for it.

**Fix.** In the main store, a batch that has landed is durable only after a GET of the claim that began afterwards. One GET serves every batch before it.
It bypasses congestion control, and the window and the carry still go by the PUTs alone. An object in log buckets has landed only once a majority has shown
its cookie afterwards, without exception. The check once a second is deleted.

No way was found to save the second round trip. A PUT's answer does not name its bucket, and a condition can be only on the key that is written. A GET beside the
PUT may arrive before the swap, and the PUT after it. `If-Match` on a placeholder would do, but needs a second PUT for each slot, and another way to fence.

**Tests.** `not_even_the_first_append_to_a_swapped_bucket_is_acknowledged`, `no_append_is_acknowledged_from_log_buckets_that_were_swapped` and
`one_look_that_misses_the_claim_is_enough_though_the_right_bucket_comes_back`.

That left an address that leads elsewhere for the PUT and is right again for the GET. See [reading back](#reading-back).

**Attempts to break it.** A trial swapped the store's address under load 24 times, for the main store and for one and three log buckets, and no acknowledged append was lost.
Nor was any of 16,800 under throttling, bit flips, torn or hung PUTs and an outage. A node that could not read its claim was sealed, with a wait of 6.4 s.
With one log bucket and silent connections, appends waited 14 to 19 s, against 11 to 12 s at 070fa5e (one run each, on a busy machine).
A review judged the five changed tests in `congestion.rs` to be as strict as before: without carry all five fail on `Floor::Put`, which must stay.
A review judged the new limit of `short-store-narrow` to be as strict as the old.

## What it costs

| | Before | After |
|---|---|---|
| `bench steady --rate 1500 --tailers 1500 --streams 3000 --duration 10s`: median and p99 of deliveries | 92 and 157 ms | 180 and 267 ms |
| The same with `--log-stores 3` | 19 and 40 ms | 25 and 42 ms |
| Appends in `congestion.rs`, on a store that takes 30 to 150 ms: median and p99 | 84 and 146 ms | 167 and 252 ms |
| Median of `freshet-sim --suite peak` before its fault, seeds 0, 1 and 3 | 43, 95 and 105 ms | 67, 174 and 182 ms |
| Their p99 | 194, 450 and 416 ms | 298, 524 and 499 ms |
| Seeds that fail, of the first 42 of `--suite peak` | 0 | 2 |
| Of the first 10 of `--suite mass` | 1 | 3 |

[Alternating runs on an idle machine](../measurements/cost-of-the-fixes.md) agree. Here each benchmark is one run on a busy machine, and only "before" had the `release` profile. The two columns also differ by the other fixes since `9df53373`.
The failing seeds are about time, with the symptoms of [bug 70](bug-70-mass-suite.md) and [bug 71](bug-71-loosened-tests.md). None of 500 seeds of `--suite faults` failed.

A busy writer sends up to 50 more GETs a second, which is $52 a month beside its PUTs' $650. They are all for one key, and S3 promises 5,500 a second for a prefix,
so over a hundred busy writers need a lower `--log-puts-per-s`. While the claim cannot be read, no append is acknowledged.

## The tests that changed

- Five tests in `congestion.rs` held appends to a multiple of a bare PUT's p99. With the same factors over that of a PUT and a GET, 283 ms, the test of a healthy store passed even without carry.
  So each now runs twice: against that floor, and against the old one with the claim's GETs made instant.
- The lab's `short-store-narrow` held deliveries to twice a bare PUT's p99. It was first given the same factor over a PUT and a GET, which two reviews judged to be looser: the limit
  gained two GETs where deliveries gained one. Its limit is now the p99 of a PUT and a GET, plus that of a bare PUT. One run with `--size small` on a busy machine took 0.89 of that.
- `with_production_silent_a_current_copy_of_its_database_takes_over_every_record` appended while the claim could not be read. Its silence now begins after the append.
- A test of `cluster resume` appended to an emptied log bucket. It now reaches the same state by deleting the cookie afterwards, and is
  `a_resume_keeps_all_that_is_left_in_a_bucket_without_its_cookie`.
- The model of three buckets no longer counts an object that all three have taken without their cookies, as the code no longer does.

## Reading back

What was written is now read back too, by its last byte. If that comes after the look for the claim, one swap cannot pass, however brief: a swap that covers the write and
the read-back covers the look between them. That is the order for checkpoints, compactions, recoveries and log buckets. A recovery also looks again for the fences of
[the receipts](bug-25-lost-end-of-a-wal.md#wal-receipts), in case its reads went astray. What does not read back is written again, and a log bucket that misses an object does not count.
At first the node stopped. The simulation showed that the object may just be lost, or rightly swept by a shard's next owner.

For a WAL in the main store that order was built and measured, and is not used. With a third round trip, the p99 in `congestion.rs` was 333 ms, over its limit of 311, and 15 of 162 seeds of `--suite peak`
failed, against 3 before. So there the two GETs go at once.

**The tests** are `no_append_is_acknowledged_from_a_bucket_that_was_swapped_for_its_put_alone`, its twins for a checkpoint and for a log bucket, and
`an_empty_log_does_not_count_if_the_bucket_is_swapped_for_its_reads_and_fences_alone`.

**The cost,** with that of the receipts. Of the first 230 seeds of `--suite peak`, 8 fail, against 4 before, most with the symptoms of bug 71. On its slow store the median went from about 185 to 225 ms. Each WAL object and upload takes one more GET. A checkpoint, a compaction and a failover take one more round trip, and so does an append in log buckets.

**The tests that changed.** The test of the swap for a PUT alone demanded an error. It now demands that the acknowledged record is in the right bucket. The floor of a bare PUT in `congestion.rs` makes the receipts and read-backs instant, as it did the claim's GETs. Two tests that held up or forbade every GET of a
folder now allow the read-back. One that held up a WAL object's answer holds up its receipt's, which is now the last step. The stand-in store counts read-backs apart from a recovery's reads.

## Markers, and the commands

A marker was not read back. It now is, after a look for the claim, and is saved again if it is missing. That adds two GETs to each marker, one round trip to an adoption, and two to a join.
The test is `no_node_acts_on_a_marker_for_whose_put_alone_the_bucket_was_swapped`. The test that counts a starting node's GETs allows those two.

`backup` and `restore` did not read all of their uploads back, as a review saw. They, `prune` and `rebuild` now share [one mechanism](bug-154-commands-on-a-swapped-bucket.md).

## Rings

The [rings](../decisions/wal-rings.md) have replaced the GETs after a WAL's PUT. That PUT now replaces a key with `If-Match`, and another bucket lacks the key. So the two expected failures of appends, which the next section describes, pass.
A current replica has the key too: `no_append_is_acknowledged_while_the_address_leads_to_a_current_replica` is expected to fail.

## A current replica

**No fix can prevent that acknowledgement.** Take two histories that are the same up to some moment. In one, nothing happens then. In the other, every node's requests go from then on to a replica
with the same keys, bytes, tags and times. Both stores are in the same state and get the same first request, so they give the same answer and are in the same state again, and so on for each later request.
No node, and so no database, can differ between the two. The first must acknowledge appends, so the second does.

The expected failure is the second history: it copies every object of the bucket, and sends the node's requests to the copy. Take its swap out, and it is the first, in which any test of an append demands the acknowledgement.

| Idea | Why it fails |
|---|---|
| A fresh secret in the bucket before each batch | A current replica has it too. |
| A peer reads each batch back | It helps only while that peer still reaches the original, and costs a round trip to the store for each append. |
| Pinning the store's address or certificate | A sound store changes both, and a proxy hides both. |
| An identity that the store keeps for the bucket | An answer to a PUT does not name it, and a look afterwards can reach the original again. |

**The loss is no longer silent.** To the original, the writes that went astray are forgotten ones, so [a witness](../decisions/witness-outside-the-store.md) has a recovery there report them:
`an_append_that_has_gone_to_a_replica_is_reported_as_missing_from_the_original`. The objects are still in the replica.

## What the GETs left open

An address that leads to two buckets at once: `no_append_is_acknowledged_while_the_address_leads_to_two_buckets_at_once`, and
`no_checkpoint_is_committed_while_the_address_leads_to_two_buckets_at_once`. The first look for the claim that goes astray stops the node, and if
the receipt is in the right bucket, the loss is reported.

PUTs and GETs of a new key cannot close that. Each names one key, so if all requests for a slot's key go to the other bucket, and the rest to the right one, every answer is as in a sound store. One history must
acknowledge the append, and the other must not. Only a listing shows two keys in one answer, and listings may take seconds, where a tail is promised its record within two. In a bucket with a copy of
the claim, not even a listing would differ.

Two ways to use a listing were tried, as prototypes around the store of the tests of whole nodes. Both took the first object of a WAL's folder on trust.

| Attempt | The append's test | The checkpoint's test | While listings of `log/` hang |
|---|---|---|---|
| After each PUT of a slot, a listing must show it beside an earlier object | Passes | The record is lost | No append is acknowledged |
| Placeholders are put 128 to 192 slots ahead and listed. Objects and fences replace them with `If-Match`. | Passes | The record is lost | Appends stop after 190 batches, which is 4 s for a busy writer |

Neither was kept, since neither saves the append: it is lost at its checkpoint instead. Runs and stream objects would need the same, and a stream object's key lies among millions by its hash, where no known object need be
within one page. With placeholders, 9 of the other 86 tests of pairing, WAL damage and the database failed too. One was a rebuild that took them for proof of a gap, so every reader of a WAL would have to learn of them. They would double the WAL's PUTs,
and need `If-Match` of every store.

**A copy within the store** names two keys too. After a PUT, the writer asks the store to copy the claim onto the object's key, unless that key is taken. SeaweedFS 4.48 and Azurite 3.35 tell all cases apart:

| The bucket that gets the copy | It has the object | It lacks it |
|---|---|---|
| Has the claim | 412, or 409 | The copy is made |
| Lacks the claim | 404 | 404 |

A prototype confirmed WAL objects and uploads that way, on the store of the tests of whole nodes. Both tests of two buckets then passed, and the late look below got no acknowledgement. It was not kept:

- It changes nothing if the other bucket has the claim too, as a replica or a copy for a move has. The append and the checkpoint were lost as before. No fix is possible then, since every answer is as in a sound store.
- An object that went astray leaves the claim's bytes in its slot. So one stray PUT ended the epoch, and `no_append_is_acknowledged_from_a_bucket_that_was_swapped_for_its_put_alone` failed. One test of compactions and one of the quarantine failed too, and were not looked into.
  So did seven in `congestion.rs`, whose store had to make the copy from a GET and a PUT.
- It needs a store that looks for the source before it checks the condition, and that honours the condition on a copy. One that does not would replace acknowledged records with the claim. S3 and Google's store could not be tried.

So this may still be the fix for a second bucket that is empty, at the price of one more write for each object, and a new demand on every store.

One more case is open: a swap that covers a WAL object's PUT and its read-back, and ends before the claim's GET arrives, although that was sent first. The record is lost without a report if no heartbeat has told of it, and its owner dies before a checkpoint:
`no_append_is_lost_to_a_swap_that_ends_before_the_look_for_the_claim_arrives` is expected to fail. Of PUTs and GETs that are sent together, any can arrive before the swap's end and the rest after it. So closing it takes the third round trip, which was built again in two ways.
Both pass that test, and fail three others that must hold:

| | One after the other | The same, with each GET sent twice and the first answer taken | Limit |
|---|---|---|---|
| p99 of appends on a healthy store | **334 ms** | Passes | 311 ms |
| p99 on a store that serves 100 requests a second | Passes | **7.1 s** | 5 s |
| Sealing a node that is cut from a store that takes 400 ms | **4.05 s** | **3.5 s** | 3 s |
| The same if only its GETs hang | **3.65 s** | **3.4 s** | 3 s |

**Attempts to break the latest fix.** With 88 PUTs sent to another store under load and kills, a trial lost none of 2,656 appends. But a rebuild did not read its runs back, and lost 109 records to one stray PUT.
It now replays until they and its fences read back: `a_rebuild_loses_nothing_if_the_bucket_is_swapped_for_its_put_alone` failed before. The trial also found [bug 151](bug-151-compaction-missed-its-own-deletion.md).
The placeholders above were that trial's idea.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
