# Bug 52: The npm recipe resent for ever, and one bad token ended a client

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** npm's producer never ended once its stream was closed or replaced. One error page from the token function made every later
call of a TypeScript or Python client fail.

**Cause.** The producer takes every 409 for a gap that a batch in flight will fill. The page could not be put in a header, so no node ever refused it.

**Fix.** The wrapper throws for a 409 that names no gap, or one at a batch that had been acknowledged. The clients keep only what has a bearer token's syntax,
and give the function 15 s. Rust already checked its tokens.

**Tests.** "npm's recipe fails once its stream has been closed, or deleted and made again", and "an error page from the token function is not kept" in both clients.

**Cost.** The wrapper keeps a number for each producer and stream. A fixed token that is malformed is refused when the client is made.

**Attempts to break it.** The code was read, and both original scenarios were run again. Nothing was found.
