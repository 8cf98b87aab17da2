# The brief's load after 0.4.0

## The questions

One machine of 32 cores cannot hold the brief's load, and a part of it has neither the same writers nor the same thin links. So these need 80 machines:

1. `wal` takes 35 ms more than the store explains. Where do they go, and what does each number of writers give for the same PUTs?
2. Why does a saturated survivor of a restart take 42 s to release a shard?
3. Do new rules for placement keep the 10 s for any share of the nodes, and the writers' number through a deploy?
4. How few machines carry the load, and what fails first?

Fourteen machines of one core first rehearse the scripts.
