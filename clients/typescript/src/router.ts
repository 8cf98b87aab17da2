// Chooses the node for a request: its stream's owner if that is within reach, or else any.
//
// The map is only a hint, since any node relays. It is fetched in the background, so no call waits for it,
// and an owner gets calls only once it has answered a request for the map itself.

import { hasCode } from "./error.js";
import { MAX_NAME_BYTES } from "./records.js";
import { endsWorkWithItsRequest, isBrowser } from "./runtime.js";
import {
  FORBIDDEN_MAP_PAUSE_MS,
  MAP_TIMEOUT_MS,
  REFRESH_MAP_EVERY_MS,
  startTimer,
} from "./timing.js";

/** A client that makes fewer calls than this would spend more on the map than it saves. */
const CALLS_BEFORE_THE_MAP = 16;
/** A scheme, a host and perhaps a port. */
const NODE_URL = /^https?:\/\/[\w.:[\]-]+$/;
/** A host, as `URL` writes it, that means the machine which uses it. */
const LOOPBACK = /^(127\.[\d.]+|0\.0\.0\.0|\[::1?\]|\[::ffff:(7f..:.+|0:0)\]|(.+\.)?localhost\.?)$/;
/** The `turn` of a request for the map. */
const FOR_THE_MAP = -1;

/** The requests that the router makes for itself. */
export interface MapRequests {
  getMap(route: Route): Promise<unknown>;
  /** Whether an address, which may be out of reach, leads to a node of `cluster`. It is not given the token. */
  isNodeOf(url: string, cluster: string): Promise<boolean>;
}

/** Where one request goes. */
export interface Route {
  readonly url: string;
  /** For a node that only the map has named: the cluster that it must be of. */
  readonly cluster: string | undefined;
  /** How often the client had moved on to its next node. A request to an owner has none. */
  readonly turn: number | undefined;
}

/** The answer to `GET /v1/map`. */
interface ClusterMap {
  cluster: string;
  position: number;
  seed: string;
  shards: { start: string; url: string | null }[];
}

/** The map, ready for use. */
interface Table {
  readonly map: ClusterMap;
  /** The owners whose URLs are safe to try. */
  readonly trusted: Set<string>;
  /** The upper half of a name's hash, which is as good as all of it for a hint. */
  readonly hash: (name: string) => number;
  /** For each shard, the upper half of its first hash, and its owner if that is safe to try. */
  readonly starts: Uint32Array;
  readonly owners: (string | undefined)[];
}

export class Router {
  readonly #given: string[];
  readonly #requests: MapRequests;
  #table: Table | undefined;
  /** The owners that have answered, and have not failed since. */
  readonly #reached = new Set<string>();
  #turn = 0;
  #calls = 0;
  #refreshes = 0;
  #isRefreshing = false;
  #refreshedAt = -Infinity;
  #wantsMap: boolean;

  constructor(urls: readonly string[], direct: boolean, requests: MapRequests) {
    if (urls.length === 0) throw new TypeError("give at least one URL");
    this.#given = urls.map((url) => new URL(url).href.replace(/\/$/, ""));
    this.#requests = requests;
    const hasChoice = this.#given.length > 1 || !isBrowser();
    this.#wantsMap = direct && hasChoice && !endsWorkWithItsRequest();
  }

  /** The URL of the stream's owner, unless the client does not know it, or cannot use it. */
  ownerOf(stream: string): string | undefined {
    if (this.#reached.size === 0) return;
    const { starts, owners } = this.#table!;
    const hash = this.#table!.hash(stream);
    let low = 0;
    let high = starts.length;
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      if (starts[middle]! <= hash) low = middle;
      else high = middle;
    }
    const owner = owners[low];
    return owner !== undefined && this.#reached.has(owner) ? owner : undefined;
  }

  /** The route to `owner` if that is within reach, and otherwise to the node that the client stays with. */
  route(owner?: string): Route {
    if (owner !== undefined && this.#reached.has(owner)) return this.#routeTo(owner, undefined);
    const nodes = this.#nodes();
    return this.#routeTo(nodes[this.#turn % nodes.length]!, this.#turn);
  }

  /** The node that the client would stay with if it left this one, if it has another. */
  nextAfter(url: string): string | undefined {
    const nodes = this.#nodes();
    const next = nodes[(nodes.indexOf(url) + 1) % nodes.length];
    return next === url ? undefined : next;
  }

  /** Keeps the map fresh for as long as the client makes calls that could go to owners. */
  noteCall(): void {
    if (++this.#calls >= CALLS_BEFORE_THE_MAP) this.#refreshIfOlderThan(REFRESH_MAP_EVERY_MS);
  }

  /**
   * Leaves a node after an outcome that another may not give. After `overloaded` the client stays,
   * since any other node would only relay to this one.
   */
  moveOnAfter(outcome: unknown, { url, turn }: Route): void {
    // A node that is slow to give the map may only be busy, and to relay to it would add to its work.
    if (turn === FOR_THE_MAP || !hasCode(outcome, "unavailable", "unknown")) return;
    if ((turn ?? this.#turn) === this.#turn && this.route().url === url) this.#turn++;
    this.#reached.delete(url);
  }

  /**
   * Calls `giveUp` if a request to an owner is slow, and the cluster has taken that node's shards away.
   * A frozen node would otherwise hold the request until its timeout. Returns the function that ends this.
   */
  watch({ url, turn }: Route, giveUp: () => void): () => void {
    if (turn !== undefined) return () => {};
    const check = () => {
      if (!this.#table?.trusted.has(url)) return giveUp();
      this.#refreshIfOlderThan(MAP_TIMEOUT_MS / 2, url);
      cancel = startTimer(check, MAP_TIMEOUT_MS / 2);
    };
    let cancel = startTimer(check, 2 * MAP_TIMEOUT_MS);
    return () => cancel();
  }

  /** The nodes that the client was given, and then the others that it has reached. */
  #nodes(): string[] {
    return [...this.#given, ...[...this.#reached].filter((url) => !this.#given.includes(url))];
  }

  #routeTo(url: string, turn: number | undefined): Route {
    return { url, turn, cluster: this.#given.includes(url) ? undefined : this.#table?.map.cluster };
  }

  #refreshIfOlderThan(ageMs: number, suspect?: string): void {
    if (!this.#wantsMap || this.#isRefreshing || performance.now() - this.#refreshedAt < ageMs)
      return;
    this.#isRefreshing = true;
    // Without a map, as for a token that may not see it, the nodes relay.
    const end = (error?: unknown) => {
      this.#isRefreshing = false;
      this.#refreshedAt =
        performance.now() + (hasCode(error, "forbidden") ? FORBIDDEN_MAP_PAUSE_MS : 0);
    };
    void this.#refresh(suspect).then(end, end);
  }

  async #refresh(suspect: string | undefined): Promise<void> {
    // All nodes take turns, since one that is cut off from the others answers with an old map.
    const turn = this.#refreshes++;
    const nodes = this.#nodes().filter((url) => url !== suspect);
    await this.#fetchMap(nodes[turn % nodes.length] ?? suspect!).catch((error) => {
      if (!this.#table) throw error;
    });
    const goHome = async (home: string) => {
      if (home === suspect || !(await this.#fetchMap(home))) return;
      while (!this.#given.includes(this.route().url)) this.#turn++;
    };
    const isAway = !this.#given.includes(this.route().url);
    const probe = async (owner: string) => {
      const { cluster } = this.#routeTo(owner, FOR_THE_MAP);
      if (cluster && !(await this.#requests.isNodeOf(owner, cluster))) return;
      await this.#fetchMap(owner);
      if (this.#table!.trusted.has(owner)) this.#reached.add(owner);
    };
    const untried = [...this.#table!.trusted].filter(
      (it) => !this.#reached.has(it) && it !== suspect,
    );
    await Promise.allSettled([...untried.map(probe), isAway && goHome(this.#given[0]!)]);
  }

  /** Takes a node's map unless that is out of date, which it returns false for. It throws if there is none. */
  async #fetchMap(url: string): Promise<boolean> {
    const map = (await this.#requests.getMap(this.#routeTo(url, FOR_THE_MAP))) as ClusterMap;
    if (!map.cluster || !map.shards.length) throw new TypeError("this is no map");
    const hash =
      map.seed === this.#table?.map.seed ? this.#table.hash : await this.#hasher(map.seed);
    const known = this.#table?.map;
    // Only a node that the client was given answers for another cluster, as it does after a restore.
    if (map.cluster === known?.cluster && map.position <= known.position) {
      return map.position === known.position;
    }
    const urls = [...new Set(map.shards.flatMap(({ url }) => url ?? []))].filter((it) =>
      this.#trusts(it),
    );
    const trusted = new Set(urls);
    const starts = Uint32Array.from(map.shards, ({ start }) => parseInt(start.slice(0, 8), 16));
    const owners = map.shards.map(({ url }) => urls[urls.indexOf(url!)]);
    this.#table = { map, trusted, hash, starts, owners };
    for (const owner of this.#reached) if (!trusted.has(owner)) this.#reached.delete(owner);
    return true;
  }

  #trusts(url: string): boolean {
    if (this.#given.includes(url)) return true;
    if (isBrowser() || !NODE_URL.test(url) || !URL.canParse(url)) return false;
    const isEncrypted = (it: string) => it.startsWith("https:");
    const isOnLoopback = (it: string) => LOOPBACK.test(new URL(it).hostname);
    // Nodes behind a proxy that ends TLS may advertise plain URLs, which would expose the token.
    const exposesToken = !isEncrypted(url) && this.#given.some(isEncrypted);
    // A remote node's loopback address would lead to whatever runs on the client's machine.
    const isAstray = isOnLoopback(url) && !this.#given.some(isOnLoopback);
    return !exposesToken && !isAstray;
  }

  /** XXH3 is in WebAssembly, which a page's policy or a serverless runtime may forbid. */
  async #hasher(seed: string): Promise<(name: string) => number> {
    try {
      const { createXXHash3 } = await import("hash-wasm");
      const [high, low] = [seed.slice(0, 8), seed.slice(8)].map((half) => parseInt(half, 16));
      const hasher = await createXXHash3(low, high);
      const [utf8, bytes] = [new TextEncoder(), new Uint8Array(MAX_NAME_BYTES)];
      return (name) => {
        const encoded = bytes.subarray(0, utf8.encodeInto(name, bytes).written);
        const hash = hasher.init().update(encoded).digest("binary");
        return ((hash[0]! << 24) | (hash[1]! << 16) | (hash[2]! << 8) | hash[3]!) >>> 0;
      };
    } catch (error) {
      this.#wantsMap = false;
      throw error;
    }
  }
}
