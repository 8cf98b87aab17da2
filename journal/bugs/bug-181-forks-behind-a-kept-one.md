# Bug 181: an erasure left forks that its token may delete

**How it showed.** Found by a trial. A stream had one fork of another tenant's, and then 20 that the token could delete. An erasure of 200 streams deleted 4 of those, and blamed only the first for the rest.

**The cause.** A pass looks at a few references of each stream, always from the first. So an erasure gave up on a root as soon as one fork had to stay.

**The fix.** It keeps a cursor for each stream with such a fork, and goes on from there until only those that must stay are left.

**The test** is `forks_that_the_client_may_not_delete_hide_no_others_from_an_erasure`.

**The cost.** A field in the peer protocol. The cursors end with the request, so each attempt checks the forks that must stay again, and must get past them within its 10 s.
