# Bug 711: a group's commit that had been stored was called refused

**Found by:** reading, in the search for more of [bug 605's](bug-605-done-but-called-refused.md) kind.

**How it showed.** With a store that took a commit's record and did not answer, the commit got 503 and `Freshet-Outcome: refused`.

**Cause.** Since a commit may be repeated, its unknown outcome was turned into a plain refusal. The refusal of the read that follows the append was passed on too. Changes of parked ones did the same.

**Fix.** Those calls say `unknown` for any failure that can pass.

**Cost.** They get 503 where an overload gave them 429, even if nothing was stored. Freshet's clients repeat them either way.

**Test:** `a_commit_that_may_have_been_stored_is_not_called_refused`.
