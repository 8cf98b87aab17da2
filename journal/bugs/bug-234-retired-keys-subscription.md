# Bug 234: a retired key's subscription went on telling its webhook

**The cause.** A subscription recorded its creator's subject and `iat`, but not the key.

**The fix.** It records the key's thumbprint, and is paused as for a revocation while the dispatching node does not trust that key. A `kid` was not used, since an operator
may give a new key the old one's `kid`. A `PUT` by the same subject moves a running subscription to the new key, so a planned rotation pauses nothing.

**What was left out.** An identity provider drops its keys every few weeks, without the operator. Pausing for that would stop every subscription each time, so only a revocation
ends those. A subscription of an earlier release has no key until its `PUT` is repeated.

**The test** is `a_retired_key_pauses_its_subscriptions_unless_their_creator_has_moved_them`. The fix costs no request.

**An independent check.** 0.1.0 made three subscriptions. After the upgrade and the key's retirement, the one whose `PUT` had been repeated with the old key paused, and the one that had moved to a new key went on. So did the untouched one, which has no recorded key: hence the changelog's upgrade step.
