// JSON that keeps its numbers: an integer that a `number` cannot hold is a `bigint`.
//
// `JSON.rawJSON` and a reviver's `source` would do this, but Node.js 20 has neither. So such a number
// passes through the built-in functions as a string that begins with a random mark.

/** Matches at least every text with an integer beyond 2^53, which has 16 digits. */
const LONG_INTEGER = /(?:^|[\s:,[])-?\d{16}/;
/** Matches at least every text in which `JSON.stringify` has changed or emptied a value. */
const MAYBE_CHANGED = /(?:^|[:,[])(?:-?\d{16}|null|\{\})/;
/** An escape, a quote or a number. A pattern for whole strings would overflow on a long one. */
const TOKEN = /\\.|"|-?\d[\d.eE+-]*/g;

const newMark = (): string => `${crypto.getRandomValues(new Uint32Array(4)).join("-")}:`;

export function parseExactly(text: string): unknown {
  if (!LONG_INTEGER.test(text)) return JSON.parse(text);
  const mark = newMark();
  let isInString = false;
  const marked = text.replace(TOKEN, (token) => {
    if (token === '"') isInString = !isInString;
    const isLong = !isInString && /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
    return isLong ? `"${mark}${token}"` : token;
  });
  return replaceLeaves(JSON.parse(marked), (leaf) =>
    typeof leaf === "string" && leaf.startsWith(mark) ? toBigInt(leaf.slice(mark.length)) : leaf,
  );
}

/** Some browsers limit a `bigint` to about 300,000 digits. A longer one must not hold up its page. */
function toBigInt(digits: string): bigint | string {
  try {
    return BigInt(digits);
  } catch {
    return digits;
  }
}

/** Like `JSON.stringify`, but writes a `bigint`, and throws where that would lose a value's content. */
export function stringifyExactly(value: unknown): string | undefined {
  try {
    const text = JSON.stringify(value);
    if (!MAYBE_CHANGED.test(text) && isPlain(value)) return text;
  } catch {
    // Unless the cause is a `bigint`, it is thrown again below.
  }
  let mark: string | undefined;
  const text = JSON.stringify(value, function (this: Record<string, unknown>, key, part: unknown) {
    const original = part === null ? this[key] : part;
    if (losesContent(original))
      throw new TypeError(`JSON cannot hold ${original}; convert it first`);
    if (typeof part === "bigint") return `${(mark ??= newMark())}${part}`;
    // With an exponent, a large `number` is read as a `number` again.
    const isLarge = typeof part === "number" && Math.abs(part) > Number.MAX_SAFE_INTEGER;
    return isLarge ? `${(mark ??= newMark())}${part.toExponential()}` : part;
  });
  return mark ? text.replace(new RegExp(`"${mark}([^"]+)"`, "g"), "$1") : text;
}

/** Whether a value is made of only primitives, arrays and objects without a class. */
function isPlain(value: unknown): boolean {
  if (typeof value !== "object" || value === null) return typeof value !== "function";
  if (Array.isArray(value)) return value.every(isPlain);
  return Object.getPrototypeOf(value) === Object.prototype && Object.values(value).every(isPlain);
}

/** Whether `JSON.stringify` would write `null` for a value, or leave out what it is there for. */
function losesContent(value: unknown): boolean {
  if (typeof value === "number" || value instanceof Number || value instanceof Date) {
    return !Number.isFinite(value.valueOf());
  }
  if (typeof value !== "object" || value === null) return false;
  const kind = Object.prototype.toString.call(value);
  if (value instanceof Error || / (Error|Map|Set)\]$/.test(kind)) return true;
  return !/ (Object|Array|Boolean|String)\]$/.test(kind) && Object.keys(value).length === 0;
}

/** The texts of the elements of the one array among the fields of a JSON object. */
export function elementTexts(object: string): string[] {
  const texts: string[] = [];
  let [depth, start, isInString] = [0, 0, false];
  for (const { 0: token, index } of object.matchAll(/\\.|["[\]{},]/g)) {
    if (token === '"') isInString = !isInString;
    if (isInString) continue;
    if (depth === 2 && (token === "," || token === "]")) texts.push(object.slice(start, index));
    if (token === "[" || token === "{") depth++;
    if (token === "]" || token === "}") depth--;
    if (depth === 2 && (token === "," || token === "[")) start = index + 1;
  }
  return texts.filter((text) => text.trim() !== "");
}

/** A copy of parsed JSON, which may also hold bytes. Unlike `structuredClone`, it does not recurse. */
export function copyOf<T>(root: T): T {
  const top = { root };
  const parents: Record<string, unknown>[] = [top];
  for (const parent of parents) {
    for (const [key, child] of Object.entries(parent)) {
      if (child instanceof Uint8Array) parent[key] = child.slice();
      else if (child && typeof child === "object")
        parents.push(
          (parent[key] = Array.isArray(child) ? [...child] : { ...child }) as typeof parent,
        );
    }
  }
  return top.root;
}

/** The JSON of a value as the Python client writes that: in ASCII, and with its exponents. */
export function asPythonSpells(text: string): string {
  let isInString = false;
  const ascii = text.replace(
    /[\x7f-\uffff]/g,
    (it) => `\\u${it.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
  return ascii.replace(TOKEN, (token) => {
    if (token === '"') isInString = !isInString;
    const size = isInString ? 0 : Math.abs(Number(token));
    return size > 0 && size < 1e-4
      ? Number(token)
          .toExponential()
          .replace(/e-(\d)$/, "e-0$1")
      : token;
  });
}

/** Changes parsed JSON in place. It does not recurse, since a record may be nested to any depth. */
export function replaceLeaves<T>(root: T, replace: (leaf: unknown) => unknown): T {
  const top = { root };
  const parents: Record<string, unknown>[] = [top];
  for (const parent of parents) {
    for (const [key, child] of Object.entries(parent)) {
      if (child && typeof child === "object") parents.push(child as Record<string, unknown>);
      else parent[key] = replace(child);
    }
  }
  return top.root;
}
