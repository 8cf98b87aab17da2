# Bug 523: a deep fork is not restored through a node of 0.2.0

**Found by** a review of the operator's commands.

**How it showed.** `restore --prefix` of a deep fork gets 400 from a node of 0.2.0.

**Cause.** A node of 0.2.0 refuses the request that the newer command sends.

**Closed without a fix.** Nodes of 0.2.0 no longer run beside this release, and the code that cut an import down for them is gone.
`the_deepest_fork_keeps_those_offsets_when_it_is_restored_by_prefix` restores a fork with 64 ancestors after three moves.
