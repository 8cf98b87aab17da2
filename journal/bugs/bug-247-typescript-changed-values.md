# Bug 247: TypeScript rounded 64-bit numbers, and stored half an emoji as U+FFFD

**The cause.** `JSON.parse`, `JSON.stringify` and `TextEncoder` change what they cannot hold: also `NaN` to `null`, and a `Map` to `{}`.

**The fix.** An integer beyond 2^53 is a `bigint` both ways, and the rest is refused. `appendAll` carries half a character over to the next string. Chats keep the SDK's own rules, since it cannot post a `bigint`.

Refusing such a number on reading would let one record stop every reader. Giving a `bigint` only where a `number` prints differently would give one field two types.
Node.js 20 has no `JSON.rawJSON`, and the client has no dependencies, so the number passes through the built-in functions as a marked string. A pattern first tells whether a text needs that.

**The cost,** in µs for a record of 240 bytes, as the best of five runs on a busy machine:

| | Before | Now |
|---|---|---|
| Writing | 0.9 | 1.5, or 3.4 if it has a `null` |
| Reading | 0.5 | 0.6, or 4.8 if its page has a long integer |

**The tests** are "numbers come back exactly…" and "text that is cut inside a character…". Decimals are still read as doubles, in Python too.

A later trial found more of this kind. A nested `Error`, `ArrayBuffer`, `RegExp` or `Promise` was stored as `{}`, and an invalid `Date` as `null`. The client now refuses those, and any other object
of a built-in kind that has no keys of its own.
