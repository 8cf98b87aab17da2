// `POST /v1/batch`: sends items, and retries those that are safe to retry.

import type { Cluster } from "./cluster.js";
import { afterDoubt, type ErrorFields, FreshetError, hasCode, isTransient } from "./error.js";

/**
 * What an item does, which decides its fate when an attempt's outcome is unknown. A close, a trim
 * or a deletion is `destructive`: it is not sent again, since the name may be a later stream's by then.
 */
export type Effect = "none" | "idempotent" | "destructive";

type ItemResult<Reply> = { error: ErrorFields } | Record<string, Reply>;

/**
 * Sends items, each in JSON, and returns their results in order. Items for one stream must be
 * appends of one producer, whose counters keep them in order through retries.
 */
export async function sendBatch<Reply>(
  cluster: Cluster,
  items: string[],
  effect: Effect,
  signal?: AbortSignal,
): Promise<(Reply | FreshetError)[]> {
  const results: (Reply | FreshetError)[] = [];
  const backoff = cluster.backoff();
  let open = items.map((json, index) => ({ json, index, inDoubt: false }));
  do {
    const body = `[${open.map((item) => item.json).join(",")}]`;
    const outcomes = await attempt<Reply>(cluster, body, open.length, signal);
    open = open.filter((item, place) => {
      const outcome = outcomes[place]!;
      item.inDoubt ||= effect !== "none" && hasCode(outcome, "unknown");
      results[item.index] =
        item.inDoubt && outcome instanceof FreshetError ? afterDoubt(outcome) : outcome;
      return isTransient(outcome) && !(item.inDoubt && effect === "destructive");
    });
  } while (open.length > 0 && (await backoff.pause(signal)));
  if (!results.some(isTransient)) backoff.succeed();
  return results;
}

/** Sends one item, and throws if it fails. */
export async function sendItem<Reply>(
  cluster: Cluster,
  item: object,
  effect: Effect,
  signal?: AbortSignal,
): Promise<Reply> {
  const [result] = await sendBatch<Reply>(cluster, [JSON.stringify(item)], effect, signal);
  if (result instanceof FreshetError) throw result;
  return result!;
}

async function attempt<Reply>(
  cluster: Cluster,
  body: string,
  count: number,
  signal?: AbortSignal,
): Promise<(Reply | FreshetError)[]> {
  try {
    const request = { method: "POST", path: "/v1/batch", body, signal } as const;
    const results = await cluster.call<ItemResult<Reply>[]>(request);
    if (results?.length !== count) {
      throw new FreshetError({ code: "unknown", message: "results are missing" });
    }
    return results.map((result) =>
      "error" in result ? new FreshetError(result.error as ErrorFields) : Object.values(result)[0]!,
    );
  } catch (error) {
    if (error instanceof FreshetError) return Array(count).fill(error);
    throw error;
  }
}
