# Bug 492: a chat's retention brought back what an edit had dropped

**Found by** an independent test of the clients.

**How it showed.** Once the first version of an edited question had expired, the messages behind it were in the history again.

**Cause.** An edit dropped all behind its message's place, and an expired message has no place.

**Fix.** An edit or a regeneration [names what it drops](bug-481-failed-request-dropped-later-turns.md). To drop everything instead would be wrong for the retry of a question that was never stored.

**What it cannot mend.** An edit that 0.2.0 has stored names nothing.

**Cost.** Before an edit or a regeneration, the transport reads the history back to that message, since its page may have messages from elsewhere.

**Test.** "what an edit has dropped stays away once the question's first version is gone". The finder's script shows no harm.
