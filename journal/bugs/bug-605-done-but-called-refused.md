# Bug 605: an erasure or an undo that was done was called refused

**Found by:** the review of `d26fb34c`.

**How it showed.** While a tenant's other clients read slowly, an erasure and an undo with long answers got 429 and `Freshet-Outcome: refused`, though 50 streams had changed.

**Cause.** The answer's memory was asked for after the work. The same held for parked changes. An erasure of a prefix could also be called refused after it had logged and fenced the prefix.

**Fix.** These calls reserve their answers first, and nothing refuses an answer after that. A failure after a prefix's fence is `unknown`.

**Cost.** They now wait for the memory of responses even if their answers would have been tiny, as batch calls do.

**Test:** `a_change_whose_answer_finds_no_memory_is_refused_before_it_is_made`.
