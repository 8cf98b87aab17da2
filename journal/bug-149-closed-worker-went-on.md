# Bug 149: a closed asyncio worker went on without a lease

**How it showed.** Found by a tester, who attacked the fix of [bug 128](bug-128-kept-worker.md). After `aclose()` inside its loop, a worker left its group but went on reading.
80 of 80 later records went to two workers.

**The cause.** Since that fix each loop has a generator of its own, which `aclose()` did not know.

**The fix.** It closes those too, as the plain client's `close()` does.

**The test** is `test_closing_a_worker_ends_its_loop`.

**The cost.** None.

**What is open.** Bug 128's fix has a second regression. Loops that each take a few changes from one `work()` begin at the saved position each time, and so barely advance.
Python does not tell such a loop from one that has raised, whose change must come again. That fix stays, since the old bug passed over a change, and this one only repeats some.
`test_short_loops_over_one_worker_get_through_all_changes` is expected to fail.
