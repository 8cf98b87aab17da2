// Which calls of an answer a page may run: those of its own tab's requests, each once.
//
// A page cannot write to Freshet, so pages cannot agree there on who runs a call. They need not: a request
// has one tab. But a tab outlives its page, so a browser keeps the ledger. `sessionStorage` names the tab's
// requests, and IndexedDB has the calls that have been given out. A duplicated tab inherits the first, and the
// second's transactions keep it from taking a call twice. If either has lost its entry, nothing is run.

import { CALL_LEDGER_KEPT_MS } from "./timing.js";

const DATABASE = "freshet-chat-calls";
const CALLS = "calls";

export class CallLedger {
  /** The calls that have been given out, by request, where the browser does not keep them. */
  readonly #inMemory = new Map<string, Set<string>>();

  /** Makes a request this tab's. Call it before the request is posted. */
  async open(request: string): Promise<void> {
    try {
      const storage = window.sessionStorage;
      const openedAt = Date.now();
      await transact((calls) => {
        calls.delete(IDBKeyRange.upperBound([openedAt - CALL_LEDGER_KEPT_MS]));
        calls.put([], [openedAt, request]);
      });
      storage.setItem(itemOf(request), `${openedAt}`);
    } catch {
      // This is no browser, or one that stores nothing. No later page will take the request for its own.
      this.#inMemory.set(request, new Set());
    }
  }

  /** Whether this tab has made a request, and has yet to read its answer to the end. */
  has(request: string): boolean {
    return this.#inMemory.has(request) || !!inSession((it) => it.getItem(itemOf(request)));
  }

  /** Whether the page may run `call`, of the answer to `request`. That is true at most once, among all pages. */
  async take(request: string, call: string): Promise<boolean> {
    const given = this.#inMemory.get(request);
    if (given) return !given.has(call) && !!given.add(call);
    const openedAt = inSession((storage) => storage.getItem(itemOf(request)));
    if (!openedAt) return false;
    let isTaken = false;
    await transact((calls) => {
      const key = [Number(openedAt), request];
      const read = calls.get(key) as IDBRequest<string[] | undefined>;
      read.onsuccess = () => {
        isTaken = read.result?.includes(call) === false;
        if (isTaken) calls.put([...read.result!, call], key);
      };
    });
    return isTaken;
  }

  /** Forgets a request whose answer the page has read to its end. */
  close(request: string): void {
    this.#inMemory.delete(request);
    inSession((storage) => storage.removeItem(itemOf(request)));
  }
}

function itemOf(request: string): string {
  return `${DATABASE}/${request}`;
}

function inSession<T>(use: (storage: Storage) => T): T | undefined {
  try {
    return use(window.sessionStorage);
  } catch {
    return undefined;
  }
}

/** Resolves once what `change` has done is committed. */
function transact(change: (calls: IDBObjectStore) => void): Promise<void> {
  return new Promise<IDBDatabase>((resolve, reject) => {
    const opening = indexedDB.open(DATABASE);
    opening.onupgradeneeded = () => opening.result.createObjectStore(CALLS);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  }).then((database) =>
    new Promise<void>((resolve, reject) => {
      const transaction = database.transaction(CALLS, "readwrite");
      transaction.oncomplete = () => resolve();
      transaction.onabort = () => reject(transaction.error);
      change(transaction.objectStore(CALLS));
    }).finally(() => database.close()),
  );
}
