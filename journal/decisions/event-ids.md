# An id for each server-sent event

**Status:** in use.

**Problem.** A response ends after about a minute, and a plain `EventSource` then asked again at its
first offset and showed every record twice. The protocol has no `id:`, but allows additions.

**Where it goes.** A chunk is a `data` event and then a `control` event, and a connection can break
between them. A browser takes an id as it hands over the event that has it. On the control event, that
cut would repeat the records. So it is on the data event, or on a control event that comes alone, as the
first does after `offset=now`. `testing/browser/event-source.test.js` cuts a response at every byte, and fails
with the id on the control event.

**What it holds.** The offset alone would carry a reader into the middle of a later stream of the same
name, without a word. So the stream's ID follows it.

**Cost.** About 45 bytes for each delivery, and no allocation. Release builds without LTO, with and
without the line, in turn, with the generator on the same five cores:

    freshet-lab bench fanout --nodes 1 --warm-up 1s --duration 8s --sse-percent 100 -- --threads 2

| From the first of 10,000 readers to the last, ms | Median | The worst record |
|---|---|---|
| Without ids | 37, 45, 44, 33 | 55, 71, 66, 49 |
| With them | 36, 35, 31, 35 | 68, 68, 54, 64 |

These runs cannot tell the two apart.
