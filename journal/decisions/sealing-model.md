# A model of the commit protocol

**Status:** in use.

The first model had a writer and a sealer of its own. The protocol then gained receipts, and the model did not, so it no longer said anything about the code.
`testing/model` now runs the node's `WriterProtocol` and `Sealer`, and supplies only the store, the database, the sweep and the drivers.

The real state machines cost more than bit sets did: about 10 µs for each state. Three choices keep each test under 400,000 states.
Requests in flight are not state: any PUT may land at any later time. Keys are made in one step. And each test has only the faults that it is about.
Three buckets are checked with a window of one. With a window of two and an emptied bucket the promises held too, in 8.2 million states, but that took 146 s.

It found no flaw in the two state machines. Each of nine variants without a safeguard loses a batch or invents a gap. Each limit of [the protocol](../../docs/commit-protocol.md#what-it-does-not-withstand) has a test that must find its counterexample.

It showed one limit that nobody had listed. A sealer excuses one silent key, because an acknowledgement takes two objects. That is safe beside a lost key, which shows as a second hole.
But a late blank can make a lost key again, even a fence's, and the key then looks as if its write had been forgotten. Together with a silent key, that lets a sealed writer acknowledge a batch.

It leaves out heartbeats, the audit, damaged bytes, releases, splits and a restored database. The drivers' own code, such as the reading of tags, is left to the simulation.
That now loses or forgets one spare object of a WAL, which nobody may notice, and repeats PUTs up to a minute later. It repeats no blank in the log bucket that it empties, since that is a known limit.
