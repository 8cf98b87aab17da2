# Proving uploads by listings

**Status:** in use.

**The problem** is the checkpoints' half of [bug 26](../bugs/bug-26-appends-to-a-swapped-bucket.md). If the store's address leads to two buckets at once, a run's PUT and its read-back can both reach the wrong one.
The commit then trims the WAL, and the records are gone. Only a listing shows two keys in one answer.

**What a page must have beside the new object.**

| Option | Verdict |
|---|---|
| Nothing | The listing may have gone astray like the PUT. |
| An anchor in each folder, as old as the bucket | Existing buckets have none, and one that is added later can go astray itself. Among millions of stream objects it is thousands of pages away. |
| Any older object | The wrong bucket has older strays. |
| **A committed object, one proved before, or the claim, if need be through overlapping pages** | Chosen. It needs no new kind of object. |

A node's runs have neighbouring keys, so one page proves a whole checkpoint. A stream object's neighbours are nearly always of the same shard, and one cold read shows whether one of them is committed.
A node that has no committed object near the new one starts listings from up to eight earlier keys at once, the earliest being the claim, and takes the first that succeeds.

**Who waits.** The listing goes beside the read-back. If it takes over 0.5 s, the checkpoint is installed and only its commit waits, as in an outage of the database.
An object that is missing in time is written again. If that shows late, the batches have left memory, and the epoch ends. Always waiting until the commit would have been one path less, but every stray PUT would then end an epoch.

**The cost,** by arithmetic: one LIST for each checkpoint and compaction, which at one checkpoint in 5 s is $2.60 a month for a writer. Stream objects share a page while there are few.
With over a thousand old ones for each new one in a commit, each takes a LIST and a cold read, which more than doubles the price of writing it. A directory is not listed, since each page would read a whole folder.

**A store may cut a page short.** [Bug 359](../bugs/bug-359-listing-of-short-pages.md) says what a proof does then.

**The tests** are `no_checkpoint_is_committed_while_the_address_leads_to_two_buckets_at_once`, its twins for a compaction and a recovery, `a_slow_listing_holds_up_no_append_but_the_commit_of_a_stray_checkpoint`, and `crates/storage/tests/upload_proof.rs`.

**What failed.** On SeaweedFS a node's first checkpoint was never committed: a listing that starts after `claims` skips that whole folder. It now starts earlier. `clients_see_no_error_when_a_node_joins` showed it.

## Handoffs

The trial listing below has since become [the proof of a blank](a-shorter-move.md).

A handoff's shards are closed while its last checkpoint is written. If the listing took over 0.5 s, that checkpoint was only read back, and its commit trimmed the WAL. A stray one lost its records.
A rebuild's checkpoints were always proved, and so is a failover's, since [its shards are served meanwhile](serving-before-the-checkpoint.md). These options were weighed on paper:

| Option | What stands against it |
|---|---|
| Wait for the listing | The shards are closed for as long as it takes, which breaks P4. |
| Open the shards again | Closing drops cold loads, feeds' polls and compactions, all on the rule that a closed shard never opens. |
| Leave the WAL to the next owner, as a failover does | The writer lives on. Its ring, its markers, backups and rebuilds would all need a second trim point. |
| Prove blanks beforehand, and replace them with `If-Match` | Each attempt of an upload has a key of its own, so their number is unknown. And runs would no longer be immutable. |
| End the epoch if the listing is late | With slow listings, every move would seal a healthy node, which calls for more moves. |
| **Try a listing before closing, and end the epoch only if the proof is then 5 s late** | Chosen. |

A move costs one more LIST, while its shards are open, unless its owner has nothing to write. The last checkpoint has no stream objects, so that one page proves it.
The price is that no shard of a busy node moves while listings take over 2.5 s. A node that is stopping then seals itself after its 20 s, and that failover needs no listing.

The tests are `a_move_whose_listing_turns_slow_loses_no_stray_checkpoint_and_takes_under_ten_seconds` and `a_move_waits_with_its_shard_open_and_seals_nobody_while_listings_are_slow`.

**An independent check** made 19 rounds of moves, splits and stops on real processes, with five kills and three pauses. Listings turned slow by 0.6 to 30 s, before, at or after the trial listing, and 97 uploads went to another bucket.
Handoffs were put off 16 times, and became failovers three times. All 70,520 acknowledged records were read back.
One wait was over 10 s: uploads went astray for 13 s of a move, while listings took 0.6 s, and appends waited for as long.

## A slow look-up

A new owner remembers no keys, so its first proofs look streams up. On a simulated node with little memory those look-ups took up to 12 s, no checkpoint was committed meanwhile, and the WAL filled,
though a listing from the claim would have answered in 10 ms. So the first look-up is now given a second, and the listings from further back then begin.
