// A `fetch` for the protocol's `IdempotentProducer`, which never retries by itself.
//
// It sends a request again after a 429, a 5xx, a broken connection or a timeout, until the request's
// signal is aborted. It returns every other answer as it is, because the producer acts on some of
// them: a 409 tells it that a batch has overtaken another, and must go again.

const FIRST_BACKOFF_MS = 100;
const LONGEST_BACKOFF_MS = 5_000;

/**
 * Returns a `fetch` that takes a URL and options, whose body must be a string or bytes.
 *
 * @param fetch makes each attempt.
 * @param onRetry is told why. A 500 lasts until an operator has acted, so let somebody know.
 * @param timeoutMs ends an attempt at a node that has frozen. A busy one may take 10 s.
 */
export function retryingFetch({
  fetch = globalThis.fetch,
  onRetry = console.warn,
  timeoutMs = 30_000,
} = {}) {
  return async (url, options = {}) => {
    // This throws for a malformed request, which no retry would mend.
    const { headers } = new Request(url, { ...options, signal: null });
    // Without producer headers, a second attempt could store the records twice.
    if (!headers.has("Producer-Id")) return fetch(url, options);

    for (let backoffMs = FIRST_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, LONGEST_BACKOFF_MS)) {
      let retryAfterMs = 0;
      let reason;
      try {
        const response = await fetchWithin(timeoutMs, fetch, url, options);
        if (response.status !== 429 && response.status < 500) return response;
        retryAfterMs = parseRetryAfter(response.headers.get("Retry-After"));
        reason = `${response.status} ${await response.text()}`;
      } catch (error) {
        options.signal?.throwIfAborted();
        reason = `${error.cause ?? error}`;
      }
      onRetry(`retrying an append to ${url}: ${reason}`.trim());
      await sleep(retryAfterMs + Math.random() * backoffMs, options.signal);
    }
  };
}

/** One attempt. The answer is read whole, since a connection can also break in its body. */
async function fetchWithin(timeoutMs, fetch, url, options) {
  options.signal?.throwIfAborted();
  const attempt = new AbortController();
  const abort = () => attempt.abort();
  const timer = setTimeout(abort, timeoutMs);
  options.signal?.addEventListener("abort", abort);
  try {
    const response = await fetch(url, { ...options, signal: attempt.signal });
    const body = await response.arrayBuffer();
    return new Response(body.byteLength > 0 ? body : null, response);
  } finally {
    clearTimeout(timer);
    options.signal?.removeEventListener("abort", abort);
  }
}

/** The header is a number of seconds, or a date. */
function parseRetryAfter(value) {
  const ms = /^\d+$/.test(value) ? 1000 * value : Date.parse(value) - Date.now();
  return ms > 0 ? ms : 0;
}

/** Ends early if `signal` is aborted. */
function sleep(ms, signal) {
  return new Promise((resolve) => {
    const timer = setTimeout(wake, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", wake);
    function wake() {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    }
  });
}
