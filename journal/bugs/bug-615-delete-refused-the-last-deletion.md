# Bug 615: `DELETE` refused `Freshet-Last-Deletion`

**Found by:** the review of `d26fb34c`.

**How it showed.** The manual prescribes that header for every change, and a deletion or trim with it got 400.

**Cause.** Each method had its own list of conditions.

**Fix.** One list serves all methods of a stream, and a `DELETE` heeds it. It costs nothing.

**Test:** `a_deletion_and_a_trim_take_the_last_deletion`.
