// A `fetch` for the protocol's `IdempotentProducer`, which never retries by itself.
//
// It sends a request again after a 429, a 5xx, a broken connection or a timeout, until the request's
// signal is aborted. It returns every other answer as it is, because the producer acts on some of
// them: a 409 tells it that a batch has overtaken another, and must go again. But it throws for
// those that the producer would misread.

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
  // For each stream, producer and epoch, the highest counter that has been acknowledged.
  const acknowledged = new Map();

  return async (url, options = {}) => {
    // This throws for a malformed request, which no retry would mend.
    const { headers } = new Request(url, { ...options, signal: null });
    // Without producer headers, a second attempt could store the records twice.
    if (!headers.has("Producer-Id")) return fetch(url, options);

    const producer = `${headers.get("Producer-Epoch")} ${headers.get("Producer-Id")} ${url}`;
    const highest = () => acknowledged.get(producer) ?? -1;
    const highestBefore = highest();
    const response = await fetchWithRetries(url, options);
    if (response.status === 409) await checkGap(response, highestBefore);
    if (response.ok) {
      // After a 301 or a 302, `fetch` has made the request a GET, and this is the answer to a read.
      if (!response.headers.has("Producer-Epoch")) {
        throw new Error(`no node has confirmed the append to ${url}; does that URL redirect?`);
      }
      acknowledged.set(producer, Math.max(highest(), Number(headers.get("Producer-Seq"))));
    }
    return response;
  };

  async function fetchWithRetries(url, options) {
    for (
      let backoffMs = FIRST_BACKOFF_MS;
      ;
      backoffMs = Math.min(2 * backoffMs, LONGEST_BACKOFF_MS)
    ) {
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
  }
}

/** Throws unless a 409 is for a gap that a batch in flight will fill. The producer resends after any. */
async function checkGap(response, highestAcknowledged) {
  const expected = response.headers.get("Producer-Expected-Seq");
  if (expected !== null && Number(expected) > highestAcknowledged) return;
  const message =
    expected === null ? await response.text() : "the stream was deleted, and another has its name";
  throw Object.assign(new Error(message.trim()), { status: 409 });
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
