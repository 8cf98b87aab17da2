# Bug 259: the clients failed in serverless runtimes, and behind a proxy without HTTP/2

**Serverless runtimes** refuse random numbers at start-up, so a dispatcher now draws its ID at its first append. They also drop a request's timers and calls when it ends, which leaves other requests' records waiting.
So the manual asks for a producer in each request, and in Cloudflare Workers and Vercel's edge runtime [producers share no dispatcher](bug-233-producer-left-a-hole.md).
That was not enough. In workerd, 259 of 300 simultaneous requests to one client failed, since they waited for each other's turn. So calls there share no turns and no pending token, and all 300 succeed.
A producer that requests share starts, but still hangs there: 40 of 40 requests failed. Vercel's runtime was not tried.

**The command line** spoke only HTTP/2, and blamed TLS when a proxy hung up. `deploy/nginx.conf` is such a proxy. A better message would have left it unusable, so the Rust client now falls back to HTTP/1.1.
It does so only if an address has never answered, and answers HTTP/2's preface with text. Trying HTTP/1.1 after any failure could leave a sound node on the slower protocol for good.

**The tests** are "in a serverless runtime a producer draws nothing at start-up…" and "the command line works through nginx without HTTP/2", with and without TLS.

**The cost.** Two more connections at the start behind such a proxy, and one for each open request. A frozen node is noticed there after 15 s, not 2.25.

**An independent check.** `freshet append` stored each record once through nginx with a keep-alive of 30 ms, and through an HTTP/1.1 proxy that lost a quarter of the requests or answers. `tail`, `export` and `create --fork-of` worked through that nginx too.
