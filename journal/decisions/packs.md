# Packs

**Status:** in use.

## The problem

The target has 2 billion streams. Each second brings 30,000 answers of 14 KB with a TTL of a day, which is 14 TB a day after compression. Such a stream was too small
for an object of its own, so it stayed in the runs until it expired. It was written by a checkpoint, by three tiers of merges, and by each of the four or five rewrites of its shard
that it lived to see. A stream that stayed longer then got a PUT of its own.

## The benchmark

    freshet-lab bench aged-chats

A real node on the simulation's clock takes one shard's part of the target, a 256th, at its full rate and with every size as it is. A day lasts 900 s, and two days are counted after two that are not.
So the shard makes as many requests in a second as a real one, with a 96th of the streams. It lacks the third tier of merges, which favours the old policy.

The target does not say these, so they are assumed: 16 writers; 200 million conversations, in sessions of 15 turns; 20 million devices for the 170,000 appends a second that are left; 1% of all
answers and conversations deleted each day; and peak load all month. The answers are not tailed.

| | `--no-packs` | Default | `--stream-object-size 1MiB` | `--lasting-percent 33` |
|---|---|---|---|---|
| Bytes written for each compressed byte | 7.24 | **4.80** | 5.27 | 5.01 |
| Of those: records in runs | 6.75 | 1.74 | 2.17 | 1.75 |
| Packs | | 2.67 | 2.67 | 2.86 |
| Markers | 0.16 | 0.02 | 0.03 | 0.02 |
| In runs | 21.1 TB | 1.7 TB | 3.0 TB | 2.0 TB |
| GETs for a cold replay; the share with two at most | 3.75; 47% | 2.34; 88% | 2.31; 88% | 2.77; 88% |
| Checkpoints, merges and markers | $6,000 | $2,300 | $2,600 | $2,300 |
| Packs | $300, in listings | $6,600 | $4,300 | $13,900 |
| Stream objects | $16,200 | $9,300 | $3,100 | $9,300 |
| Replays, with [histories](histories.md) | $7,800 | $4,900 | $4,800 | $5,700 |
| The WAL at 50 PUTs a second, and traffic between zones, by arithmetic | $19,000 | $19,000 | $19,000 | $19,000 |
| **A month; the goal is $36,000** | $49,300 | **$42,100** | **$33,800** | $50,200 |

**The default misses the goal.** Its stream objects are those of the devices, each with a listing as its proof. Objects of 1 MiB meet it. They are not the default, because
[a year of devices](a-year-of-history.md) is over its goal for write amplification with 384 KiB already.

Two things are not in any column. A WAL at 100 PUTs a second adds $10,400. And each thousand appends a second that must fetch their stream's head add $1,000.

An answer is written by its checkpoint, into its pack, and once more if a neighbour is deleted, which at 1% a day is nearly always. That is three times. The figure of 2.67 is more than two, because it includes
the conversations, and because a block of one stream compresses worse than the megabyte that is the measure. A part of under 1 KiB waits for the second merge, and so is written four times.

## The options

All but the last were weighed on paper.

| Option | |
|---|---|
| Runs by windows of time, as in Cassandra, each rewritten by itself | It needs no new kind of object. But two merges must then cover 150,000 checkpoints a day, which leaves over 100 runs in a shard. SQL and the markers would have 1.5 million rows. |
| Packs that manifests list | Garbage collection and backups would need no change. SQL would grow with the bytes stored. |
| Moving a pack's live streams in the order of the merge | Every pack spans all names, so that is a GET for each stream, or a buffer for each pack. |
| Marking each dead block, to know how long a pack can wait | A merge that meets a creation and its deletion keeps no row to put the mark in. |
| **Packs that only extents refer to, judged by what is missing** | Chosen. |

An extent carries its pack's size. A pass through the directories adds up the blocks in use, and a pack that they do not fill has dead records. So deletions, trims, expiry, salvage and
splits need no bookkeeping. The extent also carries a time at which all of the pack was alive, which says how long its rewrite can wait.

## The numbers in the policy

R is `--reclaim-within`, 24 hours by default.

- **A pack waits for 14 hours, and the next compaction is then due in 6.** With the 2 hours that a compaction may be put off, that leaves 2 for the work. A pack is first rewritten at an age of 14 to 20 hours.
  The compaction 12 hours later finds its streams expired and spares it again, and the one after that drops it. With compactions every 8 hours, half of all packs would be rewritten twice.
- **Packs that expire within 32 hours have 4 MiB, those within five days 1 MiB, and others 256 KiB.** A large pack that lasts would be rewritten every day. At 256 KiB, the answers alone would cost $8,000 for each write.
- **Only short streams are packed.** A stream of 1 KB/s would leave 10 KB in the pack of each merge, and cost a GET for each when it is replayed or joined.
- **A stream in several parts is joined by the next rewrite of its shard, unless it was written within two minutes and expires soon.** Joining the two parts of each answer would cost over $50,000.

## What it costs a year of devices

The third month of `freshet-lab bench aged --months 3`, in which no stream has a TTL:

| | `--no-packs` | Default |
|---|---|---|
| Write amplification; the goal is 6 | 5.71 | **6.27** |
| Requests; the goal is $1,000 | $2,054 | $2,005 |
| Stream objects | 149 million | 119 million |

So packs make that load miss its first goal: a deletion now rewrites its stream's neighbours, where it used to delete an object.
The second goal is missed without packs too. It was met before [uploads were proved](proving-uploads.md) by listings, which are the likely cause, and were not counted apart.

## Markers

They were to become deltas. With packs, the manifests have a twelfth of the bytes to describe, and markers are 0.4% of what is written. So they stay as they are.

## What failed

- Only the sweep straight after a compaction deleted packs. A move or a split in between left dead records until the daily sweep. An owner now sweeps each shard that it has gained.
- A sweep listed the packs of its shard and of its ancestors. A rebuild that undoes a split leaves packs of the halves, and those kept erased records through a purge. It now lists by hash.
- A purge that met a damaged pack compacted its shard without a pause. It now waits for the damage to clear.
- A backup left out a pack whose streams had all been deleted. By reading, a restored cluster would report that as damage if a merge took the pack's run without the deletion's.
  A backup now copies such a pack, as it does a deleted stream's object: `a_restored_cluster_has_the_packs_of_deleted_streams_that_a_merge_may_still_read`.
- `verify` judged each pack by one shard, and so none from before a split. It now asks all descendants: `verify_reports_the_packs_from_before_a_split_once_neither_half_uses_them`.

## What is still wrong

- **A deletion still rewrites its shard's runs:** the heads, streams of under 1 KiB, and records that have yet to leave. It is shared by all deletions of 6 to 8 hours.
- **A split copies all of a shard's packs,** since neither half can tell what the other has deleted.
- **If streams last for ever and are deleted one by one,** each deletion rewrites 256 KiB and costs a PUT. Once deletions match creations, packs save few PUTs.
- The pass holds about 150 bytes for each pack, and 8 for each gap in one, which `--memory` does not bound. That is 10 MB for a shard of the target, and 60 MB for 100 GB of lasting packs.
  Several passes would not bound it: the new place of every copied block must be kept until the merge comes to its stream, and after a split that is every block.
- `freshet verify` and a salvage take a GET for each packed stream.
- A conversation that has had a session since the last rewrite lies in several runs, and its cold replay takes two GETs for each. Runs are [gathered](gathering-runs.md) only once many replays have paid that.
