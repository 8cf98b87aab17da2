# A listing beside the seal: bugs 7 and 276

**Status:** in use.

**The problem.** A sealer concludes from the keys that it reads. Two losses hid in keys that it does not read:

- **Bug 7.** The store forgets 64 or more writes in a row, keeps a later one, and no heartbeat or report tells of them. The shards were served without those records until the audit.
- **Bug 276.** The store forgets one copy of a batch, and the key with the other does not answer for 3 s. That key was excused like a lost one, and the batch was dropped without a report.
  One forgotten write thus lost an acknowledged record, which the rings promise that it does not.

## The options

| For bug 7 | Cost to a failover | Finds |
|---|---|---|
| A survey before each commit | Up to 1,382 GETs, in 11 round trips, and a listing that may take half a minute | All |
| Reading every key that the writer had chosen | 68 more GETs | Runs of up to 2.6 s |
| Reading every 16th key | 86 more GETs | Not the likeliest case, in which the writer dies just after the store has stopped forgetting |
| A survey if the last heartbeat is old | A survey after every pause or cut | All, if the writer keeps its usual pace |
| **A listing beside the reads, and reads of its newest objects unless they are those at the end** | One listing of two pages, beside the reads and the fences | All, if the listing comes within 1 s |

| For bug 276 | |
|---|---|
| Wait for every key | Safe, and less code. But an unused key that keeps failing would hold up the failover for ever, which was [bug 56](../bugs/bug-56-shards-that-stayed-away.md). |
| Let the audit read the key later | It cannot tell an acknowledged batch from one that had a single copy. |
| Excuse the key if a listing gives it a blank's size | That works only in a ring's first lap. |
| **Excuse it if a listing shows a blank, a fence, or an object older than 64 others** | Built. Only an earlier lap can be that old. |

These figures are counts from the code. Nothing was timed. So listings now give each object's time, and `wal/listing.rs` has both rules.

## What failed

A store's times are whole seconds, so the 256 slots before the end may tie with it. They were first passed over whatever the ring's size. In a small ring that hid every survivor.

Any doubt then led to a whole survey. In a small ring that was one failover in five, and `an_outage_that_fills_the_wal_leaves_less_than_a_checkpoint_to_replay` saw some 780 keys read. Now only the objects of the last second are.

## The tests

`a_run_of_forgotten_writes_of_any_length_stops_the_shards_before_they_are_served`, `a_recovery_waits_for_a_silent_key_that_has_the_only_copy_which_is_not_forgotten` and
`a_silent_key_that_holds_an_earlier_lap_does_not_hold_up_a_failover`. The audit's tests hold up the listings, and so still reach it.

## What is left

- **With a slow listing,** a ring is missed if no witness has told of it, its first key is lost, and every write that names it in an earlier ring is forgotten.
  Each key that a sealer can name in time then holds what it would after a kill at the last heartbeat, and P4 forbids waiting for the listing.
- A failover now waits for a silent key that holds the writer's last object, even an empty one.
- With three buckets, one that is down is not waited for: surviving that is their purpose. If another forgets its last writes then, what answers is all that a store without those writes would answer.
- A lost key beside a forgotten write is the loss of both copies, and looks like a lost unused key.
- A store's clock that steps back hides a survivor from the listing, and can make a new object pass for an earlier lap.

## Waiting for the listing

A slow listing is no case that cannot be told apart: a sealer knows that its listing is unanswered, and waiting is safe in both histories. With LISTs of 2 s, a trial read 2 of 100 acknowledged records with status 200.

`9d57bfed` therefore had every seal wait. That closed this loss, but with LISTs of 30 s every failover took 30 s, and broke P4 on a store that had lost nothing. The fault test of that had to become an expected failure,
and five others had to let the listing through. So the wait was taken back, and those tests are as before. A fix must keep both promises.

| Instead of always waiting | What stands against it |
|---|---|
| Wait only if the end lies well beyond the last heartbeat | The store can forget all writes from the heartbeat on. A writer that was cut from the database then looks like one that was killed. |
| Wait only if the last heartbeat is old | It is 1.5 s old at any seal. A writer cuts about 60 slots in that time, and the reads cover 64. |
| **Read every key instead** | Built, in `wal/ring_search.rs`, as a race with a listing that is a second late. It was thought impossible, since a writer without a database begins rings unseen. But the next ring must begin within a lap of the trim point, so its first key is one of 1,382. By count that is up to 2,764 GETs in 11 round trips, and only while listings are slow. |
| Keep the writer within 64 slots of a prefix that it has told a witness | Not built. It would end the need for a listing, but appends would depend on heartbeats or reports again, and the store can forget a report too. |

The survey of the newest objects also gives up on one key after 3 s, and on all after 10 s. If those are the only witnesses, the run is left to the audit.
