// `POST /v1/batch`: sends items, and retries those that are safe to retry.

import { type Cluster, laterDeletion, NO_DELETION } from "./cluster.js";
import {
  afterDoubt,
  type ErrorFields,
  foreignAnswer,
  FreshetError,
  hasCode,
  isTransient,
  streamDeleted,
} from "./error.js";
import type { Position } from "./records.js";
import type { Backoff } from "./retry.js";

/**
 * What an item does, which decides its fate when an attempt's outcome is unknown. A close, a trim
 * or a deletion is `destructive`: it is not sent again, since the name may be a later stream's by then.
 */
export type Effect = "none" | "idempotent" | "destructive";

/** An item in JSON, a look-up, or a create, to which each attempt adds the name's last deletion. */
export type Item = string | { look_up: object } | { create: object };

/** What came of all attempts at an item. */
export interface Attempts<Reply> {
  last: Reply | FreshetError;
  /** Whether some attempt may have changed the stream. */
  inDoubt: boolean;
  /** For a create or a look-up, the last deletion of the name that its last attempt knew of. */
  lastDeletion?: string;
}

interface LookedUp {
  last_deletion: string;
}

/** The kinds of result, other than `error`, that a node gives an item. */
const REPLY_KINDS = ["created", "found", "appended", "read", "deleted", "looked_up"];

/**
 * Sends items, and returns what came of them, in order. Items for one stream must be
 * appends of one producer, whose counters keep them in order through retries.
 */
export async function sendBatch<Reply>(
  cluster: Cluster,
  items: Item[],
  effect: Effect,
  signal?: AbortSignal,
): Promise<Attempts<Reply>[]> {
  const results: Attempts<Reply>[] = [];
  const backoff = cluster.backoff();
  let open = items.map((item, index) => ({ item, index, lastDeletion: NO_DELETION }));
  let needsPause;
  do {
    const body = `[${open.map(({ item, lastDeletion }) => encode(item, lastDeletion)).join(",")}]`;
    const turn = cluster.urlTurn;
    const outcomes = await attempt<Reply>(cluster, backoff, body, open.length, signal);
    needsPause = false;
    open = open.filter((entry, place) => {
      const { item, index, lastDeletion } = entry;
      const last = outcomes[place]!;
      cluster.moveOnAfter(last, turn);
      const isChange = effect !== "none" && (typeof item === "string" || "create" in item);
      const inDoubt = results[index]?.inDoubt || (isChange && hasCode(last, "unknown"));
      const lookedUp = (last as Partial<LookedUp>).last_deletion;
      results[index] = { last, inDoubt, lastDeletion: lookedUp ?? lastDeletion };
      const later = typeof item === "string" ? undefined : laterDeletion(last, lastDeletion);
      if (later) {
        entry.lastDeletion = later;
        // This is the result if the call's patience runs out.
        results[index].last = new FreshetError({ code: "unavailable", message: `${last}` });
        return true;
      }
      const isRetried = isTransient(last) && !(inDoubt && effect === "destructive");
      needsPause ||= isRetried;
      return isRetried;
    });
  } while (
    open.length > 0 &&
    (needsPause ? await backoff.pause(signal) : backoff.allowsCorrection())
  );
  if (!results.some(({ last }) => isTransient(last))) backoff.succeed();
  return results;
}

/** Sends one item, and throws if it fails. */
export async function sendItem<Reply>(
  cluster: Cluster,
  item: object,
  effect: Effect,
  signal?: AbortSignal,
): Promise<Reply> {
  const sent = "create" in item ? (item as Item) : JSON.stringify(item);
  const [attempts] = await sendBatch<Reply>(cluster, [sent], effect, signal);
  const { last, inDoubt } = attempts!;
  if (last instanceof FreshetError) throw inDoubt ? afterDoubt(last) : last;
  return last;
}

/**
 * Closes, trims or deletes the stream that has the name now. That is looked up first, so that a copy of
 * the request harms no later stream: a browser sends one by itself if its connection breaks.
 */
export async function sendDestructive(
  cluster: Cluster,
  kind: "close" | "trim" | "delete",
  fields: { stream: string; before?: Position },
): Promise<void> {
  try {
    const { last_deletion } = await sendItem<LookedUp>(
      cluster,
      { look_up: { stream: fields.stream } },
      "none",
    );
    await sendItem(cluster, { [kind]: { ...fields, last_deletion } }, "destructive");
  } catch (error) {
    throw hasCode(error, "deleted_since") ? streamDeleted() : error;
  }
}

function encode(item: Item, lastDeletion: string): string {
  if (typeof item === "string") return item;
  if ("look_up" in item) return JSON.stringify(item);
  return JSON.stringify({ create: { ...item.create, last_deletion: lastDeletion } });
}

async function attempt<Reply>(
  cluster: Cluster,
  backoff: Backoff,
  body: string,
  count: number,
  signal?: AbortSignal,
): Promise<(Reply | FreshetError)[]> {
  try {
    const results = await cluster.call(
      { method: "POST", path: "/v1/batch", body, signal },
      backoff,
    );
    if (!Array.isArray(results) || results.length !== count) throw foreignAnswer();
    return results.map((result) => {
      if (result?.error?.code) return new FreshetError(result.error as ErrorFields);
      const kind = REPLY_KINDS.find((each) => result?.[each]);
      return kind ? result[kind] : foreignAnswer();
    });
  } catch (error) {
    if (error instanceof FreshetError) return Array(count).fill(error);
    throw error;
  }
}
