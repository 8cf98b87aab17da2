# Bug 824: a call that was cut off in its chunks stayed pending

**Found by** a tester of the clients.

**How it showed.** After a takeover, AG-UI's own client was left to run a call with half of its arguments.

**Cause.** A call counted as cut off only if its `TOOL_CALL_END` was due, and `TOOL_CALL_CHUNK` has none.

**Fix.** Such a call is cut off if its arguments are no whole JSON. Empty ones are whole once another event has followed.
At first any event ended a call's chunks, so a tester's whole calls counted as cut off beside a `RAW` event or a subagent's chunks. The rule is now that of AG-UI's client.

**Cost.** A worker keeps the arguments of such calls until they have a result. A repeat under the same ID is [bug 871](bug-871-repeated-chunks-are-joined.md).

**Test.** `test_a_call_in_chunks_stays_for_the_page_only_if_it_is_whole` and `test_other_events_may_come_between_a_calls_chunks`.
