# Bug 523: a deep fork is not restored through a node of 0.2.0

**Found by** a review of the operator's commands.

**How it showed.** `restore --prefix` of a deep fork gets 400 from a node of 0.2.0.

**Cause.** A node of 0.2.0 refuses the request that the newer command sends.

**Open.** A fix passed its own test, but was left out because the full suite had not run on it. No test shows the bug yet.
