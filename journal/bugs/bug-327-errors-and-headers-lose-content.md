# Bug 327: TypeScript stores an `Error` without its message, and drops headers

**Found by** the review of `72a49042`.

**How it showed.** An `Error` with a `code` was stored as only that code. Headers that were a `Map` or a `Headers` were dropped. Both were acknowledged.

**The cause.** A value got a closer look only if its JSON had a `null` or a `{}`. Headers were read with `Object.entries`.

**The fix.** Any value with a part that has a class gets the closer look, which refuses an `Error` unless that has a `toJSON`. Headers must be a plain object.

**Its cost.** A walk over each value. A value with a `Date` or another class is serialised twice.

**The test** is "an error with properties, and headers that are no plain object, are refused".
The review's script `typescript_stores_errors_and_headers_without_their_content.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
