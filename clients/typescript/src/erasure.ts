// Erasure: the deletion of streams together with every fork that could still read their records.

import type { Cluster } from "./cluster.js";
import { foreignAnswer } from "./error.js";
import { checkName } from "./records.js";

export interface Erased {
  /** How many streams were deleted, forks included. An attempt whose answer was lost is not counted. */
  deleted: number;
  /** The streams whose records stay readable, through a fork that the token may not delete. */
  kept: string[];
}

interface ErasurePlan {
  streams: object[];
  planned: string | null;
  next_after: string | null;
}

/** An erasure that may have been done is not sent again, since the name may be a later stream's by then. */
export async function erase(cluster: Cluster, stream: string): Promise<Erased> {
  checkName(stream);
  const path = `/v1/erase?${new URLSearchParams({ stream })}`;
  return toErased(await cluster.callWithRetries({ method: "POST", path, effect: "destructive" }));
}

/**
 * Finds each page of streams, and then erases them by their IDs. So a request can be sent again until it
 * is done, and a copy of it that arrives late harms no later stream.
 */
export async function erasePrefix(cluster: Cluster, prefix: string): Promise<Erased> {
  if (typeof prefix !== "string") throw new TypeError("give a prefix, such as users/42/");
  const all: Erased = { deleted: 0, kept: [] };
  for (let after: string | null = ""; after !== null;) {
    const path: string = `/v1/erase?${new URLSearchParams({ prefix, after })}`;
    const getPlan = () => cluster.callWithRetries<ErasurePlan>({ method: "GET", path });
    let plan = await getPlan();
    if (plan?.planned) {
      // The prefix is logged before the page is found. So a running restore either sees that record, or
      // has written its stream in time for the page.
      await erasePlanned(cluster, { ...plan, streams: [] });
      plan = await getPlan();
    }
    const { deleted, kept } = await erasePlanned(cluster, plan);
    all.deleted += deleted;
    all.kept.push(...kept);
    after = plan.next_after;
  }
  return all;
}

async function erasePlanned(cluster: Cluster, plan: ErasurePlan): Promise<Erased> {
  if (!Array.isArray(plan?.streams)) throw foreignAnswer();
  const path = `/v1/erase?${new URLSearchParams({ planned: plan.planned ?? "" })}`;
  const body = JSON.stringify(plan.streams);
  return toErased(
    await cluster.callWithRetries({ method: "POST", path, body, effect: "idempotent" }),
  );
}

function toErased(reply: Erased): Erased {
  if (!Array.isArray(reply?.kept)) throw foreignAnswer();
  return { deleted: reply.deleted, kept: reply.kept };
}
