# An id for each server-sent event

**Problem.** A response ends after about a minute, and a plain `EventSource` then asked again at its
first offset and showed every record twice. The protocol has no `id:`, but allows additions.

**Where it goes.** A chunk is a `data` event and then a `control` event, and a connection can break
between them. A browser takes an id as it hands over the event that has it. On the control event, that
cut would repeat the records. So it is on the data event, or on a control event that comes alone, as the
first does after `offset=now`. `browser/event-source.test.js` cuts a response at every byte.

**What it holds.** The offset alone would carry a reader into the middle of a later stream of the same
name, without a word. So the stream's ID follows it.
