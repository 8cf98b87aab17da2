# Bug 775: a keyed append with a small number in its metadata got `key_reused` from the other client

**Found by** a tester of the chats' fixes.

**How it showed.** `meta: {cost: 0.00002}` could not be repeated across Python and TypeScript.

**Cause.** A key's digest covers the metadata, and the fix of [bug 663](bug-663-key-was-refused-from-the-other-client.md) respelt only the records.

**Fix.** The repeat respells the metadata too.

**Cost.** None.

**Test.** The shared case `a key matches its repeat in either client's spelling of the metadata`.
