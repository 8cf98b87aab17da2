# Bug 149: a closed asyncio worker went on without a lease

**How it showed.** Found by a trial, which attacked the fix of [bug 128](bug-128-kept-worker.md). After `aclose()` inside its loop, a worker left its group but went on reading.
80 of 80 later records went to two workers.

**The cause.** Since that fix each loop has a generator of its own, which `aclose()` did not know.

**The fix.** It closes those too, as the plain client's `close()` does.

**The test** is `test_closing_a_worker_ends_its_loop`.

**The cost.** None.

**A second regression** of bug 128's fix: loops that each took a few changes from one `work()` began at the saved position each time, and so barely advanced. Now they share the filter of repeats, which notes
a change only once the loop has asked for the next. It is forgotten if the group's generation shows that another worker has been given streams in between, as that one [may have gone back](bug-84-filter-outlived-a-share.md).
The test is `test_a_short_loop_over_a_worker_repeats_only_the_last_change_of_the_loop_before`.

**What that left.** A loop's last change comes again, so loops of one change do not advance. Python closes the generator in the same way whether `islice` is done with it or the loop has raised, and a change that has raised must come again.
The old bug passed over a change, and this one only repeats some. `test_loops_of_one_change_over_one_worker_get_through_all_changes` was expected to fail.

**No fix keeps that promise.** We tried to tell the two apart in the generator's finalizer. Under Python 3.11, 3.12 and 3.13 it sees the same bare `GeneratorExit`, with no context, after a loop that has raised and one that has not.
And with `[change] = islice(changes, 1)` it runs before the work on the change has begun. Counting the change as dealt with would bring [bug 128](bug-128-kept-worker.md) back.

**The end of it.** We dropped the promise, with [bug 246](bug-246-work-committed-early.md): a second loop over one `work()` raises, and says to keep its iterator. The filter that loops shared is deleted, with both tests above.
Their successor is `test_a_second_loop_over_a_worker_raises_and_loops_over_its_iterator_get_all_changes`.
