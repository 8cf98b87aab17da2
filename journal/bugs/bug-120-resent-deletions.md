# Bug 120: a deletion that was sent again below the client removed a later stream

**How it showed.** Found by a trial, which killed a node behind HAProxy. curl over HTTP/2 stored one append twice. The TypeScript client in Chromium made one `delete()`,
which succeeded, and removed a stream that had been created meanwhile, with its acknowledged record.

**Cause.** When a node dies, HAProxy resets an HTTP/2 request with `REFUSED_STREAM`, which says that it was not done, and closes a kept-alive connection of HTTP/1.1.
Browsers and curl then send the request again, unknown to their caller. So it was not enough that [the clients](bug-82-late-deletion.md) and [the balancers](bug-41-nginx-resent-a-delete.md) repeat nothing.

**Fix.** A closing, trim or deletion names the stream that it means. All three clients look the stream up, and make the change conditional on the name's
[last deletion](bug-97-late-creations.md). If there is no stream they send nothing, since that condition would also admit the next one. A token that may append, trim or delete may look up.
`deploy/haproxy.cfg` passes HTTP/2 on in `mode tcp`, so a client sees its connection break. The trial found that no setting of `mode http` helps.

**Tests.** `no_closing_trim_or_deletion_harms_a_later_stream`, its like in TypeScript and Python, and "HAProxy never tells a client of HTTP/2 that a request which a node has had was not done".
"A change in doubt stays unknown" now loses the answer last of its three faults, since no deletion is sent for a stream that is gone.

**Cost.** One more round trip, without a write, for each such change. HAProxy balances HTTP/2 by connection, so a client keeps a frozen node until it gives that connection up.
Those requests get no `X-Forwarded-Proto`, so where HAProxy ends TLS, a create's `Location` begins with `http`.

**What no server can prevent.** A browser that sends the protocol's own POST without producer headers, or its DELETE, twice has made two requests that look like any other two.

**The trial's cases** now store the append once and keep the later stream, in three runs each with curl and with Chromium.

**Attempts to break it.** With a relay killed behind the new `haproxy.cfg`, a trial's curl over HTTP/2 repeated nothing in 9 runs. Chromium's `delete()` spared the new stream in 2 of 2 runs, where the old client and settings removed it in both.

**Without the fix,** a review saw `no_closing_trim_or_deletion_harms_a_later_stream` fail.
