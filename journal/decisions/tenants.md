# Tenants: rights, identity providers, limits and usage

**Status:** in use.

## The problem

A token that could append could also delete, and could fence any other writer by naming its producer ID. One leaked token could be
ended only by retiring the key of all. A team with an identity provider had to run a second service to mint tokens. And nothing
limited or counted what a customer used.

## Producer IDs

| Option | Why not |
|---|---|
| A producer's state records its subject, and another is refused | A new field in every head and WAL entry, for all users. And whoever names an ID first keeps its owner out. |
| Every token's producers are its subject's own | A running producer would become a new one in mid-upgrade, and could store a retry twice. |
| **Only those of the new right, `append` (kept)** | No existing token changes. `write` can delete the stream, so confining it protects nothing. |

The stored ID is a hash of the subject and the ID, which costs one SHA-256 for each such append and nothing in storage.

## Where the settings live

| Option | Why not |
|---|---|
| Limits as claims of the token | They cannot change until it expires, and a revocation needs state in any case. |
| A file, like the keys | It is simplest, but a backend that signs a user out cannot push a file to 80 nodes. |
| The command log | A [rebuilt database](rebuild.md) would bring revoked tokens back to life, and every node's map would grow with the subjects. |
| Objects in the bucket | Every node would poll, and pay for that while idle. |
| **Streams of the cluster's own (kept)** | A starting node needs one shard before it serves. So it is behind a flag. |

Streams already are durable, pushed to every node, ordered, exactly once, trimmed by age and backed up, so this added no stored format,
command or peer message. Only the last option was built.

## Limits over many nodes

Kafka's quotas are for each broker, which behind a load balancer with 80 nodes is no limit at all. A token bucket at one owner would put a
round trip on every request. A bucket on each node that is debited with the others' use holds the average, but N nodes first spend N
seconds' worth together and then all stop for N seconds. So each node takes the others' *rate* off its own, and keeps at least an equal share.

Use is reported as a bucket is *refilled*, and not as it is spent. Otherwise a batch of 10,000 under a limit of 100 would show for one
second, and leave every other node free for the next 99.

A waiting request does not pause its socket, as one that waits for CPU does. That would hold up a gateway's other subjects, and the
answers to pings. It waits before its body is read, holds only a request's few KB, and the tenant's share of that memory bounds the rest.

## What it costs

`freshet-lab bench steady --nodes 1 --rate 15000 --streams 2000 --tailers 500 --workers 2 --duration 8s -- --threads 2`, with `--tenants 1`
for a token. Development builds, taken in turn, on a machine that other builds kept at twice its cores. The node's CPU for an append, in µs:

| | Runs | Median |
|---|---|---|
| No token, before | 42.7, 43.8, 43.6, 46.7, 45.4 | 43.8 |
| No token, after | 41.8, 43.2, 46.3, 46.5, 45.8 | 45.8 |
| Token, before | 44.8, 42.9, 49.5, 50.7, 48.0 | 48.0 |
| Token, after | 48.9, 49.0, 52.2, 45.0, 47.2 | 48.9 |
| Token, and nodes with `--tenants` | 43.8, 45.4, 54.5, 52.3, 52.2 | 52.2 |

Each median after is within the range before, so these runs cannot show a cost below about 5%. Without `--tenants` a request gains four
tests of an empty option, and no task, timer or stream exists. With it, a request gains a lock, an allocation and three shared counters.

## What went wrong

A node recorded its last usage after it had served its last request, by when it had handed off its shards. So the last node of a
cluster, or a lone one, had nowhere to append, and lost up to 10 s at each orderly stop. It now records before the handoff too.

npm's stock producer, with a token that only appends and a limit of 200 KB a second, stored 2 MB in 9.0 s without an error.

## Not done

No limit on stored bytes or on the number of tails. The limits have been run on three nodes, and not on eighty, where each node would
read up to 80 reports of 500 subjects a second. No hosted identity provider has been tried, nor opaque tokens, which need introspection.
