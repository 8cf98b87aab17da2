// Erasure: the deletion of streams together with every fork that could still read their records.

import type { Cluster, Effect } from "./cluster.js";
import { afterDoubt, foreignAnswer, FreshetError } from "./error.js";
import { checkName } from "./records.js";
import { resendsRequests } from "./runtime.js";

export interface Erased {
  /** How many streams were deleted, forks included. An attempt whose answer was lost is not counted. */
  deleted: number;
  /** The streams whose records stay readable, through a fork that the token may not delete. */
  kept: string[];
  /** Forks that are left and may descend from an erased stream, if a loss has destroyed the ancestry of any. */
  untraced?: string[];
}

interface ErasurePlan {
  streams: object[];
  planned: string | null;
  next_after: string | null;
}

/**
 * Logs and fences the name, and then erases its stream by its ID, so that a late copy of any request harms
 * no later stream.
 *
 * A restore may replace the stream just before its deletion, which then deletes nothing, and the name is
 * looked up again. That is right only if no earlier attempt has deleted it, so none in doubt is repeated.
 * Where the runtime resends requests by itself, every attempt is in doubt.
 */
export async function erase(cluster: Cluster, stream: string): Promise<Erased> {
  checkName(stream);
  let erased = await fence(cluster, await getPlan(cluster, { stream }));
  for (let missed = ""; erased.deleted === 0;) {
    const plan = await getPlan(cluster, { stream });
    if (plan.streams.length === 0 || JSON.stringify(plan.streams) === missed) break;
    if (missed !== "" && resendsRequests()) {
      const message = "the stream may have been erased, and another has its name now";
      throw new FreshetError({ code: "unknown", message });
    }
    missed = JSON.stringify(plan.streams);
    erased = await erasePlanned(cluster, plan, "destructive");
  }
  cluster.deletions.tell({ stream });
  return erased;
}

/**
 * Finds each page of streams, and then erases them by their IDs. So a request can be sent again until it
 * is done, and a copy of it that arrives late harms no later stream.
 */
export async function erasePrefix(cluster: Cluster, prefix: string): Promise<Erased> {
  if (typeof prefix !== "string") throw new TypeError("give a prefix, such as users/42/");
  let all: Erased = { deleted: 0, kept: [] };
  let mayHaveDeleted = false;
  try {
    for (let after: string | null = ""; after !== null;) {
      let plan = await getPlan(cluster, { prefix, after });
      if (plan.planned) {
        await fence(cluster, plan);
        plan = await getPlan(cluster, { prefix, after });
      }
      const page = await erasePlanned(cluster, plan, "idempotent");
      all = { ...page, deleted: all.deleted + page.deleted, kept: all.kept.concat(page.kept) };
      after = plan.next_after;
      mayHaveDeleted ||= plan.streams.length > 0;
    }
  } catch (error) {
    throw mayHaveDeleted && error instanceof FreshetError ? afterDoubt(error) : error;
  }
  cluster.deletions.tell({ prefix });
  return all;
}

async function getPlan(cluster: Cluster, query: Record<string, string>): Promise<ErasurePlan> {
  const path = `/v1/erase?${new URLSearchParams(query)}`;
  const plan = await cluster.callWithRetries<ErasurePlan>({ method: "GET", path });
  if (!Array.isArray(plan?.streams)) throw foreignAnswer();
  return plan;
}

/**
 * Logs and fences the plan's name or prefix, before its streams are found. So a late first record or a
 * restore's import is either refused, or has created its stream in time for the next plan.
 */
function fence(cluster: Cluster, plan: ErasurePlan): Promise<Erased> {
  return erasePlanned(cluster, { ...plan, streams: [] }, "idempotent");
}

async function erasePlanned(cluster: Cluster, plan: ErasurePlan, effect: Effect): Promise<Erased> {
  const path = `/v1/erase?${new URLSearchParams({ planned: plan.planned ?? "" })}`;
  const body = JSON.stringify(plan.streams);
  const reply = await cluster.callWithRetries<Erased>({ method: "POST", path, body, effect });
  if (!Array.isArray(reply?.kept)) throw foreignAnswer();
  const { deleted, kept, untraced } = reply;
  return { deleted, kept, ...(untraced && { untraced }) };
}
