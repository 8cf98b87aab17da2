# Bug 371: under Next.js 14, every read repeats its first answer

**Found by** the review of `72a49042`.

**How it showed.** A page or a GET route showed a stream as it was at its first read, even after its erasure. A second `delete` of a name succeeded without being sent.

**The cause.** Next.js replaces `fetch`, and keeps each answer, those to POSTs included, unless the request says `cache: "no-store"`. It ignores the node's `Cache-Control`.

**The fix.** The client says so, except where the option does harm: in browsers and React Native, which heed `Cache-Control`, and where `Request` refuses it.
When Next.js meets the option while it renders ahead of time, it throws from `fetch`. The client passes that on at once, since it would otherwise retry for a minute and hold the build up.

**Its cost.** Next.js renders a page that uses the client for each request.

**The test** is in `clients/typescript/test/frameworks.test.js`.
The review's script `nextjs_cache_gives_stale_reads.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
