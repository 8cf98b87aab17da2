# Bug 146: nothing noticed the death of a tail link

**How it showed.** Found by a trial, which attacked the fix of [bug 112](bug-112-long-call-closed-its-link.md). New tails had taken a second link during a jam, and that one fell silent.
They were up to 48 s late. The owner also closed a sound tail link after 40 s, as idle.

**The cause.** A tail link was pinged only once. That was enough while it lasted for at most 3 s, but a jam has no limit.

**The fix.** It is pinged in every tick, and given up after 0.6 s without a byte if its peer is well. The jam then brings up another.

**The test** is `a_tail_is_in_time_although_the_link_that_it_took_in_a_jam_falls_silent`, which fails without the fix.

**The cost.** Five pings a second while a tail link exists.
