# Bug 28: a link closed when it was full

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** With no fault, large records closed a healthy link between two nodes: through tails, feeds, one stream's held appends,
listings of forks, and a fork whose first span has 16 MiB. The work was then repeated, often for ever. Other tenants' appends on that link got `unknown`.

**The cause.** A send buffer that passed its share of memory took its peer not to be reading, and closed. Only reads asked first whether there was room.

**The fix.** A link never closes for being full. Each kind of message is held back at its source:

| Message | Its bound | Its pool | Without room |
|---|---|---|---|
| A call | One append; 16 MiB for a fork | The relay's requests | Held. The link is now asked before each call, not once for a stream's queue. |
| An update | One append | Send buffers, where it must fit whole | The relay is told to read. Its subscription stays, so a TTL does not run. |
| Records, for a read or a tail | A chunk and one span | Waiting calls, until they are written | Deferred by the relay |
| A feed's page | Twice the poll's size and one shard's page | Waiting calls, at its real size | Polled again |
| A page of a listing, or of forks | 1,000 names | Waiting calls | Deferred by the relay |
| Acknowledgements, refusals, the map | About a kilobyte; the map | Send buffers | The owner stops reading that link's requests |

**What was left.** A fork's first span is not split, so a read can return 16 MiB. The one message that a link was receiving was charged only once it was
whole: that was [bug 79](bug-79-messages-being-received.md).

**Its cost.** A tail reads an append that does not fit its link's share, which is 2.5 MB at `--memory 256MiB`. That takes a round trip and an ownership
check more. A feed over large records may fetch a page and leave it for the next poll.

**The tests** are the first five in `crates/node/tests/cluster/links.rs`.

**Attempts to break it.** A review looked for a deadlock in an owner that stops reading. A link whose pool is taken by other links reads again once its own answers are
written (`a_full_link_takes_requests_again_once_its_own_answers_are_written`). The eight original scenarios did no harm on real processes after the fixes of bugs 63 and 79.
