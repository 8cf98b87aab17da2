# Bug 40: Commands went to another cluster

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A node advertised `127.0.0.1:4437`, where the client's machine had another cluster. `freshet rm` deleted that one's stream, and exited 0.

**Cause.** The Rust client followed every URL in the map, and nothing in a request said which cluster was meant. The other clients do not use the map.

**Fix.** The map has the cluster's ID, which the client sends as `Freshet-Cluster` to every node that it was not given. Another cluster answers 421
before it looks at anything else, and the call goes to a given URL. The ID is the nonce of the database's claim on the bucket, since a copy can have
everything else in common with its original. A restart of the database changes it, so a node accepts each ID that it has run under. The given URLs are the authority: if they come to show another cluster's map, as after a rebuild, the client takes it.
A loopback URL is followed only if a given URL is one too, which also keeps the token from a stranger on the client's machine.

**What is left.** A clone of a running database server, memory and all, or of a machine with a SQLite file, [passes for the original](../../docs/promises.md#copies) here too.

**Tests.** `a_command_never_acts_on_another_cluster_whose_url_the_map_gives`, and `a_loopback_url_in_the_map_is_followed_only_if_the_cluster_was_reached_on_loopback`.

**Cost.** A field and a header. Old clients ignore both. A new client lets the nodes of an old cluster relay. After a restart of the database a client connects to the owners anew.

**Attempts to break it.** The ID first came from the nodes' shared secret, which an unadopted copy has too. Such a copy's map lists the original's nodes at first,
and those accepted its ID. `production_refuses_the_clients_of_a_copy_that_has_its_names` failed, and passes with the claim's nonce.
`freshet append` then went on through two restarts of PostgreSQL, with its only given node dead, and stored all 1,195 records in order.
