// Reads a stream from its start and then live, through any node, missing and repeating nothing.

export async function follow(stream, chooseNode, onEvent) {
  let offset = "-1";
  for (; ; await new Promise((resolve) => setTimeout(resolve, 250))) {
    const node = await chooseNode().catch(() => null);
    if (!node) continue;
    const source = new EventSource(`${node}/v1/stream/${stream}?offset=${offset}&live=sse`);
    source.addEventListener("data", ({ data, lastEventId }) => {
      [offset] = lastEventId.split(":");
      JSON.parse(data).forEach((event) => onEvent(event));
    });

    // Left to itself, EventSource would resume only at the same node, and not after a refusal.
    await new Promise((resolve) => source.addEventListener("error", resolve));
    source.close();
  }
}
