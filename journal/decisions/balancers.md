# Balancers

**Status:** in use.

**The aim:** behind each shipped balancer, whatever happens to one node, another serves its writers and live readers within 10 s.
The review of `68a9f1c4` showed five ways to miss that: bugs 543, 544, 552, 553 and 554.

## The result

`testing/clients/balancer-faults.test.js` has three nodes with tokens, and plain clients that keep their connections and have no timeouts, beside the TypeScript client.
Each cell is the longest time between two services of any client, in seconds, of which 0.4 is the client's own pause. The files of 0.3.0 ran once, and the new ones two to four times, on a busy machine.
With the door, nine more runs each of the pause and the cut had no wait over 8.3 s.

| | Kill | Pause | Cut | Stop |
|---|---|---|---|---|
| HAProxy, before | 1.1 | Over 13 | Over 13 | 1.4 |
| HAProxy | 1.0 to 1.6 | 6.1 to 6.5 | 2.8 to 5.7 | 1.2 to 1.4 |
| nginx, before | 1.1 | Over 13 | Over 13 | 1.4 |
| nginx | 1.0 to 1.6 | 7.8 to 8.1 | 7.3 to 7.8 | 1.3 to 1.4 |
| A balancer of connections, before | 2.3 | | Over 13 | 1.3, with failed appends |
| A balancer of connections | 2.2 to 2.7 | Not promised | 7.9 to 8.0 | 1.3, with none |

The column for a cut before has the flaw of the last section too. The review's scripts show that harm without it.

## nginx has no health checks

| Option | Verdict |
|---|---|
| Count a 503 as a failure | nginx does not count one for a POST, and a healthy node gives 503 while a shard fails over. Not built. |
| Passive checks with short timeouts | After each `fail_timeout` a real request is the trial, and a plain append then fails. Not built. |
| An unready node closes its port | It does nothing for a frozen node, and takes away the 503 that says why. Not built. |
| `/ready` on the clients' port | It would spare the second list of nodes. It needs the router, which was being replaced. Worth doing later. |
| **`auth_request` to `/ready`, cached** | Chosen. Two upstreams hash one random lot to the same node, so connections are still kept. |

It gives up `least_conn`, so a slow node keeps its share. That rule was also what sent everything to the failed node.

At 3,125 appends a second through one worker, alternating with the old file:

| | Acknowledgement p99, ms | nginx's CPU, s | Connections closed a second |
|---|---|---|---|
| The old file, ten runs | 183 to 292 | 5.1 to 6.3 | 1,263 to 1,384 |
| The cache on a busy disk | 603; 1,240; 6,328 | 7.4 to 8.8 | 0 to 458 |
| In memory | 186; 366; 697 | 6.1 to 7.4 | 0 |
| And `proxy_cache_use_stale updating` (`a876a7eb`), with 16 kept connections for checks, and not 4 | 192; 198; 201; 210 | 6.8 to 7.4 | 0 |
| **In memory, with 64 kept connections** | 192; 216; 220 | 7.3 to 7.9 | 0 |

The first version passed every fault test, and only the benchmark showed its cost. All lots expire in the same second, and each check then needed a new connection.
Using stale results was a wrong cure, which the table caught: while one request checked a frozen node, others took a result from before the pause, and a producer's retry waited a second time.

The checks first had a timeout of 1 s, and reads of 7 s. A writer then waited 8.8 s, and two unlucky lots would have passed 10. With 0.3 and 6.5 s, even eight do not.

**Live reads at a frozen node** end only by nginx's read timeout, so a quiet one must speak every 5 s. For all clients, that would triple the long-polls of idle tails.
So nginx asks for it, with `X-Max-Silence`. A `Freshet-` name was tried first, but nodes refuse those that they do not know.

## HAProxy

`on-marked-down shutdown-sessions` frees a frozen node's clients. It would also break the appends of a node that is stopping. HAProxy tells those apart only by a 404, hence `/ready?leaving=404`.

## The node

- **An unready node dismisses its connections,** each every 2 s, by the call that relief already had. Closing after every response would cost a handshake for each request that a balancer still sends.
- **`--stop-delay`** keeps the port open after the handover. To end it early once requests cease would lose the requests of a quiet cluster.
  To learn it from the checks' rhythm fails where several checkers take turns. So it is a time, which applies by default only where a remote balancer may be watching. It replaces the chart's `preStop`.

| Checked in documents | Default | Freshet |
|---|---|---|
| Envoy: a whole response; an idle connection | 15 s; 1 h | A long-poll takes 12 s, and an idle connection stays for 3,690 s. |
| Google: a whole response; an idle connection to a backend | 30 s; 600 s | The same |
| AWS: checks | Two failures, 30 s apart | A stop waits 65 s. |
| nginx: a silent response; an idle upstream connection | 60 s; 60 s | SSE speaks every 25 s. |

nginx's figures came from quotations of its manual. HAProxy has no default timeouts. No Envoy and no cloud's balancer was run.

## The review's scripts

All of part 2 gave no harm, except bug 554's, which waits for over 600 s and was not run. Three were mended in a copy: the nginx rigs replace the admin addresses and the cache's folder too,
bug 553's gives its nodes on loopback the default delay of 65 s, and bug 550's takes a refusal at once as right.

## A cut that leaked

One run of the table in about twenty failed: the cut-off node never took itself for isolated. Stalls of the database, the store and the nodes did not explain it.
Its probes were being answered. The harness knows a peer's connection by its epoch, which it asked only of that node. A node that has rejoined, is cut off and wants tokens answers after 2 s, which was the harness's timeout.
So a probe that it had let through stayed uncut, while new links waited. The harness now learns epochs from any node's map.

That shows a fault that the node does not handle: if its probes pass and its links never do, it keeps its live reads. No real network is known to do that.
