# Bug 507: after an erasure, a denial let an approval run its tool again

**Found by** an independent test of the chat's fixes.

**How it showed.** A stale tab denied one call of an erased answer, which stored that answer anew. Its approval of the other call then ran a tool twice.

**Cause.** The fix of [bug 494](bug-494-approval-after-the-chat-was-gone.md) asked only whether the chat has the answer.

**Fix.** An approval needs the turn in which its answer began. A stale tab can still post what it shows, as any client can.

**Test.** "nor does it once a denial has stored its answer again" in `chat-agreement.test.js`, which fails without the fix. The finder's script shows no harm.
