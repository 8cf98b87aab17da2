# Bug 199: a slow follower of a feed got no position for minutes

**How it showed.** Found by a trial, with no fault. A feed with a backlog of 8,000 changes, 50 ms of work for each and tokens of 8 s failed with `unavailable` after over 200 s, on a healthy node.
And a worker that left in good order after 1,073 changes of a backlog had all of them repeated by its successor.

**The cause.** A node sent a position twice a second of its own time, in which it fills the socket's buffers with thousands of changes. Only a new position counts as a feed's progress, and only a position can be saved.

**The fix.** A position also follows each page that brings the changes since the last one to 32 KiB.

**The test** is "a feed's backlog has a position after each large page", which fails without the fix. The trial's feeds now go on for the 300 s of the case.

**The cost.** A busy feed has up to one more position for every 32 KiB.

## A position lost most owners' progress

With eight writers, a feed that was resumed in its backlog repeated up to 36,000 of 200,000 changes. Each owner scans four shards at once, but a position had room for 16 segments, and claimed nothing for the rest.
It may now have 2,048, and 64 KiB of scans' keys. A position that long would outweigh 32 KiB of changes, so the next one waits for four times its size.
The test is `a_feed_that_is_resumed_while_it_catches_up_at_many_owners_repeats_nothing`.

## A position could not point into a page

So a successor repeated all that was done of a page: 1,132 of 1,132 changes in one run. A worker that was restarted within each page never advanced.

| Design | Verdict |
|---|---|
| Smaller polls | Each costs GETs, so a limit that suits a slow worker would starve a fast one. Nor does it help within one WAL batch, since a watermark moves only between batches. |
| A place in the WAL as part of the position | It means nothing once that batch is in a run, 5 s later. |
| **The relay divides the page** | Chosen. Polls and the position's format stay as they are. |

With `limit` in the request, the relay [sorts a page](../../crates/relay/src/feed/page.rs) by shard and name. A beginning of that order is a scan that has got as far as some name, which a position can already say.
Such a scan may claim changes that are still only in the WAL, while a scan reads only runs. Finishing it as it stands would skip the WAL's later names. So the owner cuts the claim back to its runs, and keeps the whole one as a filter on its WAL.

The stride begins at one change, and grows by one for every four that are sent, so even the shortest session advances. The clients' workers ask for 32, and TypeScript and Python feeds that save positions for 256.

**The tests** are `a_position_within_a_page_neither_repeats_nor_misses_a_stream`, and `test_the_successor_of_a_worker_with_a_backlog_repeats_about_a_second_of_its_work`, which was expected to fail. The simulation's readers now leave in the middle of pages too.

**The cost** is a sort of each divided page, and a position for every 32 changes. That has about 40 bytes for each stretch of shards whose progress differs. Neither has been timed.
One stream's changes in a page are not divided, so a busy stream can still be repeated by a page.

**An independent check** resumed feeds of 4,000 streams about 1,300 times each, with limits of 32 to 1,000, while writes went on and one of four nodes was killed.
No record was missed, no page exceeded its limit, and at most 560 changes came twice.
