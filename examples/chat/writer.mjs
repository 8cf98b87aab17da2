// Appends to a stream exactly once, through whichever node answers.

import { randomUUID } from "node:crypto";
import { retryingFetch } from "../producers/retrying-fetch.mjs";

const PATIENCE_MS = 60_000;

// `urls` says where the nodes are just now. Behind a load balancer there would be only one.
export function writer(urls, stream) {
  const id = randomUUID();
  let counter = 0;
  let node = 0;
  const url = () => `${urls()[node % urls().length]}/v1/stream/${stream}`;

  /** Stays with one node, and goes on to the next when an attempt fails. */
  const send = retryingFetch({
    fetch: (_, options) => fetch(url(), options),
    onRetry: () => node++,
    timeoutMs: 15_000,
  });

  return async function append(event) {
    // A retry has the same producer headers, so it is safe whatever became of the first attempt.
    const headers = {
      "Content-Type": "application/json",
      "Producer-Id": id,
      "Producer-Epoch": 0,
      "Producer-Seq": counter++,
    };
    const body = JSON.stringify(event);
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const response = await send(url(), { method: "POST", headers, body, signal });
    if (!response.ok) throw new Error(await response.text());
  };
}
