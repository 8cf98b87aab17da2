// `POST /v1/batch`: sends items, and retries those that are safe to retry.

import { type Cluster, type Effect, LARGE_UPLOAD_BYTES, type NodeRequest } from "./cluster.js";
import {
  type ErrorFields,
  foreignAnswer,
  FreshetError,
  hasCode,
  isTransient,
  TooLarge,
} from "./error.js";
import { checkName } from "./records.js";
import type { Backoff } from "./retry.js";
import { resendsRequests } from "./runtime.js";
import { awakeNow, RESPONSE_TIMEOUT_MS } from "./timing.js";

export interface Item {
  readonly stream: string;
  readonly effect: Effect;
  /** What the next attempt sends. */
  json: string;
  /** For a refusal that tells the item's right condition: the JSON to send in its place, at once. */
  readonly correct?: (refusal: FreshetError, inDoubt: boolean) => string | undefined;
}

/** What came of all attempts at an item. */
export interface Attempts<Reply> {
  last: Reply | FreshetError;
  /** Whether some attempt may have changed the stream. */
  inDoubt: boolean;
}

export interface CallOptions {
  /** The node to try first. */
  owner?: string;
  hasReads?: boolean;
  signal?: AbortSignal;
}

export interface LookedUp {
  last_deletion: string;
}

/** The items and the bytes at which a call is full. Several small calls use more of a node's cores. */
export const CALL_ITEMS = 1024;
export const CALL_BYTES = 1 << 20;

/** The item that tells a name's last deletion. Unless it is for a creation, the stream must exist. */
export function lookUp(stream: string, forCreation: boolean): Item {
  const json = `{"look_up":{"stream":${JSON.stringify(stream)}${forCreation ? ',"create":true' : ""}}}`;
  return { stream, effect: "none", json };
}

/** The last deletion of a name as of now, whether or not a stream has that name. */
export async function lastDeletionOf(cluster: Cluster, stream: string): Promise<string> {
  checkName(stream);
  const owner = cluster.router.ownerOf(stream);
  const { last } = (await sendBatch<LookedUp>(cluster, [lookUp(stream, true)], { owner }))[0]!;
  if (last instanceof FreshetError) throw notLookedUp(last);
  return last.last_deletion;
}

/** The error for a failed look-up. That changes nothing, so its lost answer leaves no doubt. */
export function notLookedUp(cause: FreshetError): FreshetError {
  if (cause.code !== "unknown") return cause;
  return new FreshetError({ code: "unavailable", message: cause.message }, { cause });
}

/**
 * Sends items, and returns what came of them, in order. Items for one stream must be
 * appends of one producer, whose counters keep them in order through retries.
 *
 * A call that is too large for a proxy, or has a record that is too large for the node, is halved. A node also
 * rejects a whole call for one name. Then each stream gets a call of its own.
 */
export async function sendBatch<Reply>(
  cluster: Cluster,
  items: readonly Item[],
  options: CallOptions,
): Promise<Attempts<Reply>[]> {
  cluster.router.noteCall();
  const results = items.map((): Attempts<Reply> => ({ last: undefined!, inDoubt: false }));
  const send = async (open: number[]): Promise<void> => {
    await sendWithRetries(cluster, items, results, open, options);
    const refused = open.filter((place) => results[place]!.last instanceof TooLarge);
    if (refused.length < 2) return;
    await Promise.all([send(refused.splice(0, refused.length >> 1)), send(refused)]);
  };
  await send([...items.keys()]);
  const rejected = new Map<string, number[]>();
  results.forEach(({ last }, place) => {
    if (last instanceof TooLarge || !hasCode(last, "invalid", "forbidden")) return;
    const { stream } = items[place]!;
    rejected.set(stream, [...(rejected.get(stream) ?? []), place]);
  });
  if (rejected.size > 1) await Promise.all(Array.from(rejected.values(), send));
  // The runtime may have sent a copy of its own, and the refusal may be of the change's second arrival.
  if (resendsRequests()) {
    results.forEach((result, place) => {
      result.inDoubt ||= items[place]!.effect !== "none" && mayRefuseARepeat(result.last);
    });
  }
  return results;
}

/** Whether a change that has been done can get this outcome when it comes again. A node knows a repeat before it tests anything else. */
function mayRefuseARepeat(outcome: unknown): boolean {
  return (
    isTransient(outcome) || hasCode(outcome, "not_found", "gone", "deleted_since", "stale_producer")
  );
}

/** Sends the items at the places in `open`, and notes each attempt in `results`. */
async function sendWithRetries<Reply>(
  cluster: Cluster,
  items: readonly Item[],
  results: Attempts<Reply>[],
  open: number[],
  options: CallOptions,
): Promise<void> {
  const backoff = cluster.backoff();
  let hasGivenUp = false;
  let takesTurn = false;
  while (open.length > 0) {
    const route = cluster.router.route(options.owner);
    const body = `[${open.map((place) => items[place]!.json).join(",")}]`;
    const request = {
      method: "POST",
      path: "/v1/batch",
      body,
      effect: open.some((place) => items[place]!.effect === "destructive")
        ? "destructive"
        : "idempotent",
      route,
      hasSmallAnswer: !options.hasReads,
      signal: options.signal,
    } as const;
    const sentAt = awakeNow();
    const send = () => attempt<Reply>(cluster, request, backoff, open.length);
    const sendUnlessStalled = async () => (backoff.isStalled ? undefined : send());
    const outcomes = await (takesTurn ? cluster.inUploadTurn(sendUnlessStalled) : send());
    if (!outcomes) return;
    let needsPause = false;
    open = open.filter((place, nth) => {
      const item = items[place]!;
      const result = results[place]!;
      const last = (result.last = outcomes[nth]!);
      if (!(last instanceof FreshetError)) return false;
      cluster.router.moveOnAfter(last, route);
      result.inDoubt ||= item.effect !== "none" && last.code === "unknown";
      const corrected = item.correct?.(last, result.inDoubt);
      if (corrected && corrected !== item.json) {
        item.json = corrected;
        // This is the result if the call's patience runs out.
        result.last = new FreshetError({ code: "unavailable", message: `${last}` });
        return true;
      }
      if (!isTransient(last)) return false;
      const isRetried = !(result.inDoubt && item.effect === "destructive");
      needsPause ||= isRetried;
      hasGivenUp ||= !isRetried;
      return isRetried;
    });
    if (open.length === 0) break;
    if (!takesTurn && body.length >= LARGE_UPLOAD_BYTES) {
      takesTurn = awakeNow() - sentAt >= RESPONSE_TIMEOUT_MS;
      // A random pause would put a stream's appends out of order.
      if (takesTurn && !backoff.hasRunOut) continue;
    }
    if (!(needsPause ? await backoff.pause(options.signal) : backoff.allowsCorrection())) return;
  }
  if (!hasGivenUp) backoff.succeed();
}

async function attempt<Reply>(
  cluster: Cluster,
  request: NodeRequest,
  backoff: Backoff,
  count: number,
): Promise<(Reply | FreshetError)[]> {
  let headers: Pick<Headers, "get"> | undefined;
  try {
    const results = await cluster.call({ ...request, onResponse: (it) => (headers = it) }, backoff);
    if (!Array.isArray(results) || results.length !== count) throw foreignAnswer();
    return results.map((it) => {
      if (it?.error?.code) return new FreshetError(it.error as ErrorFields, { headers });
      const change = it?.appended ?? it?.created ?? it?.deleted ?? it?.claimed;
      return change ?? it?.looked_up ?? it?.read ?? it?.found ?? foreignAnswer();
    });
  } catch (error) {
    if (error instanceof FreshetError) return Array(count).fill(error);
    throw error;
  }
}
