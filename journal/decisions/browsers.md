# What a browser can be made to do

**Status:** in use.

**Problem.** The tests of origins used an HTTP client, which shows what a node sends but not what a
browser makes of it. In Chromium one tenant could read another's stream. It stored HTML, which ran on
the API's origin, and that page fetched the victim's stream with `cache: "force-cache"`. `no-cache` does
not stop that, so no token was needed. And without tokens, any site could list and delete the streams
of a node on its visitor's machine. `testing/browser/attacks.test.js` has each step.

| Hole | Chosen | Not chosen |
|---|---|---|
| Stored pages run | A sandboxing policy on every body, set where a reply gets its body | A list of dangerous types, which `application/json;,text/html` shows to be hard to get right. `Content-Disposition: attachment` would stop people from looking at a stream. |
| The cache ignores the token | `Vary: Authorization`, also when the node checks no tokens, since a proxy may | `no-store`, which gives up revalidation |
| Any origin, without tokens | Only loopback origins; the others get 403, and not just an answer that they cannot read | Refusing their preflights too: the conformance suite sends one from `example.com` and wants a 2xx. It gets one that allows no origin. |
| DNS rebinding | A check of `Host`: `localhost`, any IP address, the node's own names, or `--allow-hosts` | Only loopback addresses: an address cannot be rebound, and nodes in containers are reached by theirs. Checking only browsers: a rebound GET has no `Origin`. |

**Cost.** A node without tokens that is reached under a load balancer's name now needs that name in
`--allow-hosts`. The 403 says so.
