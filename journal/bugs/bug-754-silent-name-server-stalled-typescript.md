# Bug 754: a silent name server stalled the TypeScript client

**Found by** a check of [connecting by name](../decisions/names.md).

**How it showed.** With the first of two name servers silent, 20 calls at once failed.

**Cause.** Node.js looks a name up for each new connection, two at a time, and drops an answer that comes after its timeout.

**Fix.** The client makes one look-up for a name, every 5 s while it is used. While that is slow, it hands its requests to Node.js's own dispatcher with the last answer's first live address, and the name as `Host` and for TLS. So the application's authorities still hold.

**Cost.** That look-up. Nothing changes before Node.js 20.16, with a proxy, or with a replaced `fetch`.

**Test.** `testing/clients/names.py`.
