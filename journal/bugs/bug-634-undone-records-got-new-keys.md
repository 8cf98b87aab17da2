# Bug 634: a restored and then undone stream's records got new keys

**Found by** the review of `d26fb34c`.

**How it showed.** A consumer that drops repeats by their keys sent each mail twice.

**Cause.** The feed asked for the stream's originals while it was deleted, got none, and remembered that by ID.

**Fix.** The owner also answers from a kept stream. Only a stream that can never come back has no answer. So records that come while their stream is kept have their right keys too.

**Cost.** None.

**Test.** `a_restored_streams_records_have_the_same_keys_in_its_next_life`.
