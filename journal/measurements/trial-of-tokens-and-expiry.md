# An independent trial of the tokens' lease and of expiry

It tried the fixes of bugs [535](../bugs/bug-535-revoked-token-at-a-cut-off-node.md), 515, 522, 532, [530 and 531](../bugs/bug-530-clients-that-are-kept-away.md) on real processes, beside release 0.3.0.
Both were development builds, on four cores of a busy machine. Each figure is from one run, so only large differences mean anything.

## What it found

| Found | 0.3.0 | Then | Now |
|---|---|---|---|
| A revocation ended a response cleanly within an event of 25 MB. | The whole event | 2.4 MB, and a clean end | Another trial found it too, and `b74c742a` fixed it. |
| An unsigned token that names the provider and an unknown key, sent every 3 s, stopped all expiry. | A TTL of 3 s took 3 s. | Still there after 25 s | Such a 503 is an outage only while fetches of the keys fail. |
| While the settings' owner was silent, each request to an idle node waited for it. | 0.07 s | 0.6 s | Only the first renewal waits 0.5 s, and later ones 20 ms: 0.1 s in all. |
| A port without memory or files for a connection left clients in the kernel's backlog, and their streams expired. | A TTL of 5 s ended in 8 s without files. | The same | That wait is an outage, and the stream is kept. |

A waiting reader over HTTP/1.1 had also grown from 6,400 bytes to 8,148, over its test's limit of 8,000. One watch of its token in place of two brings it to between 7,100 and 7,600. The rest of the growth has not been traced.

The first renewal still waits 0.5 s. If beacons were always asked at once, one could answer a woken node before the log does, and a revocation by a node of 0.3.0 is in no beacon.

## What is left

- **A short TTL can end before its owner has noticed a silent node.** Clients read each second at a relay, which was then paused for 12 s. If somebody asked for the streams at their owner meanwhile, those with a TTL of 2 to 6 s were lost, and those of 7 s or more were kept.
  If nobody asked, all were kept. 0.3.0 lost all, up to the longest of 10 s, in both cases. So a TTL must be 6 s longer than its client's pauses.
  To close that, an owner would have to hear from every node *after* a lapse before it says 404. Every expiry would then be a heartbeat late. [That has since been done](../decisions/judging-a-ttl-in-the-past.md).
- **One tenant at its limit can stop all expiry.** Its stream needs only a TTL that is shorter than its `Retry-After` and 2 s. With a TTL of 2 s, another tenant's TTL of 3 s had not ended after 25 s. With no TTL it ended on time.
  Repeated renewals would mend this case, at the risk of that stream, but not the refused batch of over 1,000 streams. That takes outages by tenant.
- **A cut link and any revocation lock one node's clients out** until the link heals. 0.3.0 served them, and the revoked token too. Their streams, with a TTL of 8 s, outlasted 12 s of that.
- **s-5 with an identity provider.** A subscription of 0.1.0 and one of the provider both store no key, and nothing stored tells them apart. To pause both would stop every provider's subscriptions at the upgrade.

## What held

Three writers and two relays served appends, reads and events of streams with a TTL of 8 s. One relay was idle between its requests. Each fault lasted 12 to 14 s.
Every acknowledged append was read back, the events had each record once, a revoked token always got 401, and an abandoned stream expired.

| Fault | Against 0.3.0 |
|---|---|
| The settings' owner is killed, stopped in order, or paused; its shard is moved | No 503 at a busy node, and the slowest request under 0.5 s |
| The relays are cut from that owner | Both releases give a few reads at `offset=now` a 503. |
| The database is silent, alone or with that owner killed, paused or cut | No 503 |
| The store is silent | Appends and the reads that renew a TTL wait 9.6 s in both. Other reads go on, also with that owner killed. |
| Nodes of both releases, with that owner killed, or paused without the database | No 503 |
| The clients' node or the streams' owner is paused | Not compared. No stream expired. |
| The settings' shard or a beacon's is stopped by a lost WAL, and then resumed | Tokens are judged as before, in 20 ms. `revoke` fails until the shard is back. |
| Another tenant floods an owner or a relay, with and without refusals | No 503, and the slowest append 0.24 s against 0.26 s |

A first rig carried all links and the database through slow proxies. In one run those ran out of files and took the database from all nodes. Two runs before it failed at the last read, with a status that was not recorded. All were repeated with a lighter rig.

The lease makes no request to the store. In 10 s, three nodes made these:

| Load | GETs, 0.3.0 | GETs, now | PUTs, 0.3.0 | PUTs, now |
|---|---|---|---|---|
| None | 56 | 54 | 0 | 2 markers, which did not recur |
| Probes of `/ready` | 64 | 62 | 0 | 0 |
| 25 reads a second | 60 | 60 | 0 | 0 |
| Appends, 171 and 180 | 559 | 591 | 791 | 845 |

## The tests

The tests of 522, 532 and s-5 fail with the executable of 0.3.0. That of 515 runs in one process, so its requests were made by hand: after a pause of 3 s, 0.3.0 creates the streams, and this build answers 503.

| Replaced in | Verdict |
|---|---|
| `0ec59c63` | Right. The old test demanded what bug 535 forbids. The new one also demands readiness, and the case of one writer keeps its own test. |
| `fde88e43` | Stricter, though three rounds and not four now draw their first fault evenly. |
| `6b069c55` | As strict. It still demands 409, and now meets the beacons. |
| `18da17c3` | Right. The old cut demanded bug 531. The commit also deletes a source file, which belongs to the next. |
| `0013de42` | The same assertions, but for a weaker promise. The old tests were not wrong by themselves: they contradicted bug 520's. A machine that boots with its clock ahead now deletes a stream with a fixed expiry early. |
| `dc429d3a` | As strict in its times and assertion. An owner whose only peer dies while the database is down now answers 503, and this test no longer covers that. |
| `3ad282d3` | Right. It demands the pause, and the old state after the `PUT`. |
| `f2188b3e` | It changed the seeds of `clients_that_obey_find_their_streams_after_any_faults_of_their_node`, without saying so. The six earlier seeds pass too, so that hid nothing. |
