// Finds an address that answers in Node.js, so that a slow name server or a dead address stalls no client.
//
// Node.js looks a name up for each new connection, only two at a time, and drops an answer that comes late. So a name
// has one look-up here. While that is prompt, requests go by the name. While it is slow, they go to the last answer.

import { LAST_ANSWER_AFTER_MS, LOOK_UP_EVERY_MS } from "./timing.js";

/** As much of Node.js as is used here. */
interface NodeProcess {
  getBuiltinModule?(name: "node:net"): { connect(port: number, host: string): NodeSocket };
  getBuiltinModule?(name: "node:dns/promises"): {
    lookup(host: string, options: { all: true }): Promise<{ address: string }[]>;
  };
}

interface NodeSocket {
  unref(): NodeSocket;
  on(event: string, listener: () => void): NodeSocket;
  setTimeout(ms: number): NodeSocket;
  destroy(): void;
}

/** A host that needs no name server. */
const NO_NAME = /^([\d.]+|\[.*\]|localhost)$/;
/** The codes of a look-up that the name servers have answered. */
const NO_ADDRESS = ["ENOTFOUND", "ENODATA"];

const nodeProcess = () => (globalThis as { process?: NodeProcess }).process;
const origins = new Map<string, NamedOrigin>();

/** The origin of a URL, if that has a name and this is Node.js. */
export function namedOrigin(url: string): NamedOrigin | undefined {
  const { origin, hostname } = new URL(url);
  if (NO_NAME.test(hostname) || !nodeProcess()?.getBuiltinModule) return undefined;
  if (!origins.has(origin)) origins.set(origin, new NamedOrigin(origin));
  return origins.get(origin);
}

export class NamedOrigin {
  readonly url: URL;
  /** The origin with an address in place of the name, once a slow look-up has called for that. */
  standIn: string | undefined;
  /** The same for each address of the last answer. */
  #answer: string[] = [];
  #choice: Promise<string | undefined> | undefined;
  #lookUp: { beganAt: number; ended: Promise<void>; isOpen: boolean } | undefined;
  #wasSlow = false;

  constructor(origin: string) {
    this.url = new URL(origin);
  }

  /** The origin that a request is to go to in place of this one, if any. */
  async detour(): Promise<string | undefined> {
    const age = () => performance.now() - (this.#lookUp?.beganAt ?? -Infinity);
    if (!this.#lookUp?.isOpen && age() >= LOOK_UP_EVERY_MS) this.#begin();
    if (this.#answer.length === 0) await this.#lookUp!.ended;
    const isSlow = this.#wasSlow || (this.#lookUp!.isOpen && age() > LAST_ANSWER_AFTER_MS);
    return isSlow ? (this.#choice ??= this.#choose()) : undefined;
  }

  #begin(): void {
    const dns = nodeProcess()!.getBuiltinModule!("node:dns/promises");
    const { protocol, hostname, port } = this.url;
    const beganAt = performance.now();
    const toOrigin = ({ address }: { address: string }) =>
      `${protocol}//${address.includes(":") ? `[${address}]` : address}${port && `:${port}`}`;
    const found = dns
      .lookup(hostname, { all: true })
      .then((all) => (this.#answer = all.map(toOrigin)));
    const ended = Promise.allSettled([found]).then(([result]) => {
      // The address of a name that is gone may be a stranger's by now.
      if (result.status === "rejected" && NO_ADDRESS.includes(result.reason?.code))
        this.#answer = [];
      this.#wasSlow = performance.now() - beganAt > LAST_ANSWER_AFTER_MS;
      this.#choice = undefined;
      this.#lookUp!.isOpen = false;
    });
    this.#lookUp = { beganAt, ended, isOpen: true };
  }

  /** The first address of the last answer to accept a connection. */
  async #choose(): Promise<string | undefined> {
    const reach = async (origin: string) =>
      (await acceptsConnections(origin, LOOK_UP_EVERY_MS)) ? origin : Promise.reject();
    const reached = await Promise.any(this.#answer.map(reach)).catch(() => undefined);
    return (this.standIn = reached ?? this.#answer[0]);
  }
}

/**
 * Whether an address that may be out of reach is worth a request. Node.js's `fetch` goes on connecting for
 * 10 s after it has been aborted, and keeps the program from ending meanwhile. This socket does not.
 */
export function acceptsConnections(url: string, timeoutMs: number): Promise<boolean> {
  const net = nodeProcess()?.getBuiltinModule?.("node:net");
  if (!net) return Promise.resolve(true);
  const { protocol, hostname, port } = new URL(url);
  const socket = net.connect(
    Number(port) || (protocol === "https:" ? 443 : 80),
    hostname.replace(/[[\]]/g, ""),
  );
  return new Promise<boolean>((resolve) => {
    socket.unref().setTimeout(timeoutMs);
    for (const event of ["connect", "error", "timeout"])
      socket.on(event, () => resolve(event === "connect"));
  }).finally(() => socket.destroy());
}
