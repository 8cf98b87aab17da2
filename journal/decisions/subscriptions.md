# Subscriptions

**Status:** in use.

**The problem.** Six of the protocol's 338 conformance tests are for subscriptions, and were switched off. The protocol describes one
object for each subscription, which hears of every matching append and keeps a cursor for every matching stream. Here an append
must do nothing for it, any node may get its requests, and a pattern may match millions of streams.

The options below were weighed and not built, and nothing here has been measured under load.

**State.** A subscription is a stream whose last record is its whole state, and a change is an append with `if_next`. A log of
commands with snapshots, as a feed's group has, would write less, but every request would replay it. SQL would put wakes
behind the database, which appends outlive. `if_next` does not notice that a stream has been deleted and created again, so the
stream's content type has a random number in it.

**Cursors.** A cursor for each matching stream has no bound, and refusing patterns beyond some size would make `orders/*` fail one day.
So the state has one feed position, and at most 256 links. A link with nothing pending can be dropped, because the stream's next
change says where its new records begin. When all links are pending, the feed waits. There are two costs. The feed must carry
records that nobody reads, since only then does a change have a `first`. And when the feed repeats a change whose link has been dropped,
the worker is woken for it again.

Streams that are named one by one are polled. One feed for them all could need the empty prefix, and a tail cannot wait for a stream
to be created.

**Who delivers.** Rendezvous hashing would spread subscriptions evenly, but every node would have to follow a registry, even in a cluster
that has none. Instead the state names its dispatcher, which is first the node that got the `PUT`. When a node leaves, the coordinator
looks for one marker stream, and only if that exists does it list the subscriptions and take over the orphans. After a rolling
restart they are therefore on few nodes, which is why a cluster has at most 256. Repeating a `PUT` moves one.

**Keys.** The signing key and the key for wakes' tokens are derived from the secret that the nodes already share. In a stream, any token
that may read everything could have read them. The price is that there is no rotation, except by rebuilding the database.

**Private addresses.** Checking a URL when it is given is not enough, since a name's address can change. The HTTP client has a resolver
that drops private addresses, and addresses in the URL itself, which no resolver sees, are checked before each request.
