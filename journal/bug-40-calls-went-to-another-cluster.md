# Bug 40: Commands went to another cluster

**How it showed.** A node advertised `127.0.0.1:4437`, where the client's machine had another cluster. `freshet rm` deleted that one's stream, and exited 0.

**Cause.** The Rust client followed every URL in the map, and nothing in a request said which cluster was meant. The other clients do not use the map.

**Fix.** The map has the cluster's ID, which the client sends as `Freshet-Cluster` to every node that it was not given. Another cluster answers 421
before it looks at anything else, and the call goes to a given URL. The ID comes from the nodes' shared secret, since a restored cluster has
the same hash seed as its original. The given URLs are the authority: if they come to show another cluster's map, as after a rebuild, the client takes it.
A loopback URL is followed only if a given URL is one too, which also keeps the token from a stranger on the client's machine.

**What is left.** An unadopted copy of both database and bucket has its original's secret, and so its ID.

**Tests.** `a_command_never_acts_on_another_cluster_whose_url_the_map_gives`, and `a_loopback_url_in_the_map_is_followed_only_if_the_cluster_was_reached_on_loopback`.

**Cost.** A field and a header. Old clients ignore both. A new client lets the nodes of an old cluster relay.
