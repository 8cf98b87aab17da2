# Bug 43: A stored record was reported as not stored

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A node stored an append and died before answering. The retry met `damaged`, which all three clients passed on as "not stored".

**Cause.** Each had a list of the codes that do not end a doubt, and the lists were short. The doubt was also forgotten when an append that had
overtaken its predecessor went again in another call.

**Fix.** Only a success ends a doubt. Even `not_found` or `closed` may be about a later stream of the name. A producer keeps the doubt with the append.
In Rust an erasure whose answer was lost is `UNKNOWN` too.

**Tests.** "A record in doubt is unknown, whatever refuses its retry" in the three clients, and `an_append_that_goes_again_in_another_call_stays_in_doubt`.

**Cost.** Some changes that were truly refused are reported as `unknown`. TypeScript and Python give the last refusal in the message.

**Attempts to break it.** A failed queue reports the doubt of its oldest append alone. By reading, that is enough, since no later one can be stored without it. The original scenario was run again.

The changed `a_refused_retry_does_not_end_a_doubt` is stricter: it keeps its one refusal, and has four more.
