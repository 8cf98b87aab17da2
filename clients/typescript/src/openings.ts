// What a producer remembers of the streams that it has lately written: each name's last deletion.
//
// It is only a hint, which saves a look-up. A node refuses an append whose hint is out of date.

import { OPENINGS_GENERATION_MS } from "./timing.js";

/** The memory charged for an entry besides its name. */
const ENTRY_BYTES = 64;

/**
 * Keeps the names that were used in this generation or the one before. Once it is full it takes no
 * new ones. Evicting the least recently used would miss every time when too many streams take turns.
 */
export class Openings {
  readonly #maxBytes: number;
  #recent = new Map<string, string>();
  #older = new Map<string, string>();
  #recentBytes = 0;
  #olderBytes = 0;
  #generationBegan = 0;

  constructor(maxBytes: number) {
    this.#maxBytes = maxBytes;
  }

  /** Drops the names that have not been used for a generation. */
  age(now: number): void {
    const generations = (now - this.#generationBegan) / OPENINGS_GENERATION_MS;
    if (generations < 1) return;
    this.#older = generations < 2 ? this.#recent : new Map();
    this.#olderBytes = generations < 2 ? this.#recentBytes : 0;
    this.#recent = new Map();
    this.#recentBytes = 0;
    this.#generationBegan = now;
  }

  recall(name: string): string | undefined {
    const recent = this.#recent.get(name);
    if (recent !== undefined) return recent;
    const older = this.#older.get(name);
    if (older !== undefined) this.remember(name, older);
    return older;
  }

  remember(name: string, lastDeletion: string): void {
    this.forget(name);
    if (this.#recentBytes + this.#olderBytes + sizeOf(name) > this.#maxBytes) return;
    // A copy, since a string that was cut from a larger one would keep all of that alive.
    this.#recent.set(JSON.parse(JSON.stringify(name)), lastDeletion);
    this.#recentBytes += sizeOf(name);
  }

  forget(name: string): void {
    if (this.#recent.delete(name)) this.#recentBytes -= sizeOf(name);
    if (this.#older.delete(name)) this.#olderBytes -= sizeOf(name);
  }
}

const sizeOf = (name: string): number => name.length + ENTRY_BYTES;
