# Bug 326: a `forkserver` child drops its queued records

**Found by** the review of `72a49042`.

**How it showed.** A child whose module made the client stored none of its records, and exited with 0.

**The cause.** Such a child imports its module before it has a parent process, so the client registered no finalizer. And it runs no `atexit` handler.

**The fix.** The client also registers its last flush when `multiprocessing` begins a child.

**Its cost.** None.

**The test** is `test_every_kind_of_child_flushes_a_client_that_its_module_has_made`.
The review's script `python_forkserver_child_drops_queued_records.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
