# Bug 871: a successor's repeat of a call in chunks can be joined to its predecessor's

**Open.** It is what is left of [bug 824](bug-824-cut-off-chunks-stayed-pending.md).

**Found by** the author of that fix.

**How it shows.** A worker's last event is a `TOOL_CALL_CHUNK`, and the first that its successor stores begins that call again under the same ID. If the first call was whole, the page has one call with its arguments twice. If it was cut off, the call gets an error, though the repeat is whole.
With a message or a step's start between the two, or with `TOOL_CALL_START`, the page has the repeat's arguments alone.

**Cause.** Only another event ends a call's chunks, and a takeover stores none for them.

**No fix was tried.** A takeover would have to store an event that no worker has given, such as a `CUSTOM` one, for the agent and for each subagent with a call open.

**Test.** `test_a_successor_may_begin_with_its_predecessors_last_call_in_chunks` is expected to fail.
