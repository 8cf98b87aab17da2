// The check that an address from the map leads to the map's cluster.
//
// A URL in the map is what a node calls itself. From here it may lead to a stranger, or a stranger may have
// taken it since. So an address gets a token or a record only once it has accepted the cluster's ID, and
// refused another. `fetch` does not tell which connection a request will take. So the check is repeated
// after a short silence, and in Node.js also once any connection to the address has ended.

import { RECOGNITION_LASTS_MS } from "./timing.js";
import { endedConnections } from "./transport.js";

/** The status of a node that is asked for another cluster than its own. */
const MISDIRECTED = 421;

/** The status with which an address answers a request, without the token, for the cluster `id`. */
export type AskForCluster = (url: string, id: string) => Promise<number>;

interface Recognition {
  /** By the time of day, since other clocks stand still while the machine is suspended. */
  heardAt: number;
  readonly endedConnections: number;
}

export class Recognitions {
  readonly #ask: AskForCluster;
  readonly #known = new Map<string, Recognition>();
  readonly #checks = new Map<string, Promise<boolean>>();

  constructor(ask: AskForCluster) {
    this.#ask = ask;
  }

  /** Whether the address has passed its check, and cannot well have changed hands since. */
  isCurrent(url: string): boolean {
    const known = this.#known.get(url);
    if (known?.endedConnections !== endedConnections(url)) return false;
    return Math.abs(Date.now() - known.heardAt) < RECOGNITION_LASTS_MS;
  }

  noteAnswer(url: string): void {
    if (this.isCurrent(url)) this.#known.get(url)!.heardAt = Date.now();
  }

  /** Whether a node of `cluster` is at the address. Requests that wait for this together share one check. */
  check(url: string, cluster: string): Promise<boolean> {
    const check =
      this.#checks.get(url) ?? this.#checkNow(url, cluster).finally(() => this.#checks.delete(url));
    this.#checks.set(url, check);
    return check;
  }

  async #checkNow(url: string, cluster: string): Promise<boolean> {
    const ended = endedConnections(url);
    this.#known.delete(url);
    try {
      const [forAnother, forOurs] = await Promise.all([
        this.#ask(url, "none"),
        this.#ask(url, cluster),
      ]);
      if (forAnother !== MISDIRECTED || forOurs >= 300) return false;
    } catch {
      return false;
    }
    this.#known.set(url, { heardAt: Date.now(), endedConnections: ended });
    return true;
  }
}
