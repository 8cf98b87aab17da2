// Requests to a cluster: the token, timeouts, and what a failure means.

import { OwnDeletions } from "./deletions.js";
import {
  afterDoubt,
  type ErrorCode,
  foreignAnswer,
  FreshetError,
  hasCode,
  isTransient,
  TooLarge,
} from "./error.js";
import { FrozenNodeDetector } from "./frozen-nodes.js";
import { parseExactly } from "./json.js";
import { acceptsConnections } from "./names.js";
import { Recognitions } from "./recognition.js";
import { Backoff, RetryBudget } from "./retry.js";
import { type Route, Router } from "./router.js";
import {
  endsWorkWithItsRequest,
  hasFewConnections,
  isBrowser,
  resendsRequests,
} from "./runtime.js";
import {
  DEFAULT_PATIENCE_MS,
  MAP_TIMEOUT_MS,
  PROBE_AFTER_MS,
  PROBE_TAIL_AFTER_MS,
  RESPONSE_TIMEOUT_MS,
  sleep,
  startTimer,
} from "./timing.js";
import {
  type Exchange,
  type HttpRequest,
  type HttpResponse,
  isFrameworkSignal,
  sendByFetch,
  sendByUndici,
} from "./transport.js";

export interface ClientOptions {
  /** A load balancer, or some nodes. The client stays with one until a request to it fails. */
  url: string | readonly string[];
  /**
   * Whether a call goes straight to its stream's owner, where that is within reach: true by default. A
   * browser goes only to the owners that are in `url`.
   */
  direct?: boolean;
  /** A token, or a function that gets one. It is called again whenever a node refuses the last. */
  token?: string | (() => string | Promise<string>);
  /** How long a call or a broken tail is retried: 60 s by default, and for ever with `Infinity`. */
  patienceMs?: number;
  fetch?: typeof fetch;
}

/**
 * What a request or an item does, which decides its fate when an attempt's outcome is unknown. One that is
 * `destructive`, such as a deletion, is not sent again, since the name may be a later stream's by then.
 */
export type Effect = "none" | "idempotent" | "destructive";

export interface NodeRequest {
  method: "GET" | "POST" | "PUT";
  path: string;
  headers?: Record<string, string>;
  /** JSON text. */
  body?: string;
  signal?: AbortSignal;
  /** `none` by default. */
  effect?: Effect;
  /** By default, the node that the client stays with. */
  route?: Route;
  /** Whether the answer has no records, and so is not worth compressing, or reading in pieces. */
  hasSmallAnswer?: boolean;
  /** Whether the answer goes on for as long as it is read, as a tail's does. */
  isEndless?: boolean;
  /** For a call that must be quick: it has this timeout, and does not wait its turn behind others. */
  urgentMs?: number;
  /** Takes the headers of a successful response. */
  onResponse?: (headers: HttpResponse["headers"]) => void;
}

/**
 * What a creation first names as the last deletion of its name. A node refuses it if there has been a
 * later one, and says which. So an attempt that arrives late cannot bring a deleted stream back.
 */
export const NO_DELETION = "0.0";
export const LAST_DELETION_HEADER = "freshet-last-deletion";

/** The size from which a call that is slow may be so for sharing a narrow link. */
export const LARGE_UPLOAD_BYTES = 64 << 10;

/** The most calls in flight, tails aside. Over HTTP/1.1 each takes a connection. */
const MAX_CALLS = 64;
/** The most new tokens for one request. A short-lived one can expire while a failover holds it up. */
const MAX_RENEWALS = 3;

/** What a bearer token is made of, by RFC 6750. */
const TOKEN_SYNTAX = /^[\w.~+/-]*=*$/;
/** The shape of the tokens that nodes take. A proxy may take others, and a cluster may need none. */
const JWT_SYNTAX = /^[\w-]+\.[\w-]+\.[\w-]+$/;

/** What a status means from anybody. A proxy answers 404 while it has no route, as in a deployment. */
const CODES_BY_STATUS: Record<number, ErrorCode> = {
  401: "unauthorized",
  403: "forbidden",
  404: "unavailable",
  408: "unavailable",
  409: "exists",
  410: "unavailable",
  421: "unavailable",
  429: "overloaded",
};
/** The statuses that mean more with a node's `Freshet-Outcome: refused`. */
const REFUSALS_BY_STATUS: Record<number, ErrorCode> = {
  404: "not_found",
  410: "gone",
  503: "unavailable",
  507: "store_full",
};

export class Cluster {
  readonly #options: ClientOptions;
  readonly router: Router;
  readonly deletions = new OwnDeletions();
  readonly #budget = new RetryBudget();
  readonly #recognitions = new Recognitions((url, id) => this.#askForCluster(url, id));
  readonly #frozenNodes = new FrozenNodeDetector({
    probe: (url, closesConnection) => {
      const headers: HttpRequest["headers"] = closesConnection ? { connection: "close" } : {};
      return this.#send({ url: `${url}/v1/map`, method: "OPTIONS", headers }, true);
    },
    nextAfter: (url) => this.router.nextAfter(url),
  });
  readonly #waitingCalls = new Set<() => void>();
  #calls = 0;
  /** Resolves once the last upload that was given to `inUploadTurn` has ended. */
  #uploads: Promise<unknown> = Promise.resolve();
  #token: Promise<string | undefined> | undefined;

  constructor(options: ClientOptions) {
    this.#options = options;
    this.router = new Router([options.url].flat(), options.direct ?? true, {
      getMap: (route) =>
        this.call({ method: "GET", path: "/v1/map", route, urgentMs: MAP_TIMEOUT_MS }),
      isNodeOf: async (url, id) => {
        const isWorthAsking = options.fetch || (await acceptsConnections(url, MAP_TIMEOUT_MS));
        return isWorthAsking && this.#recognitions.check(url, id);
      },
    });
    if (typeof options.token === "string") checkToken(options.token);
  }

  backoff(): Backoff {
    return new Backoff(this.#budget, this.#options.patienceMs ?? DEFAULT_PATIENCE_MS);
  }

  /** Makes a request, and repeats it after transient failures, as far as its effect allows. */
  async callWithRetries<Reply>(request: NodeRequest): Promise<Reply> {
    const backoff = this.backoff();
    let inDoubt = false;
    for (;;) {
      try {
        const reply = await this.call<Reply>(request, backoff);
        backoff.succeed();
        return reply;
      } catch (error) {
        const named = request.headers?.[LAST_DELETION_HEADER];
        const lastDeletion = laterDeletion(error, named);
        // The deletion may be that of the stream which an attempt in doubt has made. Where `fetch` resends by
        // itself, every attempt is in doubt. Only a client without a look-up has no other way to learn of a deletion.
        inDoubt ||= Boolean(lastDeletion) && named !== NO_DELETION && resendsRequests();
        if (lastDeletion && !inDoubt) {
          const headers = { ...request.headers, [LAST_DELETION_HEADER]: lastDeletion };
          request = { ...request, headers };
          if (backoff.allowsCorrection()) continue;
          throw new FreshetError({ code: "unavailable", message: `${error}` });
        }
        inDoubt ||= (request.effect ?? "none") !== "none" && hasCode(error, "unknown");
        const isSafe = !(inDoubt && request.effect === "destructive");
        if (isSafe && isTransient(error) && (await backoff.pause(request.signal))) continue;
        throw inDoubt && error instanceof FreshetError ? afterDoubt(error) : error;
      }
    }
  }

  /** Makes a request once, and returns its response's JSON, which is null if there is no body. */
  async call<Reply>(request: NodeRequest, backoff = this.backoff()): Promise<Reply> {
    if (request.urgentMs) return this.#receive(request);
    const mustWait = this.#calls === MAX_CALLS && !endsWorkWithItsRequest();
    if (mustWait) await this.#waitForTurn(request.signal);
    else this.#calls++;
    try {
      // The call that has handed its place over may have succeeded, which its caller has yet to note.
      if (mustWait && backoff.isStalled) await sleep(0);
      if (mustWait && backoff.isStalled) {
        const message = "the call was not sent, since those before it got no further";
        throw new FreshetError({ code: "unavailable", message });
      }
      return await this.#receive(request);
    } finally {
      const [next] = this.#waitingCalls;
      if (next) next();
      else this.#calls--;
    }
  }

  /** Runs large uploads that have timed out one at a time. Together they may be too much for the link. */
  inUploadTurn<T>(upload: () => Promise<T>): Promise<T> {
    if (endsWorkWithItsRequest()) return upload();
    const done = this.#uploads.then(upload);
    this.#uploads = done.catch(() => {});
    return done;
  }

  /** Waits until a call that ends hands over its place among those in flight. */
  #waitForTurn(signal?: AbortSignal): Promise<void> {
    signal?.throwIfAborted();
    return new Promise((resolve, reject) => {
      const abort = () => {
        this.#waitingCalls.delete(go);
        reject(signal?.reason);
      };
      const go = () => {
        this.#waitingCalls.delete(go);
        signal?.removeEventListener("abort", abort);
        resolve();
      };
      this.#waitingCalls.add(go);
      signal?.addEventListener("abort", abort);
    });
  }

  async #receive<Reply>(request: NodeRequest): Promise<Reply> {
    let text = "";
    for await (const piece of this.open(request)) text += piece;
    return parseJson(text || (request.method === "PUT" ? "null" : ""), !request.hasSmallAnswer);
  }

  /** Makes a request once, with a new token if need be, and yields its response as it arrives. */
  async *open(request: NodeRequest): AsyncGenerator<string> {
    const maxRenewals = typeof this.#options.token === "function" ? MAX_RENEWALS : 0;
    for (let renewals = 0; ; renewals++) {
      const token = this.#currentToken();
      try {
        return yield* this.#exchange(request, await token);
      } catch (error) {
        if (!hasCode(error, "unauthorized") || maxRenewals === 0) throw error;
        if (renewals === maxRenewals) {
          if (JWT_SYNTAX.test((await token) ?? "")) throw error;
          const message = "the token function failed: it gave no token";
          throw new FreshetError({ code: "unavailable", message }, { cause: error });
        }
        // Requests that were refused together share one renewal.
        if (this.#token === token) this.#token = undefined;
      }
    }
  }

  #currentToken(): Promise<string | undefined> {
    if (this.#token) return this.#token;
    const { token } = this.#options;
    const get = async () =>
      checkToken(typeof token === "function" ? await callTokenFunction(token) : token);
    const pending = get().catch((cause) => {
      this.#token = undefined;
      const message = `the token function failed: ${cause}`;
      throw new FreshetError({ code: "unavailable", message }, { cause });
    });
    const share = () => void (this.#token = pending);
    if (endsWorkWithItsRequest()) pending.then(share, () => {});
    else share();
    return pending;
  }

  /** The status with which an address answers a request for a cluster. It is not given the token. */
  async #askForCluster(url: string, id: string): Promise<number> {
    const headers = { "freshet-cluster": id };
    const { response, cancel } = this.#send(
      { url: `${url}/v1/map`, method: "OPTIONS", headers },
      true,
    );
    const stopTimer = startTimer(cancel, MAP_TIMEOUT_MS);
    return (await response.finally(stopTimer).finally(cancel)).status;
  }

  #send(request: HttpRequest, hasSmallAnswer = false): Exchange {
    const own = this.#options.fetch;
    const exchange = hasSmallAnswer && !own ? sendByUndici(request) : undefined;
    return exchange ?? sendByFetch(own ?? fetch, request);
  }

  async *#exchange(request: NodeRequest, token: string | undefined): AsyncGenerator<string> {
    const { method, path, body, signal, hasSmallAnswer } = request;
    const route = request.route ?? this.router.route();
    const { url, cluster } = route;
    const recognitions = this.#recognitions;
    if (cluster && !recognitions.isCurrent(url) && !(await recognitions.check(url, cluster))) {
      const message = `no node of this cluster answers at ${url}`;
      const error = new FreshetError({ code: "unavailable", message });
      this.router.moveOnAfter(error, route);
      throw error;
    }
    const headers: Record<string, string> = { ...request.headers };
    headers.prefer = `wait=${RESPONSE_TIMEOUT_MS / 1000}`;
    if (cluster) headers["freshet-cluster"] = cluster;
    if (token) headers.authorization = `Bearer ${token}`;
    if (body) headers["content-type"] = "application/json";
    if (hasSmallAnswer) headers["accept-encoding"] = "identity";

    signal?.throwIfAborted();
    const { response: head, cancel } = this.#send(
      { url: url + path, method, headers, body },
      hasSmallAnswer,
    );
    signal?.addEventListener("abort", cancel);
    const stopWatching = this.router.watch(route, cancel);
    // The timer runs only while the node is awaited, so a slow reader is not taken for a dead node.
    const isProbed = mayLeaveFrozenNode(request, route);
    const inTime = <T>(step: Promise<T>, usualMs = PROBE_AFTER_MS) => {
      const timed = step.finally(startTimer(cancel, request.urgentMs ?? RESPONSE_TIMEOUT_MS));
      return isProbed ? timed.finally(this.#frozenNodes.watch(url, usualMs, cancel)) : timed;
    };
    try {
      const response = await inTime(head);
      if (cluster) recognitions.noteAnswer(url);
      if (response.status < 200 || response.status > 299) {
        throw rejection(response, await inTime(readToEnd(response)));
      }
      // The answer to a PUT has no body by which to tell that it is a node's.
      if (method === "PUT" && !response.headers.get("freshet-stream-epoch")) throw foreignAnswer();
      request.onResponse?.(response.headers);
      const usualMs = request.isEndless ? PROBE_TAIL_AFTER_MS : PROBE_AFTER_MS;
      for (let piece; (piece = await inTime(response.read(), usualMs)) !== undefined;) yield piece;
    } catch (cause) {
      signal?.throwIfAborted();
      if (isFrameworkSignal(cause)) throw cause;
      const error = cause instanceof FreshetError ? cause : noAnswer(url, cause);
      this.router.moveOnAfter(error, route);
      throw error;
    } finally {
      signal?.removeEventListener("abort", cancel);
      stopWatching();
      cancel();
    }
  }
}

/**
 * Whether a request is given up once probes have found a frozen node at its address. That may be another node than the
 * request's, so the request must be safe and cheap to repeat. The map tells of an owner that is frozen.
 */
function mayLeaveFrozenNode(
  { effect, body = "", urgentMs }: NodeRequest,
  { turn }: Route,
): boolean {
  const isRepeatable = effect !== "destructive" && body.length < LARGE_UPLOAD_BYTES;
  // A browser lets no page choose its connection, and a serverless runtime lets no requests share their probes.
  return (
    isRepeatable && !urgentMs && turn !== undefined && !isBrowser() && !endsWorkWithItsRequest()
  );
}

async function readToEnd(response: HttpResponse): Promise<string> {
  let text = "";
  for (let piece; (piece = await response.read()) !== undefined;) text += piece;
  return text;
}

/** The deletion that an outcome tells of, unless that is the one which its request has named. */
export function laterDeletion(outcome: unknown, named: string | undefined): string | undefined {
  if (hasCode(outcome, "deleted_since") && outcome.lastDeletion !== named) {
    return outcome.lastDeletion;
  }
}

/** Parses a node's JSON. A proxy can cut a response short with no other sign that it has. */
export function parseJson<T>(text: string, mayHaveRecords = true): T {
  try {
    return (mayHaveRecords ? parseExactly(text) : JSON.parse(text)) as T;
  } catch (cause) {
    throw new FreshetError({ code: "unknown", message: "the response was cut short" }, { cause });
  }
}

/** Calls the token function, for which every request waits, and gives up if it is silent for too long. */
async function callTokenFunction(get: () => string | Promise<string>): Promise<string> {
  const answered = new AbortController();
  const silence = sleep(RESPONSE_TIMEOUT_MS, answered.signal).then(() => {
    throw new Error("it gave no answer");
  });
  return Promise.race([(async () => get())(), silence]).finally(() => answered.abort());
}

/** Returns the token without the space around it, or throws if it is something else, such as a page. */
function checkToken(text: string | undefined): string | undefined {
  const token = text?.trim();
  if (token && !TOKEN_SYNTAX.test(token)) throw new TypeError("give a token, and nothing else");
  return token;
}

function rejection({ status, headers }: HttpResponse, text: string): FreshetError {
  const message = `status ${status}: ${text.trim()}`;
  const last_deletion = headers.get(LAST_DELETION_HEADER);
  if (last_deletion)
    return new FreshetError({ code: "deleted_since", message, last_deletion }, { headers });
  if (headers.get("freshet-refusal-reason") === "gone")
    return new FreshetError({ code: "gone", message }, { headers });
  if (status === 413) return new TooLarge({ code: "invalid", message }, { headers });
  const refusal =
    headers.get("freshet-outcome") === "refused" ? REFUSALS_BY_STATUS[status] : undefined;
  const code = refusal ?? CODES_BY_STATUS[status] ?? (status >= 500 ? "unknown" : "invalid");
  return new FreshetError({ code, message }, { headers });
}

function noAnswer(url: string, cause: unknown): FreshetError {
  // Node.js tells when no connection was made, so that nothing was sent. Browsers never do.
  const wasNotSent = (cause as { cause?: { code?: string } }).cause?.code === "ECONNREFUSED";
  const code = wasNotSent ? "unavailable" : "unknown";
  const advice = hasFewConnections(url)
    ? "; without TLS, all of a browser's tabs share six connections to it, and each tail takes one"
    : "";
  return new FreshetError({ code, message: `${url} did not answer: ${cause}${advice}` }, { cause });
}
