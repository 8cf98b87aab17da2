// Creates the stream of an `appendAll` whose first value is slow to come.
//
// The look-up of a free name goes out of date once the cluster forgets whose deletions came after it, as
// a purge must. It stays good for as long as a stream has the name.

import { sendBatch } from "./batch.js";
import type { Cluster } from "./cluster.js";
import { FreshetError, isTransient } from "./error.js";
import type { Description } from "./info.js";
import { encodeSettings, type StreamSettings } from "./records.js";
import { EARLY_CREATION_DELAY_MS, sleep } from "./timing.js";

/** How often the creation is repeated within a TTL, which it renews. */
const RENEWALS_PER_TTL = 3;

/** Goes on until `signal` is aborted, and then throws. A refusal is left for the first record to meet. */
export async function createEarly(
  cluster: Cluster,
  stream: string,
  settings: StreamSettings,
  lastDeletion: string,
  signal: AbortSignal,
): Promise<void> {
  const create = { stream, ...encodeSettings(settings), last_deletion: lastDeletion };
  const item = { stream, effect: "idempotent", json: JSON.stringify({ create }) } as const;
  await sleep(EARLY_CREATION_DELAY_MS, signal);
  for (;;) {
    const owner = cluster.router.ownerOf(stream);
    const { last } = (await sendBatch<Description>(cluster, [item], { owner, signal }))[0]!;
    const mayBeEmpty = last instanceof FreshetError ? isTransient(last) : last.next === 0;
    if (!mayBeEmpty || !settings.ttlSeconds) return;
    await sleep((settings.ttlSeconds * 1000) / RENEWALS_PER_TTL, signal);
  }
}
