# The target on many machines

## The question

[An eighth of the target](an-eighth-of-the-target.md) fills the 16 cores that one machine can give the nodes, beside the store and the generator.
The target's own hardware has three times as many: 48 machines of 8 cores, so six for an eighth. One machine cannot say:

1. Whether an eighth holds on those six, for 20 minutes and with a kill.
2. Whether throughput then grows in proportion to the nodes, up to the target.
3. Whether that load survives a power loss, a pause of 20 s, a lost zone and a restart of all.

The first and the third need six nodes, three stores, a generator and a database. More are worth starting only if those hold.

They held. The second question needs the whole target, since what could stop it grows with the square of the nodes: links, and calls from each client to each owner.
