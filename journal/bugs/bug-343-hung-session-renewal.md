# Bug 343: one unanswered renewal of a session stalled appends for 10 s

**How it showed.** Found by the review of `72a49042`, with a proxy that left one `CreateSession` of S3 Express unanswered. Some appends ended `unknown`.

**The cause.** `object_store` renews a session under a lock that every request needs, though the old session is valid for another minute. An earlier fix had only shortened the wait to 10 s.

**The fix.** `express.rs` keeps the sessions and signs the requests itself, which also replaces its redirection of the library's requests. From the age of 180 s, a request starts a renewal in the background,
and goes on with the old session until that is 280 s old. An unanswered request for a session gets another beside it every 500 ms. A refusal is passed on as the answer of the requests that waited.

**The tests** are in `crates/storage/tests/providers/sessions.rs`. The two about hangs fail without the fix. The review's script `hung_session.py` finds no harm. S3 Express itself was not run.

**The cost.** A busy bucket gets a new session every three minutes, and not every four.

**Azure and Google Cloud** had their tokens renewed under the same lock, four or five minutes before they expire. [`tokens.rs`](../../crates/storage/src/store/backend/tokens.rs) now asks the library in the background every 5 s,
and requests use its last token for up to 200 s meanwhile. The test is in `crates/storage/tests/providers/tokens.rs`. Neither provider itself was run.

**A later independent check.** The review's script with two nodes and one hung renewal: no append failed, and the longest took 1.2 s.
