# Bug 377: under gunicorn's gevent workers, Python's client hangs or fails

**Found by** the review of `72a49042`.

**How it showed.** A client that `--preload` had made hung. A second client in one worker failed.

**The cause.** gevent makes the client's thread a greenlet, and asyncio allows one running loop for each real thread. And a client that was imported before gevent's patching waited on a real queue, which stopped every greenlet.

**The fix.** A tracer of greenlets' switches takes each loop's state along with its greenlet. To do that only around the selector's wait failed, since a loop is also switched out when it starts a thread. The queue's class is looked up when it is used.
A real thread was not used, since it would run the application's token function outside gevent's own thread.

**Its cost.** Under gevent, a call for each switch of greenlets.

**The test** is `test_under_gevent_a_preloaded_client_works_beside_others`.
The review's script `python_client_fails_under_gevent.py` now shows no harm, in a copy whose application sets `sys.modules['trio'] = None` first. httpcore imports trio if that is installed, and the installed one could not be imported after gevent's patching. That breaks any use of httpx.

**An independent trial** of the first fix. With trio hidden, the script shows no harm. With trio installed, three of its four cases fail, as bare httpx does under gevent.
