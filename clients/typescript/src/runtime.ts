// What the client must know of where it runs.

/**
 * Whether the runtime drops a request's timers and calls when that request ends. Then no request may
 * wait for another's work: not for its call, its turn, or its token.
 */
export function endsWorkWithItsRequest(): boolean {
  return globalThis.navigator?.userAgent === "Cloudflare-Workers" || "EdgeRuntime" in globalThis;
}

/** Tells the request that has made it from all others, in a runtime that ends work with its request. */
export class RequestMark {
  /** Cloudflare Workers let no other request use a response's body. */
  #response = new Response("mark");

  get isOfThisRequest(): boolean {
    try {
      this.#response.clone();
    } catch {
      return false;
    }
    // Each clone would leave a branch of the body behind.
    this.#response = new Response("mark");
    return true;
  }
}

/** Whether all of a browser's tabs share six connections to this address, since only TLS brings HTTP/2. */
export function hasFewConnections(url: string): boolean {
  return isBrowser() && url.startsWith("http:");
}

export function isHiddenTab(): boolean {
  const { document } = globalThis as { document?: { visibilityState?: string } };
  return document?.visibilityState === "hidden";
}

export function isBrowser(): boolean {
  return "document" in globalThis || "importScripts" in globalThis;
}

export function isReactNative(): boolean {
  return globalThis.navigator?.product === "ReactNative";
}

/**
 * Whether `fetch` sends a request again by itself when its connection breaks, as in browsers, Bun and
 * React Native. Then a refusal may be the second copy's, and does not prove that the first did nothing.
 */
export function resendsRequests(): boolean {
  return isBrowser() || "Bun" in globalThis || isReactNative();
}
