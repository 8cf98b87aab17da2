# A model of sealing, trimming and collection

`testing/model` checks every interleaving of a writer, two sealers and the collector: 4.0 million states
for four batches in a window of two, and 1.1 million for three in a window of three. With the tests
that each remove a safeguard and must find a counterexample, that takes 12 s on two cores.

Two choices keep it that small. Requests in flight are not state: any attempt may land at any later
time, and any reply may come at any time after its landing. And the actors have no program counters:
each may do whatever its knowledge allows, which includes all that the real code does.

It showed one rule that is easy to miss. The collector finds the final fences by their being the
highest slots, so **it must keep at least as many slots as any sealer fences above the committed end**,
even a sealer that lost. One fence more, and the collector deletes the slot at the end, in which a
paused writer then lands a batch and acknowledges it.

It leaves out damage, releases, splits and a restored database.
