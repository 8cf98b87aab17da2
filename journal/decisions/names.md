# Connecting by name

**Status:** in use.

**The problem (bug 545).** With the first of two name servers silent, a look-up takes 5 s. Every limit on connecting covered the look-up, and a late answer was thrown away. So no connection was ever made to the store, the database or a peer.

| Option | Verdict |
|---|---|
| Longer limits | Each connection would cost 5 s, and the limits also find dead nodes. |
| A resolver in Rust, such as Hickory | It asks servers in parallel and knows TTLs. But it ignores `nsswitch.conf`, so a name could mean something else than it does to `psql`. Not built. |
| A cache with a fixed life | A database's failover by DNS would be late by that life. |
| **Ask each time, and use the last answer after 250 ms** | Chosen. With working name servers nothing changes. |

`freshet-names` has that cache, and races a name's addresses 250 ms apart. hyper's connector races only address families, and the PostgreSQL driver tries addresses in turn.
The store's client, the admin commands and the identity provider get the cache through their libraries' hooks, and those divide their limit among the addresses. So a dead address of two costs a new connection to the store 2.5 s.

Webhooks keep their own look-ups, since tenants choose those names, and could fill the cache. They gained only the divided limit.
Python has the same cache, and tries a failed address last, which costs 2 s once. The TypeScript client had none until [bug 754](../bugs/bug-754-silent-name-server-stalled-typescript.md), since `fetch` takes no resolver: each new connection waited for its look-up.
An independent check found that 20 calls at once then fail after 85 s. A dispatcher of the client's own could take a resolver, but would drop the proxies and authorities that the application has given Node.js's.

**The test** is `testing/clients/names.py`. Before the change `freshet init` never ends there. Now all of it takes 36 s, most of that in each process's first look-ups.
