// Chooses the node for a request: its stream's owner if that is trusted and within reach, or else any.
//
// The map is only a hint, since any node relays. It is fetched in the background, so no call waits for it,
// and an owner gets calls only once it has answered a request for the map itself.

import { hasCode } from "./error.js";
import { MAP_TIMEOUT_MS, REFRESH_MAP_EVERY_MS, startTimer } from "./timing.js";

/** A client that makes fewer calls than this would spend more on the map than it saves. */
const CALLS_BEFORE_THE_MAP = 16;
/** A scheme, a host and perhaps a port. */
const NODE_PATTERN = /^https?:\/\/[\w.*:[\]-]+$/;

/** Where one request goes. */
export interface Route {
  readonly url: string;
  /** For a node that only the map has named: the cluster that it must be of. */
  readonly cluster: string | undefined;
  /** How often the client had moved on to its next node. A request to an owner has none, and one for the map -1. */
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
  /** The owners that may be used, by the URLs that the map has for them. */
  readonly trusted: Set<string>;
  /** A name's hash, in 16 hexadecimal digits like the shards' starts. */
  readonly hash: (name: string) => string;
}

export class Router {
  readonly #given: string[];
  readonly #patterns: RegExp[];
  readonly #getMap: (route: Route) => Promise<unknown>;
  #table: Table | undefined;
  /** The owners that have answered, and have not failed since. */
  readonly #reached = new Set<string>();
  #turn = 0;
  #calls = 0;
  #refreshes = 0;
  #isRefreshing = false;
  #refreshedAt = -Infinity;
  #wantsMap: boolean;

  constructor(
    urls: readonly string[],
    trustedNodes: readonly string[],
    getMap: (route: Route) => Promise<unknown>,
  ) {
    if (urls.length === 0) throw new TypeError("give at least one URL");
    this.#given = urls.map((url) => new URL(url).href.replace(/\/$/, ""));
    this.#patterns = trustedNodes.map(parsePattern);
    this.#getMap = getMap;
    this.#wantsMap = this.#given.length > 1 || this.#patterns.length > 0;
  }

  /** The URL of the stream's owner, unless the client does not know it, or cannot use it. */
  ownerOf(stream: string): string | undefined {
    if (this.#reached.size === 0) return;
    const { shards } = this.#table!.map;
    const hash = this.#table!.hash(stream);
    let [low, high] = [0, shards.length];
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      if (shards[middle]!.start <= hash) low = middle;
      else high = middle;
    }
    const { url } = shards[low]!;
    return url !== null && this.#reached.has(url) ? url : undefined;
  }

  /** The route to `owner` if that is within reach, and otherwise to the node that the client stays with. */
  route(owner?: string): Route {
    if (owner !== undefined && this.#reached.has(owner)) return this.#routeTo(owner, undefined);
    const nodes = this.#nodes();
    return this.#routeTo(nodes[this.#turn % nodes.length]!, this.#turn);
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
    if (!hasCode(outcome, "unavailable", "unknown")) return;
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
    const ignore = () => {};
    void this.#refresh(suspect)
      .catch(ignore)
      .then(() => {
        this.#isRefreshing = false;
        this.#refreshedAt = performance.now();
      });
  }

  async #refresh(suspect: string | undefined): Promise<void> {
    const nodes = this.#nodes().filter((url) => url !== suspect);
    const url = nodes[this.#refreshes++ % nodes.length] ?? suspect!;
    await this.#fetchMap(url).catch((error) => {
      if (!this.#table) throw error;
    });
    const probe = async (owner: string) => {
      await this.#fetchMap(owner);
      if (this.#table!.trusted.has(owner)) this.#reached.add(owner);
    };
    const untried = [...this.#table!.trusted].filter(
      (it) => !this.#reached.has(it) && it !== suspect,
    );
    await Promise.allSettled(untried.map(probe));
  }

  /** Takes a node's map if it is the newest. It throws unless the node has answered with one. */
  async #fetchMap(url: string): Promise<void> {
    const map = (await this.#getMap(this.#routeTo(url, -1))) as ClusterMap;
    if (!map.cluster || !map.shards.length) throw new TypeError("this is no map");
    const hash =
      map.seed === this.#table?.map.seed ? this.#table.hash : await this.#hasher(map.seed);
    const known = this.#table?.map;
    // Only a node that the client was given answers for another cluster, as it does after a restore.
    if (map.cluster === known?.cluster && map.position <= known.position) return;
    const owners = new Set(map.shards.flatMap(({ url }) => url ?? []));
    const trusted = new Set([...owners].filter((owner) => this.#trusts(owner)));
    this.#table = { map, trusted, hash };
    for (const owner of this.#reached) if (!trusted.has(owner)) this.#reached.delete(owner);
  }

  #trusts(url: string): boolean {
    return this.#given.includes(url) || this.#patterns.some((pattern) => pattern.test(url));
  }

  /** XXH3 is in WebAssembly, which a page's policy or a serverless runtime may forbid. */
  async #hasher(seed: string): Promise<(name: string) => string> {
    try {
      const { createXXHash3 } = await import("hash-wasm");
      const [high, low] = [seed.slice(0, 8), seed.slice(8)].map((half) => parseInt(half, 16));
      const hasher = await createXXHash3(low, high);
      return (name) => hasher.init().update(name).digest("hex");
    } catch (error) {
      this.#wantsMap = false;
      throw error;
    }
  }
}

/** In a pattern, `*` stands for one part of a name or an address, or for a port. */
function parsePattern(text: string): RegExp {
  const pattern = `${text}`.replace(/\/$/, "");
  if (!NODE_PATTERN.test(pattern)) {
    throw new TypeError(`${text} is no pattern for nodes; give one such as http://10.0.1.*:4437`);
  }
  return new RegExp(`^${pattern.replace(/[.[\]]/g, "\\$&").replace(/\*+/g, "[a-z\\d-]+")}$`, "i");
}
