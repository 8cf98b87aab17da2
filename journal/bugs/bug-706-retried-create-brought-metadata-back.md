# Bug 706: a retried `create` brought erased metadata back

**Found by** a tester of the clients.

**How it showed.** A create's answer was lost, and the stream was erased before the retry. The retry made it again, with its title.

**Cause.** A create took the newer deletion from `deleted_since` even in doubt. [That was harmless](bug-399-fork-retry-undoes-an-erasure.md) before creates had metadata.

**Fix.** In all three clients, a create with metadata then ends as `unknown`. The TypeScript and Python clients look its name up first, so that an old deletion is not mistaken for one.

**Cost.** That look-up.

**Test.** The shared case `a creation whose answer is lost brings no erased metadata back`.
