# Bug 440: a child's thread that first uses a client after its target has returned drops its records

**Found by** an independent attempt to break the clients' fixes.

**How it showed.** The child exited with 0, and the records were not stored.

**The cause.** The last flush is registered at a child's first use of the client. Here Python 3.11 had run the finalizers already, so [bug 422's fix](bug-422-python-exit-drops-late-records.md) never ran.

**The fix.** A thread then takes the finalizer's place. It waits for the others, and flushes.

**Its cost.** None.

**The test** is `test_a_child_flushes_a_client_that_it_first_uses_after_its_target_has_returned`.
