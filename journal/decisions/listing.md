# Listing, and retention by age

**Status:** in use.

Both need to know something of streams that nobody has touched, and neither may cost an append.

## Listing

Names hash to shards, so every prefix is spread over all of them.

| Option | |
|---|---|
| An index of names, in SQL or in shards of its own | A page is one look-up, but each create and delete commits in two places, and SQL grows with the streams. Not built. |
| Runs, and the heads in memory | Those are in hash tables, up to a quarter of the node's memory, under the locks that appends take, and they include what is not durable. Not built. |
| **Runs, and the durable log** | Just what a recovery reads. The log since the last checkpoint is about 32 MiB at most while the database is up, immutable, and behind no stream's lock. |

A relay asks each owner once, 64 at a time, for ranges of hashes, and asks again for those that
were not answered. It keeps count in hashes, so splits and moves need no case of their own. An owner
works on two listings at once, on the bulk threads, and confirms its ownership as for any read.

Each run gives at most twice its fair part of the page and 128 rows more ([now 16](growth.md#a-listing)), tombstones included, and
says how far it got. A sum is complete as far as all its parts are, and that name is the cursor. It
can be a deleted stream's, so a token must cover the whole prefix: filtering a page would leak.

A stream that seems to have expired is inspected before it is left out. Hiding it by the clock would
lose one that a tail keeps alive, and let a node with a slower clock bring one back.

The cost on the path of an append is one allocation for each batch, to share it with listings.

Three nodes of four threads in a development build, on a shared machine, with 1,000,000 streams in
45 shards and 204 runs, and the directories in memory:

| | p50, ms | p99, ms |
|---|---|---|
| A page of 1,000, on two walks through all (33 s and 31 s; every page full) | 31, 29 | 72, 51 |
| A prefix with 10 streams | 6 | 16 |
| Appends from 16 writers, three times | 93, 92, 99 | 209, 169, 168 |
| The same beside 110 pages a second, asked for by the same process | 100, 97, 102 | 169, 169, 169 |

**What was bad about it.** However narrow the prefix, a page read a directory block of every run of
every shard, since filters knew only whole names. They now [hold prefixes too](listing-by-stems.md).

The simulation counts a page as an inspection of each stream in its range. Of 2,000 seeds, 1,286
fail if the log is left out, and 2 if the ownership check is.

## Retention

A trim needs a record's number, and a retention gives a time. The runs can translate, but that is a
GET before a read may be decided. Leaving it all to merges would show old records for hours.

So a head keeps *cohorts*: the first number of each sixteenth of the retention, and when it is due.
A write says whether it opens one, so that stretches of the log add up without knowing the settings.
The trim is then a pure rule, logged before any op as expiry is, and a table's earliest due time
brings on the merge that finds untouched streams. A record is shown for up to a sixteenth too long.

Every stream pays for this: a byte in each log entry, two in a stored head, and 32 in one in memory.
