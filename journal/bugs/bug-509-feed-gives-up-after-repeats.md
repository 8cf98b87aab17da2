# Bug 509: a feed gave up after a time in which it got only repeats

**Found by** an independent test of the clients.

**How it showed.** `freshet feed` lost its connection, got only records that it had had already for its whole patience, and exited with 6 at the next break.

**Cause.** Patience is renewed only when a feed gets further than before.

**Ruled out.** That is the rule that keeps a feed from repeating itself for ever. The command fails loudly, and a new run goes on from its position. Its message, "no node answered", is true only of the last request.

**Test.** None, since nothing has changed.
