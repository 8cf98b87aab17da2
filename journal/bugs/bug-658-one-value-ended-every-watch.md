# Bug 658: one valid value ended every `watch` of its prefix

**Found by** the review of `d26fb34c`.

**How it showed.** A last record of `1e999`, or a very deep one, ended the TypeScript and Python clients' views. In Python a long number changed another stream's metadata. A deep record ended all of a client's `follow` loops.

**Cause.** Parsed values were encoded again by the strict encoder, or copied by recursion. Python's fallback parser used a number as its placeholder, which metadata can have too.

**Fix.** A view keeps each stream as the node's own text, compares that, and parses it for each copy. Followers' copies are made without recursion. The placeholder is `NaN`, which no JSON has.

**Cost.** Each line of a view is scanned once more.

**Test.** The shared case `no value of one stream upsets the others in a view`, and `followers of one stream each get their own copy of a deep record` in `follow.test.js`.
