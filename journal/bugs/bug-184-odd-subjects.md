# Bug 184: some subjects could not be suspended or revoked

**How it showed.** A trial suspended a subject with a tab in it. The command succeeded, and suspended the subject without the tab.
For `.`, `..`, `*` and subjects of over 256 bytes it failed, although their tokens worked.

**The cause.** The subject was a segment of a URL's path, from which the URL library drops tabs, line breaks and dot segments.
And the settings took fewer subjects than tokens did.

**The fix.** The commands send the subject in the query, since escaping does not keep a dot segment. The settings take a subject as long as a token.
With `--tenants`, a token whose subject is `*` is refused. To let `tenant revoke '*'` succeed instead would have passed for a revocation of all.

The only other free text that the command line and the clients put into paths is streams' names, which have no control characters or dot segments.

**The test** is `every_subject_that_a_node_accepts_can_be_suspended_and_revoked`, which fails without the fix.

**The cost.** The commands need upgraded nodes. The old routes stay. 100,000 subjects of the greatest length would take 400 MB on each node.
