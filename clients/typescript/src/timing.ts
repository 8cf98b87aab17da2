// The client's timers, in milliseconds. Those for calls are the same as the Rust client's.

/** How long a call is retried by default. It outlasts several failovers in a row. */
export const DEFAULT_PATIENCE_MS = 60_000;
/** How long a record waits for others to share its call. It is small beside a write to the bucket. */
export const DEFAULT_LINGER_MS = 5;
/** How often a busy producer makes a call that has few items, unless it lingers for less. */
export const SMALL_CALL_EVERY_MS = DEFAULT_LINGER_MS;
/** How long a busy producer's record waits for a call to its owner, before it takes one to any node. */
export const LONGEST_TURN_MS = 4 * SMALL_CALL_EVERY_MS;
/** A producer remembers an idle stream's opening for between one and two of these. */
export const OPENINGS_GENERATION_MS = 600_000;
/** How long an `appendAll` waits for its first value, before it spends a commit on creating its stream. */
export const EARLY_CREATION_DELAY_MS = 250;
/** How often a client that is in use fetches the map, and tries the owners that it has not reached. */
export const REFRESH_MAP_EVERY_MS = 5000;
/** How much longer it waits if its token may not see the map. A later token may. */
export const FORBIDDEN_MAP_PAUSE_MS = 600_000;
/** The timeout for the map. A slow call checks twice as often that its node still is an owner. */
export const MAP_TIMEOUT_MS = 1000;
/** The silence after which an address from the map is checked again, since a stranger may have it by then. */
export const RECOGNITION_LASTS_MS = 1000;
/** How often Node.js's client looks a name up while it makes requests to that, to learn whether its name server is slow. */
export const LOOK_UP_EVERY_MS = 5000;
/** Once a look-up has taken this long, the last answer is used in its place. */
export const LAST_ANSWER_AFTER_MS = 250;
/** The latency beyond which a call shows a backlog. It is well above an append's usual latency. */
export const DEFAULT_SLOW_CALL_MS = 500;
/**
 * The timeout for the head of a response, and for each later part of it. A node may hold a request
 * for 10 s, and sends something on a tail every 5 s.
 */
export const RESPONSE_TIMEOUT_MS = 15_000;
/** The silence after which a request is overdue, and its address is probed for a frozen node. */
export const PROBE_AFTER_MS = 1000;
/** The same between two parts of a tail's response. */
export const PROBE_TAIL_AFTER_MS = 5000 + PROBE_AFTER_MS;
/** A probe that is unanswered for this long after another has been answered has met a frozen node. */
export const PROBE_LAG_MS = 1250;
/** For how long an address then counts as having a frozen node. It outlasts a balancer's own checks. */
export const FROZEN_VERDICT_STANDS_MS = 10_000;
/** The pause after a first round of probes that has found no frozen node. It doubles with each further one. */
export const FIRST_PROBE_PAUSE_MS = 250;
/** The cap on that pause, and the longest that a round lasts. */
export const LONGEST_PROBE_PAUSE_MS = 4000;
/** The pause before a call's first retry, which doubles with each further one. */
export const FIRST_RETRY_PAUSE_MS = 20;
/** The cap on that pause, so that a call goes through soon after a failover has ended. */
export const LONGEST_RETRY_PAUSE_MS = 1000;
/** How often one retry may go although the retry budget is empty. */
export const FREE_RETRY_EVERY_MS = 100;
/** The least time for which a call waits its turn while no other succeeds, whatever its patience. */
export const SHORTEST_STALL_MS = 1000;
/** How often a worker saves its position. Its successor repeats about this much of its work. */
export const COMMIT_EVERY_MS = 1000;
/** The first pause of a worker whose share is due to change, for the changes that it has in hand. */
export const FIRST_HANDOVER_PAUSE_MS = 2000;
/** How often it looks meanwhile whether they are committed. */
export const HANDOVER_CHECK_MS = 50;
/** How long a worker that has died keeps its streams by default. It outlasts a failover. */
export const DEFAULT_LEASE_SECONDS = 15;
/** How long a page waits for an answer's next chunk, by default, before it gives up on its model. */
export const DEFAULT_STALL_MS = 300_000;
/** How long a page waits for any sign of an answer's writer, before it reads to make sure. Twice is its death. */
export const WRITER_SILENCE_MS = 4000;
/** For how long a writer's tokens may be silent before it sends a sign of life beside them. */
export const TOKENS_OVERDUE_MS = 2500;
/** A read that takes longer may have waited for a failover. */
export const PROMPT_READ_MS = 1000;
/** How long a page waits for a turn's token stream to appear, before it takes that to have expired. */
export const TOKENS_PATIENCE_MS = 10_000;
/** How long an answer's tokens outlast their last reader by default. Only a dead writer's are needed for long. */
export const DEFAULT_TOKEN_TTL_SECONDS = 3600;
/** How long a browser remembers which calls of an answer its pages have been given. After that none is run. */
export const CALL_LEDGER_KEPT_MS = 7 * 24 * 3600 * 1000;
/** How often an answer's writer touches its chat, and, if its model is silent, for a stop. */
export const ANSWER_CHECK_EVERY_MS = 1000;
/** For how long a shared tail's response may deliver before it is replaced, to add a stream. */
export const TAIL_REOPEN_PAUSE_MS = 20;
/** How long a stream that nobody follows stays in a shared tail, in case another change comes first. */
export const TAIL_REMOVAL_DELAY_MS = 1000;
/** For how long a hidden tab holds one of its browser's few connections, before it lines up for one again. */
export const HIDDEN_TAB_TURN_MS = 1000;
/** How often a follower that works through a backlog uses its stream. It is half of the shortest TTL. */
export const FOLLOWER_TOUCH_EVERY_MS = 500;
/** How often a page that follows a chat looks whether it has ended its own turn. */
export const BUSY_PAGE_LOOK_MS = 50;
/** The pause before a page looks for a chat again that it could not follow, such as one without a first message. */
export const CHAT_FOLLOW_RETRY_MS = 2000;
/** How often a running timer reads the clock. */
const TICK_MS = 500;
/** A longer time between two readings of the clock shows that the program was not running. */
const LONGEST_TICK_MS = 3 * TICK_MS;

let lastReadAt = 0;
let awakeMs = 0;

/**
 * A clock that stands still while the program does, as in a frozen tab or a suspended function.
 * No node is to blame for that time. It keeps pace only while a timer runs, as one does in every call.
 */
export function awakeNow(): number {
  const now = performance.now();
  awakeMs += Math.min(Math.max(now - lastReadAt, 0), LONGEST_TICK_MS);
  lastReadAt = now;
  return awakeMs;
}

/** Calls `onTime` once the program has been awake for `ms`. Returns the function that cancels that. */
export function startTimer(onTime: () => void, ms: number): () => void {
  const due = awakeNow() + ms;
  const tick = () => {
    const left = due - awakeNow();
    if (left > 0) timer = setTimeout(tick, Math.min(left, TICK_MS));
    else onTime();
  };
  let timer = setTimeout(tick, Math.min(ms, TICK_MS));
  return () => clearTimeout(timer);
}

/** Waits for `ms`, or throws the signal's reason as soon as it is aborted. */
export async function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  signal?.throwIfAborted();
  await new Promise<void>((resolve) => {
    const wake = () => {
      cancel();
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const cancel = startTimer(wake, ms);
    signal?.addEventListener("abort", wake);
  });
  signal?.throwIfAborted();
}
