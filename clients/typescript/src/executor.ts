// Carries operations out: one call looks their streams up, and the next has their items.
//
// A stream's operations go one after another, so each can be retried by its own rules, and none passes
// another. All other streams' share the calls of each round.

import {
  type Attempts,
  CALL_BYTES,
  CALL_ITEMS,
  type Item,
  type LookedUp,
  lookUp,
  notLookedUp,
  sendBatch,
} from "./batch.js";
import { type Cluster, NO_DELETION } from "./cluster.js";
import { afterDoubt, FreshetError, hasCode, streamDeleted } from "./error.js";
import { type AppendResult, AtomicAppend, type Operation } from "./operations.js";
import { checkName, offsetAt, randomId } from "./records.js";

/** The most reads that a node takes in one call. */
const CALL_READS = 64;

/** An operation, and the places of the results that it stands for. */
interface Step {
  readonly operation: Operation;
  /** An append has a further part for each that it has absorbed. */
  readonly parts: { place: number; records: number }[];
  lastDeletion: string;
  outcome?: { result: unknown } | FreshetError;
}

export class Executor {
  readonly #cluster: Cluster;
  /** Drawn at first use: serverless runtimes refuse random numbers at start-up, or copy that state. */
  #id: string | undefined;
  #lastEpoch = 0;
  /**
   * For each stream with appends in flight, the numbers of the producer IDs that they use. A stream
   * remembers every ID for good, so each append takes the lowest that is free.
   */
  readonly #idsInUse = new Map<string, Set<number>>();

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  /** Carries one operation out, and throws if it fails. */
  async one<Result>(operation: Operation<Result>, signal?: AbortSignal): Promise<Result> {
    const [result] = await this.all([operation], signal);
    if (result instanceof FreshetError) throw result;
    return result as Result;
  }

  /** Returns each operation's result or its error, in order. */
  async all(operations: readonly Operation[], signal?: AbortSignal): Promise<unknown[]> {
    return this.#run(operations, new Set(), signal);
  }

  /** Nothing is sent to a `doubted` stream: its change in doubt may be on its way, and would be done later. */
  async #run(
    operations: readonly Operation[],
    doubted: Set<string>,
    signal?: AbortSignal,
  ): Promise<unknown[]> {
    const rounds = planRounds(operations);
    const results: unknown[] = Array(operations.length);
    // Joined appends are refused for one's fault, such as a record over the nodes' limit. Halving finds it.
    const sendApart = async ({ operation, parts }: Step) => {
      (operation as AtomicAppend).keepOnly(parts[0]!.records);
      for (const half of [parts.slice(0, parts.length >> 1), parts.slice(parts.length >> 1)]) {
        const own = half.map(({ place }) => operations[place]!);
        const found = await this.#run(own, doubted, signal);
        half.forEach(({ place }, nth) => (results[place] = found[nth]));
      }
    };
    for (const round of rounds) {
      for (const step of round) {
        if (doubted.has(step.operation.stream)) step.outcome = notSent();
      }
      await this.#lookUp(
        round.filter((it) => !it.outcome && it.operation.looksUp),
        signal,
      );
      await this.#perform(
        round.filter((it) => !it.outcome),
        doubted,
        signal,
      );
      for (const step of round) distribute(step, results);
      const refused = round.filter((it) => it.parts.length > 1 && hasCode(it.outcome, "invalid"));
      await Promise.all(refused.map(sendApart));
    }
    return results;
  }

  async #lookUp(steps: Step[], signal?: AbortSignal): Promise<void> {
    const items = steps.map(({ operation }) =>
      lookUp(operation.stream, operation.looksUp === "name"),
    );
    const attempts = await this.#send(steps, items, signal);
    steps.forEach((step, place) => {
      const { last } = attempts[place] as Attempts<LookedUp>;
      if (!(last instanceof FreshetError)) step.lastDeletion = last.last_deletion;
      else step.outcome = notLookedUp(last);
    });
  }

  async #perform(steps: Step[], doubted: Set<string>, signal?: AbortSignal): Promise<void> {
    const releases: (() => void)[] = [];
    const items = steps.map(({ operation, lastDeletion }) =>
      operation.item({
        lastDeletion,
        takeStamp: () => this.#takeStamp(operation.stream, releases),
      }),
    );
    const attempts = await this.#send(steps, items, signal).finally(() => {
      for (const release of releases) release();
    });
    steps.forEach((step, place) => {
      const { operation } = step;
      const { last, inDoubt } = attempts[place]!;
      if (!(last instanceof FreshetError)) {
        step.outcome = { result: operation.decode(last as never, step.lastDeletion) };
        if (operation.deletes) this.#cluster.deletions.tell({ stream: operation.stream });
      } else if (inDoubt && !operation.endsDoubt?.(last)) {
        step.outcome = afterDoubt(last);
        doubted.add(operation.stream);
      } else {
        step.outcome = hasCode(last, "deleted_since") ? streamDeleted() : last;
      }
    });
  }

  #takeStamp(stream: string, releases: (() => void)[]): string {
    const inUse = this.#idsInUse.get(stream) ?? new Set();
    let number = 0;
    while (inUse.has(number)) number++;
    this.#idsInUse.set(stream, inUse.add(number));
    releases.push(() => inUse.delete(number) && inUse.size === 0 && this.#idsInUse.delete(stream));
    return `{"id":"${(this.#id ??= randomId())}.${number}","epoch":${++this.#lastEpoch},"seq":0}`;
  }

  /** Sends each owner its items, in as many calls as that takes. */
  async #send(steps: Step[], items: Item[], signal?: AbortSignal): Promise<Attempts<unknown>[]> {
    const calls: { owner?: string; places: number[]; bytes: number; reads: number }[] = [];
    const latest = new Map<string | undefined, (typeof calls)[number]>();
    items.forEach(({ stream, json, effect }, place) => {
      const owner = this.#cluster.router.ownerOf(stream);
      let call = latest.get(owner);
      const isFull = call?.places.length === CALL_ITEMS || call?.reads === CALL_READS;
      if (!call || isFull || call.bytes + json.length > CALL_BYTES) {
        calls.push((call = { owner, places: [], bytes: 0, reads: 0 }));
        latest.set(owner, call);
      }
      call.places.push(place);
      call.bytes += json.length;
      if (effect === "none" && steps[place]!.operation.isRead) call.reads++;
    });
    const attempts: Attempts<unknown>[] = Array(items.length);
    const send = async ({ owner, places, reads }: (typeof calls)[number]) => {
      const own = places.map((place) => items[place]!);
      const results = await sendBatch(this.#cluster, own, { owner, hasReads: reads > 0, signal });
      places.forEach((place, nth) => (attempts[place] = results[nth]!));
    };
    await Promise.all(calls.map(send));
    return attempts;
  }
}

/** Puts each stream's first operation in the first round, and so on. Plain appends in a row become one. */
function planRounds(operations: readonly Operation[]): Step[][] {
  const rounds: Step[][] = [];
  const byStream = new Map<string, Step[]>();
  operations.forEach((operation, place) => {
    checkName(operation.stream);
    const steps = byStream.get(operation.stream) ?? [];
    byStream.set(operation.stream, steps);
    const isAppend = operation instanceof AtomicAppend;
    const part = { place, records: isAppend ? operation.records.length : 0 };
    const previous = steps.at(-1);
    if (
      isAppend &&
      previous?.operation instanceof AtomicAppend &&
      previous.operation.absorb(operation)
    ) {
      previous.parts.push(part);
    } else {
      const step = { operation, parts: [part], lastDeletion: NO_DELETION };
      (rounds[steps.length] ??= []).push(step);
      steps.push(step);
    }
  });
  return rounds;
}

function distribute({ operation, parts, outcome }: Step, results: unknown[]): void {
  if (outcome instanceof FreshetError) {
    for (const { place } of parts)
      results[place] = operation.tolerates?.(outcome) ? undefined : outcome;
  } else if (parts.length === 1) {
    results[parts[0]!.place] = outcome!.result;
  } else {
    const whole = outcome!.result as AppendResult;
    let next = whole.first;
    for (const { place, records } of parts) {
      results[place] = {
        first: next,
        next: (next += records),
        nextOffset: offsetAt(next, whole.nextOffset),
      };
    }
  }
}

function notSent(): FreshetError {
  const message = "it was not sent, since an earlier change to its stream is in doubt";
  return new FreshetError({ code: "unavailable", message });
}
