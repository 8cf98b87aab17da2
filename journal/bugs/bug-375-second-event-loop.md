# Bug 375: in a second `asyncio.run`, `AsyncFreshet` does not store its records

**Found by** the review of `72a49042`.

**How it showed.** A client that was kept between jobs raised `RuntimeError` from each later `flush`, and every second listing failed.

**The cause.** The producers' `asyncio.Event` and the connections belonged to the first loop, but were kept for each process.

**The fix.** Each loop gets its own connections, and an event serves for one waking. A producer's failures and a claim's counters outlive the loop, as they must. A caller's `transport` cannot be copied, so a second loop is refused for it, with advice.

**Its cost.** New connections for each loop. Those of an ended loop are left to the garbage collector.

**The test** is `test_an_async_client_works_in_one_event_loop_after_another`.
The review's script `python_async_client_fails_in_a_second_event_loop.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
