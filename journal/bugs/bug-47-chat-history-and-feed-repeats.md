# Bug 47: A chat lost turns, and a feed repeated a reused name

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Of three turns whose answers had no `start` chunk, a reload showed the first question with the last answer. After a broken
connection, a feed gave the records of a name's old and new stream twice.

**Cause.** Such answers all had the empty ID, and a repeated ID means a regeneration. The feeds' filter kept one stream for each name.

**Fix.** `storeAnswer` begins every answer with a `start` that has an ID, and `loadMessages` gives one to answers that were stored without. The filter
is keyed by name and ID. Rust's feed has no filter, and the export's was keyed by ID already.

**Tests.** "Answers without a start chunk are all there after a reload", and "a feed repeats nothing of a name that has been used twice" in TypeScript and Python.

**Cost.** One more record for such an answer.

**Attempts to break it.** The TypeScript code was read, and both original scenarios were run again. Nothing was found.
