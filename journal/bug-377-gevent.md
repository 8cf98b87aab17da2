# Bug 377: under gunicorn's gevent workers, Python's client hangs or fails

**Found by** the review of `72a49042`.

**How it showed.** A client that `--preload` had made hung. A second client in one worker failed.

**The cause.** gevent makes the client's thread a greenlet, and asyncio allows one running loop for each real thread. And a client that was imported before gevent's patching waited on a real queue, which stopped every greenlet.

**The fix.** The loop gives up its hold on the thread while it waits in its selector, which is when other greenlets run. The queue's class is looked up when it is used.
A real thread was not used, since it would run the application's token function outside gevent's own thread.

**Its cost.** A few cheap calls for each turn of the loop.

**The test** is `test_under_gevent_a_preloaded_client_works_beside_others`.
