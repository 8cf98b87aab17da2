# Bug 461: a feed with a slow reader gave up without a retry

**Found by** an independent test of the connectors.

**How it showed.** A connection broke twice within one page of changes. The reader had 600 new changes in between, and yet the feed failed at the second break, on a healthy node.

**Cause.** Only a new position renewed a feed's patience, and a page of thousands of changes has none inside.

**Fix.** In TypeScript and Python, any change that is no repeat renews it too. Rust's feed keeps no record of repeats, so it counts a response that gets further behind its position than any before.

**Cost.** One more look into the filter of repeats for each change.

**Test.** "A feed that gets further between two failures has its patience anew", in all three clients. The finder's script shows no harm.
