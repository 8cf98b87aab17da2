# Bug 196: a token function that gave nothing for a moment ended tails and producers

**How it showed.** Found by a trial, which attacked the fix of [bug 52](bug-52-endless-409-and-bad-token.md). The token's endpoint answered 500 for 2 s, with an empty body or one word. TypeScript and Python failed at once with `unauthorized`.

**The cause.** Both pass for a bearer token, and three renewals followed each other without a pause.

**The fix.** If the last of them is refused too, and has not the shape of a JWT, the function counts as having failed, and the call is retried.
Refusing such tokens beforehand would break a function that gives none for a cluster that needs none, or gives a proxy's. Rust has no token function.

**The tests** are "a token function that gives nothing or a word for a while is retried", in both clients. Both fail without the fix.

**The cost.** A function that never gives a token fails its call only after the patience, with `unavailable`. Each attempt calls it up to four times.
