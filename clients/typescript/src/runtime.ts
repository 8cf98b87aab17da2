// What the client must know of where it runs.

/**
 * Whether the runtime drops a request's timers and calls when that request ends. Then no request may
 * wait for another's work: not for its call, its turn, or its token.
 */
export function endsWorkWithItsRequest(): boolean {
  return globalThis.navigator?.userAgent === "Cloudflare-Workers" || "EdgeRuntime" in globalThis;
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
