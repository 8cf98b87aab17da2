// The ways to make an HTTP request: `fetch`, or for a producer in Node.js the layer beneath that.

import { namedOrigin } from "./names.js";
import { isBrowser, isReactNative } from "./runtime.js";

export interface HttpRequest {
  url: string;
  method: string;
  headers: Record<string, string>;
  body?: string;
}

export interface HttpResponse {
  status: number;
  headers: Pick<Headers, "get">;
  /** The next piece of the body, or `undefined` at its end. */
  read(): Promise<string | undefined>;
}

export interface Exchange {
  response: Promise<HttpResponse>;
  /** Breaks the request off, unless it has ended. */
  cancel(): void;
}

/** Node.js's `fetch` hands its requests to this, which has the connections, proxies and authorities. */
interface UndiciDispatcher {
  dispatch(options: { headers: object; [other: string]: unknown }, handler: object): unknown;
  on?(event: "disconnect", listener: (origin: URL | string) => void): unknown;
}

const UNDICI_DISPATCHER = Symbol.for("undici.globalDispatcher.1");

const undiciDispatcher = (): UndiciDispatcher | undefined =>
  (globalThis as { [UNDICI_DISPATCHER]?: UndiciDispatcher })[UNDICI_DISPATCHER];

/** Node.js's dispatcher, with requests to `url` going to its last address while its name server is slow. */
function detouringDispatcher(url: string): UndiciDispatcher | undefined {
  const dispatcher = undiciDispatcher();
  // Any other kind of dispatcher may lead to a proxy, which looks names up by itself.
  const named = dispatcher?.constructor.name === "Agent" ? namedOrigin(url) : undefined;
  if (!dispatcher || !named) return undefined;
  const { host, hostname: servername } = named.url;
  return {
    async dispatch(options, handler) {
      const origin = await named.detour();
      const detour = origin && { origin, servername, headers: { ...options.headers, host } };
      dispatcher.dispatch({ ...options, ...detour }, handler);
    },
  };
}

/** Whether nothing has replaced Node.js's `fetch`, as to see its requests or to give them a dispatcher. */
const isNodesFetch = () => /undici/i.test(`${fetch}`);

/** For each origin that `endedConnections` was asked about, its answer. */
const endsByOrigin = new Map<string, number>();
const watchedDispatchers = new WeakSet<UndiciDispatcher>();

/** A count that rises whenever one of Node.js's connections to the address ends. Elsewhere it stays at 0. */
export function endedConnections(url: string): number {
  const dispatcher = undiciDispatcher();
  if (dispatcher && !watchedDispatchers.has(dispatcher)) {
    watchedDispatchers.add(dispatcher);
    dispatcher.on?.("disconnect", (address) => {
      const { origin } = new URL(address);
      if (endsByOrigin.has(origin)) endsByOrigin.set(origin, endsByOrigin.get(origin)! + 1);
    });
  }
  const endsOf = (origin?: string) => {
    if (origin && !endsByOrigin.has(origin)) endsByOrigin.set(origin, 0);
    return origin ? endsByOrigin.get(origin)! : 0;
  };
  return endsOf(new URL(url).origin) + endsOf(namedOrigin(url)?.standIn);
}

let uncached: RequestInit | undefined;

/**
 * What keeps a framework's `fetch` from repeating an earlier answer, as that of Next.js does even for a POST.
 *
 * Browsers and React Native heed a node's `Cache-Control`, and the option would harm them: Chromium would
 * repeat every preflight, and React Native would add to the query.
 */
function uncachedOptions(): RequestInit {
  if (isBrowser() || isReactNative()) return {};
  try {
    void new Request("http://localhost", { cache: "no-store" });
    return { cache: "no-store" };
  } catch {
    // Cloudflare Workers with an old compatibility date refuse the option.
    return {};
  }
}

/** Whether Next.js has thrown this from `fetch`, to learn that a page cannot be rendered ahead of time. */
export function isFrameworkSignal(thrown: unknown): boolean {
  return thrown instanceof Error && ("digest" in thrown || "$$typeof" in thrown);
}

export function sendByFetch(send: typeof fetch, { url, ...request }: HttpRequest): Exchange {
  const controller = new AbortController();
  const start = async (): Promise<HttpResponse> => {
    const headers = new Headers(request.headers);
    const dispatcher = send === fetch && isNodesFetch() ? detouringDispatcher(url) : undefined;
    // A redirect could lead anywhere.
    const response = await send(url, {
      ...request,
      headers,
      signal: controller.signal,
      redirect: "manual",
      ...(uncached ??= uncachedOptions()),
      ...(dispatcher && { dispatcher }),
    });
    const reader = response.body?.getReader();
    const decoder = new TextDecoder();
    const read = async () => {
      const piece = await reader?.read();
      return piece?.value && decoder.decode(piece.value, { stream: true });
    };
    return { status: response.status, headers: response.headers, read };
  };
  return { response: start(), cancel: () => controller.abort() };
}

/**
 * Makes a request whose answer is small and not compressed, for a quarter of the CPU that `fetch` takes.
 * It returns nothing if this is not Node.js, or if something has replaced `fetch` to see the requests.
 */
export function sendByUndici({ url, ...request }: HttpRequest): Exchange | undefined {
  const dispatcher = detouringDispatcher(url) ?? undiciDispatcher();
  if (!dispatcher || !isNodesFetch()) return;
  const { origin, pathname: path } = new URL(url);
  const decoder = new TextDecoder();
  let abort: (() => void) | undefined;
  let cancel!: () => void;
  const response = new Promise<HttpResponse>((resolve, reject) => {
    let status = 0;
    let rawHeaders: unknown[] = [];
    const pieces: string[] = [];
    let state: "open" | "cancelled" | "ended" = "open";
    cancel = () => {
      if (state !== "open") return;
      state = "cancelled";
      reject(new Error("the request was broken off"));
      abort?.();
    };
    const get = (name: string) => {
      const place = rawHeaders.findIndex(
        (it, at) => at % 2 === 0 && `${it}`.toLowerCase() === name,
      );
      return place < 0 ? null : `${rawHeaders[place + 1]}`;
    };
    dispatcher.dispatch(
      { origin, path, ...request },
      {
        onConnect: (given: () => void) => (state === "cancelled" ? given() : (abort = given)),
        onHeaders: (...head: [number, unknown[]]) => Boolean(([status, rawHeaders] = head)),
        onData: (bytes: Uint8Array) => pieces.push(decoder.decode(bytes, { stream: true })) > 0,
        onComplete() {
          state = "ended";
          const body = [pieces.join("")];
          resolve({ status, headers: { get }, read: async () => body.pop() });
        },
        onError: (cause: unknown) => reject(new TypeError("fetch failed", { cause })),
      },
    );
  });
  return { response, cancel };
}
