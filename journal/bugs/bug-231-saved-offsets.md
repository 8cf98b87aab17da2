# Bug 231: a saved offset read, trimmed or forked a later stream of the same name

**How it showed.** With no fault and the default settings. A stream of three records expired, and its writer created it again with five. A reader came back with
its saved offset, and got 200 and `Stream-Up-To-Date` without the first three. Its trim then destroyed them. `Freshet-If-Next`, forks, batch calls and a subscription's
acknowledgements had the same hole.

**The cause.** An offset was only a number. Only an open tail and `Last-Event-ID` knew their stream's ID.

## The fix

The second half of an [offset](../../crates/values/src/offset.rs) is a tag of twelve digits, and four that are ignored. `decide` refuses an op whose offset the head does not
accept, under the stream's lock, so the check costs no round trip and has no race. The batch calls, the three clients and the command line give out `next_offset`, and take it wherever they take a number.

| Choice | Alternative | Why |
|---|---|---|
| The tag is a hash of the stream's ID. | A random tag in each creation | No byte is added to an ordinary stream, in the WAL, the runs or memory. Streams of earlier releases are covered at once, and a feed or a subscription can give offsets without loading a head. |
| Each process begins its serials at a random 32-bit number. | Hashing the cluster's seed in | A cluster that was made anew gave its first stream the same ID as the last one had. A restored cluster keeps its seed, and clients need no secret to compute a tag. |
| Tags stay below 9 x 10^11. | All twelve digits | `y-durable-streams` adds 1 to the second half in floating point, which is exact only below 2^53. |
| The answer is 404, or `not_found`. | 410, or 412 | A program with saved offsets already handles 404, since the name is free for a while. After a 410 or a 412, clients go on from an offset in the response. |
| Zeros and plain numbers go unchecked. | Refusing them | The conformance suite reads from an offset of zeros, and clients have saved offsets of that shape. |
| The owner's answer carries the tag beside the outcome. | An ID in `Ack` and in five refusals | Those types are also the binary batch encoding, so released Rust clients would have stopped working. |
| A JSON receipt has an offset only with `if_next`. | In every receipt | It adds 50 bytes to a receipt of about 85, and producers use only the numbers. |

**Forks** store nothing new: the lineage has each ancestor's ID and fork point. An ancestor's offsets count up to the *lowest* fork point on the way, since a fork may begin among inherited records.

**Restored streams** get a new ID, but their readers' offsets are promised to stay valid, and applications such as Yjs keep offsets inside other streams. So the restore's first append names the
original's tag and end, and those of its ancestors. The creation stores them as a third alternative of what was an `Option<Lineage>`, so earlier bytes decode as they are. Forks and later restores pass them on, up to 128.
They count only as far as the restore's producer has got, since another client may append to a stream that is half restored.

**Not built:** naming the record before the offset by its timestamp, as Raft names the previous entry. That needs no list of ancestors, and would catch a cluster that has gone back in time. But the check would need that record,
which may be cold or trimmed, and `restore --prefix` gives records new timestamps.

## Tests

`testing/e2e/tests/interfaces/offsets.rs` has HTTP, the batch calls and the Rust client. The command line, the TypeScript and Python clients, the chat transport and subscriptions each have a case.
`a_restored_stream_accepts_its_originals_offsets_up_to_the_backups_end` and the test after it have restores. All that run on real processes, in Rust, fail on `67822936`.
Checks that compared a returned offset with one that ends in zeros now compare only the first half.

An independent check made 1,530 comparisons on three nodes that had taken over the data of `67822936`, through HTTP/1.1, HTTP/2, live reads, the batch calls and the command line.
It covered reused names, that release's forks, offsets and backups, sub-offsets, a restore of a restored stream, and a kill of all nodes. It found nothing.

## Cost

One hash of 16 bytes and about 7 bytes on the link for each call. IDs take 5 bytes from the start, as they did after 268 million calls. None of this has been timed.

## What is left

- A position that is saved as a plain number has no guard, and nor has an offset that an earlier release gave out.
- A restored stream that ends in lost numbers refuses the original's offsets among those, which is safe but needless.
- Two streams of one name have the same tag once in 8 x 10^11 times.
