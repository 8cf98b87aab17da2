// What the client must know of where it runs.

/**
 * Whether the runtime drops a request's timers and calls when that request ends. Then no request may
 * wait for another's work: not for its call, its turn, or its token.
 */
export function endsWorkWithItsRequest(): boolean {
  return globalThis.navigator?.userAgent === "Cloudflare-Workers" || "EdgeRuntime" in globalThis;
}
