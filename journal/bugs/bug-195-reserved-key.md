# Bug 195: one valid JSON record turned its neighbours into bytes

**How it showed.** Found by a trial, with no fault. A record had an object whose first key was `$serde_json::private::RawValue`. The Rust producer stored it, and then TypeScript and Python got bytes for every record of its page.
Sent as JSON, it was refused with 400, together with the other streams' records of its call. `freshet append` refused it too.

**The cause.** serde_json's `RawValue` refuses that key at any depth, even if it is escaped. Binary appends were checked with `IgnoredAny`, which does not. And a page that does not parse is sent in base64.

**The fix.** `JsonText` keeps a value's text in place of `RawValue`, in requests, responses and the command line. Records that are stored already read correctly.

**The tests** are three with `parser_reserves` in their names, and "a record with a key that the node's parser reserves is like any other" in TypeScript. All fail without the fix.

**The cost.** `JsonText` relies on the name by which serde_json recognises a raw value, which is not public. Every test of JSON records would fail if that changed.
