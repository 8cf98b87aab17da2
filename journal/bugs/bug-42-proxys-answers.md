# Bug 42: A proxy's answer passed for a node's

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Behind a proxy that answered 404, `delete()` succeeded in TypeScript and Python, and the stream stayed. Behind a 301,
the npm recipe reported success for the GET that `fetch` had made of its POST.

**Cause.** The clients read meaning into a bare status. So did Rust for forks, and all three took any 200 for a fork's success.

**Fix.** A stream's 404 and 410 carry `Freshet-Outcome: refused`. A 404 without it is retried, as an ingress gives it during a deployment. A batch's result
must be of a kind that nodes give, and a fork's answer must have `Freshet-Stream-Epoch`. Both recipes want `Producer-Epoch` in a success.
The admin commands follow only 307 and 308: after a 301, `cluster purge` read the status of purges as the answer to its order. An order whose answer is lost now exits with 7.

**Tests.** Those with "proxy's answer" in their names in the three clients and the command line, and "neither recipe takes the read that follows a redirect" in `testing/conformance/clients/refusals.js`.

**Cost.** A URL with a wrong path fails only when the patience ends. A proxy must pass the `Freshet-` headers on.

**Attempts to break it.** Redirects and bare statuses were followed through the three clients and both recipes, by reading only, and the original scenarios were run again. Nothing was found.
