# Bug 422: Python drops records that are queued late in an exit

**Found by** an independent test of the clients.

**How it showed.** A child of `multiprocessing` lost the records of a thread that outlasted its target. An exit handler that made its own client lost all. Both exited with 0.

**The cause.** Python 3.11 runs a child's finalizers before it waits for its threads. And Python calls no exit handler that another has registered.

**The fix.** The child's last flush first waits for the threads, as newer Pythons do by themselves. A client that is made during the exit is flushed when Python drops its unused handler, which it does once the others have run.

**Its cost.** It relies on `threading._shutdown`, which is private.

**The test** is `test_a_child_flushes_the_records_of_a_thread_that_outlasts_its_target`, with the one after it.
The finder's script now shows no harm.

**An independent trial** of the first fix. The script shows no harm. A child's thread that first used a client after its target had returned still lost records (440), which is mended.
