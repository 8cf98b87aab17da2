# Bug 96: a late copy of a prefix's erasure erased newer streams

**How it showed.** Found by a trial, with a proxy that stalled a connection. `freshet erase --prefix` sent its page again, and exited with 0. Records were
then stored under the prefix. The stalled request arrived, and erased them. It is the class of [bug 77](bug-77-late-settings.md).

**The cause.** The request named a prefix, so each copy erased whatever was under it when that copy ran.

**The fix.** The client first asks for the page's streams with their IDs, which changes nothing, and then erases those IDs. No ID is used twice, so that request
can be repeated through a failover, and a late copy finds nothing to do. A node already erased by ID internally: the two halves are now two requests.

**The test** is `the_erasure_of_a_prefix_erases_no_later_stream`, which delivers every request of the call once more.

**Its cost.** A second request for each page, and the page's names cross the network twice. The client needs a node that has `GET /v1/erase`.
`POST /v1/erase?prefix=` stays for older clients and scripts, and is as it was.

**A trial's attempt.** Through kills, stops and pauses of three real nodes, 1,361 erasures of prefixes with forks all succeeded, and erased no later stream.
Nor did late copies of the first page of 5,500 names.
