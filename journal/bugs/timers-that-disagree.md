# Timers that disagree

Once [the timers were in one place](../decisions/names-and-parts.md), a reading found eight that seemed to contradict each other or a promise.
Each was checked against the code. The mends have tests on a paused clock, which fail without them. The alternatives
were set aside by reasoning, not by measurement.

## Mended

| Contradiction | Now |
|---|---|
| A fork, a listing and a tail's first read began a new 9.5 s after up to 8 s of queueing. They also kept a client that gives up waiting. | All count from the request's arrival. Forks and listings refuse such a client at once. A tail does not, since an `EventSource` never retries a refusal. |
| The relay's loop could sleep past its scan of deadlines. At 1,200 nodes a held call was refused after up to 9.985 s in a test, and the sum allowed 10.005. | The loop wakes for the scan, so the bound is 9.755 s at any size. |
| Updates did not count as use of a link. One that served only tails was pinged as rarely as every 5 s, and closed every 90 s, which interrupted its readers. | They count. |

The streams of a batch tail keep deadlines of their own. They take turns to read, and one's turn can come long after the request arrived.

## Left as they are

| Seeming contradiction | Why it stays |
|---|---|
| A call whose request has waited over 8.25 s still gets 1.5 s, and so can pass the 10 s. | The wait includes the upload, which may take 30 s. A refusal would mean that a slow client never succeeds, and would throw away the work of a client that [waits](../decisions/admission.md). |
| A link that dies silently stalls its tails for 3 s, or up to 8 s if it was idle, against P3's 2 s. | For 2 s it looks like a link whose ping is behind a large append, and [closing a busy link](../decisions/liveness.md) repeats all of its calls. Pinging every quiet link in each tick [cost too much](../measurements/a-thousand-nodes.md). The promises name the exception. |
| An out-of-order append waits 2 s, but `Retry-After` can be 4 s. | An owner's refusal always says 1 s. More comes only from a node that is far behind, and waiting appends [have starved a tail](../decisions/overload.md) before. The producer gets a 409, and sends again. |
| A node takes itself to be isolated after 1.5 s, but silent peers are sealed only after 1.8 s. | The 1.5 s begin after 1 s of silence. Up to 200 nodes the news of the seals takes at most 2.48 s, which is asserted. In a larger cluster, a node that reaches no peer is the likelier culprit. |
| At 1,000 nodes, a stuck WAL, a whole restart and hung threads add up to 10.2, 10.7 and 11.2 s. | Shorter waits would seal nodes that are only busy. The sums are within 9.5 s up to 500 nodes, and the promises say 12 s beyond. Both are asserted. |
| Shutdown waits 15 s, and an upload may take 30. | Waiting for it would make a stop take over the 60 s that operators are told to allow. An upload that is cut off has no effect. |
| A throttled PUT fails a probe, but does not count as the store's silence. | These answer two questions, and both answers prevent a seal: the node is not cut off, and a recovery would be throttled too. A test holds both. |

Counting from the request's arrival has a cost that is not mended. An append whose upload took 8 s is held for only 1.5 s of a handoff, and then gets a 503.
