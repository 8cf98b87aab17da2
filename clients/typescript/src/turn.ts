// How hidden tabs share a browser's six connections for HTTP/1.1, which their tails would otherwise hold for good.
//
// A hidden tab ends its response every second, and asks again at once. The browser gives the connection to the request
// that has waited longest. So the tab stays current, its streams do not expire, and no other tab hangs.

import { hasFewConnections, isHiddenTab } from "./runtime.js";
import { HIDDEN_TAB_TURN_MS } from "./timing.js";

/** One endless response's use of a connection. */
export class ConnectionTurn {
  /** It is aborted with the caller's signal, and when the turn is over. */
  readonly signal: AbortSignal | undefined;
  /** A response is ended only once it has brought its reader further, and never inside a line. */
  hasProgressed = false;
  isInLine = false;
  isOver = false;
  readonly end: () => void = () => {};

  constructor(url: string, callers: AbortSignal | undefined) {
    this.signal = callers;
    if (!hasFewConnections(url)) return;
    const controller = new AbortController();
    this.signal = controller.signal;
    const follow = () => controller.abort(callers?.reason);
    if (callers?.aborted) follow();
    callers?.addEventListener("abort", follow);
    const timer = setInterval(() => {
      if (!isHiddenTab() || !this.hasProgressed || this.isInLine || callers?.aborted) return;
      this.isOver = true;
      controller.abort();
    }, HIDDEN_TAB_TURN_MS);
    this.end = () => {
      clearInterval(timer);
      callers?.removeEventListener("abort", follow);
    };
  }
}
